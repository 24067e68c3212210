"""Keeping jobs away from a server on which jobs keep failing.

Such a server is free again at once, so left alone it takes and kills the whole queue. But most
failures are a job's own fault, and nothing in an exit code says which. So each step here costs
little when it is wrong, ends by itself, and lasts longer only if the failures go on:

- After two of a user's jobs have failed on a server, that user's jobs avoid it for a while.
- After three failures of at least two users, the server is *set aside*, and takes nobody's jobs.
  A user's failures count only for the server on which they failed last, and not at all while their
  jobs fail elsewhere too. Few servers are set aside at once, in case what broke is common to all.
- One more failure sets it aside again, for longer, unless the one before was the same user's.
  Otherwise one user could keep it out of service.

Only failures in a row count: any attempt that succeeds there, or lasts, clears the server.
"""

from msgspec.structs import replace

from hocket.model import words
from hocket.scheduler.core.records import Failures, Job, Server
from hocket.scheduler.core.state import State

LASTING_S = 600.0  # an attempt that ran this long shows that its servers work
REMEMBERED_S = 2 * 86_400.0
USERS_KEPT = 8
FAILURES_TO_AVOID = 2
FAILURES_TO_SET_ASIDE = 3
FIRST_AVOIDANCE_S = 60.0
FIRST_SET_ASIDE_S = 600.0
LONGEST_PAUSE_S = 86_400.0
MOST_SET_ASIDE = 0.02  # of the servers, and always one


def blame(state: State, job: Job, number: int) -> None:
    """The job's rank on this server was the first to fail."""
    if job.lasted_s >= LASTING_S:
        return
    now_s, server = state.ledger.uptime_s, state.servers[number]
    recent = {each.user: each for each in server.failures if now_s - each.last_s < REMEMBERED_S}
    own = recent.pop(job.user, Failures(job.user))
    own = replace(own, count=own.count + 1, last_s=now_s)
    if own.count >= FAILURES_TO_AVOID and own.avoided_until_s <= now_s:
        until_s = now_s + _pause_s(FIRST_AVOIDANCE_S, own.times_avoided)
        own = replace(own, times_avoided=own.times_avoided + 1, avoided_until_s=until_s)
    account = state.ledger.accounts[job.user]
    account.failing_on = (*(other for other in account.failing_on if other != number), number)[-2:]
    state.put_server(number, replace(server, failures=(*recent.values(), own)[-USERS_KEPT:]))
    if not (server.times_set_aside and server.failures[-1].user == job.user):
        _consider_setting_aside(state, number)


def _consider_setting_aside(state: State, number: int) -> None:
    server, accounts = state.servers[number], state.ledger.accounts
    credible = [each for each in server.failures if accounts[each.user].failing_on == (number,)]
    count = sum(each.count for each in credible)
    if len(credible) < 2 or count < FAILURES_TO_SET_ASIDE or server.set_aside:
        return
    if len(state.set_aside) >= max(1, int(MOST_SET_ASIDE * len(state.servers))):
        return
    pause_s = _pause_s(FIRST_SET_ASIDE_S, server.times_set_aside)
    reason = (
        f"set aside for {words.duration(pause_s)}, because {count} jobs of {len(credible)} users "
        "failed here in a row"
    )
    server = replace(server, set_aside=reason, times_set_aside=server.times_set_aside + 1)
    state.put_server(number, replace(server, set_aside_until_s=state.ledger.uptime_s + pause_s))
    state.changes.notes.append(f"{state.server_name(number)} is {reason}.")


def _pause_s(first_s: float, times_before: int) -> float:
    return min(first_s * 4.0 ** min(times_before, 10), LONGEST_PAUSE_S)


def acquit(state: State, job: Job) -> None:
    """Clears the servers of an attempt that has ended, if it showed that they work."""
    if job.stop_cause and job.lasted_s < LASTING_S:
        return
    account = state.ledger.accounts[job.user]
    account.failing_on = account.failing_on[-1:]
    for number in job.placement.servers:
        if (server := state.servers[number]).failures and not server.set_aside:
            state.put_server(number, cleared(server))


def cleared(server: Server) -> Server:
    return replace(server, failures=(), set_aside="", set_aside_until_s=0.0, times_set_aside=0)


def avoided_until_s(state: State, user: str, number: int) -> float:
    failures = state.servers[number].failures
    return next((each.avoided_until_s for each in failures if each.user == user), 0.0)


def try_again(state: State) -> None:
    """Gives jobs to the servers whose time is up. Their failures are not forgotten."""
    for number in sorted(state.set_aside):
        if (server := state.servers[number]).set_aside_until_s <= state.ledger.uptime_s:
            state.put_server(number, replace(server, set_aside="", set_aside_until_s=0.0))
            state.changes.notes.append(f"{state.server_name(number)} is no longer set aside.")
