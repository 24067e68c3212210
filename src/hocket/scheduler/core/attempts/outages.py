"""A job's outages. Each lasts from a failure after which it runs again until it is back at work.

That is when it loops, or when it runs if it has never been seen to loop. Failures in between
prolong the outage. The work that it then repeats is not known, and is not counted.
"""

from msgspec.structs import replace

from hocket.scheduler.core.attempts import hardware
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.totals import Outage, Outages

KEPT = 5


def begin(state: State, job: Job) -> Job:
    """For an attempt that is over, and that another is to follow."""
    attempt, known = job.latest, job.totals.outages
    server = hardware.fault(state, job)
    has_failed = server is not None or job.stop_cause in ("failure", "hang")
    if known.is_open or not (has_failed and attempt.rows.started):
        return job
    times_s = [attempt.stopped_uptime_s]
    if job.stop_cause == "hang" and attempt.last_loop_s:
        times_s.append(attempt.last_loop_s - state.ledger.origin_s)
    failed = (row for row in attempt.rows if row.exit and not row.exit.is_success)
    times_s += (row.times.ended_uptime_s for row in failed if row.times)
    since_s = max(min(attempt.placed_uptime_s, attempt.begun_uptime_s), min(times_s))
    outage = Outage(attempt.number, since_s, server, at_s=state.ledger.date_of(since_s))
    latest = (*known.latest, outage)[-KEPT:]
    return job.with_totals(outages=Outages(known.count + 1, known.over_s, latest))


def end(state: State, job: Job) -> Job:
    if not (known := job.totals.outages).is_open:
        return job
    *earlier, last = known.latest
    last = replace(last, lasted_s=state.ledger.uptime_s - last.since_s)
    state.changes.outages_s.append((job.spec.tenant, last.lasted_s or 0.0, job.accelerators))
    over_s = known.total_s(state.ledger.uptime_s)
    return job.with_totals(outages=Outages(known.count, over_s, (*earlier, last)))


def note_running(state: State, job: Job) -> Job:
    return job if job.habits.startup_s else end(state, job)
