"""The watchdog: the commands that the leader proposes when something has lasted too long.

None of them frees a slot on which a task may have begun.
"""

from collections.abc import Collection, Iterator
from itertools import chain, islice

from hocket.scheduler.core.attempts.hangs import is_due_for_restart
from hocket.scheduler.core.attempts.rooms import awaits_tasks_until_s
from hocket.scheduler.core.attempts.sick_servers import sick_to_leave
from hocket.scheduler.core.attempts.standby import launch_obstacles
from hocket.scheduler.core.attempts.stop_proposals import why_overdue
from hocket.scheduler.core.state.commands import (
    AbortGang,
    CallOffStop,
    Command,
    Detached,
    LeaveSickServer,
    PartialRelease,
    RestartHung,
    in_groups,
)
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

SWEEP_S = 1.0  # how often a leader that is in touch looks
MOST_A_SWEEP = 2000  # remedies; those that have waited longest come first
PATIENCE_S: dict[type[Command], float] = {
    PartialRelease: 1.0,
    Detached: 1.0,  # for the agents of a replica that the leader cannot reach
    CallOffStop: 1.0,
    LeaveSickServer: 5.0,
    AbortGang: 15.0,
    RestartHung: 10.0,  # long enough for a server with a stale report to correct it or go silent
}


class Watchdog:
    def __init__(self) -> None:
        self._since_s: dict[Command, float] = {}
        self._looked_s = 0.0

    def overdue(self, state: State, lost_replicas: Collection[int], now_s: float) -> list[Command]:
        if now_s - self._looked_s >= 2 * SWEEP_S:
            self._since_s.clear()  # servers cannot be blamed for the scheduler's own absence
        self._looked_s = now_s
        self._since_s = {
            remedy: self._since_s.get(remedy, now_s) for remedy in _remedies(state, lost_replicas)
        }
        due = [
            remedy
            for remedy, since_s in self._since_s.items()
            if now_s - since_s >= PATIENCE_S[type(remedy)]
        ]
        due.sort(key=lambda it: self._since_s[it] + PATIENCE_S[type(it)])
        taken = dict(islice({_subject(it): it for it in due}.items(), MOST_A_SWEEP))
        self._since_s.update({it: now_s for it in due if _subject(it) in taken})
        return list(taken.values())


def _subject(remedy: Command) -> object:
    """A launch is given up once, however many of its servers are in the way."""
    return remedy.job if isinstance(remedy, AbortGang) else remedy


def _is_saving(state: State, job: Job) -> bool:
    """Whether the job is still saving.

    If so it is not partly released, since its tasks may exit at different times and the planner
    expects all its servers back together.
    """
    in_time = state.ledger.uptime_s - job.latest.stopped_uptime_s < job.spec.time_to_save_s
    heard = all(state.servers[number].replica is not None for number in job.placement.servers)
    return bool(job.latest.proposal) or (job.stop_cause == "checkpoint" and in_time and heard)


def _remedies(state: State, lost_replicas: Collection[int]) -> Iterator[Command]:
    for replica in lost_replicas:
        if servers := state.attached[replica]:
            yield from (Detached(replica, some) for some in in_groups(servers))
    for job_id in sorted(state.partly_gone):
        job = state.jobs[job_id]
        if state.ledger.uptime_s >= awaits_tasks_until_s(state, job) and not _is_saving(state, job):
            yield PartialRelease(job_id, job.attempt)
    for job_id in sorted(state.asked_to_stop):
        if why_overdue(state, state.jobs[job_id]):
            yield CallOffStop(job_id)
    for job in map(state.jobs.__getitem__, sorted(state.hung)):
        if is_due_for_restart(state, job):
            yield RestartHung(job.id, job.attempt)
    yield from sick_to_leave(state)
    unbegun = (job for job in state.by_state["stopping"].values() if job.latest.standby)
    for job in chain(state.by_state["starting"].values(), unbegun):
        for server, _ in launch_obstacles(state, job):  # each has its own time
            yield AbortGang(job.id, job.attempt, server)
