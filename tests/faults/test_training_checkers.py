"""Hand-made histories of scripts around trainers, with their stops, time limits and leftovers."""

from collections.abc import Sequence
from typing import Any

import pytest
from msgspec.structs import replace

from hocket.agent.core.events import AuditedLaunch
from hocket.model.api import JobState, JobStop, StopOutcome
from tests.faults.checkers import CHECKERS
from tests.faults.history import History
from tests.faults.records import (
    Aside,
    Call,
    Exited,
    Fault,
    Finished,
    Lingered,
    Looped,
    Order,
    Record,
    Saved,
    Seen,
    Setup,
    Signalled,
    Started,
    Training,
    Unparked,
    Verdict,
    Window,
)

Line = Record | Verdict


def submit(srun: bool = False, stoppable: bool = True, **training: Any) -> Call:
    order = Order(servers=2, srun=srun, stoppable=stoppable, training=Training("end", **training))
    return Call("submit", "k", 1.0, 1.1, order=order, job="1")


def shown(at_s: float, state: JobState, **more: Any) -> Call:
    return Call("status", "k", at_s, at_s + 0.01, job="1", seen=Seen(state, **more))


def stop(outcome: StopOutcome) -> Call:
    return shown(20.0, "queued", stops=(JobStop(1, 1, 0.0, "requeued", outcome, took_s=1.0),))


def aside(what: Any, at_s: float, server: int = 0) -> Aside:
    return Aside(what, at_s, "k", 1, server, (0,))


def left(process: str, at_s: float, why: type[Signalled | Finished] = Signalled) -> list[Line]:
    return [why(process, at_s), Saved(process, at_s + 1), Exited(process, at_s + 1, 0)]


LAUNCH = AuditedLaunch("1", 1, 1, None, False)
ORDERED = Verdict(0, 1.5, "accept", "boot", 1, 1, (LAUNCH,))
TOLD_TO_SAVE = replace(ORDERED, at_s=4.0, position=2, launches=(replace(LAUNCH, save=True),))
FIRST = Started("a", 2.0, "k", "1", 1, 0, 0, (0, 1), (0,))
BEGUN: list[Line] = [ORDERED, FIRST, replace(FIRST, process="b", rank=1, server=1)]
AGAIN = replace(FIRST, process="c", at_s=30.0, attempt=2)
NEXT_JOB = Started("d", 12.0, "other", "2", 1, 0, 0, (0,), (0,))
TRAINED = [*BEGUN, *left("a", 5.0, Finished), *left("b", 5.0, Finished)]
HALF_TRAINED = [*BEGUN, *left("a", 5.0, Finished), *left("b", 5.0)]
SAVED_EARLY = [*BEGUN, *left("a", 5.0), *left("b", 5.0)]
SAVED_AT_LIMIT = [*BEGUN, *left("a", 10.0), *left("b", 10.0)]
PUBLISHED = [aside("published", 8.0), aside("published", 8.0, server=1)]
EVALUATED = [aside("evaluated", 7.0), aside("evaluated", 7.0, server=1)]
KEPT = [aside("kept", 7.0), aside("kept", 7.0, server=1)]
PLAIN, SCRIPT = submit(), submit(srun=True, wrapper=";")
LIMITED, RENEWING = submit(limit_s=8.0), submit(limit_s=8.0, requeues=True)
REQUEUE = Call("requeue", "k", 4.0, 4.1)
ENDING = Window("ending", 100.0, 101.0)
SUCCEEDED, FAILED = shown(100.5, "succeeded"), shown(100.5, "failed", servers=(0, 1))
OUT_OF_TIME = shown(100.5, "failed", reason="it reached its time limit")
MONITORED = [aside("monitored", 2.0), aside("monitored", 13.0)]
DECLINING = [submit(parks=True, declines="objection"), *BEGUN, REQUEUE]
PARKED = [Looped("a", 4.0, 1), Unparked("a", 40.0, since_s=4.5)]

# The checker, some words of what it must say (or none, if it must say nothing), and the history.
CASES: list[tuple[str, str, list[Line]]] = [
    ("successes", "", [PLAIN, *TRAINED, *PUBLISHED, SUCCEEDED]),
    ("successes", "", [SCRIPT, *TRAINED, *EVALUATED, PUBLISHED[0], SUCCEEDED]),
    ("successes", "half trained", [PLAIN, *HALF_TRAINED, *PUBLISHED, SUCCEEDED]),
    ("successes", "published 1 times of 2", [PLAIN, *TRAINED, PUBLISHED[0], SUCCEEDED]),
    ("successes", "evaluated 0 times", [SCRIPT, *TRAINED, PUBLISHED[0], SUCCEEDED]),
    ("publishing", "", [PLAIN, *HALF_TRAINED, PUBLISHED[0], *MONITORED]),
    ("publishing", "server 1, published half", [PLAIN, *HALF_TRAINED, *PUBLISHED]),
    ("publishing", "evaluated half", [SCRIPT, *HALF_TRAINED, EVALUATED[0]]),
    ("publishing", "published half", [PLAIN, *TRAINED, aside("published", 4.0)]),
    ("kept saves", "", [submit(keeps=True), *SAVED_EARLY, *KEPT, stop("saved")]),
    ("kept saves", "not kept", [submit(keeps=True), *SAVED_EARLY, KEPT[0], stop("saved")]),
    ("kept saves", "not kept", [submit(keeps=True), *SAVED_AT_LIMIT, *KEPT, stop("saved")]),
    ("kept saves", "as succeeded", [submit(keeps=True), *TRAINED, KEPT[1], SUCCEEDED]),
    ("saves", "", [PLAIN, *HALF_TRAINED, stop("saved")]),
    ("saves", "did not save", [PLAIN, *BEGUN, *left("a", 5.0), stop("saved")]),
    ("declines", "", [*DECLINING, *PARKED, stop("declined"), ENDING, SUCCEEDED]),
    ("declines", "is shown as saved", [*DECLINING, stop("saved")]),
    ("declines", "did not succeed", [*DECLINING, stop("declined"), ENDING]),
    ("declines", "was started", [*DECLINING, AGAIN]),
    ("declines", "was signalled", [*DECLINING, Signalled("a", 5.0)]),
    ("declines", "stayed parked", [*DECLINING, Unparked("a", 50.0, since_s=4.5)]),
    ("declines", "stayed parked", [submit(parks=True), *BEGUN, Unparked("a", 50.0, since_s=4.5)]),
    ("P12", "", [*DECLINING, *PARKED, Looped("a", 41.0, 1)]),
    ("P12", "stood still", [*DECLINING, *PARKED, Looped("a", 45.0, 1)]),
    ("sound saves", "", [PLAIN, *BEGUN, *left("a", 5.0), stop("killed")]),
    ("sound saves", "", [PLAIN, *TRAINED, stop("failed")]),
    ("sound saves", "shown as failed", [PLAIN, *HALF_TRAINED, stop("failed")]),
    ("sound saves", "shown as killed", [PLAIN, *SAVED_EARLY, stop("killed")]),
    ("sound saves", "", [LIMITED, *SAVED_AT_LIMIT, OUT_OF_TIME]),
    ("sound saves", "to go on", [RENEWING, *SAVED_AT_LIMIT, OUT_OF_TIME]),
    ("sound saves", "to go on", [PLAIN, REQUEUE, *SAVED_EARLY, FAILED]),
    ("sound saves", "", [RENEWING, *SAVED_AT_LIMIT, Fault("shutdown", 9.0, 50.0, (1,)), FAILED]),
    (
        "sound saves",
        "to go on",
        [RENEWING, *SAVED_AT_LIMIT, Fault("shutdown", 10.5, 50.0, (1,)), FAILED],
    ),
    ("limits", "", [LIMITED, *SAVED_AT_LIMIT, OUT_OF_TIME]),
    ("limits", "", [LIMITED, *TRAINED, OUT_OF_TIME]),
    ("limits", "had not reached", [LIMITED, *SAVED_EARLY, OUT_OF_TIME]),
    ("limits", "lived for", [LIMITED, *BEGUN, *left("a", 27.0)]),
    ("limits", "lived for", [submit(stoppable=False, limit_s=8.0), *BEGUN, Lingered("a", 18.0)]),
    ("leftovers", "", [PLAIN, *TRAINED, *MONITORED, replace(NEXT_JOB, slots=(1,)), SUCCEEDED]),
    ("leftovers", "started while", [PLAIN, *TRAINED, *MONITORED, NEXT_JOB]),
    ("leftovers", "shown as over", [PLAIN, *TRAINED, *MONITORED, shown(9.0, "succeeded")]),
    ("P1", "", [LIMITED, *SAVED_AT_LIMIT, ENDING, OUT_OF_TIME]),
    ("P1", "none was lost", [LIMITED, *SAVED_EARLY, ENDING, OUT_OF_TIME]),
    ("P2", "", [RENEWING, *SAVED_AT_LIMIT, AGAIN]),
    ("P2", "", [PLAIN, REQUEUE, *SAVED_EARLY, AGAIN]),
    ("P2", "allowed 1", [RENEWING, *SAVED_EARLY, AGAIN]),
    ("P2", "allowed 1", [LIMITED, *SAVED_AT_LIMIT, AGAIN]),
    ("P2", "allowed 1", [PLAIN, replace(REQUEUE, outcome="refused"), *SAVED_EARLY, AGAIN]),
    ("P13", "", [LIMITED, TOLD_TO_SAVE, *SAVED_AT_LIMIT, OUT_OF_TIME]),
    ("P13", "have failed", [LIMITED, TOLD_TO_SAVE, *SAVED_EARLY, OUT_OF_TIME]),
]


@pytest.mark.parametrize(("checker", "words", "records"), CASES)
def test_a_history_is_judged(checker: str, words: str, records: Sequence[Line]) -> None:
    said = "\n".join(CHECKERS[checker](History([Setup((0, 0)), *records])))
    assert words in said if words else not said
