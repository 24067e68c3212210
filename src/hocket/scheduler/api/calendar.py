"""The routes about the calendar, and what it means for a job in plain words."""

import asyncio
from collections.abc import Iterator
from typing import Any

from hocket.model import api, dates, routes
from hocket.model.calendar import Reservation
from hocket.model.calendar_api import Calendar, NewReservation, ReservationChange, ReservationView
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.api.indexes.calendar import InTheWay
from hocket.scheduler.calendar_watch import in_turns
from hocket.scheduler.core.calendar import changes
from hocket.scheduler.core.state import calendar, commands, leaving, places
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.proposals import RefusedByTheLog

JOBS_NAMED = 100

handlers = Handlers()


@handlers.of(routes.CALENDAR)
async def show(call: Call[api.Input]) -> Calendar:
    await call.replica.read()
    index = await call.indexes.in_the_way.current()
    return Calendar([_view(index, entry) for entry in index.state.ledger.calendar])


@handlers.of(routes.RESERVE)
async def reserve(call: Call[NewReservation]) -> api.Done:
    return await _enter(call, commands.Reserve(call.input))


@handlers.of(routes.CHANGE_RESERVATION)
async def change(call: Call[ReservationChange]) -> api.Done:
    return await _enter(call, commands.ChangeReservation(call.path["reservation"], call.input))


@handlers.of(routes.UNRESERVE)
async def unreserve(call: Call[api.Input]) -> api.Done:
    return await call.change(commands.Unreserve(call.path["reservation"]))


async def _enter(
    call: Call[Any], command: commands.Reserve | commands.ChangeReservation
) -> api.Done:
    """A count's servers are chosen here, in a task that is not held to its caller's share."""
    if not call.input.count:
        return await call.change(command)
    while True:
        steps = changes.with_choice(await call.replica.read(), command)
        try:
            return await call.change(await asyncio.create_task(in_turns(steps)))
        except RefusedByTheLog as refusal:
            if refusal.problem.code != "retry_later":
                raise


def _view(index: InTheWay, entry: Reservation) -> ReservationView:
    state, (jobs, count) = index.state, index.of(entry, JOBS_NAMED)
    pools = state.ledger.cluster.pools
    return ReservationView(
        name=entry.name,
        start_s=entry.start_s,
        end_s=entry.end_s,
        active=entry.start_s <= state.ledger.date_s,
        maintenance=entry.maintenance,
        tenants=entry.tenants,
        users=entry.users,
        servers=index.names_in(entry),
        sizes={it.name: size for it in pools if (size := calendar.size_in(state, entry, it.name))},
        reason=entry.reason,
        in_the_way=tuple(jobs),
        jobs_in_the_way=count,
    )


def explain(state: State, job: Job) -> Iterator[str]:
    """What keeps a job off some servers, and what the calendar means for it."""
    if job.is_finished:
        return
    own = calendar.own(state, job.request)
    if not own and (name := job.spec.reservation):
        yield f"The reservation {name} is over or no longer for it, so it is a job like any other."
    if job.is_placed:
        yield from [f"It runs only in {own.title}, {own.period}."] if own else ()
        yield from _of_placed(state, job)
        return
    yield from places.reasons(state, job)
    if own and (reason := calendar.why_too_small(state, own, job.spec)):
        yield f"It waits until its reservation grows or ends, since {reason}."


def _of_placed(state: State, job: Job) -> Iterator[str]:
    if hit := calendar.ahead_of(state, job):
        by = dates.in_utc(job.latest.leaves_by_s or hit.start_s)
        fate = {
            "stopping": "It is stopping already",
            "asked": "It has been asked to save",
            "ask": "It will be asked to save before that",
            "evict": f"It will be ended by {by}, and queued again",
            "stay": "It may run into that, and Hocket will not stop it",
        }[leaving.way_out(state.ledger, job, calendar.cause_of(hit)).how]
        yield f"Its servers are in {hit.title}, {hit.period}. {fate}."
