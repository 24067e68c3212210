"""Copies a process's output to the files that its job named.

A `tee` stands between the process and the shim. It runs as the job does: under its account, in
its cgroup, and through the site's launcher. So root neither opens nor writes a path that a user
chose, and a shared disk that hangs holds up only the job. It ignores the job's warning signal, and
ends when the job's output does, and its shell then syncs the file. That may take a while, so the
shim kills them last, and reports it if they did not end well.
"""

import fcntl
import os
import select
import signal
import subprocess
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import TypedDict
from urllib.parse import quote, unquote_to_bytes

from hocket.agent.shim.launcher import PREFIX, umask_command
from hocket.agent.shim.outcome import LostOutput

PIPES_VARIABLE = "HOCKET_OUTPUT_PIPES"  # for srun: the file that each pipe leads to
TASK_FILES_VARIABLE = "HOCKET_TASK_FILES"  # from srun: that of each stream of a task

_WARNINGS = signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2
_OPEN = 'PATH=/usr/bin:/bin; mkdir -p -- "${{1%/*}}/" && : {redirection} "$1"'
_COPY = """PATH=/usr/bin:/bin; tee -a -- "$1" 2>&1 || exit
[ -f "$1" ] && command -v sync >/dev/null || exit 0
sync -- "${1%/*}/" 2>/dev/null; sync -- "$1" 2>&1 || [ ! -f "$1" ]"""
_STREAMS = {"/dev/stdout": 1, "/dev/stderr": 2}
_WRITE_FAILED = 1  # tee's code, which has then gone on copying to the log


class OutputFile(TypedDict):
    path: str  # absolute
    descriptors: list[int]  # 1, 2 or both
    truncate: bool


class Tees:
    """A task's `tee` processes, which become the shim's children. Each is announced in a pipe."""

    def __init__(self) -> None:
        self.loss = LostOutput()
        self._announced, self.announce = os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)
        self._running: set[int] = set()

    def running(self) -> set[int]:
        with suppress(BlockingIOError):
            self._running.update(map(int, os.read(self._announced, 1 << 16).split()))
        return self._running

    def collected(self, pid: int, code: int) -> None:
        if pid not in self.running():
            return
        self._running.remove(pid)
        if code == _WRITE_FAILED:
            self.loss.setdefault("lost_output", "its output file could not be written in full")
        elif code:
            why = "its last output had not been written to its file when the copying was ended"
            self.loss = LostOutput(lost_output=why, short_log=True)


def packed(paths: Mapping[str, str]) -> str:
    """As one plain word, since scripts pass `$(env)` on unquoted."""
    return ",".join(f"{name}:{quote(os.fsencode(path))}" for name, path in paths.items() if path)


def unpacked(word: str) -> dict[str, str]:
    pairs = (pair.split(":") for pair in word.split(",") if pair)
    return {name: os.fsdecode(unquote_to_bytes(path)) for name, path in pairs}


def pipe_variables(files: Sequence[OutputFile]) -> dict[str, str]:
    """For the job's process, once its output is copied to these."""
    copied = (file for file in files if file["path"] not in _STREAMS)
    paths = {_name_of(file["descriptors"][0]): file["path"] for file in copied}
    return {PIPES_VARIABLE: packed(paths)} if paths else {}


def file_behind(descriptor: int) -> str:
    """For any process of the job: the output file that this leads to, or else the empty string."""
    with suppress(KeyError, OSError, ValueError):
        return unpacked(os.environ[PIPES_VARIABLE])[_name_of(descriptor)]
    return ""


def _name_of(descriptor: int) -> str:
    status = os.fstat(descriptor)
    return f"{status.st_dev}.{status.st_ino}"


def copy_output_to(
    file: OutputFile,
    launcher: Sequence[str],
    variables: Mapping[str, str],
    announce: int,
    is_shared: bool,
) -> None:
    """For the job's process, before its exec. Raises OSError if the file cannot be opened."""
    if stream := _STREAMS.get(file["path"]):  # a `tee` would write all to it twice
        for descriptor in file["descriptors"]:
            os.dup2(stream, descriptor)
        return
    umask = umask_command(variables, PREFIX)

    def shell(script: str) -> list[str]:
        return [*launcher, "/bin/sh", "-c", umask + script, "hocket", file["path"]]

    opening = shell(_OPEN.format(redirection=">" if file["truncate"] else ">>"))
    opened = subprocess.run(opening, env=variables, capture_output=True, check=False)
    if opened.returncode:
        raise OSError(0, opened.stderr.decode(errors="replace").strip().rpartition(": ")[2])
    source, sink = os.pipe()
    if is_shared:  # each of tee's reads then empties the pipe, and so ends where a write did
        fcntl.fcntl(sink, fcntl.F_SETPIPE_SZ, select.PIPE_BUF)
    if (middle := os.fork()) == 0:  # it leaves at once, so that tee is not the job's child
        try:
            for number in _WARNINGS:
                signal.signal(number, signal.SIG_IGN)
            log = file["descriptors"][0]
            tee = subprocess.Popen(
                shell(_COPY), env=variables, stdin=source, stdout=log, process_group=0
            )
            os.write(announce, b"%d\n" % tee.pid)
            os._exit(0)
        finally:
            os._exit(1)
    if os.waitpid(middle, 0)[1]:
        raise OSError(0, "tee could not be started")
    for descriptor in file["descriptors"]:
        os.dup2(sink, descriptor)
