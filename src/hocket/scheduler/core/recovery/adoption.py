"""An attempt that was found after a restore becomes its job's latest, as if it had been placed.

That needs its slots. They are its own on a server that has reported. On one that has not, the
backup may have an earlier job there, whose exit that server is about to tell. So an attempt waits,
with its job held and its live tasks spared, until

- each of its servers has reported or been fenced, or else
- some task of it lives, and the log has its slots free on the servers that are still unheard.

One that is over also waits for its fenced servers, if only they can say whether it succeeded, or if
its first ticket came from such a server. An operator may release or cancel it meanwhile.

Likewise a job that no server has told of stays held while a fenced one may yet do so.

Its tasks then start and end by the usual rules, and `Job.restored` keeps it from running again.
"""

from collections.abc import Iterable
from operator import attrgetter

from msgspec.structs import asdict, replace

from hocket.model.api import JobEvent
from hocket.model.job_control import JobUpdate
from hocket.model.messages import RELEASED_ATTEMPTS, Exit, TaskStatus
from hocket.model.plan import Placement, Plan
from hocket.model.resources import SEATS
from hocket.scheduler.core.attempts import (
    billing,
    doubts,
    gang_ports,
    holds,
    lifecycle,
    measuring,
    orders,
    resources,
    tasks,
    validator,
)
from hocket.scheduler.core.attempts.transitions import judge, move
from hocket.scheduler.core.recovery import revival
from hocket.scheduler.core.servers import operations, presence, replaced_machines
from hocket.scheduler.core.state import parts
from hocket.scheduler.core.state.attempt import StopOrder
from hocket.scheduler.core.state.commands import PartialRelease
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.recovery import Gap
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.tickets import Found, Sighting, Ticket, unpacked

_OVERTAKEN = StopOrder("requeue", "a later attempt was found")


def note_found(state: State, job: Job, ticket: Ticket, sighting: Sighting, gap: Gap) -> None:
    known = job.recovered.found
    if known and known.ticket.attempt > ticket.attempt:
        return
    if known and known.ticket.attempt == ticket.attempt:
        latest = max(known.ticket, ticket, key=lambda it: (len(it.orders), it.limit_version))
        found = replace(known, ticket=latest, sightings=known.sightings | {ticket.server: sighting})
        is_news = _lives(found) and not _lives(known)
    else:
        told = job.recovered.told if job.attempt == ticket.attempt else None
        sightings = (told or {}) | {ticket.server: sighting}
        found, is_news = Found(ticket, ticket.server, sightings, gap.is_late), True
    job = state.put_job(job.with_recovered(found=found))
    if job.is_placed and job.attempt < ticket.attempt:
        _end_the_earlier(state, job)
    if (job := state.jobs[job.id]).is_finished:
        return
    job = billing.book_earlier(state, job, ticket.charged_s, ticket.bookings, ticket.placed_s)
    state.put_job(billing.count_earlier_evictions(state, job, ticket))
    if is_news or found.awaits == ticket.server:
        _try(state, job.id)


def note_exit(state: State, number: int, sighting: Sighting) -> None:
    """Of a task that was spared meanwhile."""
    job = state.jobs.get(sighting.task.job)
    if job and (found := job.recovered.found) and found.ticket.attempt == sighting.task.attempt:
        if known := found.sightings.get(number):
            sighting = replace(sighting, seat=known.seat)
        found = replace(found, sightings=found.sightings | {number: sighting})
        state.put_job(job.with_recovered(found=found))


def note_dropped(state: State, number: int, job_id: str, gone_s: float) -> None:
    """A cancelled orphan is not spared, so its agent drops it at its end, and tells no exit.

    `gone_s` is the uptime until which it is known to have been listed.
    """
    job, ledger = state.jobs.get(job_id), state.ledger
    found = job.recovered.found if job and job.cancelled else None
    if not (found and (known := found.sightings.get(number))):
        return
    if known.task.exit is None and known.task.ran_s is not None:
        more_s = max(0.0, gone_s - known.uptime_s)
        task = replace(known.task, exit=tasks.NOT_FOUND, ran_s=known.task.ran_s + more_s)
        at_s = (known.at_s or ledger.origin_s + known.uptime_s) + more_s
        note_exit(state, number, replace(known, task=task, uptime_s=gone_s, at_s=at_s))


def advance(state: State) -> None:
    """Does what has waited for the servers that have just reported, or been fenced."""
    changes = state.changes
    for number in changes.heard:  # which this may lengthen
        operations.retire_former_number(state, number)
    heard, changes.heard = changes.heard, []
    for job_id in sorted({job for number in heard for job in state.awaiting.get(number, ())}):
        _try(state, job_id)
    for job in filter(None, map(state.jobs.get, sorted(set(changes.doubted)))):
        if job.recovered.told is not None:  # its fenced server may have returned already
            _try(state, job.id)
    doubted, changes.doubted = changes.doubted, []
    if not state.awaits_a_server():
        has_heard_all = not doubts.has_a_fenced_server_to_hear(state)
        _end_held(state, state.by_state["held"] if heard else doubted, has_heard_all)
        arrays = state.arrays.keys() if heard else state.arrays.keys() & doubted
        for array in map(state.jobs.__getitem__, sorted(arrays)):
            if array.progress.doubt and (array.cancelled or has_heard_all):
                revival.end_unmade(state, array)


def _end_held(state: State, job_ids: Iterable[str], has_heard_all: bool) -> None:
    """Ends those of these held jobs that had only to be known to run nowhere."""
    for job in filter(None, map(state.by_state["held"].get, sorted(job_ids))):
        if job.starts_with:  # its set may have ended while it was in doubt
            state.changes.parts[job.id] = None
        is_all_told = has_heard_all or (job.attempt and not job.may_run_again)
        if job.cancelled:
            if not state.why_it_may_run(job.id):
                was_ended_so = job.stop_cause == "cancellation"
                lifecycle.finish(state, job, "cancel", job.latest.held_end_s * was_ended_so)
        elif job.recovered.found or doubts.lacking_key(job):
            continue
        elif _awaits_a_witness(state, job):
            if (reason := holds.why_held(state, job)) != job.reason:  # it is now another
                state.put_job(replace(job, reason=reason))
        elif ending := job.recovered.ends_as:
            job, ended_s = job.with_recovered(ends_as=None), job.latest.held_end_s
            if not state.is_spared(job.id):
                job = replace(job, reason=job.latest.outcome.reason)
                lifecycle.finish(state, job, ending, ended_s)
            else:  # a later attempt, with no ticket
                state.put_job(job.with_attempt(held_end_s=0.0))
        elif doubts.is_lost(job) and is_all_told and not state.why_it_may_run(job.id):
            revival.end(state, job)


def _awaits_a_witness(state: State, job: Job) -> bool:
    """Not while the rest of its set runs, which needs to know that it is gone."""
    others = parts.unfinished(state, job) if job.starts_with else []
    is_needed = any(it.is_placed for it in others)
    return not is_needed and doubts.fenced_witness(state, job) is not None


def catch_up(state: State, job: Job, ticket: Ticket) -> None:
    """Gives a placed attempt what its ticket has, and the log lacks."""
    spec, first = job.spec, job.as_submitted or job.terms
    if spec.trainer == first.trainer:
        spec = replace(spec, trainer=ticket.spec.trainer)
    if ticket.limit_version > job.latest.limit_version:
        spec = replace(spec, time_limit_s=ticket.spec.time_limit_s)
        job = state.put_job(job.with_attempt(limit_version=ticket.limit_version))
        state.changes.servers.update(job.placement.servers)
    if spec != job.spec:
        job = state.put_job(replace(job, stored_spec=spec, as_submitted=first))
        state.changes.servers.update(job.placement.servers)
    _give_orders(state, job, ticket)


def _give_orders(state: State, job: Job, ticket: Ticket) -> None:
    lacking = {cause: reason for cause, reason in ticket.orders if not job.latest.order(cause)}
    if not (more := [StopOrder(*each) for each in lacking.items()]):
        return
    job = job.with_attempt(orders=(*job.latest.orders, *more))
    job = job.with_backoff(set_end=job.set_end or ticket.set_end)
    job = replace(job, cancelled=job.cancelled or bool(job.latest.order("cancellation")))
    orders.put_job(state, judge(state, job))


def _lives(found: Found) -> bool:
    return any(each.task.exit is None for each in found.sightings.values())


def _end_the_earlier(state: State, job: Job) -> None:
    """No attempt is placed before the last is over. The later one's ticket has its charge."""
    state.put_job(job.with_attempt(orders=(*job.latest.orders, _OVERTAKEN)))
    for row in job.latest.rows:
        if task := state.servers[row.server].task_of(job.id):
            seen = TaskStatus(job.id, job.attempt, Exit("exited", 0, cut_short="told"), ran_s=0.0)
            presence.note_task(state, task, seen)


def _try(state: State, job_id: str) -> None:
    job = state.jobs[job_id]
    if job.is_placed or not (found := job.recovered.found):
        return
    ticket = found.ticket
    placement = Placement(unpacked(ticket.servers), ticket.slots)
    await_added(state, placement.servers)
    if (number := _awaited(state, job, found, placement)) is not None:
        job = job.with_recovered(found=replace(found, awaits=number))
        state.put_job(job if job.cancelled else replace(job, reason=holds.why_held(state, job)))
        if ticket.gang_port and placement.servers[0] < len(state.servers):
            gang_ports.keep(state, job.id, placement.servers[0])
    elif _fits(state, job, placement):
        _adopt(state, job.with_recovered(found=None), found, placement)
    else:
        state.put_job(job.with_recovered(found=None))
        for number in placement.servers:
            if state.ledger.cluster.pool_of(number) != state.ledger.cluster.pool(job.spec.pool):
                replaced_machines.note_misfit(state, number)


def await_added(state: State, numbers: Iterable[int]) -> None:
    """Those of these that were taken for new, since they were added once all seemed settled."""
    for number in numbers:
        server = state.servers[number] if number < len(state.servers) else None
        if server and server.gap and not server.gap.is_awaited and server.fenced is None:
            state.put_server(number, replace(server, gap=replace(server.gap, is_awaited=True)))


def _awaited(state: State, job: Job, found: Found, placement: Placement) -> int | None:
    """A CPU job's seat on a server is known only from there.

    With `--no-kill`, only the first server can say whether the loss of another ends the job.
    """
    knows_enough = not job.spec.outlives_servers or placement.servers[0] in found.sightings
    may_go_ahead = _lives(found) and placement.slots and knows_enough
    has_ended_well = doubts.have_ended_well(found.sightings.values())
    awaits_the_fenced = has_ended_well or (found.is_late and not _lives(found))
    for number in placement.servers:
        if number >= len(state.servers):
            return number
        server, sighting = state.servers[number], found.sightings.get(number)
        if awaits_the_fenced and server.gap and not sighting:
            return number
        if not server.unheard or (sighting and sighting.task.exit and server.address):
            continue
        is_free = all(set(task.slots).isdisjoint(placement.slots) for task in server.tasks)
        if sighting or not (may_go_ahead and is_free and server.address):
            return number
    return None


def _fits(state: State, job: Job, placement: Placement) -> bool:
    """It may not, since pools are as in the backup."""
    cluster = state.ledger.cluster
    pool = cluster.pool(job.spec.pool)
    width = pool.accelerators_per_server
    is_in_its_pool = all(cluster.pool_of(number) == pool for number in placement.servers)
    return is_in_its_pool and all(slot < width for slot in placement.slots)


def _adopt(state: State, job: Job, found: Found, placement: Placement) -> None:
    ticket, ledger = found.ticket, state.ledger
    if job.cancelled:
        ticket = replace(ticket, orders=(*ticket.orders, ("cancellation", job.reason)))
    seats = dict.fromkeys(placement.servers, SEATS[0])  # for those whose task is at once gone
    seats |= {number: each.seat for number, each in found.sightings.items()}
    if job.latest.number == ticket.attempt:  # the log had taken it for lost
        unmeasured = max(0, job.totals.unmeasured - len(job.totals.unrecorded))
        job = job.with_totals(unmeasured=unmeasured)
        guessed_s = max(0.0, billing.booked_s(job) - ticket.charged_s)
        job = job.with_recovered(guessed_s=guessed_s).with_totals(
            unrecorded=(), bookings=ticket.bookings
        )
        state.ledger.fair_share.add(state.holder_of(job), -guessed_s)
    else:
        job = validator.with_latest_kept(state, job)
        consumed = ticket.consumed or job.totals.consumed
        job = job.with_totals(consumed=consumed, consumed_before=consumed)
    may_be_fenced = any(it.may_be_fenced for it in found.sightings.values())
    job = _as_it_was_placed(state, job, ticket)
    job = job.with_recovered(
        is_unconfirmed=any(it.task.unconfirmed for it in found.sightings.values())
    )
    job = job.with_recovered(may_be_fenced=may_be_fenced, ends_as=None, told=None)
    attempt = validator.new_attempt(state, job, placement, seats=seats)
    attempt = replace(attempt, standby=False, gang_port=ticket.gang_port, placed_s=ticket.placed_s)
    if ticket.tap:
        attempt = replace(attempt, tap=None if ticket.tap == "none" else ticket.tap)
    age_s = max(0.0, ledger.at_s - ticket.placed_s)
    attempt = replace(attempt, placed_uptime_s=ledger.uptime_s - age_s)
    job = replace(job, attempt=attempt.number, latest=attempt, plan=Plan())
    job = replace(job, version=max(job.version + 1, ledger.first_version))
    names = validator.names(state, placement)
    placed = JobEvent(ticket.placed_s, f"had been placed on {names} before a restore")
    job = replace(job, history=tuple(sorted((*job.history, placed), key=attrgetter("at_s"))))
    job = move(state, job, "place", f"has attempt {attempt.number} back, which a restore forgot")
    catch_up(state, job, ticket)
    first = found.sightings.get(placement.servers[0])
    if job.spec.outlives_servers and first and presence.has_begun(first.task.exit):
        # Its script begins last, so even a task that has since been lost had started.
        tasks.started(state, *(_task(state, job, number) for number in placement.servers))
    longest = max(found.sightings.values(), key=lambda each: each.task.ran_s or 0.0)
    missing = [n for n in placement.servers if not _take_over(state, job, n, found)]
    for number in missing:
        if not state.servers[number].unheard:
            _note_missing(state, job, number, longest)
    if state.jobs[job.id].is_placed:
        _release_what_is_gone(state, placement)


def _as_it_was_placed(state: State, job: Job, ticket: Ticket) -> Job:
    spec = ticket.spec
    terms = JobUpdate(spec.priority, spec.time_limit_s, spec.name, spec.trainer)
    if terms != job.terms:
        updated = replace(job.spec, **asdict(terms))
        job = replace(job, stored_spec=updated, as_submitted=job.as_submitted or job.terms)
    if ticket.attempt > RELEASED_ATTEMPTS:
        job = job.with_recovered(released_to=ticket.server)
        must_borrow = spec.may_run_again and resources.exceeds_margin(state, spec)
        job = job.with_backoff(must_borrow=must_borrow)
    if job.recovered.from_ticket:
        job = job.with_backoff(keeps_to_margin=resources.keeps_to_margin(state, spec))
    if job.awaits:
        job = job.with_recovered(awaited=job.awaits)
    job = job.with_totals(adopted=(ticket.attempt, ticket.queued_s), requeued=None)
    if job.holds != ("restore",):  # it has earned no age in the queue
        job = replace(job, queued_uptime_s=state.ledger.uptime_s)
    return replace(
        job.with_totals(withdrawn=ticket.withdrawn).with_backoff(is_owed_time=ticket.is_owed_time),
        attempt=ticket.attempt - 1,
        spare_slots=ticket.spare_slots,
        restarts_used=ticket.restarts_used,
        limit_used_s=ticket.limit_used_s,
        holds=(),
        awaits=(),
        reason="",
        may_repeat=False,
        restored=True,
    )


def _take_over(state: State, job: Job, number: int, found: Found) -> bool:
    """Returns whether that server still has the task, or its exit."""
    server, sighting = state.servers[number], found.sightings.get(number)
    if not (sighting and (sighting.task.exit or job.id in server.orphans)):
        return False
    state.put_server(number, server.without_orphan(job.id))
    held_s = sighting.age_s(state.ledger.uptime_s, state.ledger.at_s)
    presence.note_task(state, _task(state, job, number), sighting.task, held_s, sighting.consumed)
    return True


def _note_missing(state: State, job: Job, number: int, longest: Sighting) -> None:
    """It is taken to have run for as long as its peers."""
    server, task = state.servers[number], _task(state, job, number)
    end = tasks.FENCED if server.state in ("fenced", "removed") else tasks.NOT_FOUND
    held_s = longest.age_s(state.ledger.uptime_s, state.ledger.at_s)
    measuring.note_report(state, task, replace(longest.task, exit=end), held_s, server)
    if end is tasks.FENCED:
        tasks.lost(state, task, end)
    else:
        tasks.not_found(state, task, was_unheard=True)


def _task(state: State, job: Job, number: int) -> Task:
    task = state.servers[number].task_of(job.id)
    assert task
    return task


def _release_what_is_gone(state: State, placement: Placement) -> None:
    """A job keeps the servers of its ended tasks for a while, but these may have gone to others."""
    servers = set(placement.servers)
    for job in map(state.jobs.__getitem__, sorted(state.partly_gone)):
        if not servers.isdisjoint(job.placement.servers):
            lifecycle.release_partly(state, PartialRelease(job.id, job.attempt))
