"""Hung jobs: those whose every task has been reported as no longer looping.

`agent.telemetry.stalls` says how an agent knows. A hung job is only reported, unless its user asked
for a restart. A restart needs all its servers to be connected, so that their reports are fresh.

A job that has looped is expected to loop again in each later attempt. But it must first load its
checkpoint, which nobody has timed. So one that does not is soon shown as hung. It may only be
computing, so it is ended only if a link above it drops packets.
"""

from hocket.model import words
from hocket.scheduler.core.attempts import detours, transitions
from hocket.scheduler.core.state.commands import RestartHung
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.state import State

RESUMING_S = 600.0  # a job that was parked for a declined stop has this long to loop again
TIMES_STARTUP = 4
LOADING_S = 600.0  # before the stall of an attempt that has not looped counts against a rack


def is_starting_again(job: Job) -> bool:
    return bool(job.habits.startup_s) and not job.latest.looped


def first_loops_within_s(job: Job) -> float:
    """For how long its tasks may show no progress before they loop. 0: nobody knows."""
    startup_s = job.habits.startup_s
    return startup_s and job.spec.hung_after_s + TIMES_STARTUP * startup_s


def task_stalled(state: State, task: Task, stalled_s: float) -> None:
    """Records that a task has made no loop for this long or, with 0, that it loops again."""
    old = state.jobs[task.job]
    job = old.with_row(task.node_rank, stalled=bool(stalled_s))
    if job.is_hung:
        job = job.with_attempt(last_loop_s=state.ledger.at_s - stalled_s)
        state.put_job(job, f"is hung: it has made no loop for {words.duration(stalled_s)}")
    else:
        state.put_job(job, "no longer counts as hung" if old.is_hung else None)


def may_be_at_work(state: State, job: Job) -> bool:
    """Whether its stalls may only mean that it waits for a save, or loads its checkpoint."""
    resumed_s = job.latest.declines.latest_s
    if resumed_s and state.ledger.uptime_s < resumed_s + RESUMING_S:
        return True
    ran_s = state.ledger.uptime_s - job.latest.placed_uptime_s
    may_be_loading = is_starting_again(job) and ran_s < LOADING_S
    return may_be_loading and not detours.meets_losses(state, job)


def is_due_for_restart(state: State, job: Job) -> bool:
    if may_be_at_work(state, job):
        return False
    if is_starting_again(job) and not detours.meets_losses(state, job):
        return False
    servers = (state.servers[number] for number in job.placement.servers)
    return job.is_hung and job.spec.restart_if_hung and all(s.replica is not None for s in servers)


def restart(state: State, command: RestartHung) -> None:
    job = state.jobs.get(command.job)
    if job and job.attempt == command.attempt and is_due_for_restart(state, job):
        quiet = words.duration(state.ledger.at_s - job.latest.last_loop_s)
        transitions.stop(state, job, "hang", f"it hung, and made no loop for {quiet}")
