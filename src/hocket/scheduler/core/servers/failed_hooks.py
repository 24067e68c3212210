"""What follows when a site's prolog or epilog fails. `agent.core.hooks` has the agent's side.

The server is drained until an operator undrains it. The jobs that waited to start there go back to
the queue in the same entry, so the agent hears of both at once.
"""

from msgspec.structs import replace

from hocket.model.messages import Status
from hocket.scheduler.core.attempts import tasks
from hocket.scheduler.core.state.state import State


def take_out(state: State, number: int, status: Status) -> None:
    server, name = state.servers[number], state.server_name(number)
    if server.drained is None:
        state.put_server(number, replace(server, drained=status.problem))
    refused_job, attempt = status.refused or ("", 0)
    for task in server.tasks:
        job = state.jobs[task.job]
        if job.state != "starting" or state.row_of(task).started:
            continue
        if (is_its_own := task.job == refused_job) and attempt > job.backoff.refused_attempt:
            count = job.backoff.failed_prologs + 1
            job = state.put_job(job.with_backoff(failed_prologs=count, refused_attempt=attempt))
        if is_its_own or job.latest.standby:
            tasks.withdraw(state, job, f"on {name}, {status.problem}")
