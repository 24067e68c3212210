"""What a job's shims have seen that may be a mistake. It is shown, and nothing acts on it."""

from hocket.model.messages import TaskStatus
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.state import State


def has_news(job: Job, node_rank: int, seen: TaskStatus) -> bool:
    return not seen.exit and seen.warning not in (None, job.latest.rows[node_rank].warning)


def note_report(state: State, task: Task, seen: TaskStatus) -> None:
    if has_news(job := state.jobs[task.job], task.node_rank, seen):
        state.put_job(job.with_row(task.node_rank, warning=seen.warning))
