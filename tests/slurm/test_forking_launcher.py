"""A site's `--launcher` stays, as the parent of each command. A sandbox may do so."""

from collections.abc import Iterator

import pytest

from hocket.client import Client
from hocket.lab.lab import Lab, lab_cluster
from tests.slurm.test_scripts import output, submit

pytestmark = pytest.mark.usefixtures("as_trainings")

TASK = """bash -c 'trap "echo told; exit" USR1; touch ready; sleep 600 & wait'"""


@pytest.fixture(scope="module")
def lab(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lab]:
    folder = tmp_path_factory.mktemp("slurm") / "site"
    lab = Lab(lab_cluster(1, 1), folder, loopback=True, users=["alice"])
    lab.agents[0].command.append("""--launcher=sh -c '"$@"; exit $?' launcher""")
    with lab:
        yield lab


@pytest.mark.parametrize(
    ("notice", "command"),
    [
        ("--signal=USR1@600", f"srun {TASK}"),
        ("--signal=B:USR1@600", "trap 'echo told' USR1; sleep 600 & wait"),
        ("", f"srun {TASK} & until [ -e ready ]; do sleep 0.1; done; kill -USR1 $!; wait $!"),
    ],
    ids=["to its tasks", "to the script", "through srun"],
)
def test_a_signal_passes_the_launcher_by(client: Client, notice: str, command: str) -> None:
    job = submit(f"""
        #SBATCH -n1 --time=10:08 {notice}
        {command}
        echo went on
        """)
    assert output(client, job) == ["told", "went on"]


def test_a_script_and_a_task_are_told_their_own_process(client: Client) -> None:
    job = submit("""
        #SBATCH -n1
        echo $((SLURM_TASK_PID - $$))
        srun bash -c 'echo $((SLURM_TASK_PID - $$))'
        """)
    assert output(client, job) == ["0", "0"]
