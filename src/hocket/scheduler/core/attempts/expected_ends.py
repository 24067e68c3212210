"""How long a job will run, by the steps that its trainer says are left.

Only the planner reads it, in place of its own estimate. No limit and no promise rests on it.
"""

from hocket.model.messages import TaskStatus
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.state import State


def has_news(job: Job, node_rank: int, seen: TaskStatus) -> bool:
    is_said = node_rank == 0 and seen.expected_run_s > 0 and job.state == "running"
    return is_said and _whole_run_s(job, seen) != job.habits.expected_s


def note_report(state: State, task: Task, seen: TaskStatus) -> None:
    if has_news(job := state.jobs[task.job], task.node_rank, seen):
        state.put_job(job.with_habits(expected_s=_whole_run_s(job, seen)))


def left_s(state: State, job: Job) -> float:
    """Of a running job's attempt. 0 if nothing was said, or it has run for longer."""
    if job.state != "running" or not job.habits.expected_s:
        return 0.0
    ran_s = state.ledger.uptime_s - job.latest.launched_uptime_s
    return max(0.0, (job.habits.expected_s - job.ran_s) / job.scale - ran_s)


def _whole_run_s(job: Job, seen: TaskStatus) -> float:
    return job.ran_s + seen.expected_run_s * job.scale
