"""A toy trainer, which notes the step at which it began, saved and ended."""

import os
import time
from pathlib import Path

from hocket.gate.stops import Stops

STEP_S = 0.1


def train(rank: str, attempt: str) -> None:
    checkpoint, stops = Path("run", rank), Stops(bool)
    step = int(checkpoint.read_text()) if checkpoint.exists() else 0
    with Path(f"began-{attempt}-{rank}").open("a") as file:
        print(step, file=file)
    while not Path(f"finish-{rank}").exists():
        time.sleep(STEP_S)
        step += 1
        stops.save_if_asked(lambda step=step: checkpoint.write_text(f"{step}\n"))
    Path(f"ended-{attempt}-{rank}").touch()


if __name__ == "__main__":
    train(os.environ.get("SLURM_PROCID") or os.environ["NODE_RANK"], os.environ["HOCKET_ATTEMPT"])
