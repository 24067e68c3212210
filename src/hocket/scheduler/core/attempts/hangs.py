"""Hung jobs: those whose every task has been reported as no longer looping.

`agent.telemetry.stalls` says how an agent knows. A hung job is only reported, unless its user asked
for a restart. A restart needs all its servers to be connected, so that their reports are fresh.
"""

from hocket.model import words
from hocket.scheduler.core.attempts import transitions
from hocket.scheduler.core.state.commands import RestartHung
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.state import State

RESUMING_S = 600.0  # a job that was parked for a declined stop has this long to loop again


def task_stalled(state: State, task: Task, stalled_s: float) -> None:
    """Records that a task has made no loop for this long or, with 0, that it loops again."""
    old = state.jobs[task.job]
    job = old.with_row(task.node_rank, stalled=bool(stalled_s))
    if job.is_hung:
        job = job.with_attempt(last_loop_s=state.ledger.at_s - stalled_s)
        state.put_job(job, f"is hung: it has made no loop for {words.duration(stalled_s)}")
    else:
        state.put_job(job, "no longer counts as hung" if old.is_hung else None)


def is_due_for_restart(state: State, job: Job) -> bool:
    if job.latest.resumed_s and state.ledger.uptime_s < job.latest.resumed_s + RESUMING_S:
        return False
    servers = (state.servers[number] for number in job.placement.servers)
    return job.is_hung and job.spec.restart_if_hung and all(s.replica is not None for s in servers)


def restart(state: State, command: RestartHung) -> None:
    job = state.jobs.get(command.job)
    if job and job.attempt == command.attempt and is_due_for_restart(state, job):
        quiet = words.duration(state.ledger.at_s - job.latest.last_loop_s)
        transitions.stop(state, job, "hang", f"it hung, and made no loop for {quiet}")
