"""The part of the HTTP API that lists a large site in few words. `api` has the rest."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from hocket.model.api import (
    Circle,
    ClusterView,
    Index,
    Input,
    JobState,
    JobSummary,
    LinkView,
    ServerState,
    ServerView,
)
from hocket.model.pool import PoolView
from hocket.model.spec import Hostlist, Line, Name

MOST_ROWS = 5000  # of a page
MOST_HOSTS = 1024  # that a query may name

SetAside = Literal["", "maint", "reserved"]


class PoolList(Struct, frozen=True):
    pools: list[PoolView]  # the first is the default


class ServerQuery(Input, frozen=True):
    """Servers are listed by number."""

    state: ServerState | None = None
    out: bool = False  # only those that are not up, or are in maintenance
    pool: Name | None = None
    rack: Index | None = None
    pod: Index | None = None
    first: Index = 0  # list none with a lower number
    limit: Annotated[int, Meta(ge=1, le=MOST_ROWS)] | None = None  # none: all at once


class GroupQuery(Input, frozen=True):
    """What the servers of a group must share.

    They always share their pool, their state and their place in the calendar; whether their agents
    are heard; and whether they have jobs, orphans and room.
    """

    reason: bool = False
    size: bool = False  # their cores and memory
    use: bool = False  # the slots, cores and memory that are busy
    names: bool = False  # give their names and numbers too
    hosts: Hostlist | None = None  # only the servers with these names or addresses, one by one


class ServerGroup(Struct, frozen=True, omit_defaults=True):
    """Its lists are like `gpu[01-03,07]`, and all have the order of the servers' numbers."""

    first: ServerView  # its reason is empty, unless the group shares that
    count: int
    hosts: str  # their addresses, or else their names
    set_aside: SetAside = ""  # by the calendar, just now
    names: str = ""
    numbers: str = ""


class ServerGroups(Struct, frozen=True):
    pools: list[PoolView]
    groups: list[ServerGroup]  # by their first servers


class RowQuery(Input, frozen=True):
    """Of the jobs that wait or run."""

    pending: bool = False  # only those that wait
    user: Name | None = None  # only an operator may see other users' jobs
    name: Line | None = None
    job: Annotated[int, Meta(ge=0, le=2**62)] | None = None  # only this job or array
    before: Annotated[int, Meta(ge=0, le=2**62)] | None = None  # only those with lower numbers
    server: Index | None = None  # only those that have a task there, all on one page


class JobRow(JobSummary, frozen=True, omit_defaults=True, gc=False):
    """A job or an element, with its `nodes` and without its `use`.

    The waiting elements of an array that share their holds, name, time limit and priority are one
    row. It is the first one's, and its `job` is like `12_[3-9%2]`.
    """

    # With defaults, the usual values are left out.
    priority: int = 0
    state: JobState = "running"
    reason: str = ""
    cancelled: bool = False
    attempt: int = 1
    exit_code: int | None = None
    timed: bool = False
    submitted_s: float = 0.0
    started_s: float | None = None
    finished_s: float | None = None
    hung_since_s: float | None = None
    array: dict[JobState, int] | None = None


class JobRows(Struct, frozen=True):
    rows: list[JobRow]  # the newest job first; an array's waiting rows, and then its others
    before: int | None  # for the next page, if there may be one


class MapQuery(Input, frozen=True):
    """Which racks the overview shows, if the site has too many to show all."""

    pod: Index | None = None  # none: no racks, if the site has pods
    first_rack: Index = 0


class Overview(Struct, frozen=True):
    """The dashboard's first page. What it says of links' loads is as in `LinkView`."""

    cluster: ClusterView  # with only the racks that are shown
    racks: int
    next_rack: int | None  # the first of the next page, if there is one
    servers_in_maintenance: int
    links: list[LinkView] | None = None  # of those racks and their pods; none: not yet known
    links_with_turns: int = 0
    colliding_links: int = 0
    colliding_links_by_pod: dict[int, int] = {}
    circles: list[Circle] = []  # of a few of the busiest links
