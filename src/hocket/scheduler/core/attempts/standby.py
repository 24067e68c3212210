"""The two phases in which a job of several servers starts.

A task that has begun can never be run again, and waits for its peers only so long. So all tasks are
at first on standby: their agents say whether they could start them, and start nothing. Once all are
ready at the same time, all are told to start. Until then the log itself is proof that none has
begun, so the attempt can be withdrawn whatever has become of its servers. A restore takes that
proof away.

An agent may still go away between its word and the order. So a command that runs once is started
last, when every other server can take its steps. Those wait for it as long as it takes. For any
other job, each shim starts its processes only once all the shims are there: see `agent.shim.peers`.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from hocket.model.messages import Status
from hocket.scheduler.core.state.records import Job, Server, Task
from hocket.scheduler.core.state.state import State


def tasks_of(state: State, job: Job) -> Iterator[tuple[int, Task]]:
    """Those that are not gone, each with its server."""
    for number in job.placement.servers:
        if task := state.servers[number].task_of(job.id):
            yield number, task


def is_on_standby(state: State, job: Job) -> bool:
    return any(task.standby for _, task in tasks_of(state, job))


def awaits_its_peers(job: Job, task: Task) -> bool:
    is_command = job.spec.runs_once and task.node_rank == 0 and not task.started
    return is_command and job.started_tasks < len(job.placement.servers) - 1


def processes_must_wait(job: Job, node_rank: int) -> bool:
    """A task that only serves steps waits too, so that its time limit begins with the command's."""
    is_command = job.spec.runs_once and node_rank == 0
    return not is_command and job.started_tasks < len(job.peers) > 1


def as_reported(server: Server, status: Status | None) -> tuple[Task, ...]:
    """A server's tasks, with those on standby ready or not. Without a status none is ready."""
    ready = {(task.job, task.attempt) for task in status.ready} if status else set()
    return tuple(
        replace(task, standby="ready" if (task.job, task.attempt) in ready else "asked")
        if task.standby
        else task
        for task in server.tasks
    )


def start_those_ready(state: State, number: int) -> None:
    for job in [state.jobs[task.job] for task in state.servers[number].tasks if task.standby]:
        if job.state == "starting" and all(t.standby == "ready" for _, t in tasks_of(state, job)):
            end(state, job)


def end(state: State, job: Job) -> None:
    """From now on any of its tasks may have begun."""
    for number, _ in tasks_of(state, job):
        server = state.servers[number]
        tasks = (replace(task, standby="") if task.job == job.id else task for task in server.tasks)
        state.put_server(number, replace(server, tasks=tuple(tasks)))
