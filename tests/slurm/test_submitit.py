"""Real submitit and real Hydra, unchanged, on a running cluster of two servers."""

import subprocess
import sys
from pathlib import Path
from textwrap import dedent

import pytest

from tests.installed import needs
from tests.waiting import DEADLINE_S

pytestmark = [needs("submitit"), pytest.mark.usefixtures("commands")]

PRELUDE = """
import os, time, pathlib, pytest, submitit
executor = submitit.AutoExecutor(folder="logs/%j")
assert executor.cluster == "slurm"
"""


def run(program: str, *arguments: str) -> None:
    Path("program.py").write_text(program)
    command = [sys.executable, "program.py", *arguments]
    done = subprocess.run(command, capture_output=True, text=True, timeout=2 * DEADLINE_S)
    assert done.returncode == 0, done.stdout + done.stderr


def with_executor(program: str) -> None:
    run(PRELUDE + dedent(program))


def test_results_exceptions_and_arrays() -> None:
    with_executor("""
        def add(a, b):
            print("adding")
            return a + b

        executor.update_parameters(timeout_min=10, gpus_per_node=1, slurm_array_parallelism=2)
        one, broken = executor.submit(add, 5, 7), executor.submit(add, 5, "7")
        mapped = executor.map_array(add, [1, 2, 3], [10, 20, 30])
        with executor.batch():
            batched = [executor.submit(lambda: submitit.JobEnvironment().job_id) for _ in "ab"]

        assert one.result() == 12 and "adding" in one.stdout()
        with pytest.raises(submitit.core.utils.FailedJobError, match="unsupported operand"):
            broken.result()
        assert [job.result() for job in mapped] == [11, 22, 33]
        assert [job.result() for job in batched] == [job.job_id for job in batched]
        for job, state in (one, "COMPLETED"), (broken, "FAILED"), (mapped[2], "COMPLETED"):
            while job.get_info("force")["State"] != state:
                time.sleep(0.1)
        """)


def test_tasks_on_two_servers_know_their_places() -> None:
    with_executor("""
        def place():
            job = submitit.JobEnvironment()
            torch = submitit.helpers.TorchDistributedEnvironment().export()
            assert torch.master_addr == job.hostnames[0] and len(job.hostnames) == job.num_nodes
            return job.global_rank, job.node, job.local_rank, job.num_tasks, torch.local_world_size

        executor.update_parameters(nodes=2, tasks_per_node=2, gpus_per_node=8, name="places")
        expected = [(rank, rank // 2, rank % 2, 4, 2) for rank in range(4)]
        assert executor.submit(place).results() == expected
        """)


@pytest.mark.slow
def test_a_cancelled_job_has_no_result() -> None:
    with_executor("""
        def wait():
            pathlib.Path("began").touch()
            time.sleep(600)

        job = executor.submit(wait)
        while not os.path.exists("began"):
            time.sleep(0.1)
        assert job.state == "RUNNING"
        job.cancel()
        with pytest.raises(submitit.core.utils.UncompletedJobError, match="CANCELLED"):
            job.result()
        """)


@pytest.mark.slow
def test_a_job_that_times_out_is_checkpointed_and_requeued() -> None:
    with_executor("""
        class Training(submitit.helpers.Checkpointable):
            runs = 0

            def __call__(self):
                self.runs += 1
                time.sleep(600 * (self.runs < 3))
                return self.runs, os.environ["SLURM_RESTART_COUNT"]

        executor.update_parameters(timeout_min=5, slurm_signal_delay_s=290, nodes=2)
        assert executor.submit(Training()).results() == [(3, "2")] * 2
        """)


@pytest.mark.slow
@needs("hydra")
def test_a_hydra_sweep() -> None:
    program = """
        import os, pathlib, hydra

        @hydra.main(version_base=None)
        def train(config):
            pathlib.Path(f"rate-{config.rate}").write_text(os.environ["HOCKET_JOB"])

        train()
        """
    launcher = "hydra/launcher=submitit_slurm", "hydra.launcher.gpus_per_node=2"
    run(dedent(program), "--multirun", "+rate=1,2,3", *launcher)
    jobs = [Path(f"rate-{rate}").read_text().partition("_") for rate in (1, 2, 3)]
    assert jobs == [(jobs[0][0], "_", str(index)) for index in range(3)]
