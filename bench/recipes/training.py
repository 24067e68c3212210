"""One recipe of the manual as a job of two servers, and how it compares with an unbroken run."""

import shutil
from pathlib import Path

from hocket.client import Client, JobSpec
from hocket.model.api import JobDetail
from tests.end_to_end.manual import program

RANKS, LIMIT_S = 2, 3600.0
COMMANDS = {
    "torchrun": "torchrun train.py",
    "Accelerate": "accelerate launch --cpu train.py",
    "Megatron's way": "torchrun train.py",
    "Lightning": "python train.py",
    "The Hugging Face Trainer": "python train.py",
}


class Training:
    def __init__(self, client: Client, folder: Path, recipe: str, save_every_s: float = 0) -> None:
        self.client, self.folder = client, folder
        shutil.copy(Path(__file__).with_name("toy.py"), folder)
        (folder / "train.py").write_text(program(recipe, "toy"))
        spec = JobSpec(
            tuple(COMMANDS[recipe].split()),
            accelerators=RANKS,
            workdir=str(folder),
            env={"OMP_NUM_THREADS": "1", "HOCKET_SAVE_EVERY_S": str(save_every_s)},
            stoppable=True,
            checkpoint="run",
            restarts=10,
            time_limit_s=LIMIT_S,
            requeue_at_limit=True,
        )
        self.job = client.submit(spec).job

    def status(self) -> JobDetail:
        return self.client.status(self.job)

    def steps(self, rank: int = 0) -> list[tuple[int, str]]:
        """Each one's attempt, and what went into it."""
        file = self.folder / f"steps-{rank}"
        lines = file.read_text().split("\n")[:-1] if file.exists() else []
        return [(int(attempt), rest) for attempt, rest in (it.split(" ", 1) for it in lines)]

    def has_resumed(self) -> bool:
        """Whether an attempt began at another step than the first did."""
        return len(set(dict(reversed(self.steps())).values())) > 1

    def difference(self, whole: "Training") -> str:
        """Empty if it has ended like `whole`, and never went back behind a `saved` stop."""
        if (status := self.status()).state != "succeeded":
            return f"it has {status.state}: {status.reason}"
        saved = {it.attempt for it in status.stops if it.outcome == "saved"}
        for rank in range(RANKS):
            numbers, least = {it: at for at, (_, it) in enumerate(whole.steps(rank))}, 0
            for attempt, step in self.steps(rank):
                if step not in numbers:
                    return f"attempt {attempt} took a step that the unbroken run did not: {step}"
                if numbers[step] < least:
                    return f"attempt {attempt} went back to step {numbers[step]} from {least}"
                least = numbers[step] if attempt in saved else least
            if len({(it.folder / f"weights-{rank}").read_text() for it in (self, whole)}) > 1:
                return f"rank {rank} has other weights"
        return ""
