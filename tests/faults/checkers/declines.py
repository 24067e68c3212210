"""A job that declines its stops trains on unharmed, whatever fails meanwhile."""

from collections.abc import Iterator

from hocket.model.messages import PROPOSAL_SLACK_S
from tests.faults.checkers.deadlines import STALL_S
from tests.faults.history import History
from tests.faults.records import SAVE_LIMIT_S

LONGEST_PARKED_S = SAVE_LIMIT_S + PROPOSAL_SLACK_S + STALL_S


def declined_stops_harm_nothing(history: History) -> Iterator[str]:
    """No schedule cancels such a job, or destroys one of its servers."""
    for key, _, training in history.trainings():
        yield from _parked_too_long(history, key)
        if not training.declines:
            continue
        job = history.acknowledged[key].job
        for number, outcome in sorted(stops_shown(history, key).items()):
            if outcome != "declined":
                yield f"stop {number} of job {job} had to be declined, and is shown as {outcome}"
        end = history.end_of(key)
        if history.windows("ending") and not (end and end.state == "succeeded"):
            yield f"job {job} declined its stops, and did not succeed"
        for process in history.processes_of[key]:
            if process.started.attempt > min(p.started.attempt for p in history.processes_of[key]):
                yield f"{process} was started, though the job had to train on"
            if process.signalled_s is not None:
                yield f"{process} was signalled for a stop that had to be declined"


def _parked_too_long(history: History, key: str) -> Iterator[str]:
    """Of any training, since `plans.stalls` leaves out the time that any was parked."""
    asked_s = [call.answered_s for call in history.calls_of[key] if call.verb == "requeue"]
    for process in history.processes_of[key]:
        for from_s, to_s in process.parked:
            since_s = max([from_s, *(at_s for at_s in asked_s if at_s < to_s - STALL_S)])
            if to_s - since_s > LONGEST_PARKED_S:
                yield f"{process} stayed parked for {to_s - from_s:.1f} s"


def stops_shown(history: History, key: str) -> dict[int, str]:
    """The outcomes, by the stops' numbers."""
    stops = (stop for call in history.calls_of[key] if call.seen for stop in call.seen.stops)
    return {stop.number: stop.outcome for stop in stops if stop.took_s is not None}
