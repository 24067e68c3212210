"""What a run did, counted from its records."""

from collections import Counter
from collections.abc import Sequence

from tests.faults.checkers.declines import stops_shown
from tests.faults.checkers.progress import failover_s, until_a_new_job_runs_s
from tests.faults.history import History


def tally(histories: Sequence[History]) -> dict[str, object]:
    faults = [fault for history in histories for fault in history.faults]
    episodes = [episode for history in histories for episode in history.episodes]
    calls = [call for history in histories for call in history.calls]
    orders = [history.orders[key] for history in histories for key in history.acknowledged]
    timed = [versions for history in histories for versions in _timed_gangs(history)]
    progress_s = [until_a_new_job_runs_s(h, e.healed_s) for h in histories for e in h.episodes]
    failovers_s = [failover_s(h, window) for h in histories for window in h.windows("failover")]
    return {
        "faults": len(faults),
        "acknowledged": sum(len(history.acknowledged) for history in histories),
        "power_offs": sum(len(history.power_offs) for history in histories),
        "signalled_to_save": sum(bool(p.signalled_s) for h in histories for p in h.processes),
        "stops": sum(len(history.told_to_save) for history in histories),
        "stop_outcomes": Counter(
            each
            for h in histories
            for key in h.acknowledged
            for each in stops_shown(h, key).values()
        ),
        "borrowers_told_to_end": sum(
            h.orders[h.key_of[job]].borrow
            for h in histories
            for job, _ in h.told_to_stop
            if h.key_of.get(job) in h.orders
        ),
        "timed_jobs": len(timed),
        "plan_changes": sum(len(versions) - 1 for versions in timed),
        "elements": sum("_" in key for history in histories for key in history.acknowledged),
        "dependent_jobs": sum(bool(order.after) for order in orders),
        "jobs_with_exclusions": sum(bool(order.exclude) for order in orders),
        "srun_jobs": sum(order.srun for order in orders),
        "trainings": Counter(
            end.state for h in histories for key, *_ in h.trainings() if (end := h.end_of(key))
        ),
        "holds_and_updates": Counter(c.outcome for c in calls if c.verb in ("hold", "update")),
        "steps": Counter(step.outcome for history in histories for step in history.execs),
        "healings": len(episodes),
        "slowest_progress_s": _most(progress_s),
        "slowest_recovery_s": _most([one.recovered_s - one.healed_s for one in episodes]),
        "slowest_failover_s": _most(failovers_s),
        "calls": len(calls),
        "submissions": Counter(call.outcome for call in calls if call.verb == "submit"),
        "challenges": Counter(
            f"{one.kind}: {one.code}" for history in histories for one in history.challenges
        ),
        "processes": sum(len(history.processes) for history in histories),
        "faults_by_kind": Counter(fault.kind for fault in faults),
        "schedules": Counter(episode.name for episode in episodes if not episode.missed),
        "tries_that_missed": [f"{one.name}: {one.missed}" for one in episodes if one.missed],
    }


def _timed_gangs(history: History) -> list[set[int]]:
    """For each job that took turns on several servers, the versions that it looped on."""
    gangs = []
    for processes in history.processes_of.values():
        loops = [(process, loop) for process in processes for loop in process.loops]
        if len({process.started.server for process, loop in loops if loop.turns}) > 1:
            last = max(process.started.attempt for process, _ in loops)
            gangs.append({loop.version for p, loop in loops if p.started.attempt == last})
    return gangs


def _most(values_s: list[float]) -> float:
    return round(max(values_s, default=0.0), 1)
