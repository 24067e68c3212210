"""Adds the output that `srun` never took to the files that it was meant for.

`srun` names those in variables of each task. As in `output_files`, a process of the job's account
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
from hocket.agent.shim.step_files import IS_MARKED, file_of
from hocket.agent.shim.step_process import Untaken
from hocket.agent.timeouts import OUTPUT_FLUSH_S, SHIM_POLL_S
from hocket.site import linux

_ADD = f"""PATH=/usr/bin:/bin; [ -z "$2" ] || {{ {IS_MARKED}; }} || exit
[ -f "$1" ] && cat >>"$1" && sync -- "$1\""""
_HEADING = "hocket: srun did not take this last output of task {}; its first lines may be repeats\n"

_File = tuple[str, str]  # its path, and the mark that it must have if it is a step's own


def add_to_files(orders: Orders, children: Children, pieces: Iterable[Untaken]) -> None:
    """For once the job is gone. A disk that is out of reach is given up."""
    if not (files := _by_file(pieces, orders["node_rank"])):
        return
    try:
        for file, data in files.items():
            _fork_writer(orders, file, data)
        until_s = time.monotonic() + OUTPUT_FLUSH_S
        while children.reap() and time.monotonic() < until_s:
            await_signal(SHIM_POLL_S)
    finally:
        children.kill()


def _by_file(pieces: Iterable[Untaken], node_rank: int) -> dict[_File, bytearray]:
    parts: dict[tuple[_File, str], bytearray] = {}
    for variables, stream, data in pieces:
        with suppress(KeyError, ValueError):  # the job chose it
            own = file_of(variables, stream, node_rank)
            file = own or (unpacked(variables[TASK_FILES_VARIABLE])[stream], "")
            parts.setdefault((file, variables["SLURM_PROCID"]), bytearray()).extend(data)
    files: dict[_File, bytearray] = {}
    for (file, task), part in parts.items():
        lines = _HEADING.format(task).encode() + part.removesuffix(b"\n") + b"\n"
        files.setdefault(file, bytearray()).extend(lines)
    return files


def _fork_writer(job: Orders, file: _File, data: bytearray) -> None:
    orders: Orders = {**job, "output_files": {}, "workdir": "/", "makes_workdir": False}
    orders["command"] = [*job["launcher"], "/bin/sh", "-c", _ADD, "hocket", *file]
    with os.fdopen(linux.memfd_create("hocket-output"), "w+b") as source:
        source.write(data)
        source.flush()
        os.lseek(source.fileno(), 0, os.SEEK_SET)
        nowhere = os.open(os.devnull, os.O_WRONLY)
        if os.fork() == 0:
            become_job(orders, {}, (source.fileno(), nowhere, nowhere), None)
        os.close(nowhere)
