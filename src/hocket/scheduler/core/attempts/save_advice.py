"""How often an attempt is advised to save, from the site's rate of faults and the job's stall.

The advice is fixed at the placement, so that every process gets the same. `hocket.gate.save_timer`
has the formula, and corrects the advice by the stalls that the attempt then measures.
"""

from hocket.gate.save_timer import best_interval_s
from hocket.model.messages import SaveAdvice, TaskStatus
from hocket.scheduler.core.attempts import hardware
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.state import State

# A guess that is too low costs one early save, which corrects it. One that is too high would
# leave the job unsaved for longer.
UNKNOWN_STALL_S = 10.0


def advise(state: State, job: Job, servers: int) -> SaveAdvice | None:
    if not job.spec.stoppable:
        return None
    fault_every_s = 1 / (state.ledger.fault_rate.a_server_second * servers)
    return SaveAdvice(round(best_interval_s(_stall_s(job), fault_every_s)), round(fault_every_s))


def _stall_s(job: Job) -> float:
    """As its trainer measured it, or else as long as its last stop took."""
    stops_s = (stop.took_s for stop in reversed(job.stops) if stop.outcome == "saved")
    return job.habits.save_stall_s or next(stops_s, None) or UNKNOWN_STALL_S


def has_news(job: Job, node_rank: int, seen: TaskStatus) -> bool:
    return node_rank == 0 and seen.save_stall_s not in (0, job.habits.save_stall_s)


def note_report(state: State, task: Task, seen: TaskStatus) -> None:
    if has_news(job := state.jobs[task.job], task.node_rank, seen):
        state.put_job(job.with_habits(save_stall_s=seen.save_stall_s))


def count_time(state: State, until_s: float) -> None:
    state.ledger.fault_rate.count_time(state.counters.tasks, state.ledger.uptime_s, until_s)


def count_fault(state: State, job: Job) -> None:
    """Counts an attempt that is over, if the hardware ended it. A job's own crash says nothing."""
    was_hit = job.stop_cause in ("failure", "hang") or job.latest.lost_peers
    is_counted = job.latest.rows.started and job.placement.slots  # many CPU jobs share one fault
    if was_hit and is_counted and hardware.fault(state, job) is not None:
        state.ledger.fault_rate.count_fault(state.counters.tasks + job.latest.width)
