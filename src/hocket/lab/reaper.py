"""The parent of every process in a lab, which sees to it that none outlives the lab.

Jobs are built to survive their agent, so killing a process group would miss them. The reaper is
a subreaper instead: the kernel hands it every orphan among its descendants. It starts what it is
asked to on its standard input. When that closes, which the kernel does however the lab dies, it
kills all its descendants and deletes the labs' folders named in its arguments.
"""

import os
import signal
import subprocess
import sys
import threading
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec
import psutil

from hocket.lab.folder import delete_lab
from hocket.lab.processes import power_off
from hocket.model.errors import HocketError
from hocket.site.prctl import adopt_orphans
from hocket.site.spawning import spawn_in_new_session

_STOP = b"\n"


class Spawn(msgspec.Struct):
    command: list[str]
    environment: dict[str, str]  # added to the reaper's own
    log: str


class Reaper:
    """Starts a reaper process, and speaks to it."""

    def __init__(self, environment: Mapping[str, str] = {}, delete: Sequence[Path] = ()) -> None:
        self._lock = threading.Lock()
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, *delete],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            env={**os.environ, **environment},
            start_new_session=True,
        )
        self.process = psutil.Process(self._process.pid)

    @property
    def running(self) -> bool:
        return self._process.poll() is None

    def spawn(
        self, command: Sequence[str], log: Path, environment: Mapping[str, str] = {}
    ) -> psutil.Process:
        """Start a process in a session of its own, with its output appended to `log`."""
        requests, replies = self._process.stdin, self._process.stdout
        assert requests and replies
        request = Spawn(list(command), dict(environment), str(log))
        with self._lock:
            requests.write(msgspec.json.encode(request) + b"\n")
            requests.flush()
            reply = replies.readline().decode().strip()
        if not reply.isdigit():
            raise HocketError(f"cannot start {command[0]}: {reply or 'the lab is down'}")
        return psutil.Process(int(reply))

    def stop(self) -> None:
        """Ends all its processes, and returns when they are gone."""
        if self._process.returncode is None:
            self._process.communicate(_STOP)


def _serve(folders: Sequence[str]) -> None:
    adopt_orphans()
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # so the kernel collects those that end
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    try:
        while (line := sys.stdin.buffer.readline()) not in (b"", _STOP):
            _answer(msgspec.json.decode(line, type=Spawn))
    finally:
        while descendants := psutil.Process().children(recursive=True):
            power_off(descendants)
        for folder in folders:
            delete_lab(Path(folder))


def _answer(request: Spawn) -> None:
    try:
        with Path(os.devnull).open() as nothing, open(request.log, "a", opener=_private) as log:
            pid = spawn_in_new_session(
                request.command,
                {**os.environ, **request.environment},
                {0: nothing.fileno(), 1: log.fileno(), 2: log.fileno()},
                default_signals=signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP},
            )
        print(pid, flush=True)
    except OSError as error:
        print(error.strerror, flush=True)


def _private(path: str, flags: int) -> int:
    return os.open(path, flags, 0o600)


if __name__ == "__main__":
    _serve(sys.argv[1:])
