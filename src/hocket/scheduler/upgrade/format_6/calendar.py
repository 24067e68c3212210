"""Format 6's rules for the calendar."""

import math

from msgspec.structs import replace

from hocket.model.calendar import Reservation
from hocket.model.job import LEAVING_SLACK_S, Request
from hocket.scheduler.core.attempts import stop_proposals, transitions, validator
from hocket.scheduler.core.calendar import changes, upkeep
from hocket.scheduler.core.jobs import updates
from hocket.scheduler.core.state import calendar
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.replaceable import Rules, unreplaced
from hocket.scheduler.core.state.state import State


def _request_of(state: State, job: Job) -> Request:
    return replace(unreplaced(calendar.request_of)(state, job), has_restarts=job.spec.restarts > 0)


def _is_on_loan(state: State, job: Job) -> bool:
    can_begin_again = _request_of(state, job).can_begin_again
    return bool(job.latest.leaves_by_s) and can_begin_again and not job.restored


def _free_s(state: State, job: Job) -> float:
    if job.state == "stopping" or state.ledger.planner_may_stop(job):
        return -math.inf
    return job.latest.leaves_by_s if _is_on_loan(state, job) else calendar.killed_s(state, job)


def _to_leave_for(state: State, job: Job, date_s: float) -> Reservation | None:
    gone_s = date_s + job.leaving_s + LEAVING_SLACK_S
    may_end = _is_on_loan(state, job) and job.latest.leaves_by_s < gone_s
    if not job.is_placed or job.is_ending or not (may_end or state.ledger.planner_may_stop(job)):
        return None
    gone_s = min(gone_s, calendar.killed_s(state, job))
    return calendar.first_hit(state, job.request, job.placement.servers, gone_s)


def _send_away(state: State, job: Job, reason: str) -> None:
    if state.ledger.planner_may_stop(job):
        stop_proposals.propose(state, job, reason, by_planner=True)
    else:
        transitions.evict(state, job, reason)


def _entry_in_the_way(state: State, job: Job, extended: Job) -> Reservation | None:
    stays_longer = _free_s(state, extended) > _free_s(state, job)
    return calendar.ahead_of(state, extended) if stays_longer else None


RULES: Rules = {
    updates.entry_in_the_way: _entry_in_the_way,
    upkeep.call_off_late_launches: lambda state: None,
    upkeep.delay_s: lambda state, job: state.ledger.uptime_s - job.latest.placed_uptime_s,
    validator.needs_a_loan: lambda state, job: True,
    calendar.request_of: _request_of,
    calendar.free_s: _free_s,
    calendar.review_loans: lambda state: None,
    changes.first_job: lambda state, entry: 0,
    changes.note_removal: lambda state, entry: None,
    changes.is_counted: lambda state, number: True,
    changes.follow_servers: lambda state: None,
    changes.usual_start_s: lambda state, entry: entry.start_s or state.ledger.date_s,
    changes.meant_pool: lambda state, new: new.pool,
    changes.of_whole_pod: lambda state, entry, pod, pool: entry,
    changes.share_a_pool: lambda state, entry, rival: False,
    upkeep.to_leave_for: _to_leave_for,
    upkeep.send_away: _send_away,
}
