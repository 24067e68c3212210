"""What the HTTP API takes and gives about the calendar."""

from typing import Annotated, Any, TypeVar

from msgspec import Meta, Struct, ValidationError, convert

from hocket.model.api import Index, Input
from hocket.model.errors import HocketError
from hocket.model.spec import Count, Line, Name, in_words

_Input = TypeVar("_Input", bound=Input)

MOST_NAMES = 64  # of users, and of tenants

Moment = Annotated[float, Meta(ge=0, le=1e11)]
Names = Annotated[tuple[Name, ...], Meta(max_length=MOST_NAMES)]


class NewReservation(Input, frozen=True):
    """It takes the servers that are in all of `servers`, `pool` and `pod`, or `count` of them."""

    name: Name
    start_s: Moment | None = None  # none: now
    end_s: Moment | None = None  # give this or the next
    duration_s: Annotated[float, Meta(ge=1, le=1e9)] | None = None
    servers: Annotated[str, Meta(min_length=1, max_length=65_536)] | None = None  # a hostlist
    pool: Name | None = None
    pod: Index | None = None
    count: Count | None = None  # the scheduler chooses so many of one pool
    maintenance: bool = False
    tenants: Names = ()  # whose jobs may run in it, as may those of `users`
    users: Names = ()
    reason: Line = ""
    ends_allocation: bool = False  # from a guest, with `maintenance`


class ReservationChange(Input, frozen=True):
    """What is left out stays as it is. A new start alone moves the end as far."""

    start_s: Moment | None = None
    end_s: Moment | None = None
    duration_s: Annotated[float, Meta(ge=1, le=1e9)] | None = None
    servers: Annotated[str, Meta(min_length=1, max_length=65_536)] | None = None
    count: Count | None = None
    tenants: Names | None = None
    users: Names | None = None
    reason: Line | None = None
    # These apply to the reservation as it then is, so that no change undoes another.
    keep_given_end: bool = False  # as in Slurm, a new start moves no end that was given as a date
    longer_by_s: Annotated[float, Meta(ge=-1e9, le=1e9)] = 0.0
    add_tenants: Names = ()
    add_users: Names = ()
    remove_tenants: Names = ()
    remove_users: Names = ()


class ReservationView(Struct, frozen=True):
    name: str
    start_s: float
    end_s: float
    active: bool
    maintenance: bool
    tenants: tuple[str, ...]
    users: tuple[str, ...]
    servers: str  # a hostlist; empty if it has all those of `sizes`' pools
    sizes: dict[str, int]  # by pool, how many servers it has
    reason: str
    in_the_way: tuple[str, ...]  # the first jobs that may run into it, and will not be stopped
    jobs_in_the_way: int

    @property
    def has_whole_pools(self) -> bool:
        return bool(self.sizes) and not self.servers


class Calendar(Struct, frozen=True):
    reservations: list[ReservationView]  # by their starts


def checked(kind: type[_Input], fields: dict[str, Any]) -> _Input:
    try:
        return convert(fields, kind)
    except ValidationError as error:
        raise HocketError(in_words(error)) from None
