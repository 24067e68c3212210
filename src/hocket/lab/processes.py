"""Ending processes, and knowing that they have ended."""

import signal
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import psutil

KILL_TIMEOUT_S = 60.0

_GATE_FILES = "/dev/shm/.hocket-*"


def is_alive(process: psutil.Process) -> bool:
    """Whether it runs. A process whose first thread has ended only looks like a zombie."""
    with suppress(psutil.NoSuchProcess):
        zombie = process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
        return process.is_running() and not zombie
    return False


def with_descendants(processes: Iterable[psutil.Process]) -> list[psutil.Process]:
    family: dict[psutil.Process, None] = {}
    for process in processes:
        if process not in family:
            with suppress(psutil.NoSuchProcess):
                family |= dict.fromkeys([process, *process.children(recursive=True)])
    return list(family)


def variable_of(process: psutil.Process, name: str) -> str | None:
    with suppress(psutil.Error):
        return process.environ().get(name)
    return None


def send_signal(processes: Iterable[psutil.Process], number: int) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def kill(processes: Sequence[psutil.Process]) -> None:
    """Kills them, and returns once they are dead."""
    send_signal(processes, signal.SIGKILL)
    deadline_s = time.monotonic() + KILL_TIMEOUT_S
    while living := [process.pid for process in processes if is_alive(process)]:
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"processes {living} did not end when they were killed")
        time.sleep(0.01)


def power_off(processes: Sequence[psutil.Process]) -> None:
    """Kill them all at one instant, and free the memory that agents share with jobs' gates."""
    send_signal(processes, signal.SIGSTOP)
    for process in processes:
        with suppress(psutil.Error):
            for file in process.open_files():
                if Path(file.path).match(_GATE_FILES):
                    Path(file.path).unlink(missing_ok=True)
    kill(processes)
