"""The calendar: servers that are set aside for a time, for maintenance or for some tenants.

One rule follows from it, which `fit` applies. A job that runs in a
reservation may start only on its servers, and while it lasts. On the servers of any other, a job
may start only if it can be gone before that begins: see `Request.stay_s`.

The end of a guest's allocation is a weaker entry. It ends nothing, and keeps off only a job that
says how long it may need, and cannot run again. Any other is better started than not.
"""

from collections.abc import Iterable, Iterator, Mapping
from functools import lru_cache

from msgspec import Struct
from msgspec.structs import replace

from hocket.model import dates, words
from hocket.model.job import Request

MOST_RESERVATIONS = 64


class Reservation(Struct, frozen=True, omit_defaults=True, gc=False):
    """Its times are dates. A planner gets them as uptimes."""

    name: str
    start_s: float
    end_s: float
    servers: str | None = None  # their numbers, as "0-3,7"; none: all, and any that are added
    pool: str | None = None  # all of this pool, if `servers` is none
    maintenance: bool = False
    tenants: tuple[str, ...] = ()  # whose jobs may run in it, as may those of `users`
    users: tuple[str, ...] = ()
    by_count: bool = False  # the scheduler chose its servers, and replaces those that break
    among: str | None = None  # the numbers that it chooses from; none: those of the pool
    sizes: dict[str, int] = {}  # by pool, how many of `servers` are not removed
    reason: str = ""
    pod: int | None = None  # it takes in any server that joins this pod,
    pod_pool: str | None = None  # if that is of this pool; none: of any
    end_was_given: bool = False  # and not its duration
    # How far ahead of the date each clock is that must allow a start. It is never stored.
    clocks_s: tuple[float, ...] = (0.0,)
    own_clocks_s: tuple[float, ...] = (0.0,)  # those by which it must be on, for its own jobs
    first_job: int = 0  # an earlier job that names it meant another of that name
    ends_allocation: bool = False  # it is a maintenance too, and has the allocation's name

    @property
    def title(self) -> str:
        if self.ends_allocation:
            return f"the end of the allocation {self.name}"
        return f"the {'maintenance' if self.maintenance else 'reservation'} {self.name}"

    @property
    def period(self) -> str:
        if self.ends_allocation:
            return f"at {dates.in_utc(self.start_s)}"
        return f"from {dates.in_utc(self.start_s)} to {dates.in_utc(self.end_s)}"

    def is_meant_by(self, request: Request) -> bool:
        return request.reservation == self.name and request.number >= self.first_job

    def admits(self, tenant: str, user: str) -> bool:
        return tenant in self.tenants or user in self.users

    def within(self, pool: str, own_numbers: Mapping[int, int]) -> "Reservation":
        """Its part of one pool, whose servers are numbered anew."""
        if self.servers is None and self.pool in (None, pool):
            return self
        numbers = numbers_in(self.servers or "") & own_numbers.keys()
        return replace(self, servers=words.ranges(own_numbers[number] for number in numbers))

    def overlaps(self, start_s: float, end_s: float) -> bool:
        return self.start_s < end_s and start_s < self.end_s


@lru_cache(2 * MOST_RESERVATIONS)
def numbers_in(servers: str) -> frozenset[int]:
    """Reads what `words.ranges` writes."""
    spans = (span.partition("-") for span in servers.split(",") if span)
    return frozenset[int]().union(*(range(int(a), int(b or a) + 1) for a, _, b in spans))


def own_of(request: Request, calendar: Iterable[Reservation], now_s: float) -> Reservation | None:
    """That in which a job runs. Once it is over, or is no longer for the job, there is none."""
    named = (each for each in calendar if each.is_meant_by(request) and now_s < each.end_s)
    return next((each for each in named if each.admits(request.tenant, request.user)), None)


def binding(own: Reservation | None, calendar: Iterable[Reservation]) -> Iterator[Reservation]:
    """Those that a job must keep out of. Where they overlap, maintenance comes first."""
    is_above = own is not None and own.maintenance
    return (each for each in calendar if each is not own and (each.maintenance or not is_above))
