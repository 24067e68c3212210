"""What outlives a job's attempts: their sums, and what they have shown of the job."""

from msgspec import Struct

from hocket.model.use import Consumed
from hocket.scheduler.core.state.spent import Booking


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


class Unrecorded(Struct, frozen=True, array_like=True, gc=False):
    """A task of a booked attempt, whose fenced server may yet bring its record."""

    attempt: int
    server: int
    share: int  # its accelerators, or else its cores
    booked_s: float
    most_s: float  # that its server is believed
    began_s: float = 0.0  # a date; 0 if release 0.5 booked it


class Totals(Struct, frozen=True, omit_defaults=True, gc=False):
    accelerator_s: float = 0.0  # booked for the attempts that are over
    core_s: float = 0.0  # the same for a CPU job
    consumed: Consumed | None = None  # by the tasks that are gone
    outages: Outages = NO_OUTAGES
    withdrawn: int = 0  # attempts before the latest that never ran
    evictions: int = 0  # of a borrower
    evicted_s: float = 0.0  # the part of `accelerator_s` whose work those lost
    runs: bytes = b""  # see `state.runs`
    unrecorded: tuple[Unrecorded, ...] = ()  # see `attempts.late_evidence`
    unmeasured: int = 0  # tasks of those attempts whose charge is only the least that is proven
    # An attempt's number and a date, for `queue_dates`: the last that ended and was to be followed,
    # and the last that came back after a restore, with when the job had been queued for it.
    requeued: tuple[int, float] | None = None
    adopted: tuple[int, float] | None = None
    bookings: tuple[Booking, ...] = ()  # its last few bookings, until it has finished
    # These are as its latest attempt was placed, and are kept for as long.
    consumed_before: Consumed | None = None  # for its tickets
    key_name: str = ""  # of the site's key from which every replica derives its shims' secret


class Habits(Struct, frozen=True, omit_defaults=True, gc=False):
    """What a job is expected to do, because it has done so."""

    save_stall_s: float = 0.0  # for each save, as last measured; 0: no attempt has
    expected_s: float = 0.0  # as `Request.expected_s`
    startup_s: float = 0.0  # until it loops, in the last attempt before the latest that did
    ungated: bool = False  # only traffic showed its latest loops
    died_tapped: bool = False  # of a signal, so it is tapped no more


NO_TOTALS = Totals()
NO_HABITS = Habits()
