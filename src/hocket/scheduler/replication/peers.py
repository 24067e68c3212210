"""What replicas say to each other. Any of it may be lost, and none of it is needed for safety."""

import asyncio
import itertools
import math
from collections.abc import Callable
from typing import Generic, TypeVar

from msgspec import Raw, Struct

from hocket.model.formats import STATE, Decoder
from hocket.model.messages import (
    AskStep,
    Flows,
    LogChunk,
    ReadLog,
    StepReply,
)
from hocket.model.planning import PlannerAnswer
from hocket.model.relays import Parcel
from hocket.scheduler.core.state.history_marks import Link
from hocket.scheduler.replication.clocks import Clocks, Dating
from hocket.scheduler.replication.stalls import Stalls
from hocket.scheduler.timeouts import CLOCKS_AGREE_S, HEARTBEAT_S, PEER_SILENT_S, now_s

ENTRIES_IN_STEP = 500
MAX_PEER_BYTES = 64 * 1024 * 1024


class RackFindings(Struct, frozen=True):
    agreeing: int = 0
    # A few pairs of servers, each with whether it is their pods that are wrong, or their racks.
    mismatches: tuple[tuple[int, int, bool], ...] = ()


class Greeting(Struct, frozen=True, tag=True):
    position: int
    hears: tuple[int, ...]
    reaches: tuple[int, ...]  # those that hear it too
    clock_errors_ms: dict[int, float]  # the worst few of its agents'
    racks: RackFindings = RackFindings()
    ready: bool = False  # it is up with the log, and so knows the jobs that reports are about
    switches_off: bool = False  # it has a power command
    digests: dict[tuple[int, int], int] = {}  # of its state, by epoch and position
    hung_up: tuple[int, ...] = ()  # those that closed their connection, and have not greeted since
    relays: tuple[int, ...] = ()  # whose home it is, as holders
    announces: bool = False  # it has a command that hears of finished jobs
    date_s: float = 0.0  # by its clock
    lacks_store: bool = False  # it can neither append nor read


class Pulse(Struct, frozen=True, tag=True):
    """In place of a greeting, from a replica whose thread is busy. See `transport.pulse`."""

    worked_s: float  # of processor time, since the last


class Forward(Struct, frozen=True, tag=True):
    """Proposals, for the leader of this epoch and no other."""

    epoch: int
    proposals: list[Raw]


class TurnedAway(Struct, frozen=True, tag=True):
    """Submissions that the leader of this epoch will never append, since it has too many."""

    epoch: int
    tickets: list[int]


class Committed(Struct, frozen=True, tag=True):
    entry: bytes
    restored_s: int | None


class Carried(Struct, frozen=True, tag=True):
    parcel: Parcel


class FlowsSeen(Struct, frozen=True, tag=True):
    flows: list[Flows]


class Sums(Struct, frozen=True, array_like=True):
    """Of the samples in one interval. See `telemetry.trends`."""

    samples: int
    totals: tuple[float, ...]


class TrendsSeen(Struct, frozen=True, tag=True):
    sums: dict[int, Sums]


class Explain(Struct, frozen=True, tag=True):
    question: int
    job: str


class Explained(Struct, frozen=True, tag=True):
    question: int
    explanation: PlannerAnswer


class FetchLog(Struct, frozen=True, tag=True):
    server: int
    read: ReadLog


class RelayStep(Struct, frozen=True, tag=True):
    server: int
    ask: AskStep


class AskRevoked(Struct, frozen=True, tag=True):
    question: int


class Revoked(Struct, frozen=True, tag=True):
    question: int
    revoked_ms: dict[str, int]


class HistoryHeld(Struct, frozen=True, tag=True):
    link: Link = Link()  # the last record that it has written
    lacking: Link | None = None
    rest: Link = Link()  # the last that it has before that
    fault: str = ""
    over_quota: tuple[str, ...] = ()  # users, on its disk


Wanted = Link | str  # of the history: a record and those before it, or a script by its name


class AskHistory(Struct, frozen=True, tag=True):
    question: int
    wanted: Wanted | int  # or one record by its serial, from a history that is whole


class Page(Struct, frozen=True, array_like=True):
    """Sealed records of the history, from the latest back, and their scripts by name."""

    records: list[bytes]
    scripts: dict[str, bytes]


class HistoryPage(Struct, frozen=True, tag=True):
    question: int
    page: Page


PeerMessage = (
    Greeting
    | Pulse
    | Forward
    | TurnedAway
    | Committed
    | Carried
    | FlowsSeen
    | TrendsSeen
    | Explain
    | Explained
    | FetchLog
    | LogChunk
    | RelayStep
    | StepReply
    | AskRevoked
    | Revoked
    | HistoryHeld
    | AskHistory
    | HistoryPage
)
FROM_PEER = Decoder[PeerMessage](STATE, "the other replica's message", PeerMessage)


class Peers:
    """The other replicas, and which of them this one can talk with both ways."""

    def __init__(self, me: int, replicas: int, send: Callable[[int, PeerMessage], None]) -> None:
        self.me = me
        self.replicas = replicas
        self.others = [number for number in range(replicas) if number != me]
        self.send = send
        self.switches_off = False  # this one has a power command
        self.announces = False  # likewise a `finished_job_command`
        self.digests: dict[tuple[int, int], int] = {}  # this one's latest
        self.relays: tuple[int, ...] = ()  # whose home this one is, as holders
        self.date_s = 0.0  # by this one's clock, at its last greeting
        self.lacks_store = False
        self.stalls = Stalls()
        self.greetings: dict[int, Greeting] = {}
        self._clocks = Clocks(replicas)
        self._heard_s: dict[int, float] = {}
        self._hung_up_s: dict[int, float] = {}

    def broadcast(self, message: PeerMessage) -> None:
        for peer in self.others:
            self.send(peer, message)

    def greet(
        self, position: int, clock_errors_ms: dict[int, float], racks: RackFindings, ready: bool
    ) -> None:
        hears = tuple(filter(self._hears, self.others))
        reaches = tuple(filter(self.reaches, hears))
        own = self.switches_off, self.digests, tuple(self._hung_up_s), self.relays
        news = position, hears, reaches, clock_errors_ms, racks, ready
        self.broadcast(Greeting(*news, *own, self.announces, self.date_s, self.lacks_store))

    def greeted(self, peer: int, greeting: Greeting) -> None:
        self.greetings[peer] = greeting
        self._heard_s[peer] = now_s()
        self._clocks.note(peer, greeting.date_s, now_s())
        self._hung_up_s.pop(peer, None)

    def pulsed(self, peer: int) -> None:
        """It keeps the last greeting fresh, unless that may be of an earlier process."""
        if self._hears(peer) and peer not in self._hung_up_s:
            self._heard_s[peer] = now_s()

    def hung_up(self, peer: int) -> None:
        self._hung_up_s.setdefault(peer, now_s())

    def left_most_s(self, replica: int) -> float:
        """When it hung up on this one, if it has on a majority, as a process does that dies."""
        reached = (peer for peer in self.others if peer != replica and self.reaches(peer))
        agreeing = sum(replica in self.greetings[peer].hung_up for peer in reached)
        is_most = 2 * (1 + agreeing) > self.replicas
        return self._hung_up_s.get(replica, math.inf) if is_most else math.inf

    def lost_one_within(self, seconds: float) -> bool:
        """One that has hung up has done so on its agents too, and does not count."""
        heard_s = (at_s for peer, at_s in self._heard_s.items() if peer not in self._hung_up_s)
        return any(PEER_SILENT_S < now_s() - at_s < seconds for at_s in heard_s)

    def reaches(self, replica: int) -> bool:
        return replica == self.me or (
            self._hears(replica) and self.me in self.greetings[replica].hears
        )

    def holders(self) -> tuple[int, ...]:
        """Those whose agents this replica serves."""
        return self.me, *self.relays

    def home_of(self, holder: int) -> int | None:
        """The replica that serves a holder's agents, if it is in reach."""
        if holder in self.holders():
            return self.me
        reached = filter(self.reaches, self.others)
        return next((n for n in reached if n == holder or holder in self.greetings[n].relays), None)

    def digests_of(self, entry: tuple[int, int]) -> dict[int, int]:
        """By replica, this one included."""
        told = {peer: each.digests for peer, each in self.greetings.items()}
        told[self.me] = self.digests
        return {replica: digests[entry] for replica, digests in told.items() if entry in digests}

    def lacking_power(self) -> list[int]:
        """The replicas that have no power command, if another has one."""
        has = {
            peer: self.greetings[peer].switches_off for peer in self.others if self.reaches(peer)
        }
        has[self.me] = self.switches_off
        return sorted(replica for replica in has if any(has.values()) and not has[replica])

    def not_announcing(self) -> list[int]:
        """The replicas that are known to have no `finished_job_command`."""
        has = {peer: self.greetings[peer].announces for peer in self.others if self.reaches(peer)}
        return sorted(each for each, it in (has | {self.me: self.announces}).items() if not it)

    def agreed_date_s(self, steady_s: float | None, has_date_jumped: bool) -> float:
        """The latest that most replicas' clocks have reached, or all that are in reach.

        But those that have jumped do not outvote one that still shows `steady_s`, as all would if
        none had since they last agreed. That date lacks any outages. So once a jump has been seen,
        the steady clock is taken to be the earliest that is not behind it.
        """
        told = (self.greetings[peer].date_s for peer in self.others if self.reaches(peer))
        dates_s = sorted((self.date_s, *told), reverse=True)
        agreed_s = dates_s[: self.replicas // 2 + 1][-1]
        if steady_s is None or abs(agreed_s - steady_s) <= CLOCKS_AGREE_S:
            return agreed_s
        most_s = math.inf if has_date_jumped else CLOCKS_AGREE_S
        fitting_s = (it for it in dates_s if -CLOCKS_AGREE_S <= it - steady_s <= most_s)
        earliest_s = min(fitting_s, default=agreed_s)
        return min(earliest_s, max(agreed_s, steady_s))  # it may itself have jumped ahead

    def dating(self, own_s: float) -> Dating:
        return self._clocks.dating(own_s, list(filter(self.reaches, self.others)), now_s())

    def listening(self) -> set[int]:
        """The others that would now hear a report, and know what it is about."""
        return {peer for peer in self.others if self.reaches(peer) and self.greetings[peer].ready}

    def most_have_lost(self, replica: int) -> bool:
        """Whether this replica is in a majority that cannot reach that one."""
        reached = filter(self.reaches, self.others)
        agreeing = sum(replica not in self.greetings[peer].reaches for peer in reached)
        return not self.reaches(replica) and 2 * (1 + agreeing) > self.replicas

    def all_in_step(self, position: int) -> bool:
        """Whether every other replica has just sent a heartbeat, and is not still catching up."""
        return all(
            self.reaches(peer)
            and now_s() - self._heard_s[peer] < 2 * HEARTBEAT_S
            and self.greetings[peer].position > position - ENTRIES_IN_STEP
            for peer in self.others
        )

    def was_ready_since(self, peer: int, since_s: float) -> bool:
        """One that has restarted, halted or diverged is heard too, but is not ready."""
        return self._heard_s.get(peer, -math.inf) > since_s and self.greetings[peer].ready

    def _hears(self, peer: int) -> bool:
        heard_s = self._heard_s.get(peer)
        return heard_s is not None and heard_s > self.stalls.listening_since_s(PEER_SILENT_S)


Answer = TypeVar("Answer")


class Questions(Generic[Answer]):
    """Requests to a peer or an agent, numbered so that each answer finds whoever waits for it."""

    def __init__(self, first: int = 0) -> None:
        self._numbers = itertools.count(first)
        self._waiting: dict[int, asyncio.Future[Answer]] = {}

    async def ask(self, send: Callable[[int], object], limit_s: float) -> Answer | None:
        number = next(self._numbers)
        future = self._waiting[number] = asyncio.get_running_loop().create_future()
        try:
            send(number)
            await asyncio.wait([future], timeout=limit_s)
            return future.result() if future.done() else None
        finally:
            del self._waiting[number]

    def answer(self, number: int, answer: Answer) -> None:
        if (future := self._waiting.get(number)) and not future.done():
            future.set_result(answer)
