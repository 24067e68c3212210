"""Hand-made histories of a set of two parts, on the servers 0 and 1."""

from collections.abc import Sequence
from typing import Any

import pytest

from hocket.agent.core.events import AuditedLaunch
from tests.faults.checkers import CHECKERS
from tests.faults.history import History, part_of
from tests.faults.records import Call, Exited, Fault, Order, Record, Seen, Setup, Started, Verdict
from tests.faults.test_sharing_checkers import ENDING


def submitted(**more: Any) -> Call:
    return Call("submit", "key", 1.0, 1.1, order=Order(parts=2, **more), job="1")


def ordered(part: int, at_s: float, attempt: int = 1, standby: bool = False) -> Verdict:
    launch = AuditedLaunch(str(1 + part), attempt, 0, None, False, standby=standby)
    return Verdict(part, at_s, "accept", "boot", 1, 1, (launch,))


def ran(part: int, from_s: float, to_s: float, attempt: int = 1, code: int = 0) -> list[Any]:
    name, key = f"{part}.{attempt}", part_of("key", part)
    started = Started(name, from_s, key, str(1 + part), attempt, 0, part, (part,), (0,))
    return [ordered(part, from_s, attempt), started, Exited(name, to_s, code)]


def ended(part: int, reason: str = "", state: Any = "failed") -> Call:
    seen = Seen(state, reason=reason, servers=(part,))
    return Call("status", part_of("key", part), 100.5, 100.6, job=str(1 + part), seen=seen)


READY = [ordered(part, 2.0, standby=True) for part in (0, 1)]
FIRST = [*READY, *ran(0, 3, 5, code=143), *ran(1, 3, 5, code=143)]
AGAIN = [*(ordered(part, 6.0, 2, True) for part in (0, 1)), *ran(0, 7, 9, 2), *ran(1, 7, 9, 2)]
THIRD = [*ran(0, 11, 12, 3), *ran(1, 11, 12, 3)]
LOSS, FOLLOWED = Fault("power cut", 4.0, 6.0, (1,)), "part 1+1 of its set failed"
CRASH = [submitted(), *READY, *ran(0, 3, 5, code=143), *ran(1, 3, 4, code=1), ENDING]
STOP = AuditedLaunch("2", 1, 0, None, True, standby=True)
WITHDRAWN = [*READY, Verdict(1, 2.5, "accept", "boot", 1, 1, (STOP,))]
DROPPED = [*READY, Verdict(1, 2.5, "accept", "boot", 1, 1, ())]  # as the log withdraws one
PAUSE, NO_LEADER = Fault("pause", 20.0, 21.0, (1,)), Fault("kill", 2.2, 6.0, replicas=(0,))
BEHIND = [*READY, *ran(0, 3, 5), ordered(1, 6.0, 2, True), *ran(1, 7, 9, 2)]
EARLY_LOSS = Fault("power cut", 1.2, 1.5, (1,))
OUTLASTING = [*READY, *ran(0, 3, 8), *ran(1, 3, 5, code=1), *ran(1, 7, 9, 2)]
APART = submitted(restarts=1, fail_apart=True)

CASES: list[tuple[str, str, Sequence[Record | Verdict]]] = [
    ("P20", "", [submitted(), *FIRST]),
    ("P20", "", [submitted(), *READY, ordered(1, 2.5, 2, True), *ran(0, 3, 5), *ran(1, 3, 5, 2)]),
    ("P20", "job 2 of its set never did", [submitted(), *READY, *ran(0, 3, 5), *ran(1, 4, 5, 2)]),
    ("P20", "0 of the servers of job 2", [submitted(), READY[0], *ran(0, 3, 5), *ran(1, 4, 5)]),
    ("P20", "job 2 of its set never did", [submitted(), *READY, *ran(0, 3, 5)]),
    ("P20", "", [submitted(), *READY, *ran(0, 3, 5), LOSS]),
    ("P20", "", [submitted(restarts=1), *FIRST, LOSS, *AGAIN]),
    ("P20", "0 of the servers of job 1", [submitted(restarts=1), *FIRST, LOSS, *ran(1, 7, 9, 2)]),
    ("P20", "of job 1 still ran", [submitted(), *READY, *ran(0, 3, 8), *ran(1, 3, 5), *AGAIN]),
    ("P20", "", [submitted(), *WITHDRAWN, *AGAIN]),
    ("P20", "0 of the servers of job 2", [submitted(), *WITHDRAWN, *ran(0, 7, 9, 2)]),
    ("P20", "", [submitted(), *DROPPED, *AGAIN]),
    ("P20", "0 of the servers of job 2", [submitted(), *DROPPED, *ran(0, 7, 9, 2), PAUSE]),
    ("P20", "job 2 of its set never did", [APART, *BEHIND, PAUSE]),
    ("P20", "of job 1 still ran", [submitted(), *OUTLASTING, ended(0, state="succeeded")]),
    ("P2", "", [submitted(), *DROPPED, NO_LEADER, *AGAIN]),
    ("P2", "job 2, attempt 2, ran", [submitted(fail_apart=True), *BEHIND, NO_LEADER]),
    ("P2", "job 1, attempt 3, ran", [submitted(restarts=1), EARLY_LOSS, *FIRST, *AGAIN, *THIRD]),
    ("P2", "", [submitted(restarts=1), LOSS, *FIRST, *AGAIN, *THIRD]),
    ("P20", "", [APART, *FIRST, LOSS, *ran(1, 7, 9, 2)]),
    ("P20", "job 1 ran again", [APART, *FIRST, LOSS, *AGAIN]),
    ("P2", "job 1, attempt 2, ran", [submitted(), *FIRST, LOSS, *AGAIN]),
    ("P2", "job 2, attempt 2, ran", [submitted(), *FIRST, *AGAIN]),
    ("P1", "", [*CRASH, ended(0, FOLLOWED), ended(1)]),
    ("P1", "job 1 failed on", [*CRASH, ended(0), ended(1)]),
    ("P1", "job 1 failed on", [*CRASH, ended(0, FOLLOWED), ended(1, state="succeeded")]),
    (
        "P1",
        "job 1 failed on",
        [submitted(fail_apart=True), *CRASH[1:], ended(0, FOLLOWED), ended(1)],
    ),
    ("loans", "", [*CRASH, ended(0, FOLLOWED), ended(1)]),
    ("loans", "of job 1", [submitted(fail_apart=True), *CRASH[1:], ended(0), ended(1)]),
]


@pytest.mark.parametrize(("checker", "words", "records"), CASES)
def test_a_history_is_judged(checker: str, words: str, records: Sequence[Record]) -> None:
    said = "\n".join(CHECKERS[checker](History([Setup((0, 0)), *records])))
    assert words in said if words else not said
