"""The record of a job's stops for a checkpoint: why, how each ended, and what it cost.

An exit code cannot tell a job that saved from one that finished: on their signal Lightning exits
with 0, and submitit with 255. So a job that was signalled always runs again, and it has succeeded
only if every task had ended well before the signal reached it.

No trainer is signalled until the wrappers are held on every server: see `agent.shim.stop`.

A stop counts as saved only on evidence that the next attempt can find. Each shim says how its
trainers left (see `agent.shim.saving`), and the first row that holds for any task applies:

    facts                                                         outcome      at its time limit
    it was never started, or was refused a step                   unstarted    it is renewed
    its server was lost                                           lost         it is renewed
    a trainer left with an error                                  failed       it fails
    a trainer, or a script's trap, was there at the save limit    killed       it fails
    its trainers left well, and then `_WITHOUT_EVIDENCE` applies
        no server had any, but only a script that ran steps       unstarted    it is renewed
        the job has no checkpoint that outlasts the attempt       unconfirmed  it is renewed
        no task saw that checkpoint change                        failed       it fails
        otherwise                                                 saved        it is renewed
    it ended by itself before the signal                          finished     it has succeeded

After `failed`, `killed` or `unconfirmed` the job runs again from whatever it saved earlier, and the
planner stops no job of that recipe until one of them has saved.
"""

from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from typing import get_args

from msgspec.structs import replace

from hocket.model.api import UNSAVED, JobStop, StopOutcome
from hocket.model.arrays import id_order
from hocket.model.messages import Exit
from hocket.model.planning import StoppableChanged
from hocket.scheduler.core.attempts.verdicts import Verdict
from hocket.scheduler.core.state import recipes
from hocket.scheduler.core.state.records import Job
from hocket.scheduler.core.state.state import State

STOPS_KEPT = 10
QUEUED_TOLD = 1_000

_WORSE: tuple[StopOutcome, ...] = get_args(StopOutcome)
_OUTCOMES: dict[str, StopOutcome] = {
    "in_time": "saved",
    "no_trainer": "saved",
    "failed": "failed",
    "too_late": "killed",
}
_WITHOUT_EVIDENCE: list[tuple[Callable[[Job], bool], StopOutcome, str]] = [
    (lambda job: not job.had_trainers, "unstarted", ""),
    (lambda job: not job.spec.lasting_checkpoint, "unconfirmed", "it names no --checkpoint"),
    (lambda job: not job.checkpoint_changed, "failed", "its checkpoint path did not change"),
]
_IN_FORMAT_1: list[tuple[Callable[[Job], bool], StopOutcome, str]] = [
    (
        lambda job: bool(job.spec.checkpoint) and not job.checkpoint_changed,
        "failed",
        "its checkpoint path did not change",
    ),
]
_OF_VERDICTS: dict[Verdict, StopOutcome] = {
    "finished": "finished",
    "lost": "lost",
    "unstarted": "unstarted",
    "refused": "unstarted",
}


def begin(state: State, job: Job, reason: str) -> Job:
    number = job.stops[-1].number + 1 if job.stops else 1
    record = JobStop(number, job.attempt, state.ledger.at_s, reason)
    earlier = (replace(stop, output="") for stop in job.stops)
    stops = (*earlier, record)[-STOPS_KEPT:]
    return replace(job, stops=stops, checkpoint_changed=False, had_trainers=False)


def begin_at_time_limit(state: State, job: Job) -> Job:
    """Records a stop that the shims began themselves, at the time limit.

    The scheduler first hears of it when a task exits.
    """
    crash = job.reason if job.stop_cause == "failure" else ""
    job = begin(state, job, "it reached its time limit")
    outcome: StopOutcome = "failed" if crash else "finished"
    outcome = job.early_outcome if state.changes.in_any_order else outcome
    return _amend(job, outcome=outcome, fault=crash if outcome in UNSAVED else "")


def is_under_way(job: Job) -> bool:
    return bool(job.stops) and job.stops[-1].took_s is None


def may_still_save(job: Job, command_has_ended: bool) -> bool:
    """Whether the job's tasks should get time to save.

    They do not if one of them never started, since the others would wait for it in vain. They do
    if one is held though the job has not been stopped: that one has reached its time limit.
    """
    if job.command_finished:
        return False
    if job.state != "stopping":
        return job.spec.stoppable and bool(job.held_tasks) and not command_has_ended
    is_pointless = is_under_way(job) and job.stops[-1].outcome == "unstarted"
    asked = job.spec.stoppable and job.stop_cause in ("checkpoint", "time_limit")
    return asked and not is_pointless


def awaits_a_hold(job: Job) -> bool:
    servers = len(job.placement.servers)
    return servers > 1 and job.held_tasks + job.gone_tasks < servers


def count_tasks(state: State, old: Job, held: int, gone: int = 0) -> Job:
    """Notes that tasks are held or gone, and tells the others if that changes their orders."""
    job = replace(old, held_tasks=old.held_tasks + held, gone_tasks=old.gone_tasks + gone)
    is_last = awaits_a_hold(old) != awaits_a_hold(job) and (job.spec.stoppable or job.held_tasks)
    if is_last or (job.held_tasks and not old.held_tasks):
        state.changes.servers.update(job.placement.servers)
    return job


def task_left(state: State, job: Job, number: int, end: Exit, verdict: Verdict) -> Job:
    """Adds a task's exit to the stop's record, whose outcome is that of the first worst task."""
    job = replace(job, checkpoint_changed=job.checkpoint_changed or end.checkpoint_changed)
    job = replace(job, had_trainers=job.had_trainers or end.save == "in_time")
    ran_s = _until_silent(state, job, number) if end.cause == "lost" else None
    ran_s = ran_s if end.ran_s is None else end.ran_s
    if ran_s is not None and (job.counted_s is None or ran_s < job.counted_s):
        job = replace(job, counted_s=ran_s)
    outcome = _outcome_of_task(end, verdict)
    if _WORSE.index(outcome) <= _WORSE.index(job.stops[-1].outcome):
        return job
    state.changes.servers.update(job.placement.servers if outcome == "unstarted" else ())
    fault = (end.fault if end.save else end.detail) if outcome in UNSAVED else ""
    where = fault and f"on {state.server_name(number)}, {fault}"
    return _amend(job, outcome=outcome, fault=where, output=end.output)


def _until_silent(state: State, job: Job, number: int) -> float | None:
    """How long a task is known to have run, if its server has gone silent since it was placed."""
    since_s, back_s = state.servers[number].silent_since_s, state.servers[number].connected_s
    is_long_over = since_s < back_s < state.ledger.uptime_s
    if state.changes.before_format_4 or since_s <= job.placed_uptime_s or is_long_over:
        return None
    return max(0.0, since_s - job.launched_uptime_s)


def task_left_early(job: Job, end: Exit, verdict: Verdict) -> Job:
    """Keeps the exit for the record of a stop at the time limit, in case one has begun unheard."""
    worst = max(job.early_outcome, _outcome_of_task(end, verdict), key=_WORSE.index)
    return replace(job, early_outcome=worst)


def _outcome_of_task(end: Exit, verdict: Verdict) -> StopOutcome:
    is_own_wish = verdict == "requeued" and not end.save
    return _OF_VERDICTS.get("finished" if is_own_wish else verdict) or _outcome(end)


def _outcome(end: Exit) -> StopOutcome:
    """Of a task whose verdict does not settle that."""
    if end.save:
        return _OUTCOMES[end.save]
    return "failed" if end.ended_by is None else "finished"  # that other server's exit decides


def conclude(state: State, job: Job) -> Job:
    """Completes the stop's record, once every task is gone.

    The time needed to load the checkpoint is not counted against the job's time limit.
    """
    for holds, instead, fault in _IN_FORMAT_1 if state.changes.of_format_1 else _WITHOUT_EVIDENCE:
        if job.stops[-1].outcome == "saved" and holds(job):
            job = _amend(job, outcome=instead, fault=fault)
    outcome, took_s = job.stops[-1].outcome, state.ledger.uptime_s - job.stopped_uptime_s
    cost = 0.0 if outcome == "finished" else took_s * job.accelerators
    job = _amend(job, took_s=took_s, accelerator_s=cost)
    if outcome != "finished":
        spent = state.ledger.accounts[job.user].spent
        spent[job.spec.tenant] = spent[job.spec.tenant].stopped(cost)
    if outcome in UNSAVED and not job.cancelled:  # a cancellation cuts the saving short
        did_not = "is not known to have saved" if outcome == "unconfirmed" else "did not save"
        job = state.put_job(job, f"{did_not}: {job.stops[-1].fault or 'its time ran out'}")
        _set_failed_save(state, job, has_failed=True)
    if outcome == "saved":
        _set_failed_save(state, job, has_failed=False)
    ran_s = job.lasted_s if job.counted_s is None else min(job.lasted_s, job.counted_s)
    if outcome == "saved" or (outcome == "unconfirmed" and job.counted_s is not None):
        job = replace(job, ran_s=job.ran_s + ran_s)
    elif state.changes.before_format_4 or job.stop_cause != "checkpoint" or outcome == "finished":
        return job  # at its time limit, what earlier attempts used decides what follows
    elif job.counted_s is None:
        had_begun = job.started_tasks == len(job.placement.servers)
        ran_s = max(0.0, job.stopped_uptime_s - job.launched_uptime_s) * had_begun
    limit_used_s = job.limit_used_s + ran_s - min(job.spec.save_limit_s, ran_s / 2)
    return replace(job, limit_used_s=limit_used_s)


def _set_failed_save(state: State, job: Job, has_failed: bool) -> None:
    ledger = state.ledger
    had_failed = bool(ledger.failed_save(job))
    if has_failed:
        recipes.put(ledger.failed_saves, job.user, job.recipe, job.id)
    elif had_failed:
        recipes.drop(ledger.failed_saves, job.user, job.recipe)
    if has_failed != had_failed:
        saves, recipe = state.changes.saves, (job.user, job.recipe)
        saves[recipe] = "" if recipe in saves else job.id


def tell_planner(state: State) -> None:
    """Which jobs it may now stop, after all that an entry has shown of their recipes.

    Of a long queue it hears only about the front. `validator` tells it of the rest as they start.
    """
    if not (saves := state.changes.saves):
        return

    def alike(jobs: Iterable[Job]) -> Iterator[Job]:
        return (job for job in jobs if saves.get((job.user, job.recipe), job.id) != job.id)

    queued = islice(alike(state.by_state["queued"].values()), QUEUED_TOLD)
    for job in sorted((*alike(state.placed()), *queued), key=lambda job: id_order(job.id)):
        state.changes.facts.append(StoppableChanged(job.id, state.ledger.planner_may_stop(job)))


def resume(state: State, job: Job) -> Job:
    """Notes how long a job that is placed again had waited since its stop."""
    if not job.stops or job.stops[-1].attempt != job.attempt:
        return job
    since_s = state.ledger.uptime_s - job.stopped_uptime_s
    return _amend(job, waited_s=since_s - (job.stops[-1].took_s or 0.0))


def _amend(job: Job, **fields: object) -> Job:
    return replace(job, stops=(*job.stops[:-1], replace(job.stops[-1], **fields)))
