"""etcd processes, which outlive the replica that started them and are found again by the next."""

import asyncio
import contextlib
import os
import signal
import subprocess
from collections.abc import AsyncIterator, Container, Iterator, Mapping
from pathlib import Path
from typing import Self

from hocket.model.errors import HocketError
from hocket.store.managed.disk import DATA, LOG, gist
from hocket.store.programs import ENVIRONMENT, find_programs


class Etcd:
    def __init__(self, pid: int, child: subprocess.Popen[bytes] | None = None) -> None:
        self.pid = pid
        self._child = child
        self._birth = _birth(pid)

    @classmethod
    def start(cls, folder: Path, settings: Mapping[str, object]) -> Self:
        settings = {"data-dir": folder / DATA, "logger": "zap", "log-level": "warn", **settings}
        with (folder / LOG).open("ab") as log:
            child = subprocess.Popen(
                [find_programs().etcd, *(f"--{name}={value}" for name, value in settings.items())],
                cwd=folder,
                env=ENVIRONMENT,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        return cls(child.pid, child)

    @classmethod
    def find(cls, folder: Path) -> list[Self]:
        """This account's etcd processes that were started under a folder, even a deleted one."""
        mark = b"\0--data-dir=" + bytes(folder.resolve()) + b"/"
        return [cls(pid) for pid, line in _command_lines({os.getuid()}) if mark in line]

    def is_alive(self) -> bool:
        if self._child:
            return self._child.poll() is None
        return self._birth is not None and _birth(self.pid) == self._birth

    def has_failed(self) -> bool:
        """Whether it gave up by itself, and was not ended by a signal."""
        return bool(self._child and (self._child.poll() or 0) > 0)

    def lives_in(self, folder: Path | None) -> bool:
        """Whether it still runs in this folder, and that has not been deleted or swapped."""
        cwd = f"/proc/{self.pid}/cwd"
        try:
            return self.is_alive() and folder is not None and folder.samefile(cwd)
        except OSError:
            return False

    @contextlib.asynccontextmanager
    async def paused(self) -> AsyncIterator[None]:
        try:
            while self.is_alive() and not _is_paused(self.pid):
                os.kill(self.pid, signal.SIGSTOP)
                await asyncio.sleep(0.005)
            yield
        finally:
            if self.is_alive():
                os.kill(self.pid, signal.SIGCONT)

    async def stop(self, grace_s: float = 0.0) -> None:
        if grace_s:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(grace_s):
                    await self._end(signal.SIGTERM)
        await self._end(signal.SIGKILL)

    async def _end(self, how: signal.Signals) -> None:
        if self.is_alive():
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, how)
        while self.is_alive():  # noqa: ASYNC110 (it may not be our child, so nothing tells us)
            await asyncio.sleep(0.02)


def folder_of(url: str, owners: Container[int]) -> Path | None:
    """Where the etcd that serves at this address was started, if one of these accounts runs it."""
    for _, line in _command_lines(owners):
        settings = dict(word.partition("=")[::2] for word in os.fsdecode(line).split("\0"))
        if settings.get("--advertise-client-urls") == url:
            return Path(settings["--data-dir"]).parent
    return None


def _command_lines(owners: Container[int]) -> Iterator[tuple[int, bytes]]:
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if process.stat().st_uid in owners:
                yield int(process.name), _read(process, "cmdline")


async def run_tool(program: Path, *arguments: object, cwd: Path) -> bytes:
    """Run etcdctl to its end, and return what it printed."""
    tool = await asyncio.create_subprocess_exec(
        program,
        *(word if isinstance(word, bytes) else str(word) for word in arguments),
        cwd=cwd,
        env=ENVIRONMENT,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    try:
        printed, complaint = await tool.communicate()
    finally:
        if tool.returncode is None:
            tool.kill()
    if tool.returncode and tool.returncode < 0:
        raise HocketError(f"{program.name} was ended by a signal")
    if tool.returncode:
        raise HocketError(f"{program.name} failed: {gist(complaint.decode(errors='replace'))}")
    return printed


def _read(process: Path, name: str) -> bytes:
    return (process / name).read_bytes()


def _is_paused(pid: int) -> bool:
    return _read(Path(f"/proc/{pid}"), "stat").rpartition(b")")[2].split()[0] in b"Tt"


def _birth(pid: int) -> bytes | None:
    """When a live process began, which tells it from a later one with the same id."""
    try:
        fields = _read(Path(f"/proc/{pid}"), "stat").rpartition(b")")[2].split()
    except OSError:
        return None
    return None if fields[0] == b"Z" else fields[19]
