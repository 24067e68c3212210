"""Scripts that submit their own successors."""

from pathlib import Path

import pytest

from tests.slurm.test_scripts import submit
from tests.waiting import DEADLINE_S, eventually


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_busy_trap_submits_its_successor_unless_its_job_is_cancelled(client, is_cancelled):
    """The other end is its own requeue."""
    job = submit(
        f"""
        #SBATCH --gpus=1
        [ $HOCKET_ATTEMPT = 1 ] || exit 0
        leave() {{
            {":" if is_cancelled else "scontrol requeue $SLURM_JOB_ID"}
            sh -c ': >begun; until [ -e told ]; do sleep 0.1; done'
            sbatch --hold --parsable --wrap true >next 2>said
        }}
        trap leave USR1
        perl -e '$SIG{{TERM}} = sub {{ mkdir "told"; exit }}; kill "USR1", getppid; sleep 600' &
        wait
        """,
        "--grace 10m job.sh",
    )
    if is_cancelled:
        eventually(Path("begun").exists)
        client.cancel(job)
    client.wait(job, DEADLINE_S)
    assert ("is cancelled" in Path("said").read_text()) == is_cancelled
    successor = Path("next").read_text().strip()
    assert bool(successor) != is_cancelled
    if successor:
        client.cancel(successor)


def test_nor_does_a_program_that_it_had_already_started(client):
    Path("again").write_text(
        ": >begun; until [ -e told ]; do sleep 0.1; done; sbatch -H --parsable --wrap true >next"
    )
    job = submit(
        """
        #SBATCH --gpus=1
        trap 'sh again' USR1
        perl -e '$SIG{TERM} = sub { mkdir "told"; exit }; kill "USR1", getppid; sleep 600' &
        wait
        """,
        "--grace 10m job.sh",
    )
    eventually(Path("begun").exists)
    client.cancel(job)
    client.wait(job, DEADLINE_S)
    if successor := Path("next").read_text().strip():
        client.cancel(successor)
    assert not successor
