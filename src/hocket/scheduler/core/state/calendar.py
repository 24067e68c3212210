"""What the calendar means for one job. `model.calendar` has the rule."""

import math
from collections.abc import Iterator, Sequence
from typing import Literal

from msgspec.structs import replace

from hocket.model import dates, words
from hocket.model.calendar import Reservation, binding, numbers_in, own_of
from hocket.model.job import Request
from hocket.model.plan import Placement
from hocket.model.pool import Pool
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

# How the calendar gets a placed job off servers that an entry needs.
WayOut = Literal["stopping", "eviction", "save", "none"]


def title(reservation: Reservation) -> str:
    return f"the {'maintenance' if reservation.maintenance else 'reservation'} {reservation.name}"


def period(reservation: Reservation) -> str:
    return f"from {dates.in_utc(reservation.start_s)} to {dates.in_utc(reservation.end_s)}"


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


def objection(state: State, job: Job, placement: Placement) -> str | None:
    """Why a job may not start there now."""
    servers = placement.servers
    request = request_of(state, job).at_size(len(servers) * len(placement.slots))
    ledger, mine = state.ledger, own(state, request)
    if mine and ledger.date_s < mine.start_s:
        return f"{title(mine)} has not begun"
    if mine and not all(has_any(state, mine, [server]) for server in servers):
        return f"it is to run in {title(mine)}"
    gone_s = ledger.date_s + request.stay_s(ledger.cluster.min_run_s)
    hit = first_hit(state, request, servers, gone_s)
    return f"it would run into {title(hit)}" if hit else None


def first_hit(
    state: State, request: Request, servers: Sequence[int], gone_s: float
) -> Reservation | None:
    """The first that a job would run into, if it stayed on these servers until that date."""
    return next(hits(state, request, servers, gone_s), None)


def hits(
    state: State, request: Request, servers: Sequence[int], gone_s: float
) -> Iterator[Reservation]:
    for each in binding(own(state, request), state.ledger.calendar):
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


def review_loans(state: State) -> None:
    """A loan lasts until the first entry that is now in its job's way, and is never shortened."""
    for job in [job for job in state.placed() if job.latest.leaves_by_s]:
        hit = ahead_of(state, job)
        leaves_by_s = max(job.latest.leaves_by_s, hit.start_s) if hit else 0.0
        if leaves_by_s != job.latest.leaves_by_s:
            state.put_job(job.with_attempt(leaves_by_s=leaves_by_s))


def way_out(state: State, job: Job, entry: Reservation | None = None) -> WayOut:
    """A job is evicted only if it is *on loan*: it was let in because it can begin again.

    One whose saves are trusted always keeps its right to decline. Maintenance may switch its
    servers off, so for that even a doubtful save is better than none.
    """
    if job.state == "stopping":
        return "stopping"
    is_on_loan = job.latest.leaves_by_s and job.request.can_begin_again and not job.restored
    if is_on_loan and not state.ledger.trusts_saves(job):
        return "eviction"
    can_save = job.latest.proposal or not job.is_ending
    is_last_chance = entry is not None and entry.maintenance
    return "save" if can_save and state.ledger.may_ask_to_save(job, is_last_chance) else "none"


def free_s(state: State, job: Job) -> float:
    """The earliest date for which a placed job's servers can be counted on."""
    attempt = job.latest
    match way_out(state, job):
        case "stopping" if state.silent.isdisjoint(attempt.live_servers):
            return state.ledger.date_of(attempt.stopped_uptime_s) + job.leaving_s
        case "eviction":
            return attempt.leaves_by_s
        case "save" if state.ledger.planner_may_stop(job):
            return -math.inf
    return killed_s(state, job)


def check_fit(state: State, spec: JobSpec, user: str) -> None:
    """Refuses a job that could never run in the reservation that it names."""
    if spec.reservation is None:
        return
    entry = named(state, spec.reservation)
    if not entry.admits(spec.tenant, user):
        raise Refused("forbidden", f"{title(entry)} is not for {user}, or the tenant {spec.tenant}")
    if reason := why_too_small(state, entry, spec):
        raise Refused("impossible", reason)


def why_too_small(state: State, entry: Reservation, spec: JobSpec) -> str | None:
    pool = state.ledger.cluster.pool(spec.pool)
    if (has := size_in(state, entry, pool.name)) < (wanted := _fewest_servers(pool, spec)):
        needs = f"{words.count(wanted, 'server')} of the pool {pool.name}"
        return f"the job needs {needs}, and {title(entry)} has {has}"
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


def why_closed(state: State, job: Job, entry: Reservation) -> str:
    size = size_in(state, entry, state.ledger.cluster.pool(job.spec.pool).name)
    where = f"the {words.count(size, 'server')} of {title(entry)}, {period(entry)}"
    if (left_s := entry.start_s - state.ledger.date_s) <= 0:
        return f"Job {job.id} may not start on {where}."
    cure = "a shorter time limit" if job.spec.time_limit_s else "a time limit"
    return (
        f"Job {job.id} may not start on {where}, since it could still be running in "
        f"{words.duration(left_s)}. With {cure} it may: `hocket update {job.id} --time-limit`."
    )


def notice(state: State, job: Job) -> str:
    """For a user who has just submitted a job that must wait for another's reservation to end."""
    entry = awaited(state, job)
    return why_closed(state, job, entry) if entry and not entry.is_meant_by(job.request) else ""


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
    for each in closed_to(state, job):
        if (left := left - size_in(state, each, pool.name)) < 0:
            return each
    return None


def closed_to(state: State, job: Job) -> Iterator[Reservation]:
    """Those of its pool on whose servers a job may not start now."""
    ledger, request = state.ledger, request_of(state, job)
    gone_s = ledger.date_s + request.stay_s(ledger.cluster.min_run_s)
    pool = ledger.cluster.pool(job.spec.pool).name
    for each in binding(own(state, request), ledger.calendar):
        if each.overlaps(ledger.date_s, gone_s) and size_in(state, each, pool):
            yield each


def request_of(state: State, job: Job) -> Request:
    return replace(job.request, stoppable=state.ledger.planner_may_stop(job))
