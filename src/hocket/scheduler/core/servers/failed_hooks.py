"""What follows when a site's prolog or epilog fails. `agent.core.hooks` has the agent's side.

The server is drained until an operator undrains it. The jobs that waited to start there go back to
the queue in the same entry, so the agent hears of both at once.

A prolog may also fail for something in the job, and would then drain every server that the job or
its like are placed on. So a failure counts against the job's user until that job starts somewhere.
The user is barred after a few rounds of failures, or when they would drain too much of the site.
From then on they drain nothing. That harms no other job, since each has a prolog of its own.
"""

from msgspec.structs import replace

from hocket.model.hooks import without_output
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
    if state.servers[number].drained is None and (not refused or _count(state, refused, attempt)):
        state.put_server(number, replace(state.servers[number], drained=status.problem))
    for task in state.servers[number].tasks:
        job = state.jobs[task.job]
        if job.state != "starting" or state.row_of(task).started:
            continue
        if task.job == refused_job:
            tasks.withdraw(state, job, f"on {name}, {status.problem}")
        elif job.latest.standby:
            tasks.withdraw(state, job, f"on {name}, {without_output(status.problem)}")


def _count(state: State, job: Job, attempt: int) -> bool:
    """Counts a failed prolog against the job's user. Returns whether it may drain its server."""
    account, now_s = state.ledger.accounts[job.user], state.ledger.uptime_s
    known = account.prologs
    if known and known.is_barred:
        return False
    if not known or now_s > known.round_s + FORGOTTEN_AFTER_S:
        known = account.prologs = FailedPrologs()
    is_current = job.state == "starting" and job.attempt == attempt
    if not known.rounds or (is_current and job.latest.placed_uptime_s >= known.round_s):
        known.rounds, known.round_s = known.rounds + 1, now_s
    most = max(MOST_ROUNDS, int(MOST_DRAINED_SHARE * len(state.servers)))
    if may_drain := sum(known.drained.values()) < most:
        known.drained[job.id] = known.drained.get(job.id, 0) + 1
    else:
        known.rounds = MOST_ROUNDS
    if known.is_barred:
        rights.review(state, [job.user])
    return may_drain
