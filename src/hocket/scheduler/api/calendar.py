"""The routes about the calendar, and what it means for a job in plain words."""

import asyncio
from collections.abc import Iterator

from hocket.model import api, dates, hostlist, routes
from hocket.model.calendar import Reservation, numbers_in
from hocket.model.calendar_api import Calendar, NewReservation, ReservationChange, ReservationView
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.core.calendar.changes import in_the_way
from hocket.scheduler.core.state import calendar, commands
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

JOBS_NAMED = 100

handlers = Handlers()


@handlers.of(routes.CALENDAR)
async def show(call: Call[api.Input]) -> Calendar:
    state, views = await call.replica.read(), []
    for entry in state.ledger.calendar:
        views.append(_view(state, entry))
        await asyncio.sleep(0)
    return Calendar(views)


@handlers.of(routes.RESERVE)
async def reserve(call: Call[NewReservation]) -> api.Done:
    return await call.change(commands.Reserve(call.input))


@handlers.of(routes.CHANGE_RESERVATION)
async def change(call: Call[ReservationChange]) -> api.Done:
    return await call.change(commands.ChangeReservation(call.path["reservation"], call.input))


@handlers.of(routes.UNRESERVE)
async def unreserve(call: Call[api.Input]) -> api.Done:
    return await call.change(commands.Unreserve(call.path["reservation"]))


def _view(state: State, entry: Reservation) -> ReservationView:
    jobs, pools = in_the_way(state, entry), state.ledger.cluster.pools
    numbers = sorted(n for n in numbers_in(entry.servers or "") if not state.servers[n].removed)
    return ReservationView(
        name=entry.name,
        start_s=entry.start_s,
        end_s=entry.end_s,
        active=entry.start_s <= state.ledger.date_s,
        maintenance=entry.maintenance,
        tenants=entry.tenants,
        users=entry.users,
        servers=hostlist.compress(map(state.server_name, numbers)),
        sizes={it.name: size for it in pools if (size := calendar.size_in(state, entry, it.name))},
        reason=entry.reason,
        in_the_way=tuple(jobs[:JOBS_NAMED]),
        jobs_in_the_way=len(jobs),
    )


def explain(state: State, job: Job) -> Iterator[str]:
    if job.is_finished or not (state.ledger.calendar or job.spec.reservation):
        return
    if own := calendar.own(state, job.request):
        yield f"It runs only in {calendar.title(own)}, {calendar.period(own)}."
        if not job.is_placed and (reason := calendar.why_too_small(state, own, job.spec)):
            yield f"It waits until that grows or ends, since {reason}."
    elif name := job.spec.reservation:
        yield f"The reservation {name} is over or no longer for it, so it is a job like any other."
    if job.is_placed:
        yield from _of_placed(state, job)
    else:
        yield from (calendar.why_closed(state, job, it) for it in calendar.closed_to(state, job))


def _of_placed(state: State, job: Job) -> Iterator[str]:
    if hit := calendar.ahead_of(state, job):
        by = dates.in_utc(job.latest.leaves_by_s)
        fate = {
            "stopping": "It is stopping already",
            "save": "It will be asked to save before that",
            "eviction": f"It will be ended by {by}, and queued again",
            "none": "It may run into that, and Hocket will not stop it",
        }[calendar.way_out(state, job, hit)]
        yield f"Its servers are in {calendar.title(hit)}, {calendar.period(hit)}. {fate}."
