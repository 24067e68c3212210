"""An import flatters nobody: jobs keep their real sizes and pools, whatever the export."""

import pytest

from hocket.model.cluster import Cluster
from hocket.model.errors import HocketError
from hocket.model.pool import Pool
from hocket.sim.importing.assumptions import Assumptions
from hocket.sim.importing.formats import read_log
from hocket.sim.importing.importer import import_log
from hocket.sim.importing.rows import ON_A_SLICE
from hocket.slurm.allocation import allocate

USUAL = "JobID User Account Partition Submit Eligible Start Elapsed Timelimit AllocTRES JobName"
ALL = (
    "Account AdminComment AllocTRES Cluster Comment Constraints DerivedExitCode Elapsed ElapsedRaw"
    " Eligible End JobID JobIDRaw JobName Partition Start Submit SubmitLine Timelimit TimelimitRaw"
    " User WorkDir"
)
H100 = Pool("big", 8, 400, "H100", cores_per_server=96, memory_gib=960)
POOLS = [H100, Pool("small", 4, 200, "A100"), Pool("cpu", 0, 25, cores_per_server=64)]
SITE = Cluster.regular(3, 4).with_pools(POOLS, [0] * 4 + [1] * 4 + [2] * 4)


@pytest.fixture
def read(tmp_path):
    def read(jobs, columns=USUAL, delimiter="|", quoted=False):
        lines = [names := columns.split()]
        for n, own in enumerate(jobs):
            at = f"2026-03-02T{n:02}:00:00"
            usual = {"JobID": n + 1, "JobIDRaw": n + 1, "User": "ada", "JobName": "train"}
            usual |= {"Submit": at, "Eligible": at, "Start": at, "DerivedExitCode": "0:0"}
            usual |= {"End": f"2026-03-02T{n + 2:02}:00:00", "Elapsed": "02:00:00"}
            usual |= {"ElapsedRaw": 7200, "Timelimit": "04:00:00", "TimelimitRaw": 240}
            usual |= {"AllocTRES": "cpu=8,gres/gpu=8,node=1", "AllocGRES": "gpu:8", "NNodes": 1}
            lines.append([str((usual | own).get(name, "")) for name in names])
        if quoted:
            lines = [[f'"{cell}"' if "," in cell else cell for cell in line] for line in lines]
        (tmp_path / "log").write_text("".join(delimiter.join(line) + "\n" for line in lines))
        return read_log(tmp_path / "log")

    return read


def facts(log):
    assert not log.unreadable
    return [(it.run_s, it.accelerators, it.time_limit_s, it.user, it.servers) for it in log.jobs]


def sizes(log, **assumed):
    return [job.accelerators for job in import_log(log, Assumptions(**assumed)).workload.jobs]


@pytest.mark.parametrize("delimiter", ["|", ";", "\t", ",", "^|^", "#"])
@pytest.mark.parametrize(
    "columns",
    [
        USUAL,
        ALL,
        USUAL.replace("Elapsed", "End"),
        USUAL.replace("Elapsed", "ElapsedRaw").replace("Timelimit", "TimelimitRaw"),
        USUAL.replace("JobID", "JobIDRaw").replace("AllocTRES", "AllocGRES NNodes"),
    ],
    ids=["usual", "all", "end", "raw", "old"],
)
def test_the_usual_exports_give_the_same_jobs(read, columns, delimiter):
    for quoted in {False, delimiter == ","}:
        assert facts(read([{}] * 3, columns, delimiter, quoted)) == [(7200, 8, 14400, "ada", 1)] * 3


@pytest.mark.parametrize("text", ["a100|h100", "a|b|c|1|2", "two\nlines", "a|b\n\nc|d\n5"])
@pytest.mark.parametrize(
    "column", ["AdminComment", "Comment", "Constraints", "JobName", "SubmitLine"]
)
def test_free_text_may_hold_anything(read, column, text):
    log = read([{}, {column: text}, {column: text, "WorkDir": "/a|b"}, {}], ALL)
    assert facts(log) == [(7200, 8, 14400, "ada", 1)] * 4 and not log.skipped


def test_a_line_break_in_the_last_column_costs_no_job(read):
    log = read([{"JobName": "two\nlines\nor three"}] * 2)
    assert facts(log) == [(7200, 8, 14400, "ada", 1)] * 2


@pytest.mark.parametrize(("nodes", "gpus"), [(1, 2), (4, 2), (2, 8), (3, 1)])
def test_a_job_is_as_large_as_sbatch_would_make_it(read, nodes, gpus):
    log = read([{}, {"AllocTRES": f"cpu={nodes},gres/gpu={nodes * gpus},node={nodes}"}])
    held = allocate({"nodes": str(nodes), "gpus-per-node": str(gpus)}, H100).accelerators
    assert sizes(log, cluster=SITE) == sizes(log) == [8, held]


def test_it_holds_the_accelerators_beside_its_cores_and_memory(read):
    asked = "cpu=48,gres/gpu=1,node=1", "cpu=1,gres/gpu=1,mem=900G,node=1"
    log = read([{"AllocTRES": each} for each in asked])
    assert sizes(log, cluster=SITE) == [4, 8]
    note = import_log(log, Assumptions(cluster=SITE)).notes["sizes"]
    assert "2 jobs had to be rounded up" in note and "500.0% more" in note


def test_a_site_of_narrower_nodes_is_not_made_wider(read):
    log = read([{"AllocTRES": "gres/gpu=16,node=4"}, {"AllocTRES": "gres/gpu=4,node=2"}])
    workload = import_log(log, Assumptions()).workload
    assert (workload.cluster.accelerators_per_server, sizes(log)) == (4, [16, 8])


@pytest.mark.parametrize(
    "held",
    ["gres/gpu:1g.10gb=1,gres/gpu=1", "gres/gpu:a100_3g.20gb=2", "gres/shard=2", "gres/mps=50"],
)
def test_a_slice_is_not_a_gpu(read, held):
    log = read([{}, {"AllocTRES": f"cpu=2,{held},node=1"}])
    assert (len(log.jobs), log.cpu_jobs, log.skipped) == (1, [], {ON_A_SLICE: 1})


def test_a_table_has_nodes_slices_and_ends_too(tmp_path):
    rows = "0,10,70,8,1", "5,5,65,0.5,1", "9,9,69,4,gpu[1-2]", "9,9,,8,1"
    (tmp_path / "log").write_text("\n".join(["submit,start,end,gpus,nodes", *rows]))
    log = read_log(tmp_path / "log")
    assert [(job.run_s, job.wait_s) for job in log.jobs] == [(60, 10), (60, 0)]
    assert (sizes(log), log.skipped) == ([8, 16], {ON_A_SLICE: 1, "with no end": 1})


def test_each_pool_gets_only_its_own_jobs(read):
    rows = [
        ("long", "gres/gpu:nvidia_h100_80gb=5,gres/gpu=5"),
        ("long", "gres/gpu=6"),
        ("debug", "gres/gpu:h100=7"),
        ("debug", "gres/gpu:a100=1"),
        ("small", "gres/gpu=2"),
        ("cpu", "cpu=4"),
    ]
    log = read([{"Partition": name, "AllocTRES": f"{held},node=1"} for name, held in rows])
    assert sizes(log, cluster=SITE) == [5, 6, 7]
    small = import_log(log, Assumptions(cluster=SITE, pool="small"))
    assert [job.accelerators for job in small.workload.jobs] == [1, 2]
    assert (small.workload.cluster.accelerators, small.workload.cpu_jobs) == (16, ())
    assert small.notes["left out"] == "4 of other pools"
    assert sizes(log, pool="long") == [5, 6]
    with pytest.raises(HocketError, match="--pool can be big and small"):
        sizes(log, cluster=SITE, pool="cpu")


def test_with_no_cluster_file_the_busiest_type_is_taken_and_named(read):
    held = "gres/gpu:a100=1", "gres/gpu:h100=8", "gres/gpu:a100=2", "gres/gpu:h100=4"
    log = read([{"AllocTRES": f"{each},node=1"} for each in held])
    assert (sizes(log), sizes(log, pool="a100")) == ([8, 4], [1, 2])
    assert import_log(log, Assumptions()).notes["pool"].startswith("took h100, and not 2 jobs")
