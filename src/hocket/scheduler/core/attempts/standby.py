"""The two phases in which every job starts.

A task that may have begun can never be run again, and a server may be dead long before the log
knows it. So all tasks are at first on standby: their agents say whether they would start them at
once, and start nothing. Once all are ready at the same time, all are told to start. Until then the
log itself is proof that none has begun, so the attempt can be withdrawn whatever has become of its
servers. A restore takes that proof away.

An agent may still go away between its word and the order. So a command that runs once is started
last, when every other server can take its steps. Those wait for it as long as it takes. For any
other job, each shim starts its processes only once all the shims are there: see `agent.shim.peers`.
"""

from collections.abc import Iterable, Iterator

from hocket.model.hooks import without_output
from hocket.model.messages import Status
from hocket.scheduler.core.attempts import orders, tasks
from hocket.scheduler.core.state import rights
from hocket.scheduler.core.state.attempt import Phase
from hocket.scheduler.core.state.commands import AbortGang
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Server, Task
from hocket.scheduler.core.state.state import State


def awaits_its_peers(job: Job, node_rank: int) -> bool:
    rows = job.latest.rows
    is_command = job.spec.runs_once and node_rank == 0 and not rows[0].started
    return is_command and rows.started < job.latest.width - 1


def processes_must_wait(job: Job, node_rank: int) -> bool:
    """A task that only serves steps waits too, so that its time limit begins with the command's."""
    is_command = job.spec.runs_once and node_rank == 0
    return not (is_command or job.latest.all_started) and job.latest.width > 1


def changed_readiness(state: State, server: Server, status: Status | None) -> list[Task]:
    """The tasks on standby that have become ready, or ceased to be. With no status none is."""
    ready = {(task.job, task.attempt) for task in status.ready} if status else set()
    return [
        task
        for task in server.tasks
        if state.jobs[task.job].latest.standby
        and (state.row_of(task).phase == "ready") != ((task.job, task.attempt) in ready)
    ]


def note_readiness(state: State, number: int, status: Status | None) -> None:
    for task in changed_readiness(state, state.servers[number], status):
        phase: Phase = "placed" if state.row_of(task).phase == "ready" else "ready"
        put_phase(state, state.jobs[task.job], [task.node_rank], phase)


def put_phase(state: State, job: Job, node_ranks: Iterable[int], phase: Phase) -> None:
    """Of tasks on standby."""
    job = job.with_attempt(rows=job.latest.rows.with_fields(node_ranks, phase=phase))
    is_alone = job.state == "starting" and not job.starts_with  # or else see `sets`
    if is_alone and job.latest.rows.ready == job.latest.width:
        if why := rights.objection(state, job):
            tasks.withdraw(state, job, why)
            return
        job = job.with_attempt(standby=False)
    orders.put_job(state, job)


def abort_gang(state: State, command: AbortGang) -> None:
    job = state.jobs.get(command.job)
    obstacles = dict(launch_obstacles(state, job)) if job and job.attempt == command.attempt else {}
    server = next(iter(obstacles), None) if command.server is None else command.server
    if job and server is not None and server in obstacles:
        tasks.withdraw(state, job, obstacles[server])


def launch_obstacles(state: State, job: Job) -> Iterator[tuple[int, str]]:
    """The servers for which a starting job should be given up if they stay so, and why.

    Once any task may have begun, that could fail the job. So it then waits for an agent that is
    away or has only just come back, as a running job does. Until then it need not, even to stop.
    """
    attempt = job.latest
    for row in attempt.rows if job.state == "starting" or attempt.standby else ():
        server = state.servers[row.server]
        if row.started or row.exit or (server.replica is not None and not server.problem):
            continue
        name = state.server_name(row.server)
        if server.replica is None:
            if attempt.standby:
                yield row.server, f"{name} went silent before any task had started"
        elif attempt.standby or not _is_coming_back(server):
            yield row.server, f"{name} could not start its task ({without_output(server.problem)})"


def _is_coming_back(server: Server) -> bool:
    return server.incomplete or server.check == "awaited"
