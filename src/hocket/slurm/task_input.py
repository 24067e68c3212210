"""srun's input, all of which goes to every task, at that task's own pace."""

import os
import threading
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue

from hocket.client.own_input import read_input
from hocket.client.steps import Step, StepLost
from hocket.slurm.options import Options
from hocket.slurm.streams import say

MOST_AHEAD_BYTES = 64 << 20  # of the slowest task
QUIET_WAIT_S = 10.0


def passes_input(options: Options) -> bool:
    is_wanted = options.get("input", "all").lower() == "all"
    return is_wanted and not os.path.samestat(os.fstat(0), Path(os.devnull).stat())


def pass_input(steps: Iterable[Step]) -> None:
    """Reads as fast as the fastest task takes it, and keeps what the others have yet to take."""
    pieces = {step: SimpleQueue[bytes]() for step in steps}
    behind_bytes = dict.fromkeys(pieces, 0)  # of those that still take any
    changed, has_said = threading.Condition(), False

    def feed(step: Step) -> None:
        with suppress(StepLost):  # its reader is told
            while step.write(data := pieces[step].get(), close=not data):
                with changed:
                    behind_bytes[step] -= len(data)
                    changed.notify()
        with changed:
            del behind_bytes[step], pieces[step]
            changed.notify()

    def has_room() -> bool:
        return max(behind_bytes.values(), default=0) < MOST_AHEAD_BYTES

    for step in list(pieces):
        threading.Thread(target=feed, args=[step], daemon=True).start()
    while True:
        with changed:
            changed.wait_for(lambda: not min(behind_bytes.values(), default=0))
            is_held_up = not changed.wait_for(has_room, None if has_said else QUIET_WAIT_S)
            if not pieces:
                return
        if is_held_up:
            say(f"srun: the input waits for a task that is {MOST_AHEAD_BYTES >> 20} MiB behind")
            has_said = True
            continue
        data = _read()
        with changed:
            for step, queue in pieces.items():
                behind_bytes[step] += len(data)
                queue.put(data)
        if not data:
            return


def _read() -> bytes:
    try:
        return read_input()
    except OSError as error:
        say(f"srun: error: the input cannot be read: {error.strerror}")
        return b""
