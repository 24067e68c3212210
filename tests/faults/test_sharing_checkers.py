"""Hand-made histories of arrays, dependencies, holds, pools, fair share and steps."""

import zlib
from collections.abc import Sequence
from typing import Any

import pytest
from msgspec.structs import replace

from hocket.agent.core.events import AuditedLaunch
from hocket.model.api import JobState
from tests.faults.checkers import CHECKERS
from tests.faults.history import History
from tests.faults.records import (
    Call,
    Charged,
    Exec,
    Exited,
    Fault,
    Fenced,
    Looped,
    Order,
    Record,
    Seen,
    Setting,
    Setup,
    Started,
    Stepped,
    Verb,
    Verdict,
    Window,
)
from tests.faults.step_probe import EVERY, code_of, input_of

ENDING = Window("ending", 100.0, 101.0)


def submit(job: str, **order: Any) -> Call:
    return Call("submit", job, 1.0, 1.1, order=Order(**order), job=job)


def cpu_job(key, cores, from_s, to_s):
    started, *rest = ran(key, from_s, to_s)
    return [submit(key, cores=cores), replace(started, slots=()), *rest]


def ran(job: str, from_s: float, to_s: float, code: int = 0, server: int = 0) -> list[Record]:
    return [Started(job, from_s, job, job, 1, 0, server, (server,), (0,)), Exited(job, to_s, code)]


def shown(job: str, at_s: float, state: JobState, **more: Any) -> Call:
    return Call("status", job, at_s, at_s + 0.01, job=job, seen=Seen(state, **more))


def asked(verb: Verb, at_s: float, **more: Any) -> Call:
    return Call(verb, "1", at_s, at_s + 0.01, **more)


def sign(at_s: float, what: Any) -> Stepped:
    return Stepped("step", at_s, what, "1", 1, 0, (0,))


def charged(used_s: float, **more: Any) -> Charged:
    return Charged("default", 102.0, 102.1, used_s, usage_s=used_s, booked_s=used_s, **more)


def long_job(used_s: float) -> list[Record]:
    end = shown("1", 520.0, "succeeded", attempt=1, accelerator_s=used_s)
    return [submit("1"), *ran("1", 2, 500), end, charged(used_s)]


def costing(used_s: float, at_s: float = 6.0, **more: Any) -> list[Record]:
    """A job of 3 s, on whose charge all the books agree."""
    end = shown("1", at_s, "succeeded", accelerator_s=used_s, **more)
    return [*JOB, end, ENDING, charged(used_s)]


def taken(data: bytes) -> tuple[int, int]:
    return len(data), zlib.crc32(data)


RESERVED = Setting("reserved", 0, 1, 0.1, 0.2)
JOB = [submit("1"), *ran("1", 2, 5)]
PARENT = [*JOB, shown("1", 6, "succeeded", accelerator_s=4.0)]
NOT_OK = [*PARENT, submit("2", after=(("afternotok", "1"),))]
OK = [*PARENT, submit("2", after=(("afterok", "1"),))]
GIVEN_UP = shown("2", 100.5, "cancelled", cancelled=True)
ARRAY = [submit("1", elements=2, at_once=1), *ran("1_0", 2, 3), shown("1_0", 3.5, "succeeded")]
ENDED_ARRAY = [*ARRAY, *ran("1_1", 4, 5, code=1), shown("1_1", 6, "failed")]
ONE_EACH = {"succeeded": 1, "failed": 1}
HOLD, RELEASE = asked("hold", 1.2), asked("release", 1.5)
RESTORED = [submit("1", elements=2), replace(ran("1_0", 2, 3)[0], attempt=2 * 10**12)]
SHORT, UPDATE = submit("1", time_limit_s=4.0), asked("update", 1.2, time_limit_s=9.0)
SENT = input_of("step")
STEP = Exec("step", "1", 2.5, 4.0, "ended", code_of("step"), taken(SENT), taken(SENT[::EVERY]))
SIGNS = [sign(2.6, "started"), sign(3.9, "exited")]
CHARGED, OF_CORES = charged(4.0), charged(6.0, of_cores=True)
CPU_DONE = shown("2", 5.5, "succeeded", attempt=1, core_s=6.0)
OUTAGE = Fault("kill", 2.5, 4.5, replicas=(0, 1, 2))
CUT, FENCE = Fault("partition", 3.5, 6.0, servers=(0,)), Fenced(0, 5.5)
OLD_DISK = Fault("old disk", 4.0, 6.0, servers=(0,))
LATE_OLD_DISK = [Fault(kind, 500.0, 515.0, servers=(0,)) for kind in ("power cut", "old disk")]
CLOCK_STEP = Fault("clock step", 3.0, 6.0, replicas=(0, 1))
ORDERED = Verdict(0, 1.9, "accept", "boot", 1, 1, (AuditedLaunch("1", 1, 1, None, False),))
BACK = Verdict(0, 9.0, "accept", "next boot", 1, 2, (AuditedLaunch("2", 1, 1, None, False),))
RETURNED = [ORDERED, CUT, FENCE, BACK]
BOOKS = [Charged("default", at_s, at_s, at_s, booked_s=9.0) for at_s in (9.0, 10.0)]
REBOOT = Fault("power cut", 4.0, 6.0, servers=(0,))

# The checker, what it must say, and the history. With no words it must say nothing.
CASES: list[tuple[str, str, Sequence[Record]]] = [
    ("shares", "", [*costing(4.0)[:-1], ORDERED, FENCE, charged(4.5, late_s=0.5)]),
    ("shares", "", [*costing(0.5)[:-1], *RETURNED, charged(2.5, late_s=2.0)]),
    ("shares", "later charged 0.0", [*costing(0.5), *RETURNED]),
    ("shares", "later charged 4.0", [*costing(0.5)[:-1], *RETURNED, charged(4.5, late_s=4.0)]),
    ("shares", "", [*costing(0.5), *RETURNED, Fault("empty disk", 7.0, 8.0, servers=(0,))]),
    ("shares", "1 was charged 0.5", [*costing(0.5, is_measured=True), CUT, FENCE]),
    ("shares", "1 was charged 0.5", [*costing(0.5, is_measured=True), OUTAGE, REBOOT, FENCE]),
    ("shares", "was charged 4.5", [*costing(4.0)[:-1], FENCE, charged(4.5)]),
    ("shares", "later charged", [*costing(4.0)[:-1], charged(4.5, late_s=0.5)]),
    ("shares", "later charged", [*costing(4.0)[:-1], FENCE, charged(44.0, late_s=40.0)]),
    ("P2", "", [*RESTORED, RELEASE]),
    ("P2", "its user allowed 1", RESTORED),
    ("P2", "its user allowed 1", [*RESTORED, replace(RELEASE, key="1_1")]),
    ("P15", "", [*OK, *ran("2", 5.5, 7)]),
    ("P15", "before job 1 had ended", [*OK, *ran("2", 4, 7)]),
    ("P15", "before job 1 had ended", [*OK, *ran("2", 5.5, 7), shown("1", 5.6, "running")]),
    ("P15", "afternotok:1 was not met", [*NOT_OK, *ran("2", 7, 8)]),
    ("P9", "", [*NOT_OK, GIVEN_UP]),
    ("P9", "before anyone had asked", [*OK, GIVEN_UP]),
    ("P9", "before anyone had asked", [*NOT_OK, shown("2", 3, "cancelled", cancelled=True)]),
    ("P1", "nobody asked", [*OK, GIVEN_UP, ENDING]),
    ("P1", "1_1 is said to have succeeded", [*ARRAY, shown("1_1", 100.5, "succeeded"), ENDING]),
    ("P2", "2 times", [*ARRAY, Started("again", 4, "1_0", "1_0", 1, 0, 0, (0,), (0,))]),
    ("P15", "", [*ENDED_ARRAY, shown("1", 7, "failed", elements=ONE_EACH)]),
    ("P15", "over its limit", [*ARRAY, *ran("1_1", 2.5, 4)]),
    ("P15", "ended as succeeded", [*ENDED_ARRAY, shown("1", 7, "succeeded", elements=ONE_EACH)]),
    ("P15", "before its last", [*ENDED_ARRAY, shown("1", 4.5, "failed", elements=ONE_EACH)]),
    ("P15", "has 2 elements", [*ARRAY, shown("1", 4, "running", elements={"running": 1})]),
    ("P15", "while it was held", [*ENDED_ARRAY, HOLD, shown("1_1", 1.5, "held", attempt=0)]),
    ("P15", "", [*JOB, HOLD, RELEASE]),
    ("P15", "", [*JOB, replace(HOLD, outcome="unknown")]),
    ("P15", "while it was held", [*JOB, HOLD]),
    ("P15", "while it was held", [*JOB, asked("hold", 3.0)]),
    ("P15", "while it was held", [*JOB, asked("hold", 1.8), RELEASE]),
    ("P15", "while it was held", [submit("1", hold=True), *ran("1", 2, 5)]),
    ("P15", "after a confirmed hold", [submit("1"), HOLD, shown("1", 2, "queued")]),
    ("P15", "nothing held it", [submit("1"), shown("1", 2, "held")]),
    (
        "P15",
        "nothing held it",
        [submit("1"), HOLD, RELEASE, shown("1", 2, "held", holds=("user",))],
    ),
    (
        "P15",
        "nothing held it",
        [submit("1"), submit("1_0"), HOLD, RELEASE, shown("1_0", 2, "held", holds=("user",))],
    ),
    ("P15", "", [SHORT, UPDATE, shown("1", 9, "succeeded", time_limit_s=9.0)]),
    ("P15", "a limit of 4.0", [SHORT, UPDATE, shown("1", 2, "queued", time_limit_s=4.0)]),
    ("P15", "old time limit", [SHORT, UPDATE, shown("1", 9, "failed", reason="its time limit")]),
    ("P15", "beyond its", [SHORT, replace(UPDATE, outcome="refused"), shown("1", 9, "succeeded")]),
    ("reservations", "", [RESERVED, submit("1", reservation="paper"), *ran("1", 2, 5)]),
    ("reservations", "a strange", [RESERVED, *JOB]),
    (
        "reservations",
        "outside",
        [RESERVED, submit("1", reservation="paper"), *ran("1", 2, 5, 0, 1)],
    ),
    ("P16", "", [submit("1", pool="narrow", exclude=(0,)), *ran("1", 2, 5, server=1)]),
    ("sizes", "", [submit("1", servers=2, least_servers=1), *ran("1", 2, 5)]),
    ("sizes", "did not ask for", [submit("1", servers=3, least_servers=2), *ran("1", 2, 5)]),
    ("P16", "outside its pool", [submit("1"), *ran("1", 2, 5, server=1)]),
    ("P16", "that it excludes", [submit("1", exclude=(0,)), *ran("1", 2, 5)]),
    ("cores", "", [*cpu_job("1", 2, 2, 5), *cpu_job("2", 2, 3, 4), *cpu_job("3", 4, 6, 7)]),
    ("cores", "to 6 cores", [*cpu_job("1", 2, 2, 5), *cpu_job("2", 4, 3, 4)]),
    ("cores", "given a slot", [submit("1", cores=1), *ran("1", 2, 5)]),
    ("P11", "", [Window("tolerable", 0.5, 30.0), submit("1"), *ran("1", 2, 5)]),
    ("P11", "with a quorum", [Window("tolerable", 0.5, 30.0), *cpu_job("1", 2, 2, 5)]),
    ("shares", "", [*PARENT, ENDING, CHARGED]),
    ("shares", "", [*PARENT, *cpu_job("2", 2, 2, 5), CPU_DONE, ENDING, CHARGED, OF_CORES]),
    ("shares", "was charged 6", [*cpu_job("2", 4, 2, 5), CPU_DONE, ENDING, OF_CORES]),
    ("shares", "was charged 6", [*PARENT, ENDING, CHARGED, OF_CORES]),
    ("shares", "was charged 1", [*costing(1.0), OUTAGE]),
    ("shares", "was charged 1.8", [*costing(1.8), OUTAGE, REBOOT]),
    ("shares", "", [*costing(2.0), OUTAGE, REBOOT]),
    ("shares", "", [*costing(0.0), REBOOT, OLD_DISK]),
    ("shares", "was charged 0.0", [*costing(0.0), REBOOT, replace(OLD_DISK, kind="hung disk")]),
    ("shares", "", [*long_job(449.0), *LATE_OLD_DISK]),
    ("shares", "was charged 440", [*long_job(440.0), *LATE_OLD_DISK]),
    ("shares", "was charged 440", [*long_job(440.0), CUT, LATE_OLD_DISK[0], Fenced(0, 510.0)]),
    ("shares", "less usage than is booked", [CHARGED, replace(CHARGED, booked_s=4.5)]),
    ("shares", "was charged 99", [*costing(99.0), ORDERED, REBOOT, CLOCK_STEP]),
    ("shares", "", [*costing(99.0), ORDERED, REBOOT, CLOCK_STEP, OUTAGE]),
    ("shares", "was charged 2.8", [*costing(2.8), OLD_DISK]),
    ("shares", "was charged 2.8", [*costing(2.8), CUT]),
    ("shares", "", [*costing(0.5), CUT, FENCE]),
    ("shares", "was charged 0.3", [*costing(0.3), CUT, FENCE]),
    ("shares", "", [*costing(0.5), OUTAGE, REBOOT, FENCE]),
    ("shares", "was charged 0.5", [*costing(0.5), replace(OUTAGE, began_s=3.9), REBOOT, FENCE]),
    ("shares", "", [*costing(9.0, at_s=60.0), ORDERED, OUTAGE]),
    ("shares", "1 was charged 9.3", [*costing(9.3, at_s=60.0), ORDERED, OUTAGE]),
    ("shares", "2 was charged 6", [*cpu_job("2", 1, 2, 5), CPU_DONE, ENDING, OF_CORES]),
    (
        "shares",
        "was charged 6.2",
        [*cpu_job("2", 2, 2, 5), CPU_DONE, ENDING, charged(6.2, of_cores=True)],
    ),
    ("shares", "as off", [replace(CHARGED, on=False)]),
    ("shares", "", [Charged("default", 9.0, 9.1, 5.0), CHARGED]),
    ("shares", "booked usage fell", [*BOOKS, CHARGED]),
    ("shares", "below its books", [*BOOKS, replace(CHARGED, booked_s=9.0)]),
    ("shares", "never booked", [*PARENT, ENDING, replace(CHARGED, booked_s=3.0)]),
    ("shares", "still charged", [*PARENT, ENDING, replace(CHARGED, held=1)]),
    ("shares", "was charged 6", costing(6.0)),
    ("shares", "was charged 2", costing(2.0)),
    ("shares", "", costing(3.2, at_s=60.0, lasted_s=3.2)),
    ("shares", "1 was charged 3.4", costing(3.4, at_s=60.0, lasted_s=3.2)),
    ("shares", "default was charged 4.2", [*PARENT, ENDING, charged(4.2)]),
    ("shares", "default was charged 3.8", [*PARENT, ENDING, charged(3.8)]),
    ("shares", "4.2 s in `usage`", [*PARENT, ENDING, replace(CHARGED, usage_s=4.2)]),
    ("steps", "", [*PARENT, STEP, *SIGNS, sign(5.5, "lingered")]),
    ("steps", "started 2 times", [*JOB, *SIGNS, sign(3.0, "started")]),
    ("steps", "shown as over", [*PARENT, *SIGNS, sign(6.5, "lingered")]),
    ("steps", "shown as over", [*JOB, *SIGNS, shown("1", 3, "running", attempt=2)]),
    ("steps", "on its slot", [*JOB, *SIGNS, *ran("2", 3, 4)]),
    ("steps", "was refused", [*JOB, *SIGNS, replace(STEP, outcome="refused")]),
    ("steps", "told to end", [*ran("1", 2, 2.4, code=143), STEP, *SIGNS]),
    ("steps", "which it did not", [*JOB, *SIGNS, replace(STEP, code=code_of("step") + 1)]),
    ("steps", "which it did not", [*JOB, STEP]),
    ("steps", "ran on", [*JOB, *SIGNS, Exec("step", "1", 2.5, 3.0, "lost"), Looped("1", 4.0, 1)]),
    ("steps", "not the ones", [*JOB, *SIGNS, replace(STEP, stdout=taken(SENT[1:]))]),
    ("steps", "with only", [*JOB, *SIGNS, replace(STEP, stdout=taken(SENT[:-1]))]),
]


@pytest.mark.parametrize(("checker", "words", "records"), CASES)
def test_a_history_is_judged(checker: str, words: str, records: Sequence[Record]) -> None:
    history = History([Setup((0, 0), pool_of=(None, "narrow")), *records])
    said = "\n".join(CHECKERS[checker](history))
    assert words in said if words else not said
