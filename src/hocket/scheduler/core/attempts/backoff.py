"""What holds a queued job back for a while: the wait before a restart, and servers to avoid.

The planner does not hear of a job until its backoff is over. Avoiding a server ends too, or a job
could wait for ever beside an idle one.
"""

from hocket.model.plan import Placement
from hocket.scheduler.core.attempts import bad_servers, hardware, rooms
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

FIRST_BACKOFF_S = 1.0
LONGEST_BACKOFF_S = 300.0
AVOID_S = 300.0
MOST_AVOIDED = 8
MOST_CRASHES = 10  # that are counted
NO_WORK_S = 60.0  # a script that is requeued sooner has crashed, and is not working in chunks


def avoiding(job: Job, server: int) -> Job:
    others = (other for other in job.backoff.avoid if other != server)
    return job.with_backoff(avoid=(*others, server)[-MOST_AVOIDED:])


def after_attempt(job: Job, keeps_servers: bool) -> Job:
    """Notes the server to avoid. A job that keeps its servers first tries a suspect once more."""
    outcome = job.latest.outcome
    if keeps_servers and outcome.suspect not in (None, job.backoff.retried):
        return job.with_backoff(retried=outcome.suspect)
    job = job.with_backoff(retried=None)
    return job if outcome.avoid is None else avoiding(job, outcome.avoid)


def has_crashed(job: Job) -> bool:
    """Whether its latest attempt, which is over, ended early and by its own fault."""
    if (outcome := job.latest.outcome).cause == "requeue":
        return job.latest.lasted_s < NO_WORK_S
    is_own = outcome.lost is None and not outcome.by_the_network
    has_failed = is_own and outcome.cause in ("failure", "hang")
    return has_failed and job.latest.lasted_s < bad_servers.LASTING_S


def with_crash_counted(job: Job) -> Job:
    if not (crashes := job.backoff.crashes + has_crashed(job)):
        return job
    has_lasted = job.latest.lasted_s >= bad_servers.LASTING_S
    return job.with_backoff(crashes=0 if has_lasted else min(crashes, MOST_CRASHES))


def before_recovery(state: State, job: Job) -> Job:
    """A wide job meets faults of the hardware every few minutes, which is not early for it.

    Its wait then counts from the order to stop, and so is mostly over when its last task has gone.
    """
    if hardware.came_soon(job):
        return before_restart(state, job.with_backoff(soon_faults=job.backoff.soon_faults + 1))
    until_s = job.latest.stopped_uptime_s + FIRST_BACKOFF_S
    until_s = until_s if until_s > state.ledger.uptime_s else 0.0
    return job.with_backoff(wait_s=FIRST_BACKOFF_S, until_s=until_s)


def before_restart(state: State, job: Job) -> Job:
    """Sets the backoff before a restart.

    It doubles with each attempt in a row that failed early.
    """
    doubled_s = 0.0 if job.latest.lasted_s >= bad_servers.LASTING_S else 2 * job.backoff.wait_s
    backoff_s = min(max(doubled_s, FIRST_BACKOFF_S), LONGEST_BACKOFF_S)
    return job.with_backoff(wait_s=backoff_s, until_s=state.ledger.uptime_s + backoff_s)


def renew_avoidance(state: State, job: Job) -> Job:
    """Sets how long a job that goes back to the queue avoids the servers where it failed."""
    if job.stop_cause != "failure" and not was_crowded_out(job):
        job = job.with_backoff(avoid=_slow_in_its_room(state, job))
    if not job.backoff.avoid:
        return job.with_backoff(avoid_until_s=0.0)
    return job.with_backoff(avoid_until_s=state.ledger.uptime_s + job.backoff.wait_s + AVOID_S)


def was_crowded_out(job: Job) -> bool:
    """Whether a server handed it back, and would do so again."""
    return job.stop_cause == "withdrawal" and job.latest.outcome.avoid is not None


def _slow_in_its_room(state: State, job: Job) -> tuple[int, ...]:
    until_s = ((n, bad_servers.slow_until_s(state.servers[n], job.user)) for n in job.room)
    return tuple(n for n, end_s in until_s if end_s > state.ledger.uptime_s)[:MOST_AVOIDED]


def steer_away(state: State, job: Job, placement: Placement) -> bool:
    """Makes a job avoid the servers of this placement on which jobs keep failing.

    This is done as each job is about to start, since a user may have very many waiting. Returns
    False if the planner knew of them all, so that the same placement is never refused twice.
    """
    now_s = state.ledger.uptime_s
    ends_s = {n: bad_servers.avoided_by_until_s(state, job, n) for n in placement.servers}
    new = [
        number
        for number, end_s in ends_s.items()
        if end_s > now_s and number not in job.backoff.avoid
    ]
    if not new or len(job.backoff.avoid) >= MOST_AVOIDED:
        return False
    until_s = max(job.backoff.avoid_until_s, min(max(ends_s.values()), now_s + AVOID_S))
    state.put_job(
        job.with_backoff(avoid=(*job.backoff.avoid, *new)[:MOST_AVOIDED], avoid_until_s=until_s)
    )
    return True


def expire(state: State, job: Job) -> None:
    """Ends a queued job's backoff, or else its room or its avoidance of servers."""
    if job.backoff.until_s:
        state.put_job(job.with_backoff(until_s=0.0))
    elif job.alarm_s != job.backoff.avoid_until_s:
        rooms.expire(state, job)
    else:
        state.put_job(job.with_backoff(avoid=(), avoid_until_s=0.0))
