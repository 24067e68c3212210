"""Which attempts are tapped. That is settled at the placement, so all of its servers agree."""

from msgspec.structs import replace

from hocket.gate.tap_file import ANY_NCCL, GLOO
from hocket.model.api import Done
from hocket.model.plan import Placement
from hocket.model.tap import TRIAL_VARIABLE, Tap, library_name
from hocket.model.tap_api import MOST_TRIALS, RecordedTrial
from hocket.scheduler.core.state.commands import RecordTapTrial, Refused, SwitchTap
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

_SIGNAL_CODES = range(128 + 1, 128 + 65)


def record_trial(state: State, command: RecordTapTrial) -> Done:
    ledger, trial = state.ledger, command.trial
    others = [each for each in ledger.tap.trials if each.trial.library != trial.library]
    trials = *others, RecordedTrial(trial, ledger.at_s, command.by)
    ledger.tap = replace(ledger.tap, trials=trials[-MOST_TRIALS:])
    result = "failed" if trial.faults else "passed"
    return Done(f"The tap has {result} on {library_name(trial.library)}. {ledger.tap.in_words}")


def switch(state: State, command: SwitchTap) -> Done:
    ledger, watching, holding = state.ledger, command.switches.watching, command.switches.holding
    if (watching or holding) and not ledger.tap.proved:
        raise Refused("conflict", "the tap has passed no trial here; run `hocket doctor --nccl`")
    ledger.tap = replace(
        ledger.tap,
        watching=ledger.tap.watching if watching is None else watching,
        holding=ledger.tap.holding if holding is None else holding,
    )
    return Done(ledger.tap.in_words)


def for_attempt(state: State, job: Job, placement: Placement) -> Tap | None:
    """A job of one server sends nothing, and the planner does not follow a CPU job's traffic."""
    site, spec = state.ledger.tap, job.spec
    if len(placement.servers) < 2 or not (spec.tap and placement.slots) or job.habits.died_tapped:
        return None
    if (on_trial := spec.env.get(TRIAL_VARIABLE, "")) in (ANY_NCCL, GLOO):
        return Tap((on_trial,))
    return Tap(site.proved, site.holding) if site.watching and site.proved else None


def note_end(state: State, job: Job) -> Job:
    """Nothing shows whether the tap was the cause, so the job is given the benefit of the doubt."""
    attempt, outcome = job.latest, job.latest.outcome
    if not attempt.tap or outcome.suspect is None:  # it did not crash by itself
        return job
    has_lost_a_worker = any(row.exit and row.exit.worker_signalled for row in attempt.rows)
    if not (outcome.exit_code in _SIGNAL_CODES or has_lost_a_worker):
        return job
    event = "died of a signal while it was tapped, so any further attempt runs untapped"
    reason = f"{job.reason}; it was tapped, and --no-tap would show whether that is why"
    return state.with_event(replace(job, reason=reason).with_habits(died_tapped=True), event)
