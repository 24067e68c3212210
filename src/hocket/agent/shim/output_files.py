"""Copies a process's output to the files that its job named. Standard library only, for the shim.

A `tee` stands between the process and the shim. It runs as the job does: under its account, in
its cgroup, and through the site's launcher. So root neither opens nor writes a path that a user
chose, and a shared disk that hangs holds up only the job. It ignores the job's warning signal, and
ends when the job's output does.
"""

import os
import signal
import subprocess
from collections.abc import Mapping, Sequence
from typing import TypedDict

from hocket.agent.shim.launcher import PREFIX, umask_command

_WARNINGS = signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2
_OPEN = 'PATH=/usr/bin:/bin; mkdir -p -- "${{1%/*}}/" && : {redirection} "$1"'
_COPY = 'PATH=/usr/bin:/bin; exec tee -a -- "$1" 2>&1'


class OutputFile(TypedDict):
    path: str  # absolute
    descriptors: list[int]  # 1, 2 or both
    truncate: bool


def copy_output_to(file: OutputFile, launcher: Sequence[str], variables: Mapping[str, str]) -> None:
    """For the job's process, before its exec. Raises OSError if the file cannot be opened."""

    def shell(script: str) -> list[str]:
        return [
            *launcher,
            "/bin/sh",
            "-c",
            umask_command(variables, PREFIX) + script,
            "hocket",
            file["path"],
        ]

    opening = shell(_OPEN.format(redirection=">" if file["truncate"] else ">>"))
    opened = subprocess.run(opening, env=variables, capture_output=True, check=False)
    if opened.returncode:
        raise OSError(0, opened.stderr.decode(errors="replace").strip().rpartition(": ")[2])
    source, sink = os.pipe()
    if (middle := os.fork()) == 0:  # it leaves at once, so that tee is not the job's child
        try:
            for number in _WARNINGS:
                signal.signal(number, signal.SIG_IGN)
            log = file["descriptors"][0]
            subprocess.Popen(shell(_COPY), env=variables, stdin=source, stdout=log, process_group=0)
            os._exit(0)
        finally:
            os._exit(1)
    if os.waitpid(middle, 0)[1]:
        raise OSError(0, "tee could not be started")
    for descriptor in file["descriptors"]:
        os.dup2(sink, descriptor)
