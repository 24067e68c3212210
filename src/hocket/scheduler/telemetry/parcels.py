"""What collectors and replicas say to each other, inside a `Parcel`. Any of it may be lost."""

from typing import Annotated, NamedTuple

from msgspec import Meta, Struct, msgpack
from msgspec.structs import astuple

from hocket.model.messages import Measurement, OtherTraffic
from hocket.model.use import TaskUse
from hocket.scheduler.telemetry.stragglers import LastingLag, Stragglers

_PLAUSIBLE = 1e15
_MOST_LOOPS = 10**9  # in one report, so that their sum can be encoded

AttemptId = tuple[str, int]


class Member(NamedTuple):
    """One life of a collector."""

    holder: int  # a relay, or the replica whose first proxy it is
    life: int


class Totals(Struct, frozen=True, array_like=True, gc=False):
    """Of some loops."""

    loops: int = 0
    loop_ms: float = 0.0
    burst_ms: float = 0.0
    fastest_burst_ms: float = 0.0  # each loop counts with the fastest of its report
    hold_ms: float = 0.0

    def __sub__(self, earlier: "Totals") -> "Totals":
        return Totals(
            self.loops - earlier.loops,
            self.loop_ms - earlier.loop_ms,
            self.burst_ms - earlier.burst_ms,
            self.fastest_burst_ms - earlier.fastest_burst_ms,
            self.hold_ms - earlier.hold_ms,
        )


class LoopsKept(Struct, array_like=True, gc=False):
    """All that a collector knows of an attempt's loops."""

    first_burst_s: float  # of its first report. It tells a track that was begun afresh
    latest: Measurement
    totals: Totals
    samples: bytearray
    stragglers: Stragglers | None  # if it spans servers


class LoopSummary(Struct, frozen=True, array_like=True, gc=False):
    first_burst_s: float
    latest: Measurement
    totals: Totals
    lately: Totals  # of the loops that stand for the present
    is_looping: bool
    # The rest is known only if it spans servers.
    shortest_loop_ms: float = 0.0
    straggler: tuple[int, float] | None = None
    lasting: LastingLag | None = None
    bursts_ms: tuple[float, float] | None = None  # the recent mean, and its lowest ever


class UseSummary(Struct, frozen=True, array_like=True, gc=False):
    servers: int  # that have reported
    total: TaskUse
    at_rest: int  # the unused accelerators, and any unread ones beside them
    quiet_s: float  # for which some have been unused


class Summary(Struct, frozen=True, array_like=True, gc=False):
    job: str
    attempt: int
    life: int  # of the collector that made it
    keepers: tuple[Member, ...]
    loops: LoopSummary | None
    use: UseSummary | None

    @property
    def is_current(self) -> bool:
        """Whether it says something about the present, which its collector will take back."""
        return bool(self.use or (self.loops and self.loops.is_looping))


class _Item(Struct, frozen=True, tag=True, array_like=True, gc=False):
    pass


class Part(_Item, frozen=True):
    """One server's measurement, on its way to the collector that merges its job's."""

    measurement: Measurement
    servers: Annotated[int, Meta(ge=2)]


class Merged(_Item, frozen=True):
    measurement: Measurement
    servers: int = 1
    loops: bytes = b""  # the array for `Stragglers.extend`


class Used(_Item, frozen=True):
    job: str
    attempt: int
    node_rank: int
    use: TaskUse


class Beside(_Item, frozen=True):
    server: int
    traffic: OtherTraffic


class Gone(_Item, frozen=True):
    """Tasks that use nothing any more."""

    job: str
    attempt: int
    node_ranks: list[int]


class Handed(_Item, frozen=True):
    """A track, for a collector that has just become one of its keepers."""

    sender: Member
    job: str
    attempt: int
    loops: LoopsKept | None
    loops_age_s: float
    uses: list[tuple[int, TaskUse, float]]  # by node rank, each with its age


class Adopted(_Item, frozen=True):
    sender: Member
    job: str
    attempt: int


class Poll(_Item, frozen=True):
    replica: int
    live: tuple[Member, ...]  # those that answer this replica
    planner: tuple[int, int] | None  # from a leader. It changes when a new planner takes over
    life: int  # of the collector, when it gave out `after`
    after: int
    most: int


class News(_Item, frozen=True):
    sender: Member
    after: int
    upto: int  # the next poll's `after`
    summaries: list[Summary]


class Ask(_Item, frozen=True):
    replica: int
    question: int
    job: str
    attempt: int


class Answer(_Item, frozen=True):
    question: int
    summary: Summary
    samples: bytes


class AskTraffic(_Item, frozen=True):
    replica: int
    question: int
    servers: list[int]


class Traffic(_Item, frozen=True):
    question: int
    holder: int
    by_server: dict[int, OtherTraffic]


ToCollector = Part | Merged | Used | Beside | Gone | Handed | Adopted | Poll | Ask | AskTraffic
ToReplica = News | Answer | Traffic
TO_COLLECTOR: "msgpack.Decoder[list[ToCollector]]" = msgpack.Decoder(list[ToCollector])
TO_REPLICA: "msgpack.Decoder[ToReplica]" = msgpack.Decoder(ToReplica)


def is_plausible(measurement: Measurement) -> bool:
    report = measurement.report
    values = astuple(report)
    bounded = sum(values) < _PLAUSIBLE and min(values) >= 0  # the sum is NaN if any is
    paired = len(measurement.compute_ms) == len(measurement.burst_ms)
    has_loops = 0 < report.loops <= _MOST_LOOPS
    return bounded and paired and has_loops and report.compute_ms + report.burst_ms > 1e-6
