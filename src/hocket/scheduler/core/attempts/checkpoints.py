"""The record of a job's stops for a checkpoint: why, how each ended, and what it cost.

An exit code cannot tell a job that saved from one that finished: on their signal Lightning exits
with 0, and submitit with 255. So a job that was signalled always runs again, and it has succeeded
only if every task had ended well before the signal reached it.

A job may decline a stop before it gets this far: see `stop_proposals`.

A stop counts as saved only on evidence that the next attempt can find. Each shim says how its
trainers left, and the first row that holds for any task applies:

    facts                                                         outcome      at its time limit
    it was never started, or was refused a step                   unstarted    it is renewed
    its server was lost, or a fault or a silence spoilt the save  lost         it is renewed
    a restore forgot its exits, and a later attempt was found     lost         it is renewed
    a trainer left with an error                                  failed       it fails
    a trainer, or a script's trap, was there at the save limit    killed       it fails
    its trainers left well, and then `_WITHOUT_EVIDENCE` applies
        no server had any, but only a script that ran steps       unstarted    it is renewed
        the job has no checkpoint that outlasts the attempt       unconfirmed  it is renewed
        no task saw that checkpoint change                        failed       it fails
        what may have been another trainer did not leave well     unconfirmed  it is renewed
        otherwise                                                 saved        it is renewed
    it ended by itself before the signal                          finished     it has succeeded

After `failed`, `killed` or `unconfirmed` the job runs again from whatever it saved earlier, and the
planner stops no job of that recipe until one of them has saved.
"""

from collections.abc import Callable
from typing import get_args

from msgspec.structs import replace

from hocket.model.api import UNSAVED, JobStop, StopOutcome
from hocket.model.messages import Exit
from hocket.scheduler.core.attempts import cuts, hardware
from hocket.scheduler.core.attempts.outcome import AT_TIME_LIMIT
from hocket.scheduler.core.attempts.verdicts import EndedTask, Verdict, ended_tasks
from hocket.scheduler.core.state import recipes
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.times import Times

STOPS_KEPT = 10

_WORSE: tuple[StopOutcome, ...] = get_args(StopOutcome)
_OUTCOMES: dict[str, StopOutcome] = {
    "in_time": "saved",
    "no_trainer": "saved",
    "failed": "failed",
    "too_late": "killed",
}
_WITHOUT_EVIDENCE: list[tuple[Callable[[Job, list[Exit]], bool], StopOutcome, str]] = [
    (lambda _, ends: all(end.save != "in_time" for end in ends), "unstarted", ""),
    (lambda job, _: not job.spec.lasting_checkpoint, "unconfirmed", "it names no --checkpoint"),
    (
        lambda _, ends: not any(end.checkpoint_changed for end in ends),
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


def is_under_way(job: Job) -> bool:
    return job.is_placed and bool(_reason(job))


def stops_of(state: State, job: Job) -> tuple[JobStop, ...]:
    """The job's last few stops, with one that is proposed or under way."""
    if proposal := job.latest.proposal:
        reason, uptime_s = proposal.reason, proposal.uptime_s
    elif is_under_way(job):
        reason, uptime_s = _reason(job), job.latest.stopped_uptime_s
    else:
        return job.stops
    stop = JobStop(job.next_stop, job.attempt, _date_of_stop(state, job, uptime_s), reason)
    return (*(replace(each, output="") for each in job.stops), stop)[-STOPS_KEPT:]


def shown_stops(state: State, job: Job) -> tuple[JobStop, ...]:
    stops = stops_of(state, job)
    return tuple(replace(it, outcome="under_way") if it.took_s is None else it for it in stops)


def _date_of_stop(state: State, job: Job, uptime_s: float) -> float:
    """An uptime's date moves with each outage, and serves only for a stop that 0.3 began."""
    return job.latest.stopped_s or state.ledger.date_of(uptime_s)


def _reason(job: Job) -> str:
    """Why the attempt is to save and run again. At a time limit the shims begin that unasked."""
    if order := job.latest.order("checkpoint"):
        return order.reason
    if job.stop_cause == "time_limit" and job.is_renewable:
        return AT_TIME_LIMIT
    return job.latest.outcome.reason if job.stop_cause == "checkpoint" else ""


def has_unstarted_task(job: Job) -> bool:
    return "unstarted" in map(_outcome_of, ended_tasks(job, job.latest.witnesses))


def _outcome_of(task: EndedTask) -> StopOutcome:
    end = task.exit
    if settled := _OF_VERDICTS.get(task.verdict):
        return settled
    if end.save:
        return _OUTCOMES[end.save]
    is_decided_elsewhere = task.verdict == "requeued" or end.ended_by is not None
    return "finished" if is_decided_elsewhere else "failed"


def _badness(task: EndedTask) -> tuple[int, bool, int]:
    outcome = _outcome_of(task)
    return (
        _WORSE.index(outcome),
        (outcome, task.verdict) == ("finished", "stopped"),
        -task.node_rank,
    )


def _judged(state: State, job: Job, tasks: list[EndedTask]) -> Job:
    """The job with its stop's outcome, which is that of its worst task."""
    worst = max(tasks, key=_badness)
    outcome, end = _outcome_of(worst), worst.exit
    if worst.verdict == "stopped" and job.stop_cause == "checkpoint":
        outcome = "failed"  # even if another server ended it, since that one showed no cause
    faults = [(worst, end.fault if end.save else end.detail)] if outcome in UNSAVED else []
    if outcome == "lost":  # the other servers' trainers may have been killed unwarned
        faults = [(task, task.exit.fault) for task in tasks] + faults
    told = (f"on {state.server_name(task.row.server)}, {why}" for task, why in faults if why)
    fault = next(told, "")
    ends = [task.exit for task in tasks]
    for holds, instead, why in _WITHOUT_EVIDENCE:
        if outcome == "saved" and holds(job, ends):
            outcome, fault = instead, why
    if outcome == "saved" and (partial := [task for task in tasks if task.exit.may_be_partial]):
        server, why = state.server_name(partial[0].row.server), partial[0].exit.fault
        outcome, fault = "unconfirmed", f"on {server}, {why}"
    if outcome == "failed" and job.recovered.found and not end.save:  # its exits are made up
        outcome, fault = "lost", "a restore forgot how that went"
    if outcome in ("failed", "killed") and (broken := hardware.fault(state, job)) is not None:
        outcome, fault = "lost", f"{state.server_name(broken)} had a fault of its hardware"
    if outcome in ("failed", "killed") and (cut := cuts.in_a_late_save(job, tasks)):
        silent = job.latest.rows[cut.silent % job.latest.width].server
        outcome, fault = "lost", f"{state.server_name(silent)} was silent while the job saved"
    return _amend(job, outcome=outcome, fault=fault, output=end.output)


def _ran_s(task: EndedTask) -> float | None:
    """How long a task is known to have run: until it was told to save, or its server died."""
    is_lost = task.exit.ran_s is None and task.exit.cause == "lost"
    return task.row.times.ran_s if is_lost and task.row.times else task.exit.ran_s


def _took_s(job: Job, times: Times) -> float:
    """From the order to save until this task's end. The dates show what the uptime has missed."""
    attempt = job.latest
    dated_s = min(times.ended_s - attempt.stopped_s, job.leaving_s) if attempt.stopped_s else 0.0
    return max(0.0, times.ended_uptime_s - attempt.stopped_uptime_s, dated_s)


def conclude(state: State, job: Job) -> Job:
    """Records the stop and charges for it, once every task is gone.

    The time needed to load the checkpoint is not counted against the job's time limit.
    """
    if job.stop_cause == "time_limit" and not job.latest.order("checkpoint"):
        ledger, attempt = state.ledger, job.latest
        due_s = attempt.begun_uptime_s + (job.time_left_s or 0.0)  # when the shims began
        job = job.with_attempt(
            stopped_uptime_s=min(attempt.stopped_uptime_s, due_s),
            stopped_s=min(attempt.stopped_s, ledger.at_s - (ledger.uptime_s - due_s)),
        )
    tasks = ended_tasks(job, range(job.latest.width))
    job = _judged(state, replace(job, stops=stops_of(state, job)), tasks)
    counts_s = [ran_s for task in tasks if (ran_s := _ran_s(task)) is not None]
    return charge(state, job, counts_s)


def charge(state: State, job: Job, counts_s: list[float]) -> Job:
    """Charges for the job's last stop. `counts_s` are how long its tasks are known to have run."""
    attempt = job.latest
    outcome = job.stops[-1].outcome
    saves_s = [_took_s(job, row.times) for row in attempt.rows if row.times]
    cost = 0.0 if outcome == "finished" else sum(saves_s) * len(job.placement.slots)
    job = _amend(job, took_s=max(saves_s), accelerator_s=cost)
    if outcome != "finished":
        spent = state.ledger.accounts[job.user].spent
        spent[job.spec.tenant] = spent[job.spec.tenant].stopped(cost)
    if outcome in UNSAVED and not job.cancelled:  # a cancellation cuts the saving short
        did_not = "is not known to have saved" if outcome == "unconfirmed" else "did not save"
        job = state.put_job(job, f"{did_not}: {job.stops[-1].fault or 'its time ran out'}")
        if not job.spec.borrow:  # which had only its grace, unlike other jobs of its recipe
            _set_failed_save(state, job, has_failed=True)
    if outcome == "saved":
        _set_failed_save(state, job, has_failed=False)
    ran_s = min([attempt.lasted_s, *counts_s])
    if outcome == "saved" or (outcome == "unconfirmed" and counts_s):
        job = with_work_saved(job, ran_s)
    elif job.stop_cause != "checkpoint" or outcome == "finished":
        return job  # at its time limit, what earlier attempts used decides what follows
    elif not counts_s:
        ran_s *= attempt.all_started
    return with_limit_used(job, ran_s)


def with_work_saved(job: Job, ran_s: float) -> Job:
    return replace(job, ran_s=job.ran_s + ran_s * job.scale)


def with_limit_used(job: Job, ran_s: float) -> Job:
    """Less the time that the next attempt may need to load."""
    load_s = min(job.spec.save_limit_s, ran_s / 2)
    limit_used_s = job.limit_used_s + ran_s * job.scale - load_s * job.scale
    return replace(job, limit_used_s=limit_used_s)


def _set_failed_save(state: State, job: Job, has_failed: bool) -> None:
    ledger = state.ledger
    had_failed = bool(ledger.failed_save(job))
    if has_failed:
        recipes.put(ledger.failed_saves, job.user, job.recipe, job.id)
    elif had_failed:
        recipes.drop(ledger.failed_saves, job.user, job.recipe)
    if has_failed != had_failed:
        state.changes.saves.append((job.user, job.recipe))


def resume(state: State, job: Job) -> Job:
    """Notes how long a job that is placed again had waited since its stop."""
    if not job.stops or job.stops[-1].attempt != job.attempt or job.stops[-1].outcome == "declined":
        return job
    since_s = state.ledger.uptime_s - job.latest.stopped_uptime_s
    return _amend(job, waited_s=since_s - (job.stops[-1].took_s or 0.0))


def _amend(job: Job, **fields: object) -> Job:
    return replace(job, stops=(*job.stops[:-1], replace(job.stops[-1], **fields)))
