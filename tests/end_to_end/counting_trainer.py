"""A trainer of two processes that counts steps, with a handler of its own, as Megatron has.

At the moment that the file `moment` names, it makes `MOMENT-RANK` and waits for a file `go`.
If there is a file `polite`, it leaves only on its own signal, as with `SaveSignal`.
If there is a file `parks`, it uses the library instead.
After a few attempts it sets no handler, so that it finishes even if its start outlasts its limit.
"""

import itertools
import os
import signal
import time
from pathlib import Path

STEPS = 6
ATTEMPTS_THAT_SAVE = 3
RANK = os.environ.get("SLURM_PROCID") or os.environ.get("NODE_RANK")
ATTEMPT = os.environ.get("HOCKET_ATTEMPT")


def stays_at(moment: str) -> bool:
    if stays := Path("moment").read_text() == moment and not Path("go").exists():
        Path(f"{moment}-{RANK}").touch()
        time.sleep(0.05)
    return stays


def wait_at(moment: str) -> None:
    while stays_at(moment):
        pass


def gather(turn: int, word: str) -> set[str]:
    Path(f"words/{ATTEMPT}.{turn}.{RANK}").symlink_to(word)
    words = [Path(f"words/{ATTEMPT}.{turn}.{each}") for each in "01"]
    while not all(map(Path.is_symlink, words)):
        time.sleep(0.01)
    return {str(each.readlink()) for each in words}


def save(step: int) -> None:
    Path(f"draft-{RANK}").write_text(str(step))
    Path(f"draft-{RANK}").replace(f"run/{RANK}")
    Path(f"saved-{ATTEMPT}-{RANK}").touch()


def train_with_the_library() -> None:
    from hocket.gate.stops import Stops

    turns = itertools.count()
    stops = Stops(lambda flag: "True" in gather(next(turns), str(flag)))
    while "True" in gather(next(turns), str(stays_at("training"))):
        stops.save_if_asked(lambda: save(STEPS // 2))
    save(STEPS)
    gather(-1, "saved")


def main() -> None:
    told, checkpoint = [], Path(f"run/{RANK}")
    wait_at("starting")
    if int(ATTEMPT or 1) <= ATTEMPTS_THAT_SAVE:
        signal.signal(signal.SIGTERM, lambda *_: told.append(True))
    step = min(map(int, gather(0, checkpoint.read_text() if checkpoint.exists() else "0")))
    for turn in itertools.count(1):
        stays = step == STEPS // 2 and (stays_at("training") or stays_at("before saving"))
        words = gather(turn, "told" if told else "stays" if stays else "steps")
        step = min(STEPS, step + (words == {"steps"}))
        if "told" in words or step == STEPS:
            break
    while "told" in words and stays_at("before saving"):
        Path(f"saving-{RANK}").touch()
    if "told" not in words:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
    save(step)
    gather(-1, "saved")
    if "told" not in words:
        wait_at("ending")
    while "told" in words and not told and Path("polite").exists():
        time.sleep(0.01)
    os._exit(0)


if __name__ == "__main__":
    train_with_the_library() if Path("parks").exists() else main()
