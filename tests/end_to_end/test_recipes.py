"""The recipes in the manual, with the real frameworks, stopped at random moments."""

import random
import shlex
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from hocket.client import Client, JobSpec
from hocket.model.api import FINISHED
from tests.end_to_end.manual import program
from tests.end_to_end.terminal import Terminal
from tests.end_to_end.test_frameworks import CLUSTER, SCRIPTS, logs
from tests.installed import needs
from tests.waiting import eventually

pytestmark = [pytest.mark.slow, pytest.mark.timeout(900)]

TOY = Path(__file__).with_name("toy_training.py")
TORCHRUN = f"bash -c '{SCRIPTS}/torchrun train.py 2>&1 | tee -a log'"
PYTHON = f"{SCRIPTS}/python train.py"
ACCELERATE = f"{SCRIPTS}/accelerate launch --cpu train.py"  # one process on each server
STEPS, STEPS_AN_EPOCH = 12, 4  # of the toy


@pytest.fixture
def client(namespaces: None, tmp_path: Path) -> Iterator[Client]:
    (tmp_path / "cluster.toml").write_text(CLUSTER)
    terminal = Terminal(tmp_path)
    terminal.run("up --detach --cluster cluster.toml")
    with Client.for_site(terminal.site) as client:
        yield client
    terminal.run("down")


def submit(client: Client, folder: Path, recipe: str, command: str, moments: list[str]) -> str:
    folder.mkdir()
    shutil.copy(TOY, folder)
    (folder / "moments").write_text(" ".join(moments))
    (folder / "train.py").write_text(program(recipe, TOY.stem))
    spec = JobSpec(
        tuple(shlex.split(command)),
        accelerators=4,
        workdir=str(folder),
        env={"OMP_NUM_THREADS": "1"},
        stoppable=True,
        checkpoint="run",
    )
    return client.submit(spec).job


def stop_at(client: Client, job: str, moment: Path, outcomes: str = "saved") -> None:
    def has_come() -> bool:
        state = client.status(job).state
        assert state not in FINISHED, logs(client, job)
        return state == "running" and moment.exists()

    eventually(has_come)
    client.requeue(job)
    eventually(lambda: client.status(job).stops[-1].took_s is not None)
    stop = client.status(job).stops[-1]
    assert stop.outcome in outcomes.split(), f"at {moment.name}: {stop.cost}\n{stop.output}"


@pytest.mark.parametrize(
    ("recipe", "command"),
    [
        pytest.param("torchrun", TORCHRUN, marks=needs("torch")),
        pytest.param("Lightning", PYTHON, marks=needs("lightning")),
        pytest.param("The Hugging Face Trainer", PYTHON, marks=needs("transformers")),
        pytest.param("Accelerate", ACCELERATE, marks=needs("accelerate")),
        pytest.param("Megatron's way", TORCHRUN, marks=needs("torch")),
    ],
)
def test_a_stopped_job_ends_like_one_that_was_never_stopped(
    client: Client, tmp_path: Path, recipe: str, command: str
) -> None:
    import torch

    # A stop at an epoch's end may take a step more.
    steps = random.randint(2, STEPS_AN_EPOCH), random.randint(STEPS_AN_EPOCH + 2, STEPS - 2)
    steps = sorted({*steps, STEPS_AN_EPOCH}) if recipe in ("torchrun", "Accelerate") else steps
    moments = [*(f"step-{step}" for step in steps), f"validation-{STEPS}"]
    print("The moments are", moments)
    stopped, whole = tmp_path / "stopped", tmp_path / "whole"
    job = submit(client, stopped, recipe, command, ["step-1", *moments])
    stop_at(client, job, stopped / "train.py", "declined")  # nothing can save while it starts
    for moment in "step-1", *moments:
        stop_at(client, job, stopped / moment)
    for each in job, submit(client, whole, recipe, command, []):
        assert client.wait(each).state == "succeeded", logs(client, each)

    assert all((stopped / it.name).exists() for it in whole.glob("validated-*"))
    for rank in range(2 if command == ACCELERATE else 4):
        seen, expected = ((run / f"seen-{rank}").read_text() for run in (stopped, whole))
        assert seen == expected and len(seen.splitlines()) == STEPS
        weights, wanted = (torch.load(run / f"weights-{rank}") for run in (stopped, whole))
        torch.testing.assert_close(weights, wanted, rtol=0, atol=1e-7)


@needs("torch")
def test_megatron_s_way_is_no_trainer_once_it_has_said_that_all_is_saved(
    client: Client, tmp_path: Path
) -> None:
    """Or a signal would get no save, and at a time limit the finished job would fail."""
    job = submit(client, folder := tmp_path / "job", "Megatron's way", TORCHRUN, ["end"])
    eventually(lambda: len(list(folder.glob("weights-*"))) == 4)
    stop_at(client, job, folder / "weights-0", "declined")
