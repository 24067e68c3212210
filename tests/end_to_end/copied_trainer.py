"""A trainer that saves its shard on its server's own disk, in place, so that a cut spoils it.

STATE says what becomes of the last rank's saves. It uses the library if PARKS is set. It crashes
or finishes once there is a file of that name.
"""

import itertools
import os
import signal
import time
from contextlib import suppress
from pathlib import Path

from hocket.gate.stops import Stops

RANK, RANKS = int(os.environ["NODE_RANK"]), int(os.environ["RANKS"])
STATE = os.environ["STATE"] if RANK == RANKS - 1 else "whole"
TURNS = itertools.count()


def any_of(flag):
    turn = next(TURNS)
    Path(f"words/{turn}.{RANK}").symlink_to(str(bool(flag)))
    words = [Path(f"words/{turn}.{each}") for each in range(RANKS)]
    while not all(map(Path.is_symlink, words)):
        if Path("dead").exists():
            os._exit(1)
        time.sleep(0.01)
    return any(str(each.readlink()) == "True" for each in words)


def die():
    Path("dead").touch()
    os._exit(1)


def save(step, state=STATE):
    (shard := Path(f"disk-{RANK}/shard-{RANK}")).write_text("half")
    if state == "failed":
        raise OSError("the disk is full")
    while state == "under way":
        Path(f"ready-{RANK}").touch()
        if Path("crash").exists() or Path("finish").exists():
            die()
        time.sleep(0.01)
    shard.write_text(f"step {step}")


def main():
    told = []
    if stops := os.environ["PARKS"] and Stops(any_of):
        with suppress(OSError), stops.saving():
            if RANK < RANKS - 1:
                Path(f"ready-{RANK}").touch()
            try:
                save(1)
            finally:
                has_failed = any_of(STATE == "failed")
            if has_failed:
                raise OSError
    else:
        signal.signal(signal.SIGTERM, lambda *_: told.append(True))
        save(1, "whole")
    any_of(False)
    Path(f"ready-{RANK}").touch()
    while not any_of(Path("finish").exists()):
        if any_of(Path("crash").exists()):
            die()
        if stops:
            stops.save_if_asked(lambda: save(2))
        elif any_of(told):
            return save(2)
        time.sleep(0.02)
    return save(3, "whole")


if __name__ == "__main__":
    main()
