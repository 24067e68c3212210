"""A trainer exits with 0 however it is interrupted. That may fool no job and no script."""

from collections.abc import Iterator

from hocket.model.api import UNSAVED
from tests.faults.checkers.jobs import DESTROYING
from tests.faults.checkers.limits import was_sent_back
from tests.faults.history import History, Process, grouped
from tests.faults.records import Aside, Order


def success_is_whole(history: History) -> Iterator[str]:
    """A training that has succeeded has trained to its end, and run every later command."""
    for key, order, training in history.trainings():
        if not ((end := history.end_of(key)) and end.state == "succeeded"):
            continue
        job, gang = history.acknowledged[key].job, history.gang(key, end.attempt)
        if sum(process.finished_s is not None for process in gang) < order.servers:
            yield f"job {job} is said to have succeeded, half trained"
        due = {"published": order.servers}
        if order.srun:
            due = {"evaluated": order.servers * (training.wrapper == ";"), "published": 1}
        done = [aside.what for aside in history.asides_of[key] if aside.attempt == end.attempt]
        for what, times in due.items():
            if (count := done.count(what)) != times:
                yield f"job {job} is said to have succeeded, and {what} {count} times of {times}"


def nothing_is_published_early(history: History) -> Iterator[str]:
    """The command after a trainer runs only if that has finished: after `srun`, all its tasks."""
    for key, order, _ in history.trainings():
        for aside in history.asides_of[key]:
            if aside.what in ("evaluated", "published") and not _had_finished(
                history, order, aside
            ):
                yield f"{_tell(history, aside)} {aside.what} half a model"


def _had_finished(history: History, order: Order, aside: Aside) -> bool:
    finished = {
        process.started.server
        for process in history.gang(aside.key, aside.attempt)
        if process.finished_s is not None and process.finished_s < aside.at_s
    }
    return len(finished) == order.servers if order.srun else aside.server in finished


def saves_are_kept(history: History) -> Iterator[str]:
    """With `--after-save`, no stop is saved and no job succeeds until each server has run that."""
    for key, order, training in history.trainings():
        views = [call.seen for call in history.calls_of[key] if call.seen and training.keeps]
        claims = {(seen.attempt, "succeeded") for seen in views if seen.state == "succeeded"}
        stops = (stop for seen in views for stop in seen.stops if stop.took_s is not None)
        claims |= {(stop.attempt, "saved") for stop in stops if stop.outcome == "saved"}
        for attempt, claim in sorted(claims):
            kept = [a for a in history.asides_of[key] if (a.what, a.attempt) == ("kept", attempt)]
            saved_s = {it.started.server: it.saved_s for it in history.gang(key, attempt)}
            servers = {it.server for it in kept if it.at_s > (saved_s.get(it.server) or 0.0)}
            if len(servers) < order.servers:
                job = history.acknowledged[key].job
                yield f"job {job}, attempt {attempt}, is shown as {claim}, but was not kept"


def sound_saves_count(history: History) -> Iterator[str]:
    """A job that is sent back to the queue, and saves, is not blamed and does not fail."""
    for key, order, _ in history.trainings():
        job, views = history.acknowledged[key].job, [c.seen for c in history.calls_of[key]]
        stops = (stop for seen in views if seen for stop in seen.stops if stop.took_s is not None)
        for attempt, outcome in sorted({(stop.attempt, stop.outcome) for stop in stops}):
            if outcome in UNSAVED and _saved_soundly(order, history.gang(key, attempt)):
                yield f"job {job}, attempt {attempt}, saved, and its stop is shown as {outcome}"
        if not ((end := history.end_of(key)) and end.state == "failed"):
            continue
        gang = history.gang(key, end.attempt)
        if (
            not (gang and was_sent_back(history, key, end.attempt))
            or order.save_fault
            or order.deaf
        ):
            continue
        began_s = min(process.signalled_s or process.last_sign_s for process in gang)
        struck = history.struck(gang[0].started.servers, began_s, began_s, DESTROYING)
        if not struck and any(map(_was_interrupted, gang)):
            yield f"job {job} failed, though it was saving in order to go on: {end.reason}"


def _saved_soundly(order: Order, gang: list[Process]) -> bool:
    """Those that had finished may have saved before the stop began, which is no evidence."""
    clean = [each for each in gang if each.has_saved and each.exited and not each.exited.code]
    return len(clean) == order.servers and any(map(_was_interrupted, gang))


def _was_interrupted(process: Process) -> bool:
    return process.signalled_s is not None and process.finished_s is None


def leftovers_keep_their_slots(history: History) -> Iterator[str]:
    """As P3 and P9, for what a script starts beside its trainer. Those judge a trainer's own."""
    on_server = grouped(history.processes, lambda process: process.started.server)
    for key, asides in list(history.asides_of.items()):
        for (attempt, server), signs in grouped(asides, lambda a: (a.attempt, a.server)).items():
            first, last = signs[0], max(signs, key=lambda aside: aside.at_s)
            for process in on_server[server]:
                it = process.started
                is_other = (it.key, it.attempt) != (key, attempt)
                if is_other and first.at_s < it.at_s < last.at_s and {*it.slots} & {*last.slots}:
                    yield f"{process} started while {_tell(history, last)} still had a process"
            if last.at_s > history.over_s(key, attempt):
                yield f"{_tell(history, last)} still had a process when it was shown as over"


def _tell(history: History, aside: Aside) -> str:
    job = next((call.job for call in history.calls_of[aside.key] if call.job), aside.key)
    return f"job {job}, attempt {aside.attempt}, on server {aside.server},"
