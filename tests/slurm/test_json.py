"""`--json`: every field that Hocket gives is one that the newest Slurm gives, and of its type."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from tests.slurm.real_slurm import NEWEST
from tests.slurm.test_listings import JOB, RUNNING, lines, site  # noqa: F401

SCENE = r"""
set -e
submit() { sbatch --parsable --output=/dev/null "$@"; }
await() { for _ in $(seq 300); do eval "$1" | grep -qx "$2" && return; sleep 0.2; done; false; }
for script in 'exit 3' 'kill -9 $$'; do
    ended+=,$(submit -J "$script" -t 1 --wrap "$script")
    await 'sacct -XnP -o State -j ${ended##*,}' FAILED
done
job=$(submit -J job --requeue -N1 -n2 --gpus-per-node=1 --mem=100M -t 20 \
    --wrap 'srun -J inner sleep 999')
array=$(submit -J array --no-requeue -G1 --mem=100M -t 10 -a 3-6%1 --wrap 'exec sleep 999')
parts=$(submit -H -J parts -G1 -t 5 : -J parts -G1 -t 5 --wrap true)
await 'scontrol -o show step $job.0 | grep -o "Tasks=2"' Tasks=2
await 'squeue -h -j ${array}_3 -o %T' RUNNING
await 'sacct -XnP -o State -j $job' RUNNING
squeue --json >squeue.json
squeue --job $job --json >one.json
squeue --json --only-job-state >states.json
sacct --json -X -j $job$ended >sacct.json
sinfo --json >sinfo.json
scontrol --json ping >ping.json
for kind in job node partition; do scontrol show $kind --json >$kind.json; done
scontrol --json show step $job >step.json
scontrol create reservation ReservationName=json StartTime=now+9days Duration=60 Nodes=ALL Users=$1
scontrol --json show reservation >reservation.json
scontrol delete ReservationName=json
"""
ALIKE = {  # the list in each answer, the field that tells its records apart, and those to compare
    "squeue": ("jobs", "name", "job_state time_limit node_count hold array_task_id "
               "array_task_string het_job_offset exit_code"),
    "one": ("jobs", "name", "memory_per_node tres_per_node batch_flag requeue standard_output"),
    "sacct": ("jobs", "name", "exit_code allocation_nodes het hold"),
    "step": ("steps", "name", "state number_tasks"),
}  # fmt: skip


def kinds(value, path=""):
    if isinstance(value, dict):
        return {it for name, own in value.items() for it in kinds(own, f"{path}/{name}")}
    if isinstance(value, list):
        return {(path, list), *(it for own in value for it in kinds(own, f"{path}[]"))}
    return {(path, type(value))}


def test_each_answer_has_the_form_and_the_values_of_slurms(commands, lab, tmp_path):
    if not all(each.exists() for each in NEWEST.packages):
        pytest.skip("no Slurm: run `make test-tools`")
    for folder in (folders := [tmp_path / "slurm", tmp_path / "hocket"]):
        folder.mkdir()
    with ThreadPoolExecutor() as pool:
        under_slurm = pool.submit(NEWEST.on_login_node, f"set -- root\n{SCENE}", folders[0])
        as_operator = SCENE.replace("scontrol create", "unset HOCKET_USER; scontrol create")
        subprocess.run(["bash", "-c", as_operator, "-", "alice"], cwd=folders[1], check=True)
        under_slurm.result()
    names = [file.stem for file in folders[1].glob("*.json")]
    assert len(names) == 11
    for name in names:
        theirs, ours = (json.loads((it / f"{name}.json").read_text()) for it in folders)
        assert next(iter(ours.values())), name
        assert not kinds(ours) - kinds(theirs), name
        if name in ALIKE:
            key, label, fields = ALIKE[name]
            real, own = (
                sorted(json.dumps([it[f] for f in (label, *fields.split())]) for it in each[key])
                for each in (theirs, ours)
            )
            assert own == real


def test_a_running_job_names_its_hosts_and_a_waiting_one_has_none(lines, site):  # noqa: F811
    wide = replace(RUNNING, nodes="n[7,2]", servers=2, cores=4, memory_gib=0.5)
    site.all_jobs.return_value = [wide, replace(JOB, job="3", state="held", holds=("user",))]
    waiting, running = json.loads("".join(lines("squeue --json")))["jobs"]
    hosts = running["job_resources"]["nodes"]["allocation"]
    assert [(it["name"], it["memory"]["allocated"]) for it in hosts] == [("n7", 512), ("n2", 512)]
    assert running["tres_alloc_str"] == "cpu=8,mem=1G,node=2,gres/gpu=8"
    assert (waiting["job_resources"], waiting["tres_alloc_str"]) == (None, "")


def test_a_form_that_hocket_lacks_is_refused_by_name(lines):  # noqa: F811
    assert len(lines("squeue --json=v0.0.45", SLURM_JSON="compact")) == 1
    assert "--json=v0.0.40" in lines("sacct --json=v0.0.40", 1)[0]
    assert "`show config`" in lines("scontrol --json show config", 1)[0]
