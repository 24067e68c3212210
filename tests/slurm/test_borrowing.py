"""A QOS for borrowing, and an eviction as users and operators see it, with real processes."""

import subprocess
from pathlib import Path

import pytest

from hocket.model.errors import HocketError
from hocket.model.pool import PoolView
from hocket.model.spec import to_spec
from hocket.slurm.batch import job_fields
from tests.waiting import eventually

SWEEP = """#!/bin/bash
#SBATCH --qos=scavenger --gpus-per-node=8
trap 'touch warned$SLURM_ARRAY_TASK_ID; exit 143' TERM
echo "${SLURM_RESTART_COUNT:-0}" >>runs$SLURM_ARRAY_TASK_ID
sleep 900 & wait
"""
COUNTS = ["servers", "servers_up", "busy_accelerators", "free_accelerators", "queued_jobs"]


def spec_of(options, named=("scavenger",)):
    pool, told = PoolView("gpu", 8, 400.0, **dict.fromkeys(COUNTS, 0), borrow_qos=named), []
    options = {"gpus-per-node": "8"} | options
    return to_spec(job_fields("#!/bin/sh\n", ["job"], options, [pool], told.append)), " ".join(told)


@pytest.mark.parametrize(
    "options, named, borrows",
    [
        ({"qos": "Scavenger"}, ("scavenger",), True),
        ({"qos": "scavenger"}, (), False),
        ({"qos": "high"}, ("scavenger",), False),
        ({"qos": "scavenger", "gpus-per-node": "0"}, ("scavenger",), False),
    ],
)
def test_only_a_named_qos_borrows_and_any_other_is_said_to_do_nothing(options, named, borrows):
    spec, told = spec_of(options, named)
    assert (spec.borrow, "--qos does nothing" in told) == (borrows, not borrows)


def test_a_borrower_must_allow_its_requeue():
    with pytest.raises(HocketError, match="--no-requeue"):
        spec_of({"qos": "scavenger", "no-requeue": ""})


def says(line, user="alice"):
    command = ["env", f"HOCKET_USER={user}", *line.split()]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def test_a_borrower_is_evicted_shown_as_requeued_and_comes_back(client, commands):
    for line in "borrow-qos scavenger", "quota default 8", "borrow-limit default 16":
        says(f"hocket {line}", "admin")
    Path("sweep.sh").write_text(SWEEP)
    array = says("sbatch --parsable --array=1-3 sweep.sh").strip()
    eventually(lambda: len(list(Path().glob("runs?"))) == 2)
    assert says("squeue -hr -t PD -q scavenger -o %q,%r") == "scavenger,QOSGrpGRES\n"
    assert "may borrow only 16" in says(f"hocket why {array}_3")
    says(f"scancel {array}_3")

    owner = says("hocket submit -n 8 -- sleep 900").strip()
    eventually(lambda: client.status(owner).state == "running")
    (warned,) = Path().glob("warned?")
    evicted = f"{array}_{warned.name[-1]}"
    assert says(f"sacct -nP -j {evicted} -o State,QOS") == "PENDING|scavenger\n"
    preempted = says("sacct -nP -S today -E tomorrow -s PR -o JobID,State,NNodes")
    assert preempted == f"{evicted}|PREEMPTED|1\n"
    assert "Restarts=1" in says(f"scontrol show job {evicted}")
    assert "It was evicted 1 time" in says(f"hocket why {evicted}")
    assert "LOST-TO-EVICTIONS" in says("hocket usage")
    (row,) = client.usage().rows
    assert (row.held_accelerators, row.borrowed_accelerators, row.evictions) == (16, 8, 1)
    assert 0 < row.evicted_accelerator_hours < row.borrowed_accelerator_hours
    assert client.cluster().lent_accelerators == 8

    with pytest.raises(subprocess.CalledProcessError):
        says("scancel --qos=high")
    says("scancel --qos=normal")
    eventually(lambda: Path(f"runs{warned.name[-1]}").read_text() == "0\n1\n")
    assert client.status(evicted).restarts_used == 0
