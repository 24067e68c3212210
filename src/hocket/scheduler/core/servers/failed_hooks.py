"""What follows when a site's prolog or epilog fails. `agent.core.hooks` has the agent's side.

The server is drained until an operator undrains it. The jobs that waited to start there go back to
the queue in the same entry, so the agent hears of both at once.

A prolog may also fail for something in the job, and would then drain every server that the job or
its like are placed on. So a failure counts against the job's user until that job starts somewhere.
The user is barred after a few rounds of failures, or when they would drain too much of the site.
From then on they drain nothing. That harms no other job, since each has a prolog of its own.

Nothing ever shows that a failed epilog was the server's fault, and a busy user meets many that are.
So rounds of those do not count, but only the servers that are still drained for them. They share
one limit with those of the user's prologs, since what breaks one hook mostly breaks both.
"""

from msgspec.structs import replace

from hocket.model.hooks import is_of_an_epilog, without_output
from hocket.model.messages import Status
from hocket.scheduler.core.attempts import tasks
from hocket.scheduler.core.state import rights
from hocket.scheduler.core.state.failed_prologs import MOST_ROUNDS, FailedPrologs
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

MOST_DRAINED_SHARE = 0.05  # of the site's servers, for one user
FORGOTTEN_AFTER_S = 86_400.0  # or those of cancelled jobs would add up for ever


def take_out(state: State, number: int, status: Status) -> None:
    name, (refused_job, attempt) = state.server_name(number), status.refused or ("", 0)
    refused = state.jobs.get(refused_job)
    is_epilog = is_of_an_epilog(status.problem)

    def may_drain() -> bool:
        if is_epilog and status.refused:
            return _count_epilog(state, refused.user if refused else "", number)
        return not refused or _count(state, refused, attempt)

    if state.servers[number].drained is None and may_drain():
        state.put_server(number, replace(state.servers[number], drained=status.problem))
    for task in state.servers[number].tasks:
        job = state.jobs[task.job]
        if job.state != "starting" or state.row_of(task).started:
            continue
        if task.job == refused_job and not is_epilog:
            tasks.withdraw(state, job, f"on {name}, {status.problem}")
        elif job.latest.standby:
            tasks.withdraw(state, job, f"on {name}, {without_output(status.problem)}")


def _count(state: State, job: Job, attempt: int) -> bool:
    """Counts a failed prolog against the job's user. Returns whether it may drain its server."""
    known = state.ledger.accounts[job.user].prologs = _failed_prologs(state, job.user)
    if known.is_barred:
        return False
    now_s = state.ledger.uptime_s
    is_current = job.state == "starting" and job.attempt == attempt
    is_later = known.round_job == job.id and attempt > known.round_attempt  # though withdrawn since
    if not known.rounds or is_later or (is_current and job.latest.placed_uptime_s >= known.round_s):
        known.rounds, known.round_s = known.rounds + 1, now_s
        known.round_job, known.round_attempt = job.id, attempt
    if may_drain := _is_below_the_limit(state, job.user, known):
        known.drained[job.id] = known.drained.get(job.id, 0) + 1
    else:
        known.rounds = MOST_ROUNDS
    if known.is_barred:
        rights.review(state, [job.user])
    return may_drain


def _count_epilog(state: State, user: str, number: int) -> bool:
    """Likewise. Jobs that have already left for the history count as those of one nameless user."""
    drains, account = state.ledger.epilog_drains, state.ledger.accounts.get(user)
    known = _failed_prologs(state, user)
    if _is_below_the_limit(state, user, known):
        for other in [name for name, servers in drains.items() if number in servers]:
            drains[other] = tuple(n for n in drains[other] if n != number)
        drains[user] = (*drains.get(user, ()), number)
        return True
    state.changes.notes.append(f"{state.server_name(number)} is not drained for a failed epilog.")
    if account and not known.is_barred:
        account.prologs = replace(known, rounds=MOST_ROUNDS, round_s=state.ledger.uptime_s)
        rights.review(state, [user])
    return False


def _failed_prologs(state: State, user: str) -> FailedPrologs:
    account = state.ledger.accounts.get(user)
    known = account.prologs if account else None
    if known and (known.is_barred or state.ledger.uptime_s <= known.round_s + FORGOTTEN_AFTER_S):
        return known
    return FailedPrologs()


def _is_below_the_limit(state: State, user: str, known: FailedPrologs) -> bool:
    """Only at the limit does it look for servers that have been undrained."""
    most = max(MOST_ROUNDS, int(MOST_DRAINED_SHARE * len(state.servers)))
    drains, left = state.ledger.epilog_drains, most - sum(known.drained.values())
    if (own := drains.get(user, ())) and len(own) >= left and not known.is_barred:
        drains[user] = tuple(n for n in own if is_of_an_epilog(state.servers[n].drained or ""))
    return len(drains.get(user, ())) < left
