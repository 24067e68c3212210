"""What is known of jobs, servers and the site.

Jobs and servers are frozen and replaced whole, so that a snapshot can be taken in an instant and
written at leisure.
"""

from typing import Literal

from msgspec import Struct, field
from msgspec.structs import asdict, replace

from hocket.model.api import FINISHED, Hold, JobEvent, JobState, JobStop, ServerState, StopOutcome
from hocket.model.arrays import split_id
from hocket.model.cluster import Cluster
from hocket.model.dependencies import Dependency
from hocket.model.job import Profile, RecipeStats, Request
from hocket.model.job_control import JobUpdate
from hocket.model.mesh import Mesh
from hocket.model.messages import Holding, Meeting, Peer
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Standing
from hocket.model.resources import UNMEASURED, Machine
from hocket.model.spec import JobSpec
from hocket.model.usage import FairShare
from hocket.scheduler.core.state.array_progress import Progress
from hocket.scheduler.core.state.packed_specs import unpack

PLACED: tuple[JobState, ...] = ("starting", "running", "stopping")

# Why an attempt was told to stop. `transitions` says what follows each.
StopCause = Literal[
    "cancellation",
    "time_limit",
    "withdrawal",  # a server could not start its task, and no task is known to have started
    "hang",
    "failure",
    "checkpoint",  # it is to save and be queued again
    "requeue",  # a batch script is to run again from its beginning, as by `scontrol requeue`
]

NO_CLUSTER = Cluster(rack_of=(), link_gbps=(), spines=1)


class Job(Struct, frozen=True, omit_defaults=True, gc=False):
    """A job as the scheduler knows it. Times named `uptime` are by `Ledger.uptime_s`."""

    id: str
    user: str
    key: str  # of its submission
    stored_spec: JobSpec | bytes = field(name="spec")  # read it as `spec`; see `packed_specs`
    size_bytes: int  # roughly what it costs a replica to remember
    submitted_s: float
    timing: bool  # it may be given turns; its user can switch that while it runs
    recipe: str = ""  # shared by its user's jobs that run alike
    spare_slots: int = 0  # that it reserves only for their cores or memory
    state: JobState = "queued"
    reason: str = ""  # why it is held, stopping or finished
    cancelled: bool = False  # from the request on, while it may still be stopping or held
    restored: bool = False  # it comes from a backup, and may have run since
    may_repeat: bool = False  # it is held for its key; see `forgotten_keys`
    released_to: int | None = None  # a server where it ran, after a release that the backup lacks
    finished_s: float | None = None
    finished_uptime_s: float = 0.0
    history: tuple[JobEvent, ...] = ()
    event_bytes: int = 0  # the part of its size that is for its history

    array: Progress | None = None  # if this is the record of an array, which itself never runs
    holds: tuple[Hold, ...] = ()
    awaits: tuple[Dependency, ...] = ()  # on jobs that have not ended
    unmet: str = ""  # why one of its dependencies can never be met
    as_submitted: JobUpdate | None = None  # what updates have replaced in its spec
    revised: int = 0  # a position in the log; a planner that had not seen it may not start the job

    attempt: int = 0  # rises with every placement
    withdrawn: int = 0  # of those before the latest, which never ran
    restarts_used: int = 0  # attempts that followed a failure, of the `spec.restarts` allowed
    placements: tuple[tuple[int, Placement], ...] = ()  # of the last few attempts, numbered
    peers: tuple[Peer, ...] = ()  # where its tasks listen, by node rank
    placed_s: float = 0.0
    placed_uptime_s: float = 0.0
    late_launch_s: float = 0.0  # by so much at most, a lost connection put off a task's start
    started_tasks: int = 0
    gone_tasks: int = 0  # proven to have no process left
    lost_peers: tuple[int, ...] = ()  # the node ranks of those that went with their servers
    forgotten_task: int | None = None  # the node rank of one whose exit a restore forgot
    command_finished: bool = False  # it runs once, and has ended well by its own will
    left_steps: bool = False  # but had not seen all its steps end
    stalled_tasks: int = 0  # that have stopped looping
    held_tasks: int = 0  # that are not gone, and await the order to signal their trainers
    last_loop_s: float = 0.0  # while it is hung, about when it last looped
    exit_code: int | None = None  # of the first task to fail, or 0 on success
    failed: tuple[int, float] | None = None  # the rank of the first process to fail, and when
    crashed_s: float | None = None  # when one did, if a silent server has the blame for now
    first_failed: tuple[int, float] | None = None  # the earliest, heard while that lasts
    suspect: int | None = None  # the server of that task, unless another has been lost since
    stop_cause: StopCause | None = None  # why its latest attempt was told to stop
    stopped_uptime_s: float = 0.0  # and when
    awaits_cause: bool = False  # it fails on the word of a shim whose own exit is still to come
    loss: float = 0.0  # the share of its time that it lost to the network
    partly_released: bool = False  # some tasks linger, and the servers of the rest are free again
    freed_accelerator_s: float = 0.0  # what the slots that it no longer holds had taken

    lost_output: str = ""  # where and why some of what it printed was last lost
    short_logs: tuple[tuple[int, int], ...] = ()  # the attempts and node ranks that lack their end

    stops: tuple[JobStop, ...] = ()  # the last few times that it was told to save
    checkpoint_changed: bool = False  # during its latest stop, as some task has seen
    early_outcome: StopOutcome = "finished"  # of tasks that left before a limit's stop was known
    counted_s: float | None = None  # how long it had run by that stop, as its shims have counted
    had_trainers: bool = False  # likewise, that left well
    queued_uptime_s: float = 0.0  # its submission, or when it last went to the back of the queue
    ran_s: float = 0.0  # in the attempts that ended with a checkpoint
    limit_used_s: float = 0.0  # of its time limit, by stopped attempts since it last failed
    room: tuple[int, ...] = ()  # servers that the planner is emptying for it
    # Its place in the queue and promised start, until all its tasks have started.
    standing: Standing | None = None

    backoff_s: float = 0.0  # the wait before its latest restart
    backoff_until_s: float = 0.0  # the uptime when that ends; 0 once it has
    avoid: tuple[int, ...] = ()  # servers on which it, or its user's other jobs, failed
    avoid_until_s: float = 0.0

    version: int = 0  # of its plan
    plan: Plan = Plan()
    profile: Profile | None = None  # its loop and burst, declared or learned

    gang_port: int = 0  # of its latest attempt, if that has several servers; see `gang_ports`
    earlier_servers: bytes = b""  # of the attempts before its `placements`; see `earlier_servers`
    untimed: bool = False  # it was placed while the planner loaded, which has not planned it since

    @property
    def accelerators(self) -> int:
        """Those that it reserves, and is charged for. It may use only `spec.accelerators`."""
        return self.spec.accelerators + self.spare_slots

    @property
    def spec(self) -> JobSpec:
        """What the user asked for."""
        stored = self.stored_spec
        return unpack(stored) if isinstance(stored, bytes) else stored

    @property
    def placement(self) -> Placement:
        return self.placements[-1][1]

    @property
    def submitted_spec(self) -> JobSpec:
        return replace(self.spec, **asdict(self.as_submitted)) if self.as_submitted else self.spec

    @property
    def progress(self) -> Progress:
        assert self.array
        return self.array

    @property
    def is_element(self) -> bool:
        return "_" in self.id

    @property
    def index(self) -> int:
        return int(self.id.partition("_")[2])

    @property
    def is_ready(self) -> bool:
        """Whether it is an element that is held only until its array lets it into the queue."""
        is_free = not (self.holds or self.unmet or self.cancelled)
        return self.state == "held" and self.is_element and is_free

    @property
    def may_have_run(self) -> bool:
        """Whether a restore holds it for what it may have done itself, and not just for its key."""
        return "restore" in self.holds and (self.restored or not self.may_repeat)

    @property
    def is_placed(self) -> bool:
        return self.state in PLACED

    @property
    def is_hung(self) -> bool:
        """Whether every task has stalled.

        Not once one has ended: the rest may be saving results.
        """
        whole = self.state == "running" and not self.gone_tasks
        return whole and self.stalled_tasks == len(self.placement.servers)

    @property
    def is_finished(self) -> bool:
        return self.state in FINISHED

    @property
    def has_restarts_left(self) -> bool:
        return self.restarts_used < self.spec.restarts

    @property
    def may_restart(self) -> bool:
        is_own_fault = self.failed and self.spec.batch and self.spec.batch.only_if_lost
        return self.has_restarts_left and not is_own_fault

    @property
    def is_stoppable(self) -> bool:
        """Whether it may be told to save. Not if it comes from a backup, since it would be held."""
        return self.spec.stoppable and not self.restored

    @property
    def launched_uptime_s(self) -> float:
        """From when its time limit is counted on. Agents count from the start of its processes."""
        return self.placed_uptime_s + self.late_launch_s

    @property
    def lasted_s(self) -> float:
        """How long its latest attempt had run when it was told to stop."""
        return self.stopped_uptime_s - self.placed_uptime_s

    @property
    def time_left_s(self) -> float | None:
        """The time limit of its next or present attempt."""
        limit_s = self.spec.time_limit_s
        return limit_s and max(0.1, limit_s - self.limit_used_s)

    @property
    def alarm_s(self) -> float:
        """The uptime at which its backoff or its avoidance of servers ends. 0 if neither."""
        return self.backoff_until_s or self.avoid_until_s if self.state == "queued" else 0.0

    @property
    def live_accelerators(self) -> int:
        """The accelerators of its tasks that are not gone yet."""
        return self.accelerators - self.accelerators_of(self.gone_tasks)

    def accelerators_of(self, tasks: int) -> int:
        return tasks * len(self.placement.slots)

    @property
    def held_accelerators(self) -> int:
        """What counts against its quota: all its accelerators, until it is partly released."""
        if not self.is_placed:
            return 0
        return self.live_accelerators if self.partly_released else self.accelerators

    def accelerator_s(self, uptime_s: float) -> float:
        """The accelerator-seconds that its latest attempt has used by this uptime."""
        return self.freed_accelerator_s + self.held_accelerators * (uptime_s - self.placed_uptime_s)

    def mesh(self, cluster: Cluster) -> Mesh:
        """Its declared mesh. Empty if that no longer fits, because servers have changed in size."""
        width = cluster.pool(self.spec.pool).accelerators_per_server
        try:
            return self.spec.mesh_between_servers(width)
        except ValueError:
            return ()

    @property
    def request(self) -> Request:
        spec, time_left_s = self.spec, self.time_left_s
        return Request(
            name=self.id,
            accelerators=self.accelerators,
            submit_s=self.queued_uptime_s,
            declared=spec.declared,
            time_limit_s=time_left_s and time_left_s + self.ran_s,
            priority=spec.priority,
            tenant=spec.tenant,
            timing=self.timing,
            user=self.user,
            recipe=self.recipe or None,
            stoppable=self.is_stoppable,
            ran_s=self.ran_s,
            stops=self.stops[-1].number if self.stops and self.ran_s else 0,
            avoid=self.avoid,
            grace_s=spec.grace_s,
            save_limit_s=spec.save_limit_s if spec.stoppable else 0.0,
            number=int(split_id(self.id)[0]),
            pool=spec.pool,
            exclude=spec.exclude,
            learned=None if self.profile == spec.declared else self.profile,
            cores=spec.cores or 0,
            memory_gib=spec.memory_gib or 0.0,
        )


class Task(Struct, frozen=True, array_like=True, gc=False):
    """A job's part on one server. It holds its slots until its processes are proven gone."""

    job: str
    attempt: int
    node_rank: int
    slots: tuple[int, ...]
    started: bool = False
    stalled: bool = False  # its agent says that it has stopped looping
    standby: Literal["", "asked", "ready"] = ""  # empty once it may start; see `standby`
    held: bool = False  # its wrappers are held; see `checkpoints`


FORGOTTEN_REPLICA = 1_000_000  # of a power order that stands for any that a restore forgot
DEAD_REPLICA = 1_000_001  # of one whose replica an operator has declared dead


class PowerOrder(Struct, frozen=True, array_like=True, gc=False):
    """A replica may be running the power command for this server. See `power_orders`."""

    replica: int
    position: int  # of the entry that opened it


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


class Server(Struct, frozen=True, omit_defaults=True, gc=False):
    incarnation: str = ""
    address: str = ""
    first_port: int = 0
    launch_table: str = ""  # the id of its agent's record of the tasks that have begun
    machine: Machine = UNMEASURED
    problem: str = ""  # why its agent wants no new jobs
    undersized: bool = False  # it has far less than most of its pool; see `resources`
    incomplete: bool = False  # its agent last said that it cannot account for some processes
    replica: int | None = None  # the one its agent is connected to
    # The uptime when it last fell silent, which identifies that silence.
    silent_since_s: float = 0.0
    connected_s: float = 0.0  # the uptime when its agent last started, or came to that replica
    tasks: tuple[Task, ...] = ()
    orphans: tuple[str, ...] = ()  # jobs that run here, though the log has no such task
    restored: bool = False  # from a restore until it is known to have no orphans
    drained: str | None = None  # the reason
    fenced: str | None = None  # the reason
    removed: bool = False
    power_orders: tuple[PowerOrder, ...] = ()  # while there is one, nothing is placed here
    power_failure: str = ""  # why it was not switched off, in its latest silence
    failures: tuple[Failures, ...] = ()
    avoided_until_s: float = 0.0  # by everybody's jobs
    avoided_for: str = ""  # the user whose failure last caused that, and who cannot renew it
    set_aside: str = ""  # the reason
    set_aside_for: str = ""  # likewise
    set_aside_until_s: float = 0.0
    times_set_aside: int = 0  # in a row
    gangs: tuple[str, ...] = ()  # jobs that may still have a port here; see `gang_ports`
    orphans_meeting: Meeting | None = None  # it counts only while there are orphans
    holdings: tuple[Holding, ...] = ()  # of the orphans that a restore left it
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
    def usable(self) -> bool:
        return self.state == "up" and not self.orphans

    @property
    def unheard(self) -> bool:
        """Whether it has not reported since a restore, so that anything may be running on it."""
        return self.restored and not self.orphans and not self.removed

    @property
    def busy_slots(self) -> int:
        return sum(len(task.slots) for task in self.tasks)

    def task_of(self, job: str) -> Task | None:
        return next((task for task in self.tasks if task.job == job), None)


class Spent(Struct, frozen=True, array_like=True):
    accelerator_s: float = 0.0
    lost_accelerator_s: float = 0.0
    stops: int = 0
    stop_accelerator_s: float = 0.0

    def charged(self, accelerator_s: float, loss: float) -> "Spent":
        lost_s = self.lost_accelerator_s + accelerator_s * loss
        return replace(
            self, accelerator_s=self.accelerator_s + accelerator_s, lost_accelerator_s=lost_s
        )

    def stopped(self, accelerator_s: float) -> "Spent":
        saving_s = self.stop_accelerator_s + accelerator_s
        return replace(self, stops=self.stops + 1, stop_accelerator_s=saving_s)


class Account(Struct):
    """What is kept about a user after their jobs are forgotten."""

    forgotten_until_s: float = 0.0  # a key dated up to here may have made a forgotten job
    kept_keys: set[str] = set()  # keys with no usable date, which must be remembered for good
    spent: dict[str, Spent] = {}  # by tenant
    failing_on: tuple[int, ...] = ()  # the last two servers to fail its jobs; one after a success
    busy_until_s: float = 0.0  # see `pacing`


class Ledger(Struct):
    """All of the state but its jobs and servers: the log's position, settings and accounts."""

    epoch: int = 0
    position: int = 0
    leader: int | None = None
    successor: int | None = None  # the replica that has been asked to take over
    at_s: float = 0.0  # the date, to be shown to people; the leader's clock may be wrong
    uptime_s: float = 0.0  # for the planner, and all else that measures time, since it never jumps
    origin_s: float = 0.0  # the date less the uptime
    generation: int = 0  # rises whenever the planner must be built anew
    next_job: int = 1
    first_version: int = 1
    restored_s: int = 0  # when the store was last restored
    restored_uptime_s: float = 0.0
    keys_in_doubt: bool = False  # from then until an operator trusts them
    counts_quotas_anew: bool = False  # until all servers have first been heard since
    unlisted: tuple[int, ...] = ()  # servers whose agents have called since, though they were lost
    untold_attempt: int = 0  # the highest that any server has left out of `Status.released`
    cluster: Cluster = NO_CLUSTER
    link_gbps: dict[int, float] = {}  # where it is not as built
    timing: bool = True
    stops: bool = True  # the planner may stop jobs that allow it
    most_save_limit_s: float = 3600.0
    most_grace_s: float = 3600.0
    quotas: dict[str, int] = {}
    priority_limits: dict[str, int] = {}  # by tenant, where it is not 0
    members: dict[str, tuple[str, ...]] = {}  # by tenant
    accounts: dict[str, Account] = {}
    fair_share: FairShare = field(default_factory=FairShare)
    power_offs: tuple[PowerOff, ...] = ()
    recipes: dict[str, dict[str, RecipeStats]] = {}  # by user, then recipe, oldest first
    failed_saves: dict[str, dict[str, str]] = {}  # likewise: the job, until another save succeeds
    revoked_ms: dict[str, int] = {}  # by identity: what was issued up to then is void
    agenda: dict[str, dict[str, None]] = {}  # by user, the jobs that need a follow-up
    # By role and person, and then by request, recent answers for retries, oldest first.
    answers: dict[str, dict[bytes, str]] = {}

    @property
    def tenants(self) -> set[str]:
        """Those that an operator has set up."""
        return {*self.members, *self.quotas, *self.priority_limits, *self.fair_share.shares}

    def date_of(self, uptime_s: float) -> float:
        return self.origin_s + uptime_s

    def failed_save(self, job: Job) -> str | None:
        """The job of this one's recipe that failed to save, unless any has saved since."""
        return self.failed_saves.get(job.user, {}).get(job.recipe) if job.spec.stoppable else None

    def planner_may_stop(self, job: Job) -> bool:
        can_show_a_save = job.is_stoppable and job.spec.lasting_checkpoint is not None
        return self.stops and can_show_a_save and not self.failed_save(job)
