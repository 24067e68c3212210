"""The agent's side of shims: starting one, finding survivors, and reading their records."""

import asyncio
import json
import os
import select
import signal
import socket
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from hocket.agent.executor.fitting import make_exit
from hocket.agent.executor.limits import enforce
from hocket.agent.executor.shim_code import shim_code
from hocket.agent.shim import shim
from hocket.agent.shim.cgroups import Cgroup
from hocket.agent.shim.launch_table import LaunchEntry
from hocket.agent.shim.orders import (
    BELL,
    CHANNEL,
    CODE,
    ERRORS,
    KEPT,
    LISTENER,
    PLANS,
    RECORD,
    TABLE,
    TMPFS,
    Json,
    Orders,
    owner_of,
)
from hocket.agent.shim.outcome import SO_FAR
from hocket.agent.shim.process_tree import children_of
from hocket.agent.shim.shm import lend, new_tmpfs
from hocket.agent.shim.signals import BEGIN, EVICTED, GIVE_UP, SIGNALS
from hocket.agent.shim.tags import (
    TASK_FILES,
    channel_path,
    file_path,
    kill_tagged,
    process_ids,
    remains_of,
    remove_channel,
)
from hocket.agent.timeouts import KILL_AGAIN_S
from hocket.gate.channel import CHANNEL_BYTES, Timing, pack_timing
from hocket.model.errors import HocketError
from hocket.model.messages import Exit, Meeting
from hocket.site import linux
from hocket.site.spawning import spawn_in_new_session

_ARGUMENTS = ["-S", "-P", "-m", shim.__name__]
_RECORD_NAME = "hocket-record"
_REOPENED = {RECORD: os.O_RDONLY, BELL: os.O_RDONLY, CHANNEL: os.O_RDWR, PLANS: os.O_RDWR}


class Submission(NamedTuple):
    """What tells a job from one that had its number before, as under an earlier site."""

    user: str
    key: str

    @classmethod
    def of(cls, orders: Orders) -> "Submission":
        return cls(orders["user"], orders["key"])


@dataclass(frozen=True)
class ShimHandle:
    """A shim's open files, which stay valid whatever becomes of the shim or its process id."""

    tag: int
    pid: int
    process: int  # readable once the shim is dead
    record: int
    bell: int
    channel: int
    plans: int
    submission: Submission

    def read_record(self, so_far: bool = False) -> tuple[Orders, Exit | None]:
        """A damaged line proves nothing, so the task then counts as running until it is overdue."""
        try:
            return parse_record(_contents(self.record), so_far)
        except ValueError:
            return self.read_orders(), None

    def read_orders(self) -> Orders:
        """An agent wrote those, and no job or shim."""
        return _orders_in(self.record)

    def meeting(self) -> Meeting | None:
        return msgspec.convert(self.read_orders()["meeting"], Meeting | None)

    def descendants(self) -> set[int]:
        found: set[int] = set()
        parents = {self.pid}
        while parents:
            parents = {child for parent in parents for child in children_of(parent)} - found
            found |= parents
        return found

    def is_alive(self) -> bool:
        """Once it is not, its process id may be another's."""
        (poll := select.poll()).register(self.process, select.POLLIN)
        return not poll.poll(0)

    def send(self, number: int) -> None:
        with suppress(ProcessLookupError):
            linux.pidfd_send_signal(self.process, number)

    def close(self) -> None:
        with suppress(ChildProcessError):  # an earlier agent's child
            os.waitid(linux.P_PIDFD, self.process, os.WEXITED | os.WNOHANG)
        for descriptor in self.process, self.record, self.bell, self.channel, self.plans:
            os.close(descriptor)


def format_record(orders: Orders) -> bytes:
    return json.dumps(orders).encode() + b"\n"


def parse_record(record: bytes, so_far: bool = False) -> tuple[Orders, Exit | None]:
    """A record's orders and exit. With `so_far`, even one that does not prove the processes gone.

    Raises ValueError if it is damaged, but skips an unfinished line.
    """
    orders, *lines, _ = record.split(b"\n")
    outcome: Json = min(map(json.loads, lines), key=lambda each: SO_FAR in each, default={})
    if SO_FAR in outcome:
        outcome = outcome[SO_FAR] if so_far else {}
    return json.loads(orders), make_exit(outcome) if outcome else None


def _orders_in(record: int) -> Orders:
    orders: Orders = json.loads(_contents(record).partition(b"\n")[0])
    return orders


def _contents(file: int) -> bytes:
    return os.pread(file, os.fstat(file).st_size, 0)


def spawn_shim(
    tag: int,
    orders: Orders,
    timing: Timing,
    errors_file: Path,
    table: int,
    listener: socket.socket | None = None,
    kept: socket.socket | None = None,
) -> ShimHandle:
    """Starts a shim. An OSError means that no process was made."""
    with ExitStack() as on_failure, ExitStack() as always:
        record = _closed_by(on_failure, linux.memfd_create(_RECORD_NAME))
        os.write(record, format_record(orders))
        bell, ringer = os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)
        _closed_by(on_failure, bell)
        _closed_by(always, ringer)
        unread, plans = os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)
        _closed_by(always, unread)
        _closed_by(on_failure, plans)
        # Open for writing too, so that it never ends, though agents come and go.
        planned = _closed_by(always, os.open(f"/proc/self/fd/{unread}", os.O_RDWR))
        errors = _closed_by(always, os.open(errors_file, os.O_WRONLY | os.O_CREAT, 0o600))
        if orders["cgroup"]:
            cgroup = Cgroup(orders["cgroup"])
            cgroup.create()
            on_failure.callback(cgroup.remove)
            enforce(cgroup, orders["limits"])
        tmpfs = new_tmpfs() if orders["private_shm"] else os.open(TASK_FILES, os.O_PATH)
        _closed_by(always, tmpfs)
        name = channel_path(tag).name
        channel = os.open(name, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600, dir_fd=tmpfs)
        _closed_by(on_failure, channel)
        on_failure.callback(remove_channel, tag)
        os.posix_fallocate(channel, 0, CHANNEL_BYTES)
        os.write(channel, pack_timing(timing))
        lend(name, owner_of(orders), orders["private_shm"], tmpfs)
        files = {RECORD: record, BELL: ringer, ERRORS: errors, CHANNEL: channel}
        files |= {TABLE: table, TMPFS: tmpfs, PLANS: planned}
        files[KEPT] = kept.fileno() if kept else errors
        _write_in_shm(file_path(tag, "servers"), orders["servers_text"], orders, tmpfs)
        if orders["parts_text"]:
            _write_in_shm(file_path(tag, "parts"), orders["parts_text"], orders, tmpfs)
        if listener:
            if orders["starts_steps"]:
                _write_in_shm(file_path(tag, "key"), orders["step_key"], orders, tmpfs)
            if listener.family == socket.AF_UNIX:
                _bind_in_shm(listener, tag, orders, tmpfs)
            files[LISTENER] = listener.fileno()
        pid, process = _spawn(tag, files | {CODE: shim_code()})
        on_failure.pop_all()
        return ShimHandle(tag, pid, process, record, bell, channel, plans, Submission.of(orders))


def _write_in_shm(path: Path, text: str, orders: Orders, tmpfs: int) -> None:
    flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
    with os.fdopen(os.open(path.name, flags, 0o400, dir_fd=tmpfs), "w", encoding="utf-8") as file:
        file.write(text)
    lend(path.name, owner_of(orders), orders["private_shm"], tmpfs)


def _bind_in_shm(listener: socket.socket, tag: int, orders: Orders, tmpfs: int) -> None:
    name = file_path(tag, "socket").name
    os.fchmod(listener.fileno(), 0o600)
    listener.bind(f"/proc/self/fd/{tmpfs}/{name}")
    lend(name, owner_of(orders), orders["private_shm"], tmpfs)
    listener.listen(socket.SOMAXCONN)


def _closed_by(stack: ExitStack, descriptor: int) -> int:
    stack.callback(os.close, descriptor)
    return descriptor


def _spawn(tag: int, files: dict[int, int]) -> tuple[int, int]:
    pid = spawn_in_new_session(
        [sys.executable, *_ARGUMENTS, str(tag)],
        {**os.environ, "PYTHONPATH": f"/proc/self/fd/{CODE}"},
        files,
        blocked_signals=(*SIGNALS, BEGIN, GIVE_UP, EVICTED),
    )
    try:
        return pid, linux.pidfd_open(pid)
    except OSError as error:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)
        raise HocketError(f"cannot watch its shim: {error}") from None


def find_shims(is_wanted: Callable[[int], bool]) -> Iterator[ShimHandle]:
    """The running shims whose tags are wanted. One that dies during the search is left out.

    So is one whose orders this release cannot read, which is another site's.
    """
    for pid in process_ids():
        with (
            suppress(FileNotFoundError, ProcessLookupError, PermissionError, ValueError, KeyError),
            ExitStack() as on_failure,
        ):
            if not ((tag := _shim_tag(pid)) and is_wanted(tag)):
                continue
            if _RECORD_NAME not in str(Path(f"/proc/{pid}/fd/{RECORD}").readlink()):
                continue  # it is a shim's fork, on its way to exec
            process = _closed_by(on_failure, linux.pidfd_open(pid))
            record, bell, channel, plans = (
                _closed_by(on_failure, _reopen(pid, number, mode))
                for number, mode in _REOPENED.items()
            )
            submission = Submission.of(_orders_in(record))
            if _shim_tag(pid) == tag:
                on_failure.pop_all()
                files = record, bell, channel, plans
                yield ShimHandle(tag, pid, process, *files, submission)


def _reopen(pid: int, number: int, mode: int) -> int:
    return os.open(f"/proc/{pid}/fd/{number}", mode | os.O_NONBLOCK)


def _shim_tag(pid: int) -> int:
    """The tag of a shim. 0 for any other process, even a shim's fresh fork or another user's fake.

    The owner is checked first, because a process can keep readers of its command line waiting.
    """
    is_ours = b"\nUid:\t%d\t" % os.getuid() in Path(f"/proc/{pid}/status").read_bytes()
    if not is_ours or os.getsid(pid) != pid:
        return 0
    arguments = Path(f"/proc/{pid}/cmdline").read_bytes().decode("latin-1").split("\0")
    if arguments[1:-2] != _ARGUMENTS or not arguments[-2].isdecimal() or len(arguments[-2]) > 20:
        return 0
    return int(arguments[-2])


def remains(tag: int) -> int | None:
    return remains_of(tag, _shim_tag)


async def end_processes(entry: LaunchEntry, doubt: Callable[[int], None] = lambda _: None) -> None:
    """Kills the processes of a task that has no shim. Returns only once they are all gone.

    `doubt` is told of a process that may be the task's, and so is waited for but not killed.
    """
    kill = Cgroup(entry.cgroup).destroy if entry.cgroup else partial(kill_tagged, {entry.tag})
    pause_s = KILL_AGAIN_S
    while True:
        if await asyncio.to_thread(kill):
            if entry.cgroup or (pid := await asyncio.to_thread(remains, entry.tag)) is None:
                return
            if pid:
                doubt(pid)
        await asyncio.sleep(pause_s)
        pause_s = min(2 * pause_s, 2.0)
