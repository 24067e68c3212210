"""Keeping jobs away from a server on which jobs keep failing.

Such a server is free again at once, so left alone it takes and kills the whole queue. But most
failures are a job's own fault, and nothing in an exit code says which. A failure is evidence about
the server only once it is *confirmed*: the same user's recipe has gone on to work on another.
Failures alone cost a minute, which is the time for that to show.

- After two of a user's jobs have failed on a server, that user's jobs avoid it for a minute. The
  pause grows only if the failures are confirmed, or from the fifth on.
- After three failures of at least two users, everybody's jobs avoid it for a minute.
- Once those are confirmed, or five users agree, the server is *set aside*, and takes no jobs. Few
  are set aside at once, in case what broke is common to all. Such evidence from another user sets
  it aside again, for longer.

The last two never happen to a server on which a job has long been running. Nor do they count the
failures of a user whose jobs fail elsewhere too. Only failures in a row count: any attempt that
succeeds there, or lasts, clears those from before it.

On a server with accelerators, CPU jobs are evidence only for their own user's other CPU jobs.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from hocket.model import words
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Failures, Server
from hocket.scheduler.core.state.state import State

LASTING_S = 600.0  # an attempt that ran this long shows that its servers work
OUTLIVED_BY_S = 30.0  # beyond twice as long as the failed one ran
REMEMBERED_S = 2 * 86_400.0
USERS_KEPT = 8
FAILURES_TO_AVOID = 2
FAILURES_TO_SET_ASIDE = 3
FAILURES_BY_CHANCE = 4  # of one user in a row
USERS_TO_AGREE = 5  # whose failures then need no confirming
FIRST_AVOIDANCE_S = 60.0
FIRST_SET_ASIDE_S = 600.0
LONGEST_PAUSE_S = 86_400.0
MOST_SET_ASIDE = 0.02  # of the servers, and always one


def blame(state: State, job: Job, number: int) -> None:
    """Notes a failure against this server, whose task was the first of the job to fail."""
    if (
        job.latest.lasted_s >= LASTING_S or job.spec.interactive
    ):  # a shell exits as its last command did
        return
    if _is_beside_trainings(state, job):
        _blame_for_cpu_jobs(state, job, number)
        return
    now_s, server = state.ledger.uptime_s, state.servers[number]
    since_s = max([now_s - REMEMBERED_S, *lasting_since_s(state, server)])
    recent = {each.user: each for each in server.failures if each.last_s > since_s}
    own = recent.pop(job.user, Failures(job.user))
    own = replace(own, count=own.count + 1, last_s=now_s, lasted_s=job.latest.lasted_s)
    own = replace(own, recipe=job.recipe, confirmed=own.confirmed and own.recipe == job.recipe)
    account = state.ledger.accounts[job.user]
    is_repeat = account.failing_on == (number,)
    account.failing_on = (*(other for other in account.failing_on if other != number), number)[-2:]
    if own.count >= FAILURES_TO_AVOID and own.avoided_until_s <= now_s:
        own = _confirmed_by_running(state, number, own) if is_repeat else own
        own = _avoiding(own, now_s)
    state.put_server(number, replace(server, failures=(*recent.values(), own)[-USERS_KEPT:]))
    _consider_avoiding(state, number)
    _consider_setting_aside(state, number)


def _avoiding(own: Failures, now_s: float) -> Failures:
    times = own.times_avoided if own.confirmed or own.count > FAILURES_BY_CHANCE else 0
    until_s = now_s + growing_pause_s(FIRST_AVOIDANCE_S, times)
    return replace(own, times_avoided=times + 1, avoided_until_s=until_s)


def _is_beside_trainings(state: State, job: Job) -> bool:
    pool = state.ledger.cluster.pool(job.spec.pool)
    return bool(pool.accelerators_per_server) and not job.spec.accelerators


def _blame_for_cpu_jobs(state: State, job: Job, number: int) -> None:
    now_s, server = state.ledger.uptime_s, state.servers[number]
    recent = {it.user: it for it in server.cpu_failures if it.last_s > now_s - REMEMBERED_S}
    own = recent.pop(job.user, Failures(job.user))
    own = replace(own, count=own.count + 1, last_s=now_s)
    if own.count >= FAILURES_TO_AVOID and own.avoided_until_s <= now_s:
        own = _avoiding(own, now_s)
    state.put_server(number, replace(server, cpu_failures=(*recent.values(), own)[-USERS_KEPT:]))


def _consider_avoiding(state: State, number: int) -> None:
    now_s, server = state.ledger.uptime_s, state.servers[number]
    is_news = server.failures[-1].user != server.avoided_for and server.avoided_until_s <= now_s
    if is_news and _against_server(state, number, server.failures):
        failures = tuple(_confirmed_by_running(state, number, each) for each in server.failures)
        server = replace(server, failures=failures, avoided_for=failures[-1].user)
        state.put_server(number, replace(server, avoided_until_s=now_s + FIRST_AVOIDANCE_S))


def _consider_setting_aside(state: State, number: int) -> None:
    server = state.servers[number]
    latest = server.failures[-1]
    if server.set_aside or latest.user == server.set_aside_for:
        return
    if len(state.set_aside) >= max(1, int(MOST_SET_ASIDE * len(state.servers))):
        return
    evidence = _against_server(state, number, server.failures)
    if len(evidence) < USERS_TO_AGREE:
        confirmed = (each for each in evidence if each.confirmed and latest.confirmed)
        evidence = _against_server(state, number, confirmed)
    if not evidence:
        return
    jobs = f"{sum(each.count for each in evidence)} jobs of {len(evidence)} users"
    why = f"{jobs} failed here in a row, and not elsewhere"
    set_aside(state, number, FIRST_SET_ASIDE_S, why, latest.user)


def set_aside(state: State, number: int, first_s: float, why: str, user: str) -> None:
    """Takes a server out of service, for longer each time in a row. The evidence is this user's."""
    server = state.servers[number]
    pause_s = growing_pause_s(first_s, server.times_set_aside)
    reason = f"set aside for {words.duration(pause_s)}, because {why}"
    server = replace(server, set_aside=reason, set_aside_for=user)
    server = replace(server, times_set_aside=server.times_set_aside + 1)
    state.put_server(number, replace(server, set_aside_until_s=state.ledger.uptime_s + pause_s))
    state.changes.notes.append(f"{state.server_name(number)} is {reason}.")


def _against_server(state: State, number: int, failures: Iterable[Failures]) -> list[Failures]:
    """The failures that count against the server, if they are enough to act on for all users."""
    accounts = state.ledger.accounts
    credible = [each for each in failures if accounts[each.user].failing_on == (number,)]
    is_enough = len(credible) > 1 and sum(each.count for each in credible) >= FAILURES_TO_SET_ASIDE
    return credible if is_enough and not lasting_since_s(state, state.servers[number]) else []


def lasting_since_s(state: State, server: Server) -> list[float]:
    """The start time of each job that has been running on the server for a long while."""
    jobs = (state.jobs[task.job] for task in server.tasks if not state.row_of(task).stalled)
    own = (job for job in jobs if job.state == "running" and not _is_beside_trainings(state, job))
    began_s = (job.latest.placed_uptime_s for job in own)
    return [at_s for at_s in began_s if state.ledger.uptime_s - at_s >= LASTING_S]


def _confirmed_by_running(state: State, number: int, failures: Failures) -> Failures:
    """The failures, marked as confirmed if their recipe now runs well on another server.

    This looks at every running job, so it is called only when a pause begins.
    """
    begun_by_s = state.ledger.uptime_s - 2 * failures.lasted_s - OUTLIVED_BY_S
    confirmed = failures.confirmed or any(
        (job.user, job.recipe) == (failures.user, failures.recipe)
        and job.latest.placed_uptime_s <= begun_by_s
        and number not in job.placement.servers
        for job in state.by_state["running"].values()
    )
    return replace(failures, confirmed=confirmed)


def growing_pause_s(first_s: float, times_before: int) -> float:
    return min(first_s * 4.0 ** min(times_before, 10), LONGEST_PAUSE_S)


def acquit(state: State, job: Job) -> None:
    """An attempt that worked clears its servers, and confirms its recipe's failures on another."""
    if job.stop_cause and job.latest.lasted_s < LASTING_S:
        return
    if _is_beside_trainings(state, job):
        for number in (n for n in job.placement.servers if state.servers[n].cpu_failures):
            state.put_server(number, replace(state.servers[number], cpu_failures=()))
        return
    for number in job.placement.servers:
        server = state.servers[number]
        if (server.failures or server.times_set_aside) and not server.set_aside:
            state.put_server(number, cleared(server))
    account = state.ledger.accounts[job.user]
    account.failing_on = account.failing_on[-1:]
    for number in set(account.failing_on) - set(job.placement.servers):
        _confirm(state, number, job)


def _confirm(state: State, number: int, job: Job) -> None:
    server = state.servers[number]
    failures = tuple(
        replace(each, confirmed=True)
        if (each.user, each.recipe) == (job.user, job.recipe)
        else each
        for each in server.failures
    )
    if failures != server.failures:
        state.put_server(number, replace(server, failures=failures))
        _consider_setting_aside(state, number)


def cleared(server: Server) -> Server:
    server = replace(server, failures=(), cpu_failures=(), avoided_until_s=0.0, avoided_for="")
    return replace(server, set_aside="", set_aside_for="", set_aside_until_s=0.0, times_set_aside=0)


def avoided_until_s(state: State, user: str, number: int) -> float:
    server = state.servers[number]
    own_s = (each.avoided_until_s for each in server.failures if each.user == user)
    return max([server.avoided_until_s, slow_until_s(server, user), *own_s])


def avoided_by_until_s(state: State, job: Job, number: int) -> float:
    server = state.servers[number]
    if not ((failures := server.cpu_failures) or server.failures or server.slow_for):  # as most
        return server.avoided_until_s
    own_s = (it.avoided_until_s for it in failures if it.user == job.user and job.cores)
    return max([avoided_until_s(state, job.user, number), *own_s])


def slow_until_s(server: Server, user: str) -> float:
    return next((each.until_s for each in server.slow_for if each.user == user), 0.0)


def try_again(state: State) -> None:
    """Puts back into service the servers whose time set aside is over. Their failures are kept."""
    for number in sorted(state.set_aside):
        if (server := state.servers[number]).set_aside_until_s <= state.ledger.uptime_s:
            state.put_server(number, replace(server, set_aside="", set_aside_until_s=0.0))
            state.changes.notes.append(f"{state.server_name(number)} is no longer set aside.")
