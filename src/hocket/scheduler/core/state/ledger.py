"""What is known of the site: the log's position, its settings, and its users' accounts."""

from msgspec import Struct, field
from msgspec.structs import replace

from hocket.model.calendar import Reservation
from hocket.model.cluster import Cluster
from hocket.model.detours import links_of
from hocket.model.job import RecipeStats
from hocket.model.resources import ServerSize
from hocket.model.tap_api import SiteTap
from hocket.model.topology import Link
from hocket.model.usage import FairShare
from hocket.scheduler.core.state.announcements import Announcements
from hocket.scheduler.core.state.failed_prologs import FailedPrologs
from hocket.scheduler.core.state.fault_rate import FaultRate
from hocket.scheduler.core.state.history_marks import Correction, HistoryMarks
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.links import Finding
from hocket.scheduler.core.state.recovery import Recovery
from hocket.scheduler.core.state.server import Lag, PowerOff
from hocket.scheduler.core.state.spent import Spent
from hocket.scheduler.core.state.times import Downtime
from hocket.scheduler.core.state.voids import Bar

NO_CLUSTER = Cluster(rack_of=(), link_gbps=(), spines=1)


class Account(Struct):
    """What is kept about a user after their jobs have left the state."""

    forgotten_until_s: float = 0.0  # a key dated up to here may have made a forgotten job
    stored_until_s: float = 0.0  # and up to here, one that is in the history
    last_stored: int = 0  # the serial there of their last key
    kept_keys: set[str] = set()  # keys with no usable date, which must be remembered for good
    spent: dict[str, Spent] = {}  # by tenant
    failing_on: tuple[int, ...] = ()  # the last two servers to fail its jobs; one after a success
    busy_until_s: float = 0.0  # see `pacing`
    prologs: FailedPrologs | None = None
    usual_tenant: str = ""  # the only one that they were a member of, at their last such submission


class FormerSizes(Struct, frozen=True, array_like=True):
    """What each pool's servers had when the site left 0.3, whose jobs did not record that."""

    next_job: int
    by_pool: dict[str, ServerSize]


class Unanswered(Struct, frozen=True, array_like=True):
    """A change of this link, of this job's timing, or else of the site's. See `stale_plans`."""

    position: int
    link: Link | None = None
    job: str | None = None


class LoanReview(Struct, frozen=True):
    """What is left of a change of the calendar. See `calendar.loan_review`."""

    before: tuple[Reservation, ...]
    attempts: dict[str, int]  # by job; the last is next


class Ledger(Struct):
    """All of the state but its jobs and servers: the log's position, settings and accounts."""

    epoch: int = 0
    position: int = 0
    leader: int | None = None
    successor: int | None = None  # the replica that has been asked to take over
    at_s: float = 0.0  # the date, to be shown to people; the leader's clock may be wrong
    uptime_s: float = 0.0  # for the planner, and all else that measures time, since it never jumps
    origin_s: float = 0.0  # the date less the uptime
    steady_since_s: float = 0.0  # the uptime of the last election, or pause between entries
    heard_after_s: float = 0.0  # `measuring.heard_after_s`, just before that
    roll_due_after: Downtime | None = None  # an outage, until the relays have been asked
    generation: int = 0  # rises whenever the planner must be built anew
    next_job: int = 1
    first_version: int = 1
    recovery: Recovery = field(default_factory=Recovery)
    cluster: Cluster = NO_CLUSTER
    cluster_pieces: tuple[bytes, ...] = ()  # of a large cluster, until the log has them all
    link_gbps: dict[int, float] = {}  # where an operator says that it is not as built
    findings: tuple[Finding, ...] = ()  # of bad links
    timing: bool = True
    stops: bool = True  # the planner may stop jobs that allow it
    most_save_limit_s: float = 3600.0
    most_grace_s: float = 3600.0
    quotas: dict[str, int] = {}
    borrow_limits: dict[str, int] = {}  # by tenant, the most accelerators that it may borrow
    loan_qos: tuple[str, ...] = ()  # the names by which Slurm's commands ask to borrow
    priority_limits: dict[str, int] = {}  # by tenant, where it is not 0
    members: dict[str, tuple[str, ...]] = {}  # by tenant
    lifted_tenants: tuple[str, ...] = ()  # that have lost a setting, and so may have none
    accounts: dict[str, Account] = {}
    fair_share: FairShare = field(default_factory=FairShare)
    fault_rate: FaultRate = field(default_factory=FaultRate)
    history: HistoryMarks = field(default_factory=HistoryMarks)
    # For the next reading, by user, tenant, and first and last hour.
    corrections: dict[tuple[str, str, int, int], Correction] = {}
    announcements: Announcements = field(default_factory=Announcements)
    epilog_drains: dict[str, tuple[int, ...]] = {}  # servers, by user; see `failed_hooks`
    power_offs: tuple[PowerOff, ...] = ()
    recipes: dict[str, dict[str, RecipeStats]] = {}  # by user, then recipe, oldest first
    failed_saves: dict[str, dict[str, str]] = {}  # likewise: the job, until another save succeeds
    lags: dict[str, dict[str, Lag]] = {}  # likewise
    keys: tuple[str, ...] = ()  # the names of the leader's, once it has said; see `sealing`
    revoked_ms: dict[str, int] = {}  # by identity: what was issued up to then is void
    agenda: dict[str, dict[str, None]] = {}  # by user's line, the jobs that need a follow-up
    departures: dict[
        int, float
    ] = {}  # servers, oldest first, with when to book theirs at the latest
    # By role and person, and then by request, recent answers for retries, oldest first.
    answers: dict[str, dict[bytes, str]] = {}
    calendar: tuple[Reservation, ...] = ()  # by their starts, until they have ended
    other_clocks_s: tuple[float, ...] = ()  # as in `Entry`, while there is a calendar
    agreed_origin_s: float | None = None  # `origin_s`, when all clocks last agreed
    has_date_jumped: bool = False  # since then, while some clock was seen to stay as it was
    past_calendar: tuple[Reservation, ...] = ()  # the last to end, in case the clock was wrong
    loan_review: LoanReview | None = None
    former_sizes: FormerSizes | None = None
    unanswered: tuple[Unanswered, ...] = ()
    tap: SiteTap = field(default_factory=SiteTap)
    voids: int = 0  # how many entries have raised, and were voided
    bars: tuple[Bar, ...] = ()  # for the latest of them

    @property
    def restored_s(self) -> int:
        return self.recovery.at_s

    @property
    def tenants(self) -> set[str]:
        """Those that an operator has set up."""
        names = {*self.members, *self.quotas, *self.priority_limits, *self.fair_share.shares}
        names.update(self.borrow_limits)
        return names.union(self.lifted_tenants) if names or self.fair_share.on else names

    def changed_gbps(self) -> dict[int, float]:
        """By link, the rates that are not as built: as reported or as found, whichever is less."""
        changed = dict(self.link_gbps)
        for finding in self.findings:
            for link in links_of(self.cluster.topology, finding.cable) if finding.holds else ():
                changed[link] = min(finding.gbps, changed.get(link, self.cluster.link_gbps[link]))
        return changed

    def date_of(self, uptime_s: float) -> float:
        return self.origin_s + uptime_s

    @property
    def calendar_by_every_clock(self) -> tuple[Reservation, ...]:
        """For placing a job.

        A clock that has left the others does not keep a job out of its own entry. Nothing shows who
        is right, but the log knows who has moved since all clocks last agreed.
        """
        if not self.other_clocks_s:
            return self.calendar
        every_s = own_s = (0.0, *self.other_clocks_s)
        if self.agreed_origin_s is not None:
            moved_s = self.origin_s - self.agreed_origin_s
            own_s = tuple(it for it in every_s if abs(moved_s + it) <= abs(moved_s))
        return tuple(replace(it, clocks_s=every_s, own_clocks_s=own_s) for it in self.calendar)

    @property
    def date_s(self) -> float:
        """The present, as the calendar and the planner count it."""
        return self.date_of(self.uptime_s)

    def failed_save(self, job: Job) -> str | None:
        """The job of this one's recipe that failed to save, unless any has saved since."""
        return self.failed_saves.get(job.user, {}).get(job.recipe) if job.spec.stoppable else None
