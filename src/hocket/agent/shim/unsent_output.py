"""Adds the output that `srun` never took to the files that it was meant for.

`srun` names those in a variable of each task. As in `output_files`, a process of the job's account
does the writing. It comes before the task's exit is reported, and so before any later attempt. It
makes no file, since this server need not share the disk.
"""

import os
import time
from collections.abc import Iterable
from contextlib import suppress

from hocket.agent.shim.children import Children
from hocket.agent.shim.orders import Orders
from hocket.agent.shim.output_files import TASK_FILES_VARIABLE, unpacked
from hocket.agent.shim.signals import await_signal
from hocket.agent.shim.spawn import become_job
from hocket.agent.shim.step_process import Untaken
from hocket.agent.timeouts import OUTPUT_FLUSH_S, SHIM_POLL_S
from hocket.site import linux

_ADD = 'PATH=/usr/bin:/bin; [ -f "$1" ] && cat >>"$1" && sync -- "$1"'
_HEADING = "hocket: srun did not take this last output of task {}; its first lines may be repeats\n"


def add_to_files(orders: Orders, children: Children, pieces: Iterable[Untaken]) -> None:
    """For once the job is gone. A disk that is out of reach is given up."""
    if not (files := _by_file(pieces)):
        return
    try:
        for path, data in files.items():
            _fork_writer(orders, path, data)
        until_s = time.monotonic() + OUTPUT_FLUSH_S
        while children.reap() and time.monotonic() < until_s:
            await_signal(SHIM_POLL_S)
    finally:
        children.kill()


def _by_file(pieces: Iterable[Untaken]) -> dict[str, bytearray]:
    parts: dict[tuple[str, str], bytearray] = {}
    for variables, stream, data in pieces:
        with suppress(KeyError, ValueError):  # the job chose it
            path = unpacked(variables[TASK_FILES_VARIABLE])[stream]
            parts.setdefault((path, variables["SLURM_PROCID"]), bytearray()).extend(data)
    files: dict[str, bytearray] = {}
    for (path, task), part in parts.items():
        lines = _HEADING.format(task).encode() + part.removesuffix(b"\n") + b"\n"
        files.setdefault(path, bytearray()).extend(lines)
    return files


def _fork_writer(job: Orders, path: str, data: bytearray) -> None:
    orders: Orders = {**job, "output_files": {}, "workdir": "/", "makes_workdir": False}
    orders["command"] = [*job["launcher"], "/bin/sh", "-c", _ADD, "hocket", path]
    with os.fdopen(linux.memfd_create("hocket-output"), "w+b") as source:
        source.write(data)
        source.flush()
        os.lseek(source.fileno(), 0, os.SEEK_SET)
        nowhere = os.open(os.devnull, os.O_WRONLY)
        if os.fork() == 0:
            become_job(orders, {}, (source.fileno(), nowhere, nowhere), None)
        os.close(nowhere)
