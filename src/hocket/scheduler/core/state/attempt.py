"""An attempt: one placement of a job, with a row for each of its tasks.

Rows and stop orders are the facts. `attempts.outcome` derives from them how the attempt ends, and
the counts are kept beside the rows so that no report has to read them all.
"""

from collections.abc import Iterator, Sequence
from itertools import chain
from typing import Literal, get_args

from msgspec import Struct
from msgspec.structs import astuple, replace

from hocket.model.messages import Exit, Peer, SaveAdvice
from hocket.model.plan import Placement
from hocket.model.resources import ServerSize
from hocket.model.topology import Link
from hocket.model.use import Consumed

ROWS_A_PAGE = 128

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


class Silence(Struct, frozen=True, array_like=True, gc=False):
    """The uptimes between which a server's agent was not heard."""

    since_s: float
    until_s: float | None = None  # none: it had not come back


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
    silence: Silence | None = None  # its server's latest during the attempt, noted with the exit
    forgotten: bool = False  # a restore lost its real exit, so it counts as lost
    unhealthy: bool = False  # its server's health check was failing when it was gone
    limit_version: int = 0  # as in `TaskStatus`
    success: Exit | None = None  # likewise
    age_s: int = 0  # at its end, if that was before its server was first heard after a restore

    @property
    def is_broken(self) -> bool:
        """Whether its task is gone, and its server was lost or is unhealthy."""
        is_lost = self.exit is not None and self.exit.cause == "lost" and not self.forgotten
        return is_lost or self.unhealthy

    @property
    def died_s(self) -> float | None:
        """If its task was lost in a silence, when that began. The proof may come days later."""
        if not (self.silence and self.exit and self.exit.cause == "lost"):
            return None
        until_s = self.silence.until_s
        return self.silence.since_s if until_s is None or until_s >= self.gone_s else None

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

    def put(self, node_rank: int, row: Row) -> "Rows":
        number, place = divmod(node_rank, ROWS_A_PAGE)
        pages, page = list(self.pages), list(self.pages[number])
        old, page[place] = page[place], row
        pages[number] = tuple(page)
        columns = zip(astuple(self)[1:], _counts(old), _counts(row), strict=True)
        return Rows(tuple(pages), *(count - less + more for count, less, more in columns))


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


class Outage(Struct, frozen=True, array_like=True, gc=False):
    """See `attempts.outages`."""

    attempt: int  # that failed
    since_s: float  # an uptime
    server: int | None  # whose hardware caused it
    lasted_s: float | None = None  # none: it goes on
    at_s: float = 0.0  # its date, from which an uptime drifts whenever the scheduler is away


class Outages(Struct, frozen=True, array_like=True, gc=False):
    count: int = 0
    over_s: float = 0.0  # the sum of those that have ended
    latest: tuple[Outage, ...] = ()

    @property
    def is_open(self) -> bool:
        return bool(self.latest) and self.latest[-1].lasted_s is None

    def total_s(self, uptime_s: float) -> float:
        return self.over_s + (uptime_s - self.latest[-1].since_s if self.is_open else 0.0)


NO_OUTAGES = Outages()
NO_OUTCOME = Outcome()
NO_ROWS = Rows()


class Attempt(Struct, frozen=True, omit_defaults=True, gc=False):
    """Every placement makes a new one. Times named `uptime` are by `Ledger.uptime_s`."""

    number: int
    placement: Placement
    rows: Rows = NO_ROWS  # until it is over
    scale: float = 1.0  # the share that it has of the most that its job asked for
    server_size: ServerSize | None = None  # its pool's as its job left the queue, placed or not
    ran: bytes = b""  # from then on: for each task, its index in `TASK_PROGRESS`
    peers: tuple[Peer, ...] = ()  # where its tasks listen, by node rank, until it is over
    gang_port: int = 0  # if it has several servers; see `gang_ports`
    has_interfaces: bool = False  # it has more flows, and all have the same `Machine.interfaces`
    withdrawn: int = 0  # how many earlier attempts never ran
    unbegun: bool = False  # it is over, and none of its tasks ever ran
    untimed: bool = False  # it was placed while the planner loaded, which has not planned it since

    advice: SaveAdvice | None = None  # see `save_advice`
    save_stall_s: float = 0.0  # as this attempt or an earlier one measured it; 0 if none has

    outages: Outages = NO_OUTAGES  # of its job so far
    consumed: Consumed | None = None  # likewise, by the tasks that are gone
    charged_s: float = 0.0  # likewise, the accelerator time of the attempts that are over

    placed_s: float = 0.0
    placed_uptime_s: float = 0.0
    begun_by_s: float = 0.0  # the date when the latest start of a task was heard of
    ended_by_s: float = 0.0  # a date by which the tasks that are gone had surely ended
    late_launch_s: float = 0.0  # by so much at most, a lost connection put off a task's start
    vouched_s: float = 0.0  # of `Ledger.outages_s`, what came before it or it is known to have run
    unseen_s: float = 0.0  # it ran so long, by its agents' count, while the uptime stood still
    early_outage_s: float = 0.0  # it stood still for so long before the last start was heard of
    unseen_run_s: float = 0.0  # the rest of `unseen_s`, which has surely used up its time limit
    # For the last few outages: the uptime when each was heard of, and `unseen_run_s` before it.
    unseen_steps: tuple[tuple[float, float], ...] = ()
    leaves_by_s: float = 0.0  # the start of the first entry in its way, if placed on loan
    too_late: bool = False  # for the calendar or its credentials, so no further task may begin
    limit_version: int = 0  # rises with each new time limit; 0 if its shims cannot take one
    standby: bool = False  # no task may start yet; see `standby`
    in_kept_room: bool = False  # its job had kept servers until it was placed; see `rooms`
    looped: bool = False  # some task has looped often enough to be expected to go on
    last_loop_s: float = 0.0  # while it is hung, about when it last looped
    startup_s: float = 0.0  # until it looped
    expected_startup_s: float = 0.0  # that of the last attempt before it that looped
    ungated: bool = False  # only traffic showed the latest loops, of this attempt or that one
    false_starts: int = 0  # attempts since that one, which hung before they looped
    detours: tuple[Link, ...] = ()  # see `attempts.detours`
    lost_peers: tuple[int, ...] = ()  # the node ranks whose servers were fenced or rebooted

    proposal: ProposedStop | None = None
    returns: bool = False  # after the stop that was last proposed, it is to keep its servers
    declines: int = 0  # of stops, since it was placed or its trainer was named
    resumed_s: float = 0.0  # the uptime of the latest decline
    ask_again_s: float = 0.0  # the uptime until which the planner leaves it alone; 0 after that

    orders: tuple[StopOrder, ...] = ()
    witnesses: tuple[int, ...] = ()  # the node ranks of the few rows that decide `outcome` so far
    outcome: Outcome = NO_OUTCOME  # final once every task is gone
    stopped_uptime_s: float = 0.0  # when its tasks were told to stop
    stopped_s: float = 0.0  # the date of that, or of the latest proposal to
    dead_s: float = 0.0  # for so long before that, one of its servers had been dead
    succeeded_s: float = 0.0  # the date of a success that counts once every server has reported

    loss: float = 0.0  # the share of its time that it lost to the network
    partly_released: bool = False  # some tasks linger, and the servers of the rest are free again
    freed_accelerator_s: float = 0.0  # what the slots that it no longer holds had taken
    freed_cores: int = 0  # of a CPU job's tasks that are gone
    freed_core_s: float = 0.0  # what those had taken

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

    def accelerator_s(self, billing_s: float) -> float:
        """The accelerator-seconds that it has used by this `Ledger.billing_s`."""
        return self.freed_accelerator_s + self.held_accelerators * self.billed_s(billing_s)

    def billed_s(self, billing_s: float) -> float:
        return self.held_s(billing_s) + self.vouched_s

    def held_s(self, uptime_s: float) -> float:
        """For how long it has had its place."""
        return uptime_s - self.placed_uptime_s + self.unseen_s

    @property
    def never_ran(self) -> int:
        """How many attempts did not, with this one."""
        return self.withdrawn + (self.unbegun or self.outcome.cause == "withdrawal")

    @property
    def all_started(self) -> bool:
        return self.rows.started == self.width

    @property
    def launched_uptime_s(self) -> float:
        """From when its time limit is counted. Agents count from the start of its processes."""
        return self.placed_uptime_s + self.late_launch_s - self.unseen_run_s

    @property
    def lasted_s(self) -> float:
        """How long it had run when it was told to stop."""
        return self.stopped_uptime_s - self.dead_s - self.placed_uptime_s

    def order(self, cause: StopCause) -> StopOrder | None:
        for order in self.orders:
            if order.cause == cause:
                return order
        return None

    def progress(self, node_rank: int) -> TaskProgress:
        return TASK_PROGRESS[self.ran[node_rank]] if self.ran else self.rows[node_rank].progress

    def closed(self) -> "Attempt":
        """What is kept once it is over. The rows of a wide job would take megabytes."""
        ran = bytes(TASK_PROGRESS.index(row.progress) for row in self.rows)
        return replace(self, rows=NO_ROWS, ran=ran, peers=(), lost_peers=(), witnesses=())


NO_ATTEMPT = Attempt(0, Placement((), ()))
