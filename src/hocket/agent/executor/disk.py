"""The agent's data folder. No promise rests on it, since it may come back old or empty.

format-N            an empty file, whose name has the version of all this
held/TAG            a task's record, from before it starts until it is forgotten
held/ran-TAG        how long it has run so far; see `shim.stopwatch`
held/ticket-TAG     its latest ticket, if that is not the one in its record
ends/JOB.ATTEMPT    how it ended, with its ticket and its sealed submission; see `end_records`
logs/JOB.ATTEMPT/   its output, kept until newer logs push it out, and a mark of its submission
released/JOB.ATTEMPT  an empty file in place of that, if the job was released after a restore
work/JOB.ATTEMPT/   its working folder if it named none; removed only if it is left empty
audit.jsonl         every order that was accepted or rejected

A job cannot outlive its container's files. So all that the runtime keeps for a task, until that is
forgotten, is beside the data folder, in NAME-containers/JOB.ATTEMPT/. It is inside, in containers/,
only if that place is unsafe, or is on another disk that has too little room.
"""

import hashlib
import json
import logging
import os
import shutil
import stat
import subprocess
import tempfile
from collections.abc import Container, Iterator
from contextlib import suppress
from logging.handlers import RotatingFileHandler
from pathlib import Path
from time import monotonic, time

import msgspec

from hocket.agent.core.events import Audit, KeptEnd, Lifetime, TaskId
from hocket.agent.executor import end_records, lifetimes
from hocket.agent.executor.durable_files import replace_durably, sync
from hocket.agent.executor.shims import Submission, format_record, parse_record
from hocket.agent.shim.logs import SEAL, Log
from hocket.agent.shim.orders import Orders, owner_of
from hocket.agent.shim.stopwatch import Reading
from hocket.agent.shim.workdir import make_work_folder
from hocket.agent.timeouts import LOG_CLOCK_SLACK_S
from hocket.model.formats import AGENT_DISK
from hocket.model.messages import (
    MAX_LOG_CHUNK_BYTES,
    MAX_RELEASED,
    RELEASED_ATTEMPTS,
    Exit,
    LogChunk,
    ReadLog,
)

KEPT_LOGS = 2000
KEPT_LOG_BYTES = 4 << 30
IMAGE_BYTES = 128 << 30  # room for the unpacked images of a server's jobs
AUDIT_BYTES = 64 << 20

_MARK = "submission-"
_OURS = ".hocket"  # in the folder of containers, from which an agent may then remove what it likes
LAUNCH_BYTES = 256 * 1024  # room for the folders and the record of a large launch


class AgentDisk:
    def __init__(self, folder: Path) -> None:
        self.folder = folder.absolute()
        self._unwritten: dict[TaskId, KeptEnd] = {}  # ends for which the disk had no room
        self._awaiting_room: dict[TaskId, int] = {}  # the tags of their records, which stay

    def record_file(self, tag: int) -> Path:
        return self.folder / "held" / str(tag)

    def stopwatch_file(self, tag: int) -> Path:
        return self.folder / "held" / f"ran-{tag}"

    def _ticket_file(self, tag: int) -> Path:
        return self.folder / "held" / f"ticket-{tag}"

    def _end_file(self, task: TaskId) -> Path:
        return self.folder / "ends" / _name(task)

    def log_folder(self, task: TaskId) -> Path:
        return self.folder / "logs" / _name(task)

    def work_folder(self, task: TaskId) -> Path:
        return self.folder / "work" / _name(task)

    def container_folder(self, task: TaskId) -> Path:
        """Where a task that starts now is to have it."""
        beside, inside = self._homes_of_containers()
        with suppress(OSError):
            if _may_use_beside(self.folder) and _has_room_beside(self.folder):
                beside.mkdir(0o700, exist_ok=True)
                if _may_use_beside(self.folder):  # or another account has just taken the name
                    return beside / _name(task)
        return inside / _name(task)

    def _homes_of_containers(self) -> tuple[Path, Path]:
        return Path(f"{self.folder}-containers"), self.folder / "containers"

    def open(self) -> None:
        """Refuses a folder of another format, but not one that cannot be written just now."""
        with suppress(OSError):
            check_format(self.folder)
            self.create()

    def create(self) -> None:
        self.folder.mkdir(0o700, parents=True, exist_ok=True)
        mark_format(self.folder)
        for name in "held", "ends", "logs", "work":
            (self.folder / name).mkdir(0o700, exist_ok=True)

    def prepare(self, task: TaskId, orders: Orders) -> None:
        """Makes a task's folders, and returns once its record is durable."""
        self.create()
        shutil.rmtree(self.log_folder(task), ignore_errors=True)  # an earlier site's
        self._end_file(task).unlink(missing_ok=True)
        self.log_folder(task).mkdir(0o700)
        (self.log_folder(task) / _mark_of(Submission.of(orders))).touch(0o600)
        if orders["makes_workdir"]:
            _set_aside(Path(orders["workdir"]))
            make_work_folder(Path(orders["workdir"]), owner_of(orders))
        if folder := orders["container_folder"]:
            (home := Path(folder).parent).mkdir(0o700, exist_ok=True)
            (home / _OURS).touch(0o600)
            _remove_as_root(Path(folder))
            make_work_folder(Path(folder), owner_of(orders))
        record_file = Path(orders["record_file"])
        record_file.write_bytes(_without_secrets(orders))
        Path(orders["stopwatch_file"]).write_bytes(b"")
        sync(record_file)
        sync(record_file.parent)

    def copy_record(self, tag: int, original: int) -> None:
        """Puts back what an old or empty disk lacks of a live shim's record, an open file.

        The shim adds each line to its own first. So one that misses this copy is seen afterwards.
        """
        file = self.record_file(tag)
        with suppress(OSError):
            self.create()
            if not self.stopwatch_file(tag).exists():
                self.stopwatch_file(tag).touch()
            while True:
                orders, lines = os.pread(original, os.fstat(original).st_size, 0).split(b"\n", 1)
                if file.exists() and file.read_bytes().endswith(b"\n" + lines):
                    return
                replace_durably(file, _without_secrets(json.loads(orders)) + lines)

    def claim_log(self, task: TaskId, submission: Submission) -> None:
        """Marks a log's folder that a shim has made again, after the disk was emptied."""
        with suppress(OSError):
            if not any(self.log_folder(task).glob(f"{_MARK}*")):
                (self.log_folder(task) / _mark_of(submission)).touch(0o600)

    def read_log(self, request: ReadLog) -> LogChunk:
        task, asker = TaskId(request.job, request.attempt), Submission(request.user, request.key)
        if request.key and not self.is_log_of(task, asker, request.submitted_s):
            return LogChunk(request.request, max(0, request.offset), b"", 0, missing=True)
        is_sealed = ((folder := self.log_folder(task)) / SEAL).exists()
        limit_bytes = max(0, min(request.limit_bytes, MAX_LOG_CHUNK_BYTES))
        chunk = Log(folder, request.rank).read(request.offset, limit_bytes)
        return LogChunk(request.request, *chunk, not folder.exists(), not is_sealed)

    def is_log_of(self, task: TaskId, submission: Submission, submitted_s: float | None) -> bool:
        """Format 1 made no marks. Its log is not an earlier site's if the job is the older."""
        folder = self.log_folder(task)
        if marks := {mark.name for mark in folder.glob(f"{_MARK}*")}:
            return _mark_of(submission) in marks
        with suppress(OSError):
            made_s = folder.stat().st_mtime
            return submitted_s is not None and made_s > submitted_s - LOG_CLOCK_SLACK_S
        return False

    def try_writing(self) -> None:
        """Tests the disk, and raises the OSError that a launch would meet."""
        self.create()
        with tempfile.TemporaryFile(dir=self.folder / "held") as file:
            file.write(bytes(LAUNCH_BYTES))

    def records(self) -> Iterator[tuple[int, Orders, Exit | None]]:
        check_format(self.folder)
        for path in (self.folder / "held").glob("[0-9]*"):
            try:
                tag, (orders, exit) = int(path.name), parse_record(path.read_bytes())
                with suppress(OSError):
                    orders["ticket"] = self._ticket_file(tag).read_bytes().hex()
                yield tag, orders, exit or self._kept_exit(orders)
            except (OSError, ValueError):  # cut short by a crash
                with suppress(OSError):
                    for kind in "ran", "ticket":
                        path.with_name(f"{kind}-{path.name}").unlink(missing_ok=True)
                    path.unlink()

    def _kept_exit(self, orders: Orders) -> Exit | None:
        """A power cut can take a record's last line, and undo the record's removal."""
        kept = end_records.read(self._end_file(TaskId(orders["job"], orders["attempt"])))
        return kept.exit if kept else None

    def keep_ticket(self, tag: int, ticket: bytes) -> None:
        with suppress(OSError):
            replace_durably(self._ticket_file(tag), ticket)

    def success_of(self, tag: int) -> Exit | None:
        """What a shim had recorded if its job ended well, and it died before that was all gone."""
        with suppress(OSError, ValueError):
            return parse_record(self.record_file(tag).read_bytes(), so_far=True)[1]
        return None

    def logged_tasks(self) -> list[TaskId]:
        return list({*_tasks_in(self.folder / "logs"), *_tasks_in(self.folder / "released")})

    def tasks_with_containers(self) -> list[TaskId]:
        """Those beside the folder, whose records may have been lost."""
        with suppress(OSError):
            if _may_use_beside(self.folder):
                return _tasks_in(self._homes_of_containers()[0])
        return []

    def remove_container(self, task: TaskId) -> None:
        beside, inside = self._homes_of_containers()
        for home in (beside, inside) if _may_use_beside(self.folder) else (inside,):
            with suppress(OSError):
                _remove_as_root(home / _name(task))

    def lifetime_of(self, tag: int) -> Lifetime | None:
        """Until its recorded end, or else until its shim last showed that it ran."""
        with suppress(OSError, ValueError):
            if recorded := lifetimes.recorded_in(self.record_file(tag).read_bytes()):
                return recorded
        with suppress(OSError, msgspec.DecodeError):
            kept = self.stopwatch_file(tag).read_bytes()
            return lifetimes.until(msgspec.json.decode(kept, type=Reading), ended_unseen=True)
        with suppress(OSError, ValueError):
            if parse_record((record := self.record_file(tag)).read_bytes())[1]:
                return lifetimes.ended_at(record.stat().st_mtime)
        return None

    def keep_end(self, end: KeptEnd) -> None:
        """If it cannot be written, the task's record stays until it can."""
        try:
            self.create()
            end_records.write(self._end_file(end.task), end)
            self._unwritten.pop(end.task, None)
        except OSError:
            self._unwritten[end.task] = end

    def kept_ends(self) -> list[KeptEnd]:
        """The oldest first."""
        return end_records.read_all(self.folder / "ends", self.folder / "logs")

    def forget(self, task: TaskId, tag: int) -> None:
        self.remove_container(task)
        if task in self._unwritten:
            self._awaiting_room[task] = tag
            return
        for file in self._ticket_file(tag), self.stopwatch_file(tag), self.record_file(tag):
            with suppress(OSError):
                file.unlink()
        with suppress(OSError):
            self.work_folder(task).rmdir()

    def prune_logs(self, in_use: Container[Path]) -> None:
        logs = []
        for folder in (self.folder / "logs").glob("*.[0-9]*"):
            with suppress(OSError):
                files = [path.stat() for path in (folder, *folder.iterdir())]
                written_s = max(file.st_mtime for file in files)
                logs.append((written_s, sum(file.st_size for file in files), folder))
        total_bytes = 0
        for newer, (_, size, folder) in enumerate(sorted(logs, reverse=True)):
            total_bytes += size
            if (newer >= KEPT_LOGS or total_bytes > KEPT_LOG_BYTES) and folder not in in_use:
                self._remember_if_released(folder)
                with suppress(OSError):
                    end_records.take_from_log(folder, self.folder / "ends")
                shutil.rmtree(folder, ignore_errors=True)
        with suppress(OSError):
            end_records.prune(self.folder / "ends")
        for task in list(self._awaiting_room):
            self.keep_end(self._unwritten[task])
            self.forget(task, self._awaiting_room.pop(task))
        with suppress(OSError):
            marks = sorted(_tasks_in(self.folder / "released"), key=lambda task: -task.attempt)
            for task in marks[MAX_RELEASED + 1 :]:  # the one more shows that a list is not whole
                (self.folder / "released" / _name(task)).unlink()

    def _remember_if_released(self, log_folder: Path) -> None:
        with suppress(OSError, ValueError):
            if int(log_folder.suffix[1:]) > RELEASED_ATTEMPTS:
                (self.folder / "released").mkdir(0o700, exist_ok=True)
                (self.folder / "released" / log_folder.name).touch(0o600)


class _LastingFileHandler(RotatingFileHandler):
    """Begins its file again if that has been removed."""

    def emit(self, record: logging.LogRecord) -> None:
        with suppress(OSError):
            if not (path := Path(self.baseFilename)).exists():
                self.close()
                path.parent.mkdir(0o700, exist_ok=True)
        super().emit(record)


class AuditFile:
    """One JSON object a line. When the file is full it takes the suffix `.1`, and a new begins."""

    def __init__(self, path: Path, server: int) -> None:
        self._server = server
        self.handler: logging.Handler = _LastingFileHandler(
            path, maxBytes=AUDIT_BYTES, backupCount=1, delay=True
        )

    def append(self, audit: Audit) -> None:
        stamp = {"server": self._server, "at_s": time(), "monotonic_s": monotonic()}
        line = msgspec.json.encode(stamp | msgspec.structs.asdict(audit)).decode()
        self.handler.emit(logging.makeLogRecord({"msg": line}))


def mark_format(folder: Path) -> None:
    """Records the format's version in an empty file's name, so that it cannot be half written.

    An earlier release refuses the folder from then on, though its own mark is still there.
    """
    with suppress(FileExistsError):
        (folder / f"format-{AGENT_DISK.version}").touch(0o600, exist_ok=False)


def check_format(folder: Path) -> None:
    """Refuses a folder of another format. Call it first, since unreadable records are deleted."""
    for file in folder.glob("format-*"):
        digits = file.name.removeprefix("format-")
        if (found := int(digits) if digits.isdecimal() else None) not in AGENT_DISK.earlier:
            AGENT_DISK.check(f"the folder {folder}", found)


def _without_secrets(orders: Orders) -> bytes:
    """The environment may hold some, and nothing is ever started from a record's copy."""
    return format_record({**orders, "environment": {}})


def _name(task: TaskId) -> str:
    return f"{task.job.replace('/', '_')}.{task.attempt}"


def _tasks_in(folder: Path) -> list[TaskId]:
    names = (path.name.rpartition(".") for path in folder.glob("?*.*"))
    return [TaskId(job, int(attempt)) for job, _, attempt in names if attempt.isdecimal()]


def _may_use_beside(folder: Path) -> bool:
    """The folder above must let all pass, and nobody but the agent replace what is the agent's."""
    with suppress(OSError):
        above, home = folder.parent.stat(), Path(f"{folder}-containers")
        is_own = above.st_uid == os.geteuid() and above.st_mode & 0o011 == 0o011
        if above.st_mode & 0o022:
            is_taken = os.path.lexists(home) and home.lstat().st_uid != os.geteuid()
            is_own = is_own and bool(above.st_mode & stat.S_ISVTX) and not is_taken
        return is_own and not _holds_anothers_files(home) and os.access(folder.parent, os.W_OK)
    return False


def _has_room_beside(folder: Path) -> bool:
    """Images must not fill a small system disk, where the data folder has a large one."""
    home = Path(f"{folder}-containers")
    beside = home if home.exists() else folder.parent
    if not folder.exists() or folder.stat().st_dev == beside.stat().st_dev:
        return True
    return shutil.disk_usage(beside).free >= min(shutil.disk_usage(folder).free, IMAGE_BYTES)


def _holds_anothers_files(home: Path) -> bool:
    with suppress(FileNotFoundError):
        names = {path.name for path in home.iterdir()} - {"lost+found"}
        return bool(names) and _OURS not in names
    return False


def _mark_of(submission: Submission) -> str:
    """The name of an empty file, so that it cannot be half written."""
    return _MARK + hashlib.sha256(msgspec.json.encode(submission)).hexdigest()[:32]


def _set_aside(folder: Path) -> None:
    """Moves the files of an earlier job of the same number. They stay their owner's."""
    with suppress(FileNotFoundError):
        if any(folder.iterdir()):
            folder.rename(folder.with_name(f"{folder.name}-earlier-{os.urandom(4).hex()}"))


def _remove_as_root(folder: Path) -> None:
    """Removes a tree that a job made. `rm` follows no link, and copes with any depth."""
    if folder.exists():
        subprocess.run(["rm", "-rf", "--one-file-system", folder], check=False)
