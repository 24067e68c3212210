"""P13: only a stoppable job is stopped, and that costs it no work that it could have saved."""

import math
from collections.abc import Iterator

from hocket.model.api import UNSAVED, JobStop
from tests.faults.checkers.jobs import DESTROYING
from tests.faults.checkers.limits import reached_its_limit
from tests.faults.history import History, Process
from tests.faults.records import SAVE_LIMIT_S, Order


def stops_lose_nothing(history: History) -> Iterator[str]:
    for key, made in history.acknowledged.items():
        views = [call.seen for call in history.calls_of[key] if call.seen]
        succeeded = {seen.attempt for seen in views if seen.state == "succeeded"}
        failed = {seen.attempt for seen in views if seen.state == "failed"}
        for attempt in {p.started.attempt for p in history.processes_of[key]} | failed:
            if (made.job, attempt) not in history.told_to_save:
                continue
            if not (made.order and made.order.stoppable):
                yield f"job {made.job} was told to save, though it is not stoppable"
            elif attempt in failed and not reached_its_limit(history, key, attempt):
                yield f"job {made.job} was told to save, and is said to have failed"
        for process in history.processes_of[key]:
            if process.signalled_s is None:
                continue
            if process.started.attempt in succeeded:
                yield f"{process} was told to save, and is said to have succeeded"
            deaf = made.order and made.order.deaf
            if not (process.exited or deaf or _had_cause_to_die(history, process)):
                yield f"{process} was killed while it saved"


def saves_are_real(history: History) -> Iterator[str]:
    """A stop is shown as saved or failed only if it was, and a recipe that fails is then spared."""
    failed_s: dict[Order, float] = {}  # by recipe: when a failed save was first shown
    shown: dict[tuple[str, int, str], JobStop] = {}
    for call in history.calls:
        order = history.acknowledged[call.key].order if call.key in history.acknowledged else None
        for stop in call.seen.stops if call.seen and order else ():
            if stop.took_s is not None:
                shown[call.key, stop.attempt, stop.outcome] = stop
                if order and order.save_fault and stop.outcome in UNSAVED:
                    failed_s.setdefault(order, call.answered_s)
    for (key, attempt, _), stop in shown.items():
        made = history.acknowledged[key]
        gang = [each for each in history.processes_of[key] if each.started.attempt == attempt]
        signalled = [each for each in gang if each.signalled_s is not None]
        is_training = made.order and made.order.training
        savers = gang if is_training else signalled  # some trainers leave unsignalled
        has_saved = savers and all(each.has_saved for each in savers)
        if stop.outcome == "saved" and not has_saved:
            yield f"job {made.job}, attempt {attempt}, is shown as saved, and did not save"
        is_known = made.order and made.order.names_checkpoint
        left_well = has_saved or (made.order and made.order.save_fault)
        left_well = left_well or _finished_as_it_was_stopped(history, gang)
        if stop.outcome == "unconfirmed" and (is_known or not left_well):
            yield f"job {made.job}, attempt {attempt}, is wrongly shown as unconfirmed"
        whole = made.order and len(gang) == made.order.servers * made.order.processes
        clean = all(each.has_saved and each.exited and not each.exited.code for each in gang)
        if stop.outcome == "failed" and whole and clean and not is_training:  # see `trainings`
            yield f"job {made.job}, attempt {attempt}, saved, and is shown as having failed to"
        spared_s = failed_s.get(made.order, math.inf) if made.order else math.inf
        is_late = signalled and all((each.signalled_s or 0.0) > spared_s for each in signalled)
        if is_late and "drained" not in stop.reason:
            yield f"job {made.job} was stopped by the planner after its recipe had failed to save"


def _finished_as_it_was_stopped(history: History, gang: list[Process]) -> bool:
    """A process that is already exiting cannot record its signal, and its shim cannot know that."""
    if not all(each.signalled_s is None and each.exited and not each.exited.code for each in gang):
        return False
    return any(_outlived_the_order(history, each) for each in gang)


def _outlived_the_order(history: History, process: Process) -> bool:
    """It records its exit before it leaves, so only the kernel can tell if that came first."""
    started = process.started
    attempt = started.job, started.attempt
    if any((it.job, it.attempt) == attempt and started.pid in it.pids for it in history.censuses):
        return True
    return any(
        launch.save and (launch.job, launch.attempt) == attempt
        for verdict in history.verdicts_on[started.server]
        if verdict.verdict == "accept" and verdict.at_s < process.last_sign_s
        for launch in verdict.launches
    )


def _had_cause_to_die(history: History, process: Process) -> bool:
    """A cancellation, or the loss of one of its servers, leaves a job only its grace."""
    started = process.started
    by_s = (process.signalled_s or 0.0) + SAVE_LIMIT_S
    if any(c.verb == "cancel" and c.sent_s < by_s for c in history.calls_of[started.key]):
        return True
    return bool(history.struck(started.servers, started.at_s, by_s, DESTROYING | {"pause job"}))
