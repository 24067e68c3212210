"""What the verdict on one task means for its job: whether the job stops, and for which cause."""

from msgspec.structs import replace

from hocket.model import words
from hocket.model.messages import Exit
from hocket.scheduler.core.attempts import backoff, checkpoints
from hocket.scheduler.core.attempts.transitions import may_stop, stop, stop_to_save
from hocket.scheduler.core.attempts.verdicts import Verdict
from hocket.scheduler.core.state.records import Job, Task
from hocket.scheduler.core.state.state import State

SHORT_LOGS_KEPT = 64
BRIEF_SILENCE_S = 15.0

_AND_THEN = " went silent, and then "

# After these a task's exit code is beside the point.
_AGAINST_ITS_WILL: tuple[Verdict, ...] = ("lost", "refused", "stopped")


def judge(state: State, job: Job, task: Task, end: Exit, verdict: Verdict) -> Job:
    """Stops the job, or changes the cause of its stop, if this task's exit calls for that."""
    if verdict == "requeued" and may_stop(job, "requeue"):
        return stop(state, replace(job, suspect=None), "requeue", "it requeued itself")
    if verdict == "stopped" and end.ended_by is not None and not job.stop_cause:
        return _stop_on_a_peers_word(state, job, end.ended_by)
    if job.awaits_cause and job.stop_cause == "failure" and _is_a_cause(end, verdict):
        job = replace(job, awaits_cause=False, stop_cause=None)
    return _judge_own_exit(state, job, task, end, verdict)


def _judge_own_exit(state: State, job: Job, task: Task, end: Exit, verdict: Verdict) -> Job:
    if verdict == "finished" and job.command_finished and job.state != "starting":
        return job
    if verdict == "finished" and job.spec.runs_once and task.node_rank == 0:
        job = replace(job, command_finished=True, left_steps=end.left_steps)
    number = job.placement.servers[task.node_rank]
    failure = in_words(task, state.server_name(number), end)
    if end.cut_short == "step_lost" and end.cause == "exited":
        number = job.placement.servers[min(end.lost_peer, len(job.placement.servers) - 1)]
        failure = f"its step on {state.server_name(number)} was lost"
    if verdict in _AGAINST_ITS_WILL:
        end = replace(end, code=None, rank=None)
    job = replace(job, suspect=None) if verdict == "lost" else job
    if shows_the_limit(state, job, end) and ends_for_time_limit(job):
        failure = failure if end.cause == "time_limit" else "it reached its time limit"
        return stop_at_time_limit(state, replace(job, exit_code=end.code, failed=None), failure)
    is_failing = job.stop_cause == "failure" or not (job.stop_cause or end.code == 0)
    if end.out_of_memory_gib is not None and is_failing and verdict not in _AGAINST_ITS_WILL:
        return stop_for_memory(state, job, end, state.server_name(number))
    only_serves = job.spec.runs_once and task.node_rank > 0 and state.changes.in_any_order
    is_done = verdict == "finished" and len(job.placement.servers) == 1
    if job.stop_cause == "withdrawal" and is_done and not state.changes.before_format_5:
        return replace(job, stop_cause=None)  # its server recovered, and ran it before it heard
    if job.stop_cause == "withdrawal" and end.cause != "unstarted" and not only_serves:
        return stop(state, job, "failure", f"{job.reason}, and task {task.node_rank} may have run")
    if job.stop_cause == "failure":
        return blame_anew(state, job, number, end, verdict, failure)
    if job.stop_cause or verdict == "finished":
        return job
    return stop_running(state, job, number, end, verdict, failure)


def _stop_on_a_peers_word(state: State, job: Job, node_rank: int) -> Job:
    """That server's own exit will say why, and is then judged as if it had come first."""
    servers = job.placement.servers
    reason = f"it was ended on {state.server_name(servers[min(node_rank, len(servers) - 1)])}"
    job = replace(job, awaits_cause=True, exit_code=None, failed=None)
    return stop(state, job, "failure", reason)


def _is_a_cause(end: Exit, verdict: Verdict) -> bool:
    is_an_effect = end.cause == "exited" and end.cut_short in ("told", "step_refused")
    return verdict in ("lost", "out of time", "failed") and not is_an_effect


def stop_running(
    state: State, job: Job, number: int, end: Exit, verdict: Verdict, failure: str
) -> Job:
    """For the first task that has not finished, of a job that was not being stopped."""
    if verdict == "unstarted" and len(job.placement.servers) == 1:
        return stop(state, job, "withdrawal", failure)
    if end.save and job.time_left_s and not job.restored:  # so its stop began at the limit
        return stop_at_time_limit(state, job, "it reached its time limit")
    if end.save and verdict != "lost":
        return stop_to_save(state, job, "it was told to save after the backup that was restored")
    if verdict in _AGAINST_ITS_WILL:
        job = backoff.avoiding(job, number) if verdict == "lost" else job
        return stop(state, replace(job, exit_code=None, failed=None), "failure", failure)
    if end.cause == "exited" and (silent := _silent_peer(state, job)) is not None:
        reason = state.server_name(silent) + _AND_THEN + failure
        crashed_s = None if end.rank is None or state.changes.before_format_4 else end.failed_s
        job = replace(job, exit_code=end.code, crashed_s=crashed_s)
        job = job if state.changes.before_format_5 else replace(job, first_failed=_failed(end))
        return stop(state, backoff.avoiding(job, silent), "failure", reason)
    job = replace(job, exit_code=end.code, failed=_failed(end), suspect=number)
    return stop(state, backoff.avoiding(job, number), "failure", failure)


def blame_anew(
    state: State, job: Job, number: int, end: Exit, verdict: Verdict, failure: str
) -> Job:
    """For a job that is failing already, if this task's end is the better reason."""
    if job.crashed_s is not None and verdict != "lost":
        crashed_s = job.crashed_s
        job = replace(job, first_failed=None) if _was_long_away(state, job, number) else job
        return _blame_after_a_silence(state, job, crashed_s, end, failure)
    job = replace(job, crashed_s=None)
    if verdict == "lost" and _blames_a_healthy_peer(state, job, number):
        job = backoff.avoiding(replace(job, avoid=job.avoid[:-1]), number)
        job = replace(job, exit_code=None, failed=None)
        return stop(state, job, "failure", f"{failure}, which may be why {job.reason}")
    if (failed := _failed(end)) and job.failed and end.failed_s < job.failed[1]:
        # A task is reported once all its processes are gone, so its peers' crashes may come first.
        return stop(state, replace(job, exit_code=end.code, failed=failed), "failure", failure)
    return job


def _blame_after_a_silence(state: State, job: Job, crashed_s: float, end: Exit, why: str) -> Job:
    """An earlier failure is the better reason. It is the job's own only if no server is lost."""
    if (failed := _failed(end)) and end.failed_s < crashed_s:
        job = replace(job, exit_code=end.code, crashed_s=end.failed_s, first_failed=failed)
        job = stop(state, job, "failure", job.reason.partition(_AND_THEN)[0] + _AND_THEN + why)
    if job.gone_tasks < len(job.placement.servers) or not job.first_failed:
        return job
    own = job.reason.partition(_AND_THEN)[2]
    return stop(state, replace(job, failed=job.first_failed), "failure", own)


def _was_long_away(state: State, job: Job, number: int) -> bool:
    """Longer than an agent takes to restart, and so perhaps the cause of its peers' crashes."""
    server = state.servers[number]
    is_long = server.connected_s - server.silent_since_s > BRIEF_SILENCE_S
    is_back_since = server.connected_s > job.stopped_uptime_s
    return is_long and is_back_since and not state.changes.before_format_5


def _failed(end: Exit) -> tuple[int, float] | None:
    return None if end.rank is None else (end.rank, end.failed_s)


def note_lost_output(state: State, job: Job, task: Task, end: Exit) -> Job:
    if end.short_log:
        short_logs = (*job.short_logs, (task.attempt, task.node_rank))[-SHORT_LOGS_KEPT:]
        job = replace(job, short_logs=short_logs)
    if not end.lost_output:
        return job
    name = state.server_name(job.placement.servers[task.node_rank])
    told = f"in attempt {task.attempt} on {name}, {end.lost_output}"
    return state.put_job(
        replace(job, lost_output=told), None if job.lost_output else f"lost output: {told}"
    )


def command_has_ended(state: State, job: Job) -> bool:
    """Whether the job's command runs once and has ended, so that its other tasks are to end too."""
    return job.spec.runs_once and not state.servers[job.placement.servers[0]].task_of(job.id)


def _silent_peer(state: State, job: Job) -> int | None:
    """A silent server of the job, if any. When one dies, the processes on the others fail too."""
    holding = (n for n in job.placement.servers if state.servers[n].task_of(job.id))
    return next((n for n in holding if state.servers[n].replica is None), None)


def _blames_a_healthy_peer(state: State, job: Job, lost: int) -> bool:
    """Whether the job's failure was blamed on a live server, though another was lost.

    The exit of a healthy peer may be reported before anyone notices that a server is dead.
    """
    if job.stop_cause != "failure" or job.exit_code is None or not job.avoid:
        return False
    blamed = job.avoid[-1]
    return blamed != lost and state.servers[blamed].replica is not None


def stop_for_memory(state: State, job: Job, end: Exit, server_name: str) -> Job:
    """Lack of memory is no fault of the server, and counts as earlier than any peer's failure.

    A task that only ran steps ends well even so, and it is the job's command that fails.
    """
    reason = f"{server_name} as a whole ran out of memory, and killed one of its processes"
    if limit_gib := end.out_of_memory_gib:
        limit = f"where it may use {words.size(limit_gib)} (see --memory)"
        reason = f"it ran out of memory on {server_name}, {limit}"
    if end.code:
        job = replace(job, exit_code=end.code, failed=None if end.rank is None else (end.rank, 0.0))
    return stop(state, replace(job, suspect=None, crashed_s=None), "failure", reason)


def stop_at_time_limit(state: State, job: Job, reason: str) -> Job:
    if not job.spec.requeue_at_limit or checkpoints.is_under_way(job):
        return stop(state, job, "time_limit", reason)
    job = stop(state, checkpoints.begin_at_time_limit(state, job), "time_limit", reason)
    due_s = job.placed_uptime_s + (job.time_left_s or 0.0)
    return replace(job, stopped_uptime_s=min(job.stopped_uptime_s, due_s))


def in_words(task: Task, server_name: str, end: Exit) -> str:
    if end.cause == "exited" and end.cut_short == "step_refused":
        return "it could not start a step, since it was ending on one of its servers"
    if end.cause == "exited" and end.cut_short == "told" and not end.code:
        return f"it was told to end on {server_name} before it had finished"
    if end.cause == "exited" and end.detail:
        return f"{end.detail} on {server_name}"
    if end.cause == "time_limit":
        return end.detail or "it reached its time limit"
    who = f"task {task.node_rank} on {server_name}"
    what = {
        "exited": f"{who} exited with code {end.code}",
        "spawn_failed": f"{who} could not be started",
        "unstarted": f"{who} was not started",
        "lost": f"{who} was lost",
    }[end.cause]
    return f"{what} ({end.detail})" if end.detail else what


def shows_the_limit(state: State, job: Job, end: Exit) -> bool:
    """A save that nobody ordered began at the limit, whether a peer's failure is heard of first."""
    is_unordered = bool(end.save and job.stop_cause == "failure" and job.time_left_s)
    counts = state.changes.in_any_order and not job.restored
    return end.cause == "time_limit" or (is_unordered and counts)


def ends_for_time_limit(job: Job) -> bool:
    """Whether a task that reached the time limit makes that the cause of the job's stop.

    It replaces a failure only after the limit, since the other tasks crash when one ends there.
    """
    failed_earlier = job.stop_cause == "failure" and job.lasted_s < (job.time_left_s or 0)
    return may_stop(job, "time_limit") and not failed_earlier
