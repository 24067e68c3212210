"""What the servers write down as they run, and the benchmark's reading of it."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Container
from pathlib import Path

from msgspec import Struct, msgpack
from msgspec.structs import replace

from hocket.agent.core.events import Audit
from hocket.model.frames import FrameReader, frame
from hocket.model.messages import Peer
from hocket.model.plan import Plan

FLUSH_S = 0.05
KILLED = 137


class _Record(Struct, frozen=True, tag=True, array_like=True, gc=False):
    at_s: float
    server: int


class Audited(_Record, frozen=True):
    audit: Audit


class Began(_Record, frozen=True):
    job: str
    attempt: int
    key: str
    node_rank: int
    servers: tuple[int, ...]  # in a file, empty for the same as in the last of these
    slots: tuple[int, ...]


class Planned(_Record, frozen=True):
    job: str
    attempt: int
    version: int
    plan: Plan


class Ended(_Record, frozen=True):
    job: str
    attempt: int
    code: int


class Left(_Record, frozen=True):
    """The agent's connection to a replica has ended."""

    for_s: float = 0.0  # if the server is known to have been off


class Entered(_Record, frozen=True):
    """A relay or a replica has let the agent in."""

    relay: str  # empty for a replica


Record = Audited | Began | Planned | Ended | Entered | Left
_DECODER: "msgpack.Decoder[Record]" = msgpack.Decoder(Record)


class Recorder:
    def __init__(self, path: Path) -> None:
        self._file = path.open("ab")
        self._peers: tuple[Peer, ...] = ()

    def servers_of(self, peers: tuple[Peer, ...]) -> tuple[int, ...]:
        """For the next `Began`."""
        is_repeated, self._peers = peers is self._peers, peers
        return () if is_repeated else tuple(peer.server for peer in peers)

    def write(self, record: Record) -> None:
        self._file.write(frame(record))

    async def keep_flushed(self) -> None:
        while True:
            await asyncio.sleep(FLUSH_S)
            self.flush()

    def flush(self) -> None:
        self._file.flush()


class Observer:
    """What has happened on the servers, by their own account and not the scheduler's."""

    def __init__(self, folder: Path) -> None:
        self.records: list[Record] = []
        self.started_s: dict[str, float] = {}  # by job, when its last task began
        self.attempts: dict[str, int] = {}  # by job, the latest whose tasks have all begun
        self.running: dict[str, Began] = {}  # by job, one of its tasks
        self.plans: dict[str, Plan] = {}
        self.epochs: defaultdict[int, dict[int, float]] = defaultdict(dict)  # then by server
        self._tasks: defaultdict[tuple[str, int], int] = defaultdict(int)
        self._servers: dict[Path, tuple[int, ...]] = {}
        self._folder = folder
        self._offsets: dict[Path, int] = {}
        self._readers: dict[Path, FrameReader[Record]] = {}

    def catch_up(self) -> None:
        for path in self._folder.glob("*.records"):
            reader = self._readers.setdefault(path, FrameReader(_DECODER, 2**31))
            with path.open("rb") as file:
                file.seek(self._offsets.get(path, 0))
                for record in reader.feed(file.read()):
                    if isinstance(record, Began):
                        self._servers[path] = record.servers or self._servers[path]
                        record = replace(record, servers=self._servers[path])
                    self._note(record)
                self._offsets[path] = file.tell()

    async def until(self, holds: Callable[[], object], limit_s: float) -> bool:
        deadline_s = time.time() + limit_s
        self.catch_up()
        while not holds() and time.time() < deadline_s:
            await asyncio.sleep(FLUSH_S)
            self.catch_up()
        return bool(holds())

    def note_power_cut(self, servers: Container[int], at_s: float) -> None:
        """Their tasks could not write down their own ends."""
        self.catch_up()
        alive = {}
        for one in self.records:
            if (
                one.server in servers
                and isinstance(one, Began | Ended)
                and one.at_s <= at_s + FLUSH_S
            ):
                alive[one.server, one.job, one.attempt] = isinstance(one, Began)
        for task in (task for task, is_alive in alive.items() if is_alive):
            self._note(Ended(at_s, *task, KILLED))

    def under_epoch_above(self, epoch: int) -> dict[int, float]:
        """By server, when it first accepted the newest epoch, if that is above this one."""
        newest = max(self.epochs, default=0)
        return self.epochs[newest] if newest > epoch else {}

    def disturbed(self, from_s: float, to_s: float) -> set[str]:
        """The jobs that ran at the first moment, and were stopped or replanned by the second."""
        return {
            record.job
            for record in self.records
            if isinstance(record, Planned | Ended)
            and self.started_s.get(record.job, to_s) < from_s <= record.at_s <= to_s
        }

    def rejections(self, from_s: float) -> int:
        """How many messages the agents rejected as too old."""
        return sum(
            isinstance(record, Audited) and record.at_s >= from_s and "older" in record.audit.why
            for record in self.records
        )

    def _note(self, record: Record) -> None:
        self.records.append(record)
        match record:
            case Audited(at_s, server, Audit(verdict="accept", epoch=epoch)):
                self.epochs[epoch].setdefault(server, at_s)
            case Began(job=job, attempt=attempt):
                self._tasks[job, attempt] += 1
                latest = self.running.setdefault(job, record)
                self.running[job] = latest = max(latest, record, key=lambda task: task.at_s)
                if self._tasks[job, attempt] == len(record.servers):
                    self.started_s[job], self.attempts[job] = latest.at_s, attempt
            case Planned(job=job):
                self.plans[job] = record.plan
            case Ended(job=job):
                self.running.pop(job, None)
