"""An attempt: one placement of a job, with a row for each of its tasks.

Rows and stop orders are the facts. `attempts.outcome` derives from them how the attempt ends, and
the counts are kept beside the rows so that no report has to read them all.
"""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain
from operator import add, sub
from typing import Literal, get_args

from msgspec import Struct
from msgspec.structs import astuple, replace

from hocket.model.kept import Kept
from hocket.model.messages import Exit, Peer, SaveAdvice
from hocket.model.plan import Placement
from hocket.model.tap import Tap
from hocket.model.topology import Link
from hocket.scheduler.core.state.times import Times

ROWS_A_PAGE = 128
FEW_ROWS = 8
USUAL_LAUNCH_S = 2.0  # from a placement until every task has begun

# Why an attempt is told to stop. `transitions` says what follows each.
StopCause = Literal[
    "cancellation",
    "time_limit",
    "withdrawal",  # a server could not start its task, and no task is known to have run
    "hang",
    "failure",
    "checkpoint",  # it is to save and be queued again
    "requeue",  # a batch script is to run again from its beginning, as by `scontrol requeue`
    "eviction",  # it must begin again through no fault of its own, as when its servers are needed
]

Phase = Literal[
    "placed",
    "ready",  # its agent could start it; see `standby`
    "running",
    "prepared",  # for a proposed stop, which may still be called off; see `stop_proposals`
    "held",  # it is ending, and awaits the order to signal its trainers; see `checkpoints`
    "gone",  # it is proven to have no process left
]

TaskProgress = Literal["starting", "running", "ran", "may have run", "never ran"]
TASK_PROGRESS: tuple[TaskProgress, ...] = get_args(TaskProgress)


class Row(Struct, frozen=True, omit_defaults=True, gc=False):
    """What is known of one task."""

    server: int
    phase: Phase = "placed"
    started: bool = False  # its agent has said so; this stays when it is gone
    stalled: bool = False  # it has stopped looping
    objection: str = ""  # why it would decline a stop, as it last said
    warning: str = ""  # as in `TaskStatus`
    exit: Exit | None = None
    gone_s: float = 0.0  # the uptime when the exit was recorded
    forgotten: bool = False  # a restore lost its real exit, so it counts as lost
    unhealthy: bool = False  # its server's health check was failing when it was gone
    limit_version: int = 0  # as in `TaskStatus`
    success: Exit | None = None  # likewise
    times: Times | None = None  # from its start on, and always once it is gone
    saved_run_s: float = 0.0  # so much of a borrower's run is in a checkpoint, by its trainer

    @property
    def is_broken(self) -> bool:
        """Whether its task is gone, and its server was lost or is unhealthy."""
        is_lost = self.exit is not None and self.exit.cause == "lost" and not self.forgotten
        return is_lost or self.unhealthy

    @property
    def progress(self) -> TaskProgress:
        if self.exit is None:
            return "running" if self.started else "starting"
        if self.exit.cause == "unstarted":
            return "never ran"
        if self.started:
            return "ran"
        return "may have run" if self.exit.cause == "lost" else "never ran"


class Rows(Struct, frozen=True, omit_defaults=True, gc=False):
    """An attempt's rows by node rank, and their counts. A change copies only one page of them."""

    pages: tuple[tuple[Row, ...], ...] = ()
    ready: int = 0
    started: int = 0
    stalled: int = 0
    held: int = 0
    gone: int = 0
    prepared: int = 0
    objecting: int = 0

    @classmethod
    def of(cls, rows: Sequence[Row]) -> "Rows":
        firsts = range(0, len(rows), ROWS_A_PAGE)
        pages = tuple(tuple(rows[first : first + ROWS_A_PAGE]) for first in firsts)
        return cls(pages, *map(sum, zip(*map(_counts, rows), strict=True)))

    def __getitem__(self, node_rank: int) -> Row:
        return self.pages[node_rank // ROWS_A_PAGE][node_rank % ROWS_A_PAGE]

    def __iter__(self) -> Iterator[Row]:
        return chain.from_iterable(self.pages)

    def put(self, changed: Mapping[int, Row]) -> "Rows":
        """With these rows, by node rank."""
        if len(changed) == len(self.pages) == 1 == len(self.pages[0]):  # as for most jobs
            return Rows(((changed[0],),), *map(int, _counts(changed[0])))
        copies: dict[int, list[Row]] = {}
        counts = astuple(self)[1:]
        for node_rank, row in changed.items():
            number, place = divmod(node_rank, ROWS_A_PAGE)
            page = copies.get(number) or copies.setdefault(number, list(self.pages[number]))
            old, page[place] = page[place], row
            if (less := _counts(old)) != (more := _counts(row)):
                counts = tuple(map(add, counts, map(sub, more, less)))
        pages = list(self.pages)
        for number, page in copies.items():
            pages[number] = tuple(page)
        return Rows(tuple(pages), *counts)

    def with_fields(self, node_ranks: Iterable[int], **fields: object) -> "Rows":
        return self.put({rank: replace(self[rank], **fields) for rank in node_ranks})


def _counts(row: Row) -> tuple[bool, ...]:
    """What a row adds to each count, in the order of the fields of `Rows`."""
    return (
        row.phase == "ready",
        row.started,
        row.stalled,
        row.phase == "held",
        row.phase == "gone",
        row.phase == "prepared",
        bool(row.objection),
    )


def _last_start_s(pages: tuple[tuple[Row, ...], ...]) -> float | None:
    starts_s = [row.times.began_uptime_s for page in pages for row in page if row.times]
    return max(starts_s, default=None)


_kept_last_start_s = Kept(_last_start_s, most_items=0)  # it is asked for each task that has ended


class ProposedStop(Struct, frozen=True, array_like=True, gc=False):
    """A stop for a checkpoint to which not every task has agreed yet."""

    number: int
    reason: str
    uptime_s: float
    by_planner: bool = False  # and no person wants it too


class StopOrder(Struct, frozen=True, array_like=True, gc=False):
    """A person, the planner or the watchdog has asked for the attempt to end."""

    cause: StopCause
    reason: str


class Outcome(Struct, frozen=True, omit_defaults=True, gc=False):
    """How an attempt ends. With no cause it has succeeded, or nothing has gone wrong so far."""

    cause: StopCause | None = None
    reason: str = ""
    exit_code: int | None = None
    failed_rank: int | None = None  # the first process to fail, if the failure is the job's own
    suspect: int | None = None  # that process's server; see `bad_servers`
    avoid: int | None = None  # a server that the next attempt should keep off
    lost: int | None = None  # a server that was lost or cut off, if that is why it failed
    out_of_memory: bool = False  # that is why it failed
    by_the_network: bool = False  # its servers saw a fault of the network as it failed


class Declines(Struct, frozen=True, array_like=True, gc=False):
    """Of stops. See `stop_proposals`."""

    count: int = 0  # since it was placed or its trainer was named
    latest_s: float = 0.0  # an uptime
    ask_again_s: float = 0.0  # the uptime until which the planner leaves it alone; 0 after that


class Closed(Struct, frozen=True, array_like=True, gc=False):
    """What is kept of an attempt's rows once it is over. A wide job's would take megabytes."""

    progress: bytes  # for each task, its index in `TASK_PROGRESS`
    started_s: float
    lasted_s: float
    warning: str = ""
    gone_s: float = 0.0  # the uptime when the log had its last exit; 0 if that is not known


NO_DECLINES = Declines()
NO_OUTCOME = Outcome()
NO_ROWS = Rows()


class Attempt(Struct, frozen=True, omit_defaults=True, gc=False):
    """Every placement makes a new one. Times named `uptime` are by `Ledger.uptime_s`."""

    number: int
    placement: Placement
    rows: Rows = NO_ROWS  # until it is over
    scale: float = 1.0  # the share that it has of the most that its job asked for
    closed: Closed | None = None  # from then on
    peers: tuple[Peer, ...] = ()  # where its tasks listen, by node rank, until it is over
    gang_port: int = 0  # if it has several servers; see `gang_ports`
    has_interfaces: bool = False  # it has more flows, and all have the same `Machine.interfaces`
    untimed: bool = False  # it was placed while the planner loaded, which has not planned it since

    tap: Tap | None = None  # see `taps`
    advice: SaveAdvice | None = None  # see `save_advice`

    placed_s: float = 0.0  # a date
    placed_uptime_s: float = 0.0
    leaves_by_s: float = 0.0  # the start of the first entry in its way, if placed on loan
    too_late: bool = False  # for the calendar or its credentials, so no further task may begin
    limit_version: int = 0  # rises with each new time limit, from 1
    standby: bool = False  # no task may start yet; see `standby`
    in_kept_room: bool = False  # its job had kept servers until it was placed; see `rooms`
    looped: bool = False  # some task has looped often enough to be expected to go on
    last_loop_s: float = 0.0  # while it is hung, about when it last looped
    startup_s: float = 0.0  # until it looped
    detours: tuple[Link, ...] = ()  # see `attempts.detours`
    lost_peers: tuple[int, ...] = ()  # the node ranks whose servers were fenced or rebooted

    proposal: ProposedStop | None = None
    returns: bool = False  # after the stop that was last proposed, it is to keep its servers
    declines: Declines = NO_DECLINES

    orders: tuple[StopOrder, ...] = ()
    witnesses: tuple[int, ...] = ()  # the node ranks of the few rows that decide `outcome` so far
    outcome: Outcome = NO_OUTCOME  # final once every task is gone
    stopped_uptime_s: float = 0.0  # when its tasks were told to stop
    stopped_s: float = 0.0  # the date of that, or of the latest proposal to
    held_end_s: float = (
        0.0  # the date of its end, while its job is held since it may have run again
    )

    loss: float = 0.0  # the share of its time that it lost to the network
    partly_released: bool = False  # some tasks linger, and the servers of the rest are free again

    @property
    def width(self) -> int:
        """How many servers it has."""
        return len(self.placement.servers)

    @property
    def accelerators(self) -> int:
        return self.width * len(self.placement.slots)

    @property
    def live_servers(self) -> Sequence[int]:
        """Those of its tasks that are not gone yet."""
        if not self.rows.gone:
            return self.placement.servers
        return [row.server for row in self.rows if not row.exit]

    @property
    def live_accelerators(self) -> int:
        """Those of its tasks that are not gone yet."""
        return (self.width - self.rows.gone) * len(self.placement.slots)

    @property
    def held_accelerators(self) -> int:
        """What counts against its quota: all its accelerators, until it is partly released."""
        return self.live_accelerators if self.partly_released else self.accelerators

    @property
    def never_ran(self) -> bool:
        """Whether it was withdrawn, or is over and none of its tasks ever ran."""
        progress = {TASK_PROGRESS[index] for index in self.closed.progress} if self.closed else None
        return progress == {"never ran"} or self.outcome.cause == "withdrawal"

    @property
    def all_started(self) -> bool:
        return self.rows.started == self.width

    @property
    def started_s(self) -> float:
        """The date when its first task began. Until one has, that of its placement."""
        if self.closed:
            return self.closed.started_s
        begun = (row.times for row in self.rows if row.times and row.times.ran_s != 0)
        starts_s = (times.began_s for times in begun)
        return min(starts_s, default=self.placed_s)

    @property
    def ended_s(self) -> float:
        """The date when its last task ended. All must be gone."""
        return max(row.times.ended_s for row in self.rows if row.times)

    @property
    def begun_uptime_s(self) -> float:
        """When its last task began, from which the shims count its time limit."""
        pages = self.rows.pages if self.all_started else ()
        begun_s = (_kept_last_start_s if self.width > FEW_ROWS else _last_start_s)(pages)
        return self.placed_uptime_s if begun_s is None else begun_s

    @property
    def launched_uptime_s(self) -> float:
        """The same for the planner, which need not hear of a launch that took its usual time."""
        begun_s, placed_s = self.begun_uptime_s, self.placed_uptime_s
        return placed_s if abs(begun_s - placed_s) <= USUAL_LAUNCH_S else begun_s

    @property
    def saved_run_s(self) -> float:
        """How much of a borrower's run is in a checkpoint, by its first task, until it is over."""
        return self.rows[0].saved_run_s if self.rows.pages else 0.0

    @property
    def lasted_s(self) -> float:
        """Until a task failed or was lost, or it was told to stop. All must be gone."""
        if self.closed:
            return self.closed.lasted_s
        until_s = self.stopped_uptime_s if self.outcome.cause else math.inf
        runs = [(row.exit, row.times.ran_by_s(until_s)) for row in self.rows if row.times]
        cut_short_s = (ran_s for end, ran_s in runs if not (end and end.is_success))
        return min(cut_short_s, default=max((ran_s for _, ran_s in runs), default=0.0))

    def order(self, cause: StopCause) -> StopOrder | None:
        for order in self.orders:
            if order.cause == cause:
                return order
        return None

    def progress(self, node_rank: int) -> TaskProgress:
        closed = self.closed
        return (
            TASK_PROGRESS[closed.progress[node_rank]] if closed else self.rows[node_rank].progress
        )

    @property
    def warning(self) -> str:
        """The first of its tasks'. A task's exit has the last word."""
        texts = (row.exit.warning if row.exit else row.warning for row in self.rows)
        return self.closed.warning if self.closed else next(filter(None, texts), "")

    def without_rows(self) -> "Attempt":
        """What is kept once it is over."""
        progress = bytes(TASK_PROGRESS.index(row.progress) for row in self.rows)
        gone_s = max((row.gone_s for row in self.rows), default=0.0)
        closed = Closed(progress, self.started_s, self.lasted_s, self.warning, gone_s)
        return replace(self, rows=NO_ROWS, closed=closed, peers=(), lost_peers=(), witnesses=())


NO_ATTEMPT = Attempt(0, Placement((), ()))
