"""How often an attempt is advised to save, from its stall and how often it may lose work.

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
EVICTED_EVERY_S = 7200.0  # a borrower, on a busy site. Twice or half of it costs 6% more
UNKNOWN_SAVE_S = 45.0
SAVE_SPREAD = 1.5  # one save may take so many times as long as another of the same recipe


def advise(state: State, job: Job, servers: int) -> SaveAdvice | None:
    if not job.spec.stoppable:
        return None
    rate = state.ledger.fault_rate.a_server_second * servers
    fault_every_s = 1 / (rate + _may_be_cut_short(state, job) / EVICTED_EVERY_S)
    return SaveAdvice(round(best_interval_s(_stall_s(job), fault_every_s)), round(fault_every_s))


def _may_be_cut_short(state: State, job: Job) -> bool:
    """Whether it borrows, and may not save within its grace. An eviction is then like a fault."""
    if not job.spec.borrow:
        return False
    if tried := [stop for stop in job.stops if stop.outcome in ("saved", "killed")]:
        return tried[-1].outcome == "killed"
    known = state.ledger.recipes.get(job.user, {}).get(job.recipe)
    return SAVE_SPREAD * ((known and known.save_s) or UNKNOWN_SAVE_S) > job.spec.time_to_save_s


def _stall_s(job: Job) -> float:
    """As its trainer measured it, or else as long as its last stop took."""
    stops_s = (stop.took_s for stop in reversed(job.stops) if stop.outcome == "saved")
    return job.habits.save_stall_s or next(stops_s, None) or UNKNOWN_STALL_S


def has_news(job: Job, node_rank: int, seen: TaskStatus) -> bool:
    is_new_stall = seen.save_stall_s not in (0, job.habits.save_stall_s)
    return node_rank == 0 and (is_new_stall or seen.saved_run_s > job.latest.saved_run_s)


def note_report(state: State, task: Task, seen: TaskStatus) -> None:
    if has_news(job := state.jobs[task.job], task.node_rank, seen):
        job = job.with_row(0, saved_run_s=max(seen.saved_run_s, job.latest.saved_run_s))
        state.put_job(job.with_habits(save_stall_s=seen.save_stall_s or job.habits.save_stall_s))


def count_time(state: State, until_s: float) -> None:
    state.ledger.fault_rate.count_time(state.counters.tasks, state.ledger.uptime_s, until_s)


def count_fault(state: State, job: Job) -> None:
    """Counts an attempt that is over, if the hardware ended it. A job's own crash says nothing."""
    was_hit = job.stop_cause in ("failure", "hang") or job.latest.lost_peers
    is_counted = job.latest.rows.started and job.placement.slots  # many CPU jobs share one fault
    if was_hit and is_counted and hardware.fault(state, job) is not None:
        state.ledger.fault_rate.count_fault(state.counters.tasks + job.latest.width)
