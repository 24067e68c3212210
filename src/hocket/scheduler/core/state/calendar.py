"""What the calendar means for one job. `model.calendar` has the rule."""

import math
from collections.abc import Iterator, Sequence

from hocket.model import words
from hocket.model.calendar import Reservation, binding, numbers_in, own_of
from hocket.model.job import Request
from hocket.model.pool import Pool
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import leaving, places
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State


def has_any(state: State, reservation: Reservation, servers: Sequence[int]) -> bool:
    """Of these servers, which are of one pool."""
    if reservation.servers is None:
        return reservation.pool in (None, state.ledger.cluster.pool_of(servers[0]).name)
    return not numbers_in(reservation.servers).isdisjoint(servers)


def size_in(state: State, reservation: Reservation, pool: str) -> int:
    if reservation.servers is not None:
        return reservation.sizes.get(pool, 0)
    return state.counters.of_pool[pool].by_state.total() * (reservation.pool in (None, pool))


def own(state: State, request: Request) -> Reservation | None:
    return own_of(request, state.ledger.calendar, state.ledger.date_s)


def first_hit(
    state: State, request: Request, servers: Sequence[int], gone_s: float
) -> Reservation | None:
    """The first that a job would run into, if it stayed on these servers until that date."""
    return next(hits(state, request, servers, gone_s), None)


def hits(
    state: State,
    request: Request,
    servers: Sequence[int],
    gone_s: float,
    entries: Sequence[Reservation] | None = None,
) -> Iterator[Reservation]:
    """Of these entries, or of the calendar's."""
    entries = state.ledger.calendar if entries is None else entries
    for each in binding(own_of(request, entries, state.ledger.date_s), entries):
        if request.borrow and not each.maintenance:  # only the reservation's jobs evict it
            continue
        if each.ends_allocation:
            continue
        if each.overlaps(state.ledger.date_s, gone_s) and has_any(state, each, servers):
            yield each


def killed_s(state: State, job: Job) -> float:
    """The date by which its time limit ends a placed job.

    A restore has forgotten its real limit if a shim has a newer one, or if it outlives the old.
    """
    attempt = job.latest
    date_s = state.ledger.date_of(job.killed_s(attempt.launched_uptime_s))
    newer = (row.limit_version > attempt.limit_version for row in attempt.rows)
    return math.inf if job.restored and (date_s < state.ledger.date_s or any(newer)) else date_s


def ahead_of(state: State, job: Job) -> Reservation | None:
    """The first that a placed job's time limit lets it run into."""
    return first_hit(state, job.request, job.placement.servers, killed_s(state, job))


def cause_of(entry: Reservation) -> leaving.Cause:
    return "maintenance" if entry.maintenance else "reservation"


def free_s(state: State, job: Job) -> float:
    """The earliest date for which a placed job's servers can be counted on."""
    attempt = job.latest
    match leaving.way_out(state.ledger, job, "reservation").how:
        case "stopping" if state.silent.isdisjoint(attempt.live_servers):
            return state.ledger.date_of(attempt.stopped_uptime_s) + job.leaving_s
        case "evict":
            return attempt.leaves_by_s
        case "ask" | "asked" if leaving.is_sure_to_save(state.ledger, job):
            return -math.inf
    return killed_s(state, job)


def check_fit(state: State, spec: JobSpec, user: str) -> None:
    """Refuses a job that could never run in the reservation that it names."""
    if spec.reservation is None:
        return
    entry = named(state, spec.reservation)
    if not entry.admits(spec.tenant, user):
        raise Refused("forbidden", f"{entry.title} is not for {user}, or the tenant {spec.tenant}")
    if reason := why_too_small(state, entry, spec):
        raise Refused("impossible", reason)


def why_too_small(state: State, entry: Reservation, spec: JobSpec) -> str | None:
    pool = state.ledger.cluster.pool(spec.pool)
    if (has := size_in(state, entry, pool.name)) < (wanted := _fewest_servers(pool, spec)):
        needs = f"{words.count(wanted, 'server')} of the pool {pool.name}"
        return f"the job needs {needs}, and {entry.title} has {has}"
    return None


def _fewest_servers(pool: Pool, spec: JobSpec) -> int:
    if not spec.accelerators:
        return spec.servers
    return pool.servers_for(spec.min_accelerators or spec.accelerators)


def named(state: State, name: str) -> Reservation:
    for each in state.ledger.calendar:
        if each.name == name:
            return each
    raise Refused("not_found", f"there is no reservation {name}; `hocket calendar` lists them")


def notice(state: State, job: Job) -> str:
    """For a user who has just submitted a job that must wait for another's reservation to end."""
    entry = awaited(state, job)
    if not entry or entry.is_meant_by(job.request):
        return ""
    return next(bar.reason() for bar in places.bars(state, job, "calendar") if bar.entry == entry)


def awaited(state: State, job: Job) -> Reservation | None:
    """What a queued job must wait for: its own to begin, or another to end."""
    ledger = state.ledger
    if not ledger.calendar or job.state != "queued":
        return None
    mine, pool = own(state, job.request), ledger.cluster.pool(job.spec.pool)
    if mine and ledger.date_s < mine.start_s:
        return mine
    left = state.counters.of_pool[pool.name].by_state.total()
    left -= _fewest_servers(pool, job.spec)
    closed = [bar.entry for bar in places.bars(state, job, "calendar") if bar.entry]
    for each in sorted(closed, key=lambda entry: entry.start_s):
        if (size := size_in(state, each, pool.name)) and (left := left - size) < 0:
            return each
    return None
