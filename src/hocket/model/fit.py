"""Where a job may run: on any usable server of its pool that none of the `FILTERS` bars.

The planner, the validator, the moves off bad hardware and `hocket why` all ask here. So a new
constraint is one more row. Whether the servers are free is another question, which has its own
answers: the planner's `Slots`, and the validator's check of them.
"""

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Literal, NamedTuple

from hocket.model import words
from hocket.model.calendar import Reservation, binding, numbers_in, own_of
from hocket.model.fleet import NO_SERVERS, Fleet, Servers
from hocket.model.job import Request
from hocket.model.pool import Pool
from hocket.model.resources import ServerSize

# What a filter goes by, which tells a planner when to ask it again.
Basis = Literal["names", "equipment", "calendar"]


class Scene(NamedTuple):
    """A job's pool, at a moment when it might start."""

    pool: Pool
    fleet: Fleet
    calendar: tuple[Reservation, ...] = ()
    now_s: float = 0.0  # by the calendar's clock
    stay_s: float = 0.0  # for how long the job would need its servers; see `Request.stay_s`

    def servers_of(self, entry: Reservation) -> Servers:
        if entry.servers is not None:
            return numbers_in(entry.servers)
        is_of_the_pool = entry.pool in (None, self.pool.name)
        return self.fleet.all_but(NO_SERVERS) if is_of_the_pool else NO_SERVERS


class Bar(NamedTuple):
    servers: Servers  # on which the job may not start
    reason: Callable[[], str]  # as a sentence
    entry: Reservation | None = None  # of the calendar, that it would run into


class Filter(NamedTuple):
    basis: Basis
    applies: Callable[[Request], object]
    bars: Callable[[Request, Scene], Iterable[Bar]]


def _excluded(job: Request, scene: Scene) -> Iterator[Bar]:
    reason = f"It excludes {job.exclude}, and will not run there even if nothing else does."
    yield Bar(scene.fleet.named(job.exclude), lambda: reason)


def _too_small(job: Request, scene: Scene) -> Iterator[Bar]:
    """A job is admitted only if every server could hold it, but one may come back with less."""
    servers = scene.fleet.smaller_than(ServerSize.of(scene.pool), job.cores, job.memory_gib)
    if servers:
        yield Bar(servers, partial(_lack, "more cores or memory than", servers, "can now give"))


def _without_runtime(job: Request, scene: Scene) -> Iterator[Bar]:
    if servers := scene.fleet.without_runtime:
        yield Bar(servers, partial(_lack, "a container runtime, which", servers, "cannot now give"))


def _lack(asked: str, servers: Servers, given: str) -> str:
    return (
        f"It asks for {asked} {words.count(len(servers), 'server')} {given}. "
        "If the others are too few, it waits until an operator mends that."
    )


def _outside_its_reservation(job: Request, scene: Scene) -> Iterator[Bar]:
    if own := own_of(job, scene.calendar, scene.now_s):
        is_on = all(own.start_s <= scene.now_s + it < own.end_s for it in own.own_clocks_s)
        inside = scene.servers_of(own) if is_on else NO_SERVERS
        is_doubted = not is_on and own.start_s <= scene.now_s < own.end_s
        doubt = " That is not now, by one of the replicas' clocks." * is_doubted
        yield Bar(
            scene.fleet.all_but(inside),
            lambda: f"It runs only in {own.title}, {own.period}.{doubt}",
        )


def _in_the_way(job: Request, scene: Scene, maintenance: bool) -> Iterator[Bar]:
    for entry in binding(own_of(job, scene.calendar, scene.now_s), scene.calendar):
        if entry.ends_allocation and not job.needs_its_limit:
            continue
        closes_s = entry.start_s - scene.stay_s
        # Its own may be over by the date, and on by another clock.
        is_own = entry.is_meant_by(job) and entry.admits(job.tenant, job.user)
        opens_s = entry.start_s if is_own else entry.end_s
        is_near = any(closes_s <= scene.now_s + it < opens_s for it in entry.clocks_s)
        if is_near and entry.maintenance == maintenance:
            yield Bar(scene.servers_of(entry), partial(_why_closed, job, scene, entry), entry)


def _why_closed(job: Request, scene: Scene, entry: Reservation) -> str:
    size = len(scene.fleet) if entry.servers is None else entry.sizes.get(scene.pool.name, 0)
    where = f"the {words.count(size, 'server')} of {entry.title}, {entry.period}"
    if not entry.start_s - scene.stay_s <= scene.now_s < entry.end_s:
        return f"Job {job.name} may not start on {where}, by one of the replicas' clocks."
    if (left_s := entry.start_s - scene.now_s) <= 0:
        return f"Job {job.name} may not start on {where}."
    cure = "a shorter time limit" if job.time_limit_s else "a time limit"
    return (
        f"Job {job.name} may not start on {where}, since it could still be running in "
        f"{words.duration(left_s)}. With {cure} it may: `hocket update {job.name} --time-limit`."
    )


FILTERS = (
    Filter("names", lambda job: job.exclude, _excluded),
    Filter("equipment", lambda job: job.cores or job.memory_gib, _too_small),
    Filter("equipment", lambda job: job.needs_runtime, _without_runtime),
    Filter("calendar", lambda job: job.reservation, _outside_its_reservation),
    Filter("calendar", lambda job: True, partial(_in_the_way, maintenance=True)),
    Filter("calendar", lambda job: not job.borrow, partial(_in_the_way, maintenance=False)),
)


def depends_on(job: Request, basis: Basis) -> bool:
    for each in FILTERS:  # noqa: SIM110 (it runs for every job, and a generator is slower)
        if each.basis == basis and each.applies(job):
            return True
    return False


def bars(job: Request, scene: Scene, *bases: Basis) -> Iterator[Bar]:
    """Of the filters that go by these, or else of all."""
    for each in FILTERS:
        if (not bases or each.basis in bases) and each.applies(job):
            yield from each.bars(job, scene)


def barred(job: Request, scene: Scene, *bases: Basis) -> Servers:
    found = [bar.servers for bar in bars(job, scene, *bases) if bar.servers]
    return found[0] if len(found) == 1 else scene.fleet.union(*found)
