"""The rules for tasks that held when the log had format 1.

The log holds requests, and the state is what the rules make of them. Users and agents have acted on
what the rules of the time made of an entry, so it must do the same for ever. Under later rules a
job could get another number, or end otherwise, or run again.

`Changes.of_format_1` says that such an entry is being applied. Rules that differ by one condition
ask it where they are. The longer ones are here, and must not be changed.
"""

from msgspec.structs import replace

from hocket.model.messages import Exit
from hocket.scheduler.core.attempts import exits
from hocket.scheduler.core.attempts.transitions import may_stop, stop, stop_to_save
from hocket.scheduler.core.attempts.verdicts import Verdict
from hocket.scheduler.core.state.records import Job, Task
from hocket.scheduler.core.state.state import State


def take_over(state: State) -> None:
    """Works out what format 1 did not record. Any new leader may be the first after an upgrade."""
    if state.servers:
        state.changes.resized.update(pool.name for pool in state.ledger.cluster.pools)
    for job in [job for job in state.by_state["running"].values() if job.gone_tasks]:
        if exits.command_has_ended(state, job) and not job.command_finished:
            state.put_job(replace(job, command_finished=True))


def verdict_on(end: Exit) -> Verdict:
    if end.cause in ("lost", "unstarted"):
        return end.cause
    return "finished" if end.is_success else "failed"


def judge(state: State, job: Job, task: Task, end: Exit) -> Job:
    number = job.placement.servers[task.node_rank]
    may_requeue = may_stop(job, "requeue") and job.stop_cause != "checkpoint"
    if end.requeue and job.spec.batch and job.spec.batch.requeue and may_requeue:
        return stop(state, replace(job, suspect=None), "requeue", "it requeued itself")
    if task.node_rank and job.state == "running" and exits.command_has_ended(state, job):
        return job
    failure = exits.in_words(task, state.server_name(number), end)
    job = replace(job, suspect=None) if end.cause == "lost" else job
    if end.cause == "time_limit" and exits.ends_for_time_limit(job):
        job = replace(job, exit_code=end.code, failed=None)
        return exits.stop_at_time_limit(state, job, failure)
    if job.stop_cause == "withdrawal" and end.cause != "unstarted":
        return stop(state, job, "failure", f"{job.reason}, and task {task.node_rank} may have run")
    is_failing = job.stop_cause == "failure" or not (job.stop_cause or end.code == 0)
    if end.out_of_memory_gib is not None and is_failing:
        return exits.stop_for_memory(state, job, end, state.server_name(number))
    if job.stop_cause == "failure":
        return exits.blame_anew(state, job, number, end, verdict_on(end), failure)
    if job.stop_cause or end.is_success:
        return job
    if end.save:
        return stop_to_save(state, job, "it was told to save after the backup that was restored")
    return exits.stop_running(state, job, number, end, verdict_on(end), failure)


def launch_obstacle(state: State, job: Job) -> str | None:
    for number in job.placement.servers if job.state == "starting" else ():
        server = state.servers[number]
        if server.replica is not None and not server.problem:
            continue
        if (task := server.task_of(job.id)) is None or task.started:
            continue
        if server.replica is not None:
            return f"{state.server_name(number)} could not start its task ({server.problem})"
        if job.started_tasks:
            return f"{state.server_name(number)} went silent before its task was seen to start"
    return None
