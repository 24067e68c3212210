"""What the HTTP API takes and gives about fair share and estimated starts."""

from typing import Annotated

from msgspec import Meta, Struct

from hocket.model.api import Input

YEAR_S = 366 * 86_400


class FairShareSettings(Input, frozen=True):
    """Whether decayed usage orders the queue. What is left out stays as it is."""

    on: bool | None = None
    half_life_s: Annotated[float, Meta(ge=60, le=YEAR_S)] | None = None
    # For which a user's next job may be passed over.
    max_wait_s: Annotated[float, Meta(ge=0, le=YEAR_S)] | None = None


class TenantShares(Input, frozen=True):
    shares: Annotated[int, Meta(ge=1, le=10**6)] | None  # none: 1, like any other tenant


class ShareRow(Struct, frozen=True):
    """A tenant or one of its users, in one pool. A user's parts are of their tenant's."""

    pool: str  # as in "gpu/cores", it is of CPU jobs, and counts cores in place of accelerators
    tenant: str
    user: str | None  # none: the whole tenant
    shares: int
    share: float  # its part of all the shares in this list
    accelerator_hours: float  # decayed
    usage: float  # its part of all decayed usage
    held_accelerators: int  # just now


class ShareList(Struct, frozen=True):
    on: bool
    half_life_s: float
    max_wait_s: float
    rows: list[ShareRow]  # each tenant and then its users; only an operator sees other users'


class Starts(Struct, frozen=True):
    """When queued jobs are expected to start. These are estimates, and not promises."""

    estimated_s: dict[str, float]  # by job; those far back, or that cannot start, are left out


class WaitsQuery(Input, frozen=True):
    jobs: Annotated[str, Meta(pattern=r"^[0-9_]{1,40}(,[0-9_]{1,40}){0,99}$")]  # such as 7,8_2


class Waits(Struct, frozen=True):
    phrases: dict[str, str]  # by job; only of queued ones that the caller may see
