"""The planner's interface: the facts that it is told, its decisions, and its explanations.

A fact is a *view* of a record as the log now has it, or a measurement. A view says how things
stand, and not what happened, so telling it twice does no harm. The planner works out the change by
comparing it with what it believes, which includes its own decisions.
"""

from collections.abc import Iterator
from typing import Literal

from msgspec import Struct

from hocket.model.calendar import Reservation
from hocket.model.cluster import Cluster
from hocket.model.job import Outflows, Profile, RecipeStats, Report, Request
from hocket.model.plan import Placement, Plan

Policy = Literal["hocket", "hocket-untimed", "cassini", "switches", "best-fit", "first-fit"]


class Standing(Struct, frozen=True, tag=True):
    """What a queued job has earned by waiting. A decision, which the log keeps until it starts."""

    job: str
    held_s: float | None = None  # when servers were first held for it
    first_s: float | None = None  # when it became first in the queue
    latest_start_s: float | None = None  # promised since then; none while limits bound nothing
    next_s: float | None = None  # under fair share, when it became the first of its user's jobs


class Placed(Struct, frozen=True, omit_defaults=True, gc=False):
    """An attempt that holds servers, or a job that claims them while borrowers are evicted.

    So an owner and the borrowers that are leaving for it may have the same slots.
    """

    placement: Placement
    started_s: float  # from when its time limit counts
    plan: Plan = Plan()
    profile: Profile | None = None  # the one its plan was made from
    stopping_s: float | None = None  # since when it has been asked or told to end
    saving: bool = False  # it saves a checkpoint for that, and will be queued again
    still_on: tuple[int, ...] = ()  # the servers of its last tasks, once it has given back the rest
    saved_s: float | None = None  # when a borrower is last known to have written a checkpoint
    may_decline: bool = False  # its stop
    launch_s: float = 0.0  # that it took to begin, if that was longer than usual


class Ended(Struct, frozen=True, gc=False):
    """How an attempt ended. Only one that finished or failed shows how long its job runs."""

    how: Literal["finished", "saved", "evicted", "failed", "broken"]  # the last: its hardware did
    at_s: float
    stopping_s: float = 0.0  # when it was told to, unless it finished


class Keeping(Struct, frozen=True, gc=False):
    """A job's room is the servers that it last had, by node rank. See `planner.stops.rooms`."""

    accelerators: int
    until_s: float


class Together(Struct, frozen=True, array_like=True, gc=False):
    """A waiting job starts only with the other parts of its set. See `planner.sets`."""

    set: str
    parts: int  # that are to start, with this one


class JobView(Struct, frozen=True, tag=True, omit_defaults=True, gc=False):
    """With only a name, the job is none of the planner's business: it is held or finished."""

    job: str
    request: Request | None = None  # at the size of its attempt, if it has one
    placed: Placed | None = None
    standing: Standing | None = None
    room: tuple[int, ...] = ()  # servers that are kept for it
    keeping: Keeping | None = None
    in_backoff: bool = False  # it keeps its room and its part of a quota, but may not start yet
    ended: Ended | None = None  # an attempt that has, since the job's last view
    together: Together | None = None

    @property
    def waiting(self) -> Request | None:
        return None if self.placed or self.in_backoff else self.request


class RunningJobs(Struct, frozen=True, tag=True):
    """Stands for the views of trainings that only run, and are new to the planner."""

    requests: list[Request]
    placed: list[Placed]

    def __iter__(self) -> Iterator[tuple[Request, Placed]]:
        return zip(self.requests, self.placed, strict=True)


class WaitingJobs(Struct, frozen=True, tag=True):
    """Likewise for owners' trainings that only wait."""

    requests: list[Request]


class ServerView(Struct, frozen=True, tag=True, omit_defaults=True, gc=False):
    """Of servers that are alike. The defaults hold until one is told, but for an added server."""

    servers: tuple[int, ...]
    usable: bool = True  # an unusable one keeps its jobs
    silent_s: float | None = None  # when its agent was lost, if that is all that is wrong
    cores: int = 0  # this and the next: as its agent found; with 0, as its pool says
    memory_gib: float = 0.0
    has_runtime: bool = False  # for containers
    is_silent: bool = False  # whatever else is wrong, so its jobs could not answer a stop
    hooks_s: float = 0.0  # the longest that its hooks can put off a start


Holder = tuple[str, str, str]  # of accelerators: a pool, a tenant and a user


class UsageCounted(Struct, frozen=True):
    """The settings of fair share, and all decayed usage."""

    on: bool
    half_life_s: float
    max_wait_s: float
    shares: dict[str, int]  # by tenant; any other has 1
    usage_s: dict[Holder, float]  # in accelerator-seconds


class SiteView(Struct, frozen=True, tag=True, omit_defaults=True):
    """Those parts of the ledger that have changed."""

    cluster: Cluster | None = None  # it has more servers; its links are as they are now
    link_gbps: dict[int, float] = {}  # 0 when one is down
    quotas: dict[str, int | None] = {}  # by tenant, the most accelerators; none lifts a quota
    borrow_limits: dict[str, int | None] = {}  # likewise, the most that its jobs may borrow
    calendar: tuple[Reservation, ...] | None = None
    usage: UsageCounted | None = None
    timing: bool | None = None
    max_delay_s: float | None = None
    stale_plans: tuple[str, ...] = ()  # running jobs that no planner has timed as they now are
    uptime_s: float | None = None  # so that one that has yet to decide can follow the calendar
    # Not of the ledger: the planner of CPU jobs tells that of trainings. See `planner.cpu.loans`.
    unlent: tuple[int, ...] | None = None  # servers on which no borrower may start


class JobMeasured(Struct, frozen=True, tag=True):
    job: str
    report: Report
    looping_s: float | None = None  # the attempt had begun to loop by then
    # If reports were left out since the last: this one, with the count, hold and burst of them all.
    means: Report | None = None


class JobQuiet(Struct, frozen=True, tag=True):
    """It has stopped looping, as to evaluate or because it hangs, until it is measured again."""

    job: str


class FlowsMeasured(Struct, frozen=True, tag=True):
    """Replaces what was known of the flows from these of a job's servers."""

    job: str
    outflows: tuple[Outflows, ...]


class RecipeLearned(Struct, frozen=True, tag=True):
    """A decision that the log keeps, and also the view of what it keeps."""

    user: str
    recipe: str
    stats: RecipeStats


Columns = RunningJobs | WaitingJobs
Telemetry = JobMeasured | JobQuiet | FlowsMeasured
Fact = JobView | Columns | ServerView | SiteView | RecipeLearned | Telemetry


class Start(Struct, frozen=True, tag=True):
    """Any borrowers on those slots are evicted first, unless the job is a borrower itself."""

    job: str
    placement: Placement
    plan: Plan
    profile: Profile | None
    standing: Standing | None = None  # which it keeps if it is handed back
    others: "tuple[Start, ...]" = ()  # of its set's other parts: all are placed, or none


class Replan(Struct, frozen=True, tag=True):
    """A running job's new plan, or its old plan with a newly learned profile."""

    job: str
    plan: Plan
    profile: Profile | None


StopReason = Literal[
    "room",  # its servers complete a good placement for a larger job, `for_job`
    "placement",  # it would run faster elsewhere, or slow its neighbours less
    "priority",  # `for_job` has a higher priority
    "emptying",  # it fits beside other small jobs, and would leave its server empty
    "growth",  # it has fewer servers than it asked for, and more are idle
    "reservation",  # it borrows, and `for_job`, a CPU job of the reservation, needs its cores
]


class Stop(Struct, frozen=True, tag=True):
    """Have a stoppable job save a checkpoint and go back to the queue."""

    job: str
    reason: StopReason
    for_job: str | None = None


class RoomKept(Struct, frozen=True, tag=True):
    """Servers being emptied for a queued job. The log keeps them while the job waits."""

    job: str
    servers: tuple[int, ...]  # none: the room is given up
    is_mended: bool = False  # the job is `Keeping` them, and the planner has replaced some


Decision = Start | Replan | Stop | RoomKept | Standing | RecipeLearned


class Waiting(Struct, frozen=True, tag=True):
    """Why a job is still queued."""

    reason: Literal[
        "new",  # not looked at yet
        "slots",  # too few slots are free
        "behind",  # the free slots are kept for `behind`, which goes first
        "share",  # the free slots are for jobs that fair share puts first, such as `behind`
        "fit",  # the free slots would lose `loss` of its time, so it waits for better ones
        "size",  # a smaller size of its range would fit, but is expected to end later
        "stops",  # other jobs are saving checkpoints, to leave it their servers
        "quota",  # its tenant holds all that it may, counting its jobs that go first
        "loan",  # it borrows, and too little is idle that no other job is about to use
        "loan limit",  # it borrows, and its tenant has borrowed all that it may
        "cores",  # it has no accelerators, and other such jobs hold the cores or memory
        "margin",  # likewise, but it would start if it could run again; see `resources`
        "trainings",  # likewise, but trainings leave too little on the servers that it may use
        "set aside",  # the planner has raised on it twice; see `scheduler.planning.set_aside`
    ]
    behind: str | None = None
    loss: float | None = None
    until_s: float | None = None  # when it stops waiting for a better fit
    first: bool = False  # in the queue
    latest_start_s: float | None = None  # if it is first, and time limits bound its wait
    choosy: bool = False  # it excludes most of its pool, so it goes last and is promised nothing
    too_small: int = 0  # servers that have come to lack the cores or memory that it asks for
    closed: int = 0  # servers that the calendar keeps from it for now
    parts: tuple[str, ...] = ()  # of its set, that are in the queue as one; all this is of those
    accelerators: int = 0  # that those wait for


Source = Literal["measured", "remembered", "declared", "guess"]


class Running(Struct, frozen=True, tag=True):
    """What the planner expects of a running job. Losses are shares of the job's time."""

    neighbours: dict[int, tuple[str, ...]]  # by contended link, the other jobs on it
    own_loss: float = 0.0  # from overloading its links all by itself
    free_loss: float = 0.0  # from collisions, if it and its neighbours ran free
    planned_loss: float = 0.0  # from collisions, padding and skips, under the plans in force
    profile_source: Source = "guess"
    spines_known: bool = False
    traffic: str = ""  # who sends to whom, as `description.describe` says it
    traffic_source: Source = "guess"
    set_aside: bool = False  # the planner has raised on it, so its traffic is ignored


Explanation = Waiting | Running


class Forecast(Struct, frozen=True, tag=True):
    """When the foremost waiting jobs are expected to start. It steers nothing."""

    starts_s: dict[str, float]  # by job


class Reasons(Struct, frozen=True, tag=True):
    by_job: dict[str, Waiting]


AND = ","  # ends each name of a question about several jobs, for their `Reasons`
WHOLE_QUEUE = "*"  # asked about in place of a job, for a `Forecast`
PlannerAnswer = Explanation | Forecast | Reasons | None
