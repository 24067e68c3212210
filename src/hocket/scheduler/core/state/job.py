"""What is known of a job, across its attempts.

It is frozen and replaced whole, so that a snapshot can be taken at once and written at leisure.
"""

from contextlib import suppress
from typing import Literal

from msgspec import Struct, field
from msgspec.structs import asdict, replace

from hocket.model import size_range
from hocket.model.api import FINISHED, Hold, JobEvent, JobState, JobStop
from hocket.model.arrays import split_id
from hocket.model.cluster import Cluster
from hocket.model.dependencies import Dependency
from hocket.model.job import Profile, Request
from hocket.model.job_control import JobUpdate
from hocket.model.mesh import Mesh
from hocket.model.messages import RELEASED_ATTEMPTS, Spread
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Standing
from hocket.model.resources import ServerSize
from hocket.model.spec import LONGEST_LIMIT_S, JobSpec
from hocket.scheduler.core.state.array_progress import Progress
from hocket.scheduler.core.state.attempt import NO_ATTEMPT, Attempt, StopCause
from hocket.scheduler.core.state.packed_specs import unpack
from hocket.scheduler.core.state.tickets import Found, Sighting
from hocket.scheduler.core.state.totals import NO_HABITS, NO_TOTALS, Habits, Totals

PLACED: tuple[JobState, ...] = ("starting", "running", "stopping")


class Claim(Struct, frozen=True, omit_defaults=True, gc=False):
    """A start that waits for borrowers to leave. Times are uptimes. See `attempts.loans`."""

    placement: Placement
    plan: Plan
    profile: Profile | None
    untimed: bool  # as in `Attempt`
    ready_s: float  # when the last borrower's grace ends
    until_s: float  # when it is given up, unless something changes
    emptied: int = 0  # so many of its first servers are known to be rid of borrowers
    untold: int = 0  # on so many of its last servers, they have yet to be told to leave

    @property
    def accelerators(self) -> int:
        return len(self.placement.servers) * len(self.placement.slots)


class Backoff(Struct, frozen=True, omit_defaults=True, gc=False):
    """What holds a queued job back, as after a failure. Times are uptimes. See `backoff`."""

    wait_s: float = 0.0  # before its latest restart
    until_s: float = 0.0  # when that wait ends; 0 once it has
    avoid: tuple[int, ...] = ()  # servers on which it, or its user's other jobs, failed
    avoid_until_s: float = 0.0
    moves: int = 0  # off bad hardware, since one last helped; see `attempts.moves`
    moved_s: float = 0.0
    room_until_s: float = 0.0  # read it as `Job.keeps_until_s`
    retried: int | None = None  # the server of its last crash, if it was to restart there
    soon_faults: int = 0  # of the hardware, in a row; see `hardware`
    crashes: int = 0  # since an attempt last ran for long or saved; see `loans.spares_until_s`
    is_owed_time: bool = False  # its time limit has run on across such a fault
    must_borrow: bool = False  # it was released after a restore, and is too large for the margin
    keeps_to_margin: bool = False  # it is a CPU job that may run again only for its checkpoint
    met_a_silence: bool = False  # its last placement was refused for a server that was just lost
    claim: Claim | None = None  # read it as `Job.claim`
    starts_with: int = 0  # read it as `Job.starts_with`
    set_end: Literal["succeed", "fail"] | None = None  # read it as `Job.set_end`
    set_ready_s: float = 0.0  # when the borrowers in the way of any part of its set will be gone
    awaits_a_part: bool = False  # one that will not start with it has yet to finish
    cancelled_with_its_set: bool = False  # and not alone, as a part that never exits is


NO_BACKOFF = Backoff()


class Recovered(Struct, frozen=True, omit_defaults=True, gc=False):
    """What agents have told of a job since a restore."""

    from_ticket: bool = False  # the backup lacks it; see `revival`
    is_abridged: bool = False  # and no server has shown its submission, so it cannot run again
    shares_its_key: bool = False  # it is from a ticket, and its key has since made another job
    found: Found | None = None  # a later attempt, which has yet to be adopted
    released_to: int | None = None  # a server where it ran, after a release that the backup lacks
    awaited: tuple[Dependency, ...] = ()  # as it was adopted; a release must wait for these again
    may_be_fenced: bool = False  # its latest attempt may have counted as lost, and been repeated
    is_unconfirmed: bool = False  # likewise, and no log is known to have heard how it ended
    ends_as: Literal["succeed", "fail"] | None = None  # once no later attempt can be found
    # By server, the known ends of its latest attempt, while fenced servers may yet tell the others.
    told: dict[int, Sighting] | None = None
    guessed_s: float = 0.0  # booked for that attempt already, if it has been adopted again
    unopened: tuple[int, str] | None = None  # an attempt whose ticket needs a key, and its name


NOT_RECOVERED = Recovered()


class Issued(Struct, frozen=True, array_like=True, gc=False):
    """Which of a person's credentials: the role, and when they were issued."""

    role: str
    at_ms: int


class Job(Struct, frozen=True, omit_defaults=True, gc=False):
    """A job as the scheduler knows it. Times named `uptime` are by `Ledger.uptime_s`."""

    id: str
    user: str
    key: str  # of its submission
    stored_spec: JobSpec | bytes = field(name="spec")  # read it as `spec`; see `packed_specs`
    size_bytes: int  # roughly what it costs a replica to remember
    submitted_s: float
    timing: bool  # it may be given turns; its user can switch that while it runs
    login: bytes = b""  # stands for the spec's `login_env`; see `logins`
    credentials: Issued | None = None  # of its submission, if they are known
    recipe: str = ""  # shared by its user's jobs that run alike
    spare_slots: int = 0  # that it reserves only for their cores or memory
    state: JobState = "queued"
    reason: str = ""  # why it is held, stopping or finished
    cancelled: bool = False  # from the request on, while it may still be stopping or held
    restored: bool = False  # it comes from a backup, and may have run since
    recovered: Recovered = NOT_RECOVERED
    may_repeat: bool = False  # it is held for its key; see `forgotten_keys`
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

    attempt: int = 0  # rises with every placement, and jumps at a release after a restore
    latest: Attempt = NO_ATTEMPT
    totals: Totals = NO_TOTALS
    habits: Habits = NO_HABITS
    server_size: ServerSize | None = None  # its pool's as it left the queue, placed or not
    earlier: tuple[tuple[int, Placement], ...] = ()  # the few attempts before that, numbered
    earlier_servers: bytes = b""  # of those before them; see `earlier_servers`
    restarts_used: int = 0  # attempts that followed a failure, of the `spec.restarts` allowed
    backoff: Backoff = NO_BACKOFF

    lost_output: str = ""  # where and why some of what it printed was last lost
    short_logs: tuple[tuple[int, int], ...] = ()  # the attempts and node ranks that lack their end

    stops: tuple[JobStop, ...] = ()  # the last few times that it was asked to save, once over
    declined_stops: int = 0  # in its whole life
    queued_uptime_s: float = 0.0  # its submission, or when it last went to the back of the queue
    # The next two are counted in seconds at its full size.
    ran_s: float = 0.0  # in the attempts that ended with a checkpoint
    limit_used_s: float = 0.0  # of its time limit, by stopped attempts since it last failed
    room: tuple[int, ...] = ()  # servers that are kept for it; see `rooms`
    # Its place in the queue and promised start, until all its tasks have started.
    standing: Standing | None = None

    version: int = 0  # of its plan
    plan: Plan = Plan()
    profile: Profile | None = None  # its loop and burst, declared or learned

    @property
    def accelerators(self) -> int:
        """Those that it reserves, and is charged for. It may use only `spec.accelerators`."""
        return round(self.most_accelerators * self.scale)

    @property
    def most_accelerators(self) -> int:
        return self.spec.accelerators + self.spare_slots

    @property
    def scale(self) -> float:
        """That of its latest attempt, unless it waits for a new place and may have any size."""
        is_waiting = self.state in ("queued", "held") and not self.keeps_until_s
        return 1.0 if is_waiting and not self.keeps_its_size else self.latest.scale

    @property
    def never_ran(self) -> int:
        """How many of its attempts did not, with the latest."""
        return self.totals.withdrawn + self.latest.never_ran

    @property
    def keeps_its_size(self) -> bool:
        """Whether an attempt may have saved something that holds only at its size."""
        may_have_run = self.latest.number > self.never_ran or self.attempt >= RELEASED_ATTEMPTS
        return may_have_run and not self.spec.resizable

    def sizes(self, cluster: Cluster) -> range:
        """The accelerators that its next attempt may reserve, the most first."""
        return size_range.only(self.accelerators) if self.keeps_its_size else self.asked(cluster)

    def asked(self, cluster: Cluster) -> range:
        """Likewise for a first attempt."""
        if size_range.has_range(spec := self.spec):
            with suppress(ValueError):  # servers have changed in size
                return size_range.sizes_of(spec, cluster.pool(spec.pool).accelerators_per_server)
        return size_range.only(self.most_accelerators)

    @property
    def spec(self) -> JobSpec:
        """What the user asked for."""
        stored = self.stored_spec
        return unpack(stored) if isinstance(stored, bytes) else stored

    @property
    def placement(self) -> Placement:
        return self.latest.placement

    @property
    def stop_cause(self) -> StopCause | None:
        """Why its latest attempt was told to stop."""
        return self.latest.outcome.cause

    @property
    def exit_code(self) -> int | None:
        """That of the first process to fail, or 0 on success."""
        if self.state == "succeeded":
            return 0
        return self.array.exit_code if self.array else self.latest.outcome.exit_code

    def with_attempt(self, **fields: object) -> "Job":
        return replace(self, latest=replace(self.latest, **fields))

    def with_row(self, node_rank: int, **fields: object) -> "Job":
        return self.with_attempt(rows=self.latest.rows.with_fields([node_rank], **fields))

    def with_totals(self, **fields: object) -> "Job":
        return replace(self, totals=replace(self.totals, **fields))

    def with_habits(self, **fields: object) -> "Job":
        habits = replace(self.habits, **fields)
        return replace(self, habits=NO_HABITS if habits == NO_HABITS else habits)

    def with_recovered(self, **fields: object) -> "Job":
        recovered = replace(self.recovered, **fields)
        return replace(self, recovered=NOT_RECOVERED if recovered == NOT_RECOVERED else recovered)

    def with_backoff(self, **fields: object) -> "Job":
        backoff = replace(self.backoff, **fields)
        return replace(self, backoff=NO_BACKOFF if backoff == NO_BACKOFF else backoff)

    @property
    def submitted_spec(self) -> JobSpec:
        return replace(self.spec, **asdict(self.as_submitted)) if self.as_submitted else self.spec

    @property
    def terms(self) -> JobUpdate:
        """All that an update can change."""
        spec = self.spec
        return JobUpdate(spec.priority, spec.time_limit_s, spec.name, spec.trainer)

    @property
    def progress(self) -> Progress:
        assert self.array
        return self.array

    @property
    def listed_key(self) -> str:
        """Its place in `State.by_key`. No real key has a space."""
        return f"{self.key} {self.id}" if self.recovered.shares_its_key else self.key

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

        Not while it saves for a stop, nor once a task has ended: the rest may be saving results.
        """
        rows = self.latest.rows
        is_at_work = self.state == "running" and not (rows.gone or self.latest.proposal)
        return is_at_work and rows.stalled == self.latest.width

    @property
    def is_ending(self) -> bool:
        """Whether its attempt has begun to end, or has been asked to."""
        return self.must_end or bool(self.latest.rows.gone)

    @property
    def must_end(self) -> bool:
        """Whether all its tasks are to go, unless it declines."""
        return bool(self.stop_cause or self.latest.proposal or self.latest.rows.held)

    @property
    def next_stop(self) -> int:
        return self.stops[-1].number + 1 if self.stops else 1

    @property
    def completed_stops(self) -> list[JobStop]:
        return [stop for stop in self.stops if stop.outcome != "declined"]

    @property
    def is_finished(self) -> bool:
        return self.state in FINISHED

    @property
    def has_restarts_left(self) -> bool:
        return self.restarts_used < self.spec.restarts

    @property
    def may_restart(self) -> bool:
        is_own_fault = self.latest.outcome.failed_rank is not None
        only_if_lost = self.spec.batch and self.spec.batch.only_if_lost
        return self.has_restarts_left and not (is_own_fault and only_if_lost)

    @property
    def is_stoppable(self) -> bool:
        """Whether it may be told to save. Not if it comes from a backup, since it would be held."""
        return self.spec.stoppable and not self.restored

    @property
    def is_renewable(self) -> bool:
        """Whether it saves at its time limit, and is queued with a new one."""
        return self.spec.requeue_at_limit or (self.backoff.is_owed_time and self.has_restarts_left)

    @property
    def time_left_s(self) -> float | None:
        """The time limit of its present attempt, or of its next at the size of `accelerators`."""
        left_s = self._left_at_full_size_s
        return left_s and min(LONGEST_LIMIT_S, left_s / self.scale)

    @property
    def _left_at_full_size_s(self) -> float | None:
        limit_s = self.spec.time_limit_s
        return limit_s and max(0.1, limit_s - self.limit_used_s)

    @property
    def leaving_s(self) -> float:
        """The longest that it may take to go, once it is told to or reaches its time limit."""
        spec = self.spec
        return max(spec.grace_s, spec.time_to_save_s * bool(spec.stoppable or spec.after_save))

    @property
    def keeps_until_s(self) -> float:
        """The uptime until which its last servers are its room. 0 if they are not."""
        return self.backoff.room_until_s if self.room else 0.0

    @property
    def claim(self) -> Claim | None:
        """Only a queued job has one."""
        return self.backoff.claim

    @property
    def starts_with(self) -> int:
        """How many parts of its set, with this one, must start together. 0 once it may alone."""
        return self.backoff.starts_with

    @property
    def set_end(self) -> Literal["succeed", "fail"] | None:
        """How it ends and does not run again, since its set does. See `sets`."""
        return self.backoff.set_end

    def with_claim(self, claim: Claim | None) -> "Job":
        return self if claim is self.claim else self.with_backoff(claim=claim)

    @property
    def alarm_s(self) -> float:
        """The uptime when its claim, backoff, avoidance, room or pause of stops ends, or 0."""
        if self.claim:
            return self.claim.until_s
        if self.state == "queued":
            later_s = filter(None, (self.backoff.avoid_until_s, self.keeps_until_s))
            return self.backoff.until_s or min(later_s, default=0.0)
        return self.latest.declines.ask_again_s if self.is_placed else 0.0

    @property
    def held_accelerators(self) -> int:
        return self.latest.held_accelerators if self.is_placed else 0

    @property
    def counted_accelerators(self) -> int:
        """Against its tenant's quota, or for a borrower against its tenant's limit on loans."""
        return self.claim.accelerators if self.claim else self.held_accelerators

    @property
    def cores(self) -> int:
        """Those that it is charged for, on all its servers. 0 if it has accelerators."""
        spec = self.spec
        return 0 if spec.accelerators else spec.servers * (spec.cores or 1)

    @property
    def may_run_again(self) -> bool:
        """A release after a restore allows one run."""
        return self.spec.may_run_again and self.attempt < RELEASED_ATTEMPTS

    @property
    def may_requeue(self) -> bool:
        """Whether it is a batch script that may run again when it, or a person, asks for that."""
        return bool(self.spec.batch and self.spec.batch.requeue)

    @property
    def borrows(self) -> bool:
        """Whether it is a CPU job that may leave the margin, and that a training may end."""
        may_be_ended = self.may_run_again or self.backoff.must_borrow
        return may_be_ended and not (self.spec.accelerators or self.backoff.keeps_to_margin)

    def mesh(self, cluster: Cluster) -> Mesh:
        """Its declared mesh. Empty if that no longer fits, because servers have changed in size."""
        width = cluster.pool(self.spec.pool).accelerators_per_server
        try:
            return self.spec.mesh_between_servers(width)
        except ValueError:
            return ()

    def spread(self, cluster: Cluster, interfaces: str) -> Spread:
        """For the task of its latest attempt on a server with these interfaces."""
        usual = cluster.flows_per_pair
        if self.spec.flow_factor or not self.placement.flows:
            return Spread(usual * max(1, self.spec.flow_factor))
        flows = self.placement.flows
        return Spread(flows, flows // usual, interfaces * self.latest.has_interfaces)

    def killed_s(self, start_s: float) -> float:
        """When the agents will have killed its present attempt, if that started then."""
        return self.request.at_size(self.accelerators).killed_s(start_s)

    @property
    def request(self) -> Request:
        """At its full size. `planning.views` adds what depends on the cluster."""
        spec, time_left_s = self.spec, self._left_at_full_size_s
        return Request(
            name=self.id,
            accelerators=self.most_accelerators,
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
            stops=self.next_stop - 1 - self.declined_stops if self.ran_s else 0,
            avoid=self.backoff.avoid,
            grace_s=spec.grace_s if spec.stoppable else self.leaving_s,
            save_limit_s=spec.time_to_save_s if spec.stoppable else 0.0,
            number=int(split_id(self.id)[0]),
            pool=spec.pool,
            exclude=spec.exclude,
            learned=None if self.profile == spec.declared else self.profile,
            learned_size=self.latest.accelerators * spec.resizable,
            cores=spec.cores or 0,
            memory_gib=spec.memory_gib or 0.0,
            sorted_ranks=spec.sorted_ranks,
            segment=spec.segment,
            is_first_attempt=self.attempt == self.is_placed,
            servers=spec.servers,
            may_run_again=self.borrows,
            reservation=spec.reservation,
            has_restarts=spec.restarts > 0 and self.may_run_again,
            flow_factor=spec.flow_factor,
            needs_runtime=spec.needs_runtime,
            borrow=spec.borrow,
            needs_its_limit=time_left_s is not None and not spec.may_run_again,
        )
