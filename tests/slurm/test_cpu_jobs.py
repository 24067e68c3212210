"""Jobs without GPUs in a lab that has a pool with none, through Slurm's commands and Hocket's."""

import subprocess
from collections import Counter

import pytest

from hocket.lab.lab import Lab, lab_cluster
from hocket.model.pool import Pool
from hocket.model.spec import JobSpec
from tests.waiting import eventually

POOLS = Pool("gpu", 8, 1.0, "", 128, 1024.0), Pool("cpu", 0, 1.0, "", 128, 256.0)


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    cluster = lab_cluster(2, 2).with_pools(POOLS, [0, 0, 1, 1])
    folder = tmp_path_factory.mktemp("cpu") / "site"
    with Lab(cluster, folder, loopback=True, users=["alice"]) as lab:
        yield lab


def shell(line):
    done = subprocess.run(
        line, shell=True, capture_output=True, text=True, stdin=subprocess.DEVNULL
    )
    assert done.returncode == 0, done.stderr
    return done.stdout


def test_a_script_s_steps_span_servers_that_a_gang_is_training_on(client, commands):
    training = client.submit(JobSpec(("sleep", "600"), 16, process_per="server")).job
    eventually(lambda: client.status(training).state == "running")
    step = "srun printenv SLURM_NODEID CUDA_VISIBLE_DEVICES"
    job = shell(
        f"sbatch --parsable --wait -N2 -c 4 --mem-per-cpu=1G -o out --wrap '{step}'"
    ).strip()
    assert sorted(shell("cat out").split()) == ["0", "1"]
    shown = client.status(job)
    assert (shown.accelerators, shown.servers, shown.cores, shown.memory_gib) == (0, 2, 4, 4.0)
    assert shell(f"sacct -nXP -j {job} -o AllocTRES").split() == ["cpu=8,mem=8G,node=2"]
    assert client.status(training).state == "running"


def test_servers_without_gpus_take_tasks_by_their_cores(client, commands):
    assert sorted(shell("srun -p cpu -n 2 -c 96 printenv SLURM_NODEID").split()) == ["0", "1"]
    job = shell("hocket submit --pool cpu -n 0 --servers 2 --cores 128 -- sleep 600").strip()
    eventually(lambda: client.status(job).state == "running")
    assert shell("sinfo -h -p cpu -o '%T %C'").split() == ["allocated", "256/0/0/256"]
    assert "128 cores" in shell(f"hocket why {job}")
    shell("squeue && scontrol show node && hocket shares && hocket servers && hocket cluster")
    assert eventually(lambda: client.usage().rows[0].core_hours)


def test_sbatch_says_what_a_job_without_a_gpu_cannot_count_on(client, commands):
    def said(options):
        return shell(f"sbatch --hold {options} --wrap true 2>&1 >/dev/null || echo refused")

    assert "gets none" in said("-N2")
    assert "only 16 cores" in said("-c 32")
    assert said("--mem=200G").endswith("--requeue\nrefused\n")
    assert not any(map(said, ["-p cpu -c 32 --mem=200G", "--gpus=0 --mem=200G --requeue", "-G1"]))


SIDE_BY_SIDE = """#!/bin/bash
for i in 1 2 3 4; do
    srun -N1 -n1 $1 sh -c "echo \\$HOCKET_SERVER >on.$i; until [ -e go ]; do sleep 0.1; done" &
done
until [ -s on.1 -a -s on.2 -a -s on.3 -a -s on.4 ]; do sleep 0.1; done
touch go; wait
[ $(srun -N1 -n1 printenv HOCKET_SERVER) = $HOCKET_SERVER ]
"""


@pytest.mark.parametrize("words", ["job.sh", "job.sh --overlap", "--gpus-per-node=8 job.sh"])
def test_steps_that_run_at_once_spread_over_the_nodes(client, commands, tmp_path, words):
    (tmp_path / "job.sh").write_text(SIDE_BY_SIDE)
    shell(f"sbatch --wait -N2 {words}")
    assert sorted(Counter(shell("cat on.*").split()).values()) == [2, 2]


BESIDE_A_STEP = """#!/bin/bash
srun -N1 -n1 -r0 sh -c "touch up; until [ -e go ]; do sleep 0.1; done" &
until [ -e up ]; do sleep 0.1; done
for where in -r0 "--nodelist=$SLURM_JOB_NODELIST" ""; do
    [ $(srun -N1 -n1 --overlap $where printenv HOCKET_SERVER) = $HOCKET_SERVER ]; echo $? >>moved
done
touch go; wait
"""


def test_but_not_a_step_that_says_where_to_run(client, commands, tmp_path):
    (tmp_path / "job.sh").write_text(BESIDE_A_STEP)
    shell("sbatch --wait -N2 job.sh")
    assert shell("cat moved").split() == ["0", "0", "1"]
