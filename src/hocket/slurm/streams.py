"""Where srun puts its tasks' output: its own streams, or the files of --output and --error."""

import fcntl
import os
import re
import resource
import select
import stat
import struct
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

from hocket.agent.shim import step_files
from hocket.agent.shim.output_files import TASK_FILES_VARIABLE, file_behind, packed
from hocket.agent.shim.process_tree import read_process
from hocket.model import file_patterns
from hocket.model.errors import HocketError
from hocket.slurm.options import Options

LONGEST_LINE_BYTES = 1 << 20

_STDOUT, _STDERR = 1, 2
_LOCK = struct.Struct("h22xi4x")  # its type, and who has it
_TURN_POLL_S = 0.002
_PIECE = re.compile(rb"(?s).{0,%d}\n|[^\n]+\n?" % (select.PIPE_BUF - 1))


def say(line: str) -> None:
    """A line that cannot be written must not end the step."""
    with suppress(OSError):
        _write_all(_STDERR, os.fsencode(line) + b"\n")


def _write_lines(descriptor: int, data: bytes) -> None:
    """A pipe keeps only short writes whole. For a longer line, the job's sruns take turns."""
    if not (data and stat.S_ISFIFO(os.fstat(descriptor).st_mode)):
        _write_all(descriptor, data)
        return
    _await_turn(descriptor)
    try:
        for piece in _PIECE.findall(data):
            _write_all(descriptor, piece)
    finally:
        fcntl.lockf(descriptor, fcntl.LOCK_UN)


def _await_turn(pipe: int) -> None:
    """Locks it, unless the srun that has the lock is paused."""
    while True:
        with suppress(BlockingIOError):
            fcntl.lockf(pipe, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return
        _, pid = _LOCK.unpack(fcntl.fcntl(pipe, fcntl.F_GETLK, _LOCK.pack(fcntl.F_WRLCK, 0)))
        if (holder := read_process(pid)) and holder.is_paused:
            return
        time.sleep(_TURN_POLL_S)


def _write_all(descriptor: int, data: bytes) -> None:
    while data:
        try:
            data = data[os.write(descriptor, data) :]
        except BlockingIOError:  # another program, such as node, has made the pipe non-blocking
            (room := select.poll()).register(descriptor, select.POLLOUT)
            room.poll()


def _whole_lines(held: bytearray, data: bytes, shows_bars: bool) -> bytes:
    """An unfinished line stays in `held`. No data ends the stream."""
    end = data.rfind(b"\n") + 1
    is_progress_bar = shows_bars and b"\r" in data[end:]
    if not data or is_progress_bar or (not end and len(held) > LONGEST_LINE_BYTES):
        end = len(data)
    elif not end:
        held += data
        return b""
    lines = bytes(held) + data[:end]
    held[:] = data[end:]
    return lines


@contextmanager
def relaying_lines() -> Iterator[Callable[[str, bytes], None]]:
    """Writes a deputy's output, whose lines were cut at any place on their way here."""
    held = {_STDOUT: bytearray(), _STDERR: bytearray()}

    def write(stream: str, data: bytes) -> None:
        own = _STDOUT if stream == "stdout" else _STDERR
        _write_lines(own, _whole_lines(held[own], data, shows_bars=own == _STDERR))

    try:
        yield write
    finally:
        for own, rest in held.items():
            with suppress(BrokenPipeError):
                _write_lines(own, bytes(rest))


class Streams:
    """Only srun writes to the files, so tasks on several servers can share one on any disk.

    It writes whole lines, so that those of different tasks and steps are not cut into each other.
    """

    def __init__(self, options: Options, note_loss: Callable[[], None] = lambda: None) -> None:
        output, error = options.get("output", ""), options.get("error", "")
        self._patterns = {
            stream: {"none": os.devnull, "all": ""}.get(pattern.lower(), pattern)
            for stream, pattern in (("stdout", output), ("stderr", error or output))
        }
        runs = os.environ.get("HOCKET_EARLIER_RUNS") or int(os.environ["HOCKET_ATTEMPT"]) - 1
        is_first = not int(runs)  # a later one keeps what that wrote
        usual_mode = os.environ.get("SLURM_OPEN_MODE", "") if is_first else "append"
        self._appends = options.get("open-mode", usual_mode)[:1].lower() == "a"
        self._labels = "label" in options
        self._is_unbuffered = "unbuffered" in options
        self._note_loss, self._has_complained = note_loss, False
        self.has_lost_stdout = False  # its own, which a script may take for a result
        self._by_path: dict[Path, int] = {}
        self._mark, self._marks = os.urandom(8).hex(), list[Path]()
        self._targets: dict[tuple[int, str], int] = {}
        self._unfinished: dict[tuple[int, str], bytearray] = {}
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))  # for a file for each task

    def open(self, task: int, values: Mapping[str, object]) -> None:
        """`values` are those of the task's file patterns."""
        for own, (stream, pattern) in enumerate(self._patterns.items(), start=1):
            self._targets[task, stream] = self._open(pattern, values) if pattern else own

    def variables(self, values: Mapping[str, object]) -> dict[str, str]:
        """Tell the tasks' shims which files get any output that they cannot hand over.

        `values` are those of any one task's file patterns.
        """
        streams = enumerate(self._patterns.items(), start=1)
        paths = {stream: file_behind(own) for own, (stream, pattern) in streams if not pattern}
        own = step_files.described(self._patterns, values, self._mark) if self._marks else ""
        return {TASK_FILES_VARIABLE: packed(paths), step_files.STEP_FILES_VARIABLE: own}

    def write(self, task: int, stream: str, data: bytes) -> None:
        """No data ends the stream."""
        if not self._goes_straight(task, stream):
            held = self._unfinished.setdefault((task, stream), bytearray())
            data = _whole_lines(held, data, shows_bars=stream == "stderr" and not self._labels)
        if self._labels and data:
            lines = data.removesuffix(b"\n").split(b"\n")
            data = b"".join(b"%d: %s\n" % (task, line) for line in lines)
        try:
            _write_lines(self._targets[task, stream], data)
        except BrokenPipeError:  # as in `srun ... | head`
            raise
        except OSError as error:  # a full disk costs output, and the tasks go on
            self._complain(f"is being lost: {error.strerror}")
            self.has_lost_stdout |= self._targets[task, stream] == _STDOUT

    def finish(self, task: int) -> None:
        for stream in self._patterns:
            self.write(task, stream, b"")

    def sync(self) -> None:
        for file in self._by_path.values():
            try:
                if stat.S_ISREG(os.fstat(file).st_mode):
                    os.fsync(file)
            except OSError as error:
                self._complain(f"may be lost: {error.strerror}")

    def remove_marks(self) -> None:
        """For once no shim has anything more for the files."""
        for mark in self._marks:
            step_files.remove_mark(mark)

    def _complain(self, what: str) -> None:
        if not self._has_complained:
            say(f"srun: error: output {what}")
            self._note_loss()
        self._has_complained = True

    def _goes_straight(self, task: int, stream: str) -> bool:
        """A lone task on a terminal may be showing a prompt."""
        is_alone = len(self._targets) == len(self._patterns)
        is_at_once = self._is_unbuffered or (is_alone and os.isatty(self._targets[task, stream]))
        return is_at_once and not self._labels

    def _open(self, pattern: str, values: Mapping[str, object]) -> int:
        try:
            file_patterns.check(pattern)
        except ValueError as error:
            raise HocketError(str(error)) from None
        path = Path(os.devnull if pattern == "none" else file_patterns.expand(pattern, values))
        if path not in self._by_path:
            path.parent.mkdir(parents=True, exist_ok=True)
            flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND | (0 if self._appends else os.O_TRUNC)
            is_new = not (self._appends and path.exists())
            self._by_path[path] = os.open(path, flags, 0o666)
            if stat.S_ISREG((status := os.fstat(self._by_path[path])).st_mode):
                self._marks.append(step_files.leave_mark(path, status.st_ino, self._mark, is_new))
        return self._by_path[path]
