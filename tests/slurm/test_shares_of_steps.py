"""A step gets its own share of its job, and variables that describe that share."""

import fcntl
import os
import struct
from contextlib import ExitStack
from unittest.mock import patch

import pytest

from hocket.slurm import srun
from hocket.slurm.commands import SRUN
from hocket.slurm.components import Component
from hocket.slurm.layout import lay_out, with_variables
from tests.slurm.comparison import job_variables


def lock_by_open_file(file, operation, length, start):
    """For `lockf`, whose locks belong to the process, so that each open file can be one srun."""
    kind = fcntl.F_UNLCK if operation & fcntl.LOCK_UN else fcntl.F_WRLCK
    fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", kind, 0, start, length, 0))


@pytest.fixture
def first_tasks(tmp_path):
    """Gives the variables of the first task of each of these steps, which run at once."""

    def first_tasks(job, *steps):
        variables, seen = job_variables(job) | {"HOCKET_EXPORTED": ""}, []
        with patch.dict(os.environ, variables, clear=True), ExitStack() as running:
            running.enter_context(patch("fcntl.lockf", lock_by_open_file))
            for step in steps:
                shared = running.enter_context((tmp_path / "steps").open("ab", buffering=0))
                options = with_variables(SRUN.parse(step.split())[0], Component())
                task = lay_out(options, Component(), shared, False)[0]
                seen.append(srun._step_variables(options, Component()) | task.variables)
        return seen

    return first_tasks


@pytest.fixture
def gpus_of_a_sweep(first_tasks):
    return lambda job: {it["CUDA_VISIBLE_DEVICES"] for it in first_tasks(job, *["-n1 --exact"] * 4)}


def test_steps_of_a_job_with_gpus_per_task_get_a_gpu_each(gpus_of_a_sweep):
    assert len(gpus_of_a_sweep("-N1 -n4 --gpus-per-task=1")) == 4


def test_steps_of_a_job_with_ntasks_per_gpu_get_a_gpu_each(gpus_of_a_sweep):
    gpus = gpus_of_a_sweep("-N1 -n4 --ntasks-per-gpu=1")
    assert len(gpus) == 4


@pytest.mark.parametrize(
    ("name", "right"), [("SLURM_CPUS_ON_NODE", ["2"]), ("SLURM_GPUS_PER_TASK", ["4", None])]
)
def test_a_step_has_its_own_counts_of_cores_and_gpus(first_tasks, name, right):
    (seen,) = first_tasks("-N1 -n2 -c8 --gpus-per-task=2", "--exact -n1 -c2 --gpus-per-task=4")
    assert (seen["SLURM_CPUS_PER_TASK"], seen["SLURM_GPUS_ON_NODE"]) == ("2", "4")
    assert seen.get(name) in right
