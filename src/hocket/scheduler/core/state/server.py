"""What is known of a server. Like a job, it is frozen and replaced whole."""

from msgspec import Struct
from msgspec.structs import replace

from hocket.model.api import ServerState
from hocket.model.messages import CheckState, Exit
from hocket.model.resources import UNMEASURED, Machine
from hocket.model.use import Consumed
from hocket.scheduler.core.state.recovery import Gap, Unopened
from hocket.scheduler.core.state.spent import Payer
from hocket.scheduler.core.state.times import NO_DOWNTIME, Downtime, Times
from hocket.scheduler.core.state.totals import Unrecorded


class Task(Struct, frozen=True, array_like=True, gc=False):
    """A job's part on one server, which holds these slots until it is gone. See also its `Row`."""

    job: str
    attempt: int
    node_rank: int
    slots: tuple[int, ...]
    seat: int = 0  # in place of those, for a CPU job; see `resources.SEATS`


class Departure(Struct, frozen=True, array_like=True, gc=False):
    """A task that is gone, and whose end has yet to be booked. See `attempts.departures`."""

    task: Task
    exit: Exit
    times: Times | None  # none: its row has them
    has_failed: bool  # its server's health check, at that time
    consumed: Consumed | None
    loss: float  # as in `Attempt`
    gone_s: float = 0.0  # as in `Row`


FORGOTTEN_REPLICA = 1_000_000  # of a power order that stands for any that a restore forgot
DEAD_REPLICA = 1_000_001  # of one whose replica an operator has declared dead


class PowerOrder(Struct, frozen=True, array_like=True, gc=False):
    """A replica may be running the power command for this server. See `power_orders`."""

    replica: int
    position: int  # of the entry that opened it
    of_rack: bool = False  # the command is for the feed of its whole rack


class PowerOff(Struct, frozen=True, array_like=True, gc=False):
    """A server that was switched off. It counts against the limit for an hour."""

    server: int
    silent_since_s: float
    uptime_s: float


class Failures(Struct, frozen=True, array_like=True, gc=False):
    """One user's early failures on a server, since it last ran a job well. Times are uptimes."""

    user: str
    count: int = 0
    last_s: float = 0.0
    times_avoided: int = 0
    avoided_until_s: float = 0.0
    recipe: str = ""  # of the latest
    lasted_s: float = 0.0  # how long that ran
    confirmed: bool = False  # that recipe works on another server


class Lag(Struct, frozen=True, array_like=True, gc=False):
    """A recipe's latest straggler. See `sick_servers`."""

    node_rank: int
    server: int
    slower_by: float
    is_own: bool = False  # it follows the job from server to server
    job: str = ""
    servers: int = 1  # in a row, on which this rank of that job has lagged


class Slowness(Struct, frozen=True, array_like=True, gc=False):
    """A server was the straggler of this user's job, so that user's jobs avoid it."""

    user: str
    until_s: float  # an uptime
    times: int = 0  # that it had been before


class Unpaid(Struct, frozen=True, array_like=True, gc=False):
    """A task of a finished job, whose record this fenced server may yet bring."""

    job: str
    payer: Payer
    task: Unrecorded


class Server(Struct, frozen=True, omit_defaults=True, gc=False):
    incarnation: str = ""
    address: str = ""
    first_port: int = 0
    launch_table: str = ""  # the id of its agent's record of the tasks that have begun
    backup_table: str = ""  # that of a restored backup, until it reports
    machine: Machine = UNMEASURED
    problem: str = ""  # why its agent wants no new jobs
    check: CheckState | None = None  # if that is the problem
    sick: bool = False  # its health check keeps failing, so its jobs should leave
    undersized: bool = False  # it has far less than most of its pool; see `resources`
    incomplete: bool = False  # its agent last said that it cannot account for some processes
    replica: int | None = None  # or relay, that holds its agent's connection; see `model.relays`
    # The uptime when it last fell silent, which identifies that silence.
    silent_since_s: float = 0.0
    heard_after_s: float = 0.0  # `measuring.heard_after_s`, as that silence was logged
    found_silent_after: Downtime = NO_DOWNTIME  # if that silence was logged as an outage ended
    connected_s: float = 0.0  # the uptime when its agent last started, or came to that replica
    tasks: tuple[Task, ...] = ()
    departed: tuple[Departure, ...] = ()
    orphans: tuple[str, ...] = ()  # jobs that run here, though the log has no such task
    spared: tuple[str, ...] = ()  # of those, the ones that may finish; its agent ends the others
    unpaid: tuple[Unpaid, ...] = ()  # see `attempts.late_evidence`
    gap: Gap | None = None  # from a restore until it has told all
    unopened: Unopened | None = None  # it is asked again once one of those keys is at hand
    drained: str | None = None  # the reason
    fenced: str | None = None  # the reason
    removed: bool = False
    former: int | None = None  # the number that had its name, whose tickets it may have
    power_orders: tuple[PowerOrder, ...] = ()  # while there is one, nothing is placed here
    power_failure: str = ""  # why it was not switched off, in its latest silence
    power_failed_in_s: float | None = None  # the silence in which its power command last failed
    failures: tuple[Failures, ...] = ()
    cpu_failures: tuple[Failures, ...] = ()  # of CPU jobs, where they must not bar trainings
    slow_for: tuple[Slowness, ...] = ()
    avoided_until_s: float = 0.0  # by everybody's jobs
    avoided_for: str = ""  # the user whose failure last caused that, and who cannot renew it
    set_aside: str = ""  # the reason
    set_aside_for: str = ""  # likewise
    set_aside_until_s: float = 0.0
    times_set_aside: int = 0  # in a row
    gangs: tuple[str, ...] = ()  # jobs that may still have a port here; see `gang_ports`
    issued_ms: int = 0  # the date of the credentials with which its agent registered

    @property
    def state(self) -> ServerState:
        if self.removed:
            return "removed"
        if self.fenced is not None:
            return "fenced"
        if self.replica is None:
            return "silent" if self.address else "unregistered"
        if self.drained is not None or self.set_aside:
            return "drained"
        return "unready" if self.problem or self.power_orders or self.undersized else "up"

    @property
    def size(self) -> tuple[int, float] | None:
        """The cores and memory that its agent found, if it is in service."""
        is_out = self.removed or self.drained is not None or self.fenced is not None
        return (
            None
            if is_out or not self.machine.cores
            else (self.machine.cores, self.machine.memory_gib)
        )

    @property
    def found_size(self) -> tuple[int, float] | None:
        """The same, even while it is drained or fenced."""
        machine = self.machine
        return None if self.removed or not machine.cores else (machine.cores, machine.memory_gib)

    @property
    def planned_size(self) -> tuple[int, float]:
        """Its cores and memory, for the planner. Zeros if it takes no jobs whatever they are."""
        is_out = self.removed or self.drained is not None or self.fenced is not None
        machine = UNMEASURED if is_out or self.undersized else self.machine
        return machine.cores, machine.memory_gib

    @property
    def equipment(self) -> tuple[int, float, bool]:
        """That, and whether it has a container runtime."""
        return *self.planned_size, bool(self.machine.container_runtime)

    @property
    def usable(self) -> bool:
        return self.state == "up" and not self.orphans

    @property
    def unheard(self) -> bool:
        """Whether it has neither reported nor been fenced since a restore, and may run anything."""
        return self.gap is not None and self.gap.is_awaited and not self.removed

    @property
    def jobs(self) -> set[str]:
        """All that are known to run here, whether or not the log has their tasks."""
        return {*(task.job for task in self.tasks), *self.orphans}

    @property
    def unbooked(self) -> tuple[Task, ...]:
        """The tasks whose rows have no end yet: those that hold slots, and the departed."""
        return (*self.tasks, *(it.task for it in self.departed)) if self.departed else self.tasks

    @property
    def busy_slots(self) -> int:
        return sum(len(task.slots) for task in self.tasks)

    def without_orphan(self, job: str) -> "Server":
        orphans, spared = (
            tuple(it for it in own if it != job) for own in (self.orphans, self.spared)
        )
        return replace(self, orphans=orphans, spared=spared)

    def task_of(self, job: str) -> Task | None:
        return next((task for task in self.tasks if task.job == job), None)
