"""Every checker passes a good history, and fails on hand-made bad ones."""

from collections.abc import Sequence
from typing import Any

import pytest
from msgspec.structs import replace

from hocket.agent.core.events import AuditedLaunch
from hocket.agent.core.state import HANDED_BACK
from hocket.model.api import JobState, JobStop, StopOutcome
from hocket.model.job import Profile
from hocket.model.plan import Turns
from tests.faults.checkers import CHECKERS, judge
from tests.faults.history import History
from tests.faults.records import (
    Call,
    Census,
    Challenge,
    Episode,
    Exited,
    Fault,
    Heard,
    Lingered,
    Looped,
    Order,
    Record,
    Saved,
    Seen,
    Setting,
    Setup,
    Signalled,
    Started,
    SwitchedOff,
    Verdict,
    Window,
)
from tests.faults.test_set_checkers import CASES as SET_CASES
from tests.faults.test_sharing_checkers import CASES
from tests.faults.test_training_checkers import CASES as TRAINING_CASES

Line = Record | Verdict

TURNS = Turns(200.0, 50.0, 10.0)


def shown(at_s: float, state: JobState, **more: Any) -> Call:
    return Call("status", "k", at_s, at_s + 0.01, job="1", seen=Seen(state, servers=(0, 2), **more))


def shown_stop(outcome: StopOutcome, attempt: int = 1) -> Call:
    stop = JobStop(attempt, attempt, 0.0, "job 2 has a higher priority", outcome, took_s=1.0)
    return shown(3.5 + 2 * attempt, "queued", stops=(stop,))


def accept(at_s: float, epoch: int = 2, version: int = 1, server: int = 0, **more: Any) -> Verdict:
    launch = replace(AuditedLaunch("1", 1, version, TURNS, False), **more)
    return Verdict(server, at_s, "accept", "boot", epoch, int(at_s * 10), (launch,))


def loop(at_s: float, version: int = 1, process: str = "a") -> Looped:
    return Looped(process, at_s, version, TURNS, turn_ms=1050.0)


def view(at_s: float, position: int) -> Call:
    return Call("cluster", "", at_s, at_s + 0.01, replica=0, position=position)


# A gang of two is submitted at 1 s, runs from 2 s to 5 s, and is asked for at the end.
SUBMIT = Call("submit", "k", 1.0, 1.1, order=Order(3.0, servers=2), job="1")
FIRST = Started("a", 2.0, "k", "1", 1, 0, 0, (0, 2), (0,))
SECOND = replace(FIRST, process="b", rank=1, server=2)
EXIT = Exited("a", 5.0, 0)
RELEASE = Call("release", "k", 5.5, 5.6)
RELEASED = replace(FIRST, process="c", at_s=6.0, attempt=2 * 10**12)
RELEASED_AGAIN = replace(FIRST, process="d", at_s=7.0, attempt=3 * 10**12)
RUNNING = shown(3.0, "running", version=1, turns=TURNS)
END = shown(100.5, "succeeded")
GOOD: list[Line] = [
    Setup(rack_of=(0, 0, 1, 1, 2, 2, 3, 3)),
    Episode("harmless", 0.1, 0.5, 0.6),
    *(SUBMIT, accept(1.9), accept(1.9, server=2), FIRST, SECOND),
    *(loop(2.5), loop(2.5, process="b"), RUNNING, loop(4.5), EXIT, Exited("b", 5.0, 0)),
    *(Window("ending", 100.0, 101.0), END),
]

CANCEL = replace(shown(3.5, "stopping", cancelled=True), verb="cancel")
FAILED = shown(100.5, "failed")
OTHER = replace(FIRST, process="c", key="other", job="2", at_s=6.0)
RESTARTABLE = replace(SUBMIT, order=Order(3.0, servers=2, restarts=1))
WATCHED = replace(SUBMIT, order=Order(3.0, servers=2, restarts=1, restart_if_hung=True))
STOPPABLE = replace(SUBMIT, order=Order(3.0, servers=2, stoppable=True))
BORROWS, WARNED = replace(SUBMIT, order=Order(3.0, servers=2, borrow=True)), Exited("a", 5.0, 143)
STRANDED = Call("submit", "owner", 6.1, 6.2, order=Order(exclude=(1,)), job="2")
STOPS, SIGNALLED = Window("stops", 4.0, 9.0), Signalled("a", 4.6)
SAVE = accept(4.5, stop=True, save=True)
UNCONFIRMED: list[Line] = [STOPPABLE, shown_stop("unconfirmed")]
LATE_SAVE, STILL_THERE = replace(SAVE, at_s=5.001), Census("1", 1, frozenset([FIRST.pid]))
GONE = replace(STILL_THERE, pids=frozenset([FIRST.pid + 1]))
MOVE, KILLED = Setting("drained", 0, 1, 4.1, 4.2), Fault("kill job", 4.4, 4.5, servers=(2,))
AGAIN = replace(FIRST, process="c", attempt=2, at_s=6.0)
UNSAVING = replace(SUBMIT, order=Order(3.0, servers=2, stoppable=True, save_fault="crash"))
STOPPED_AGAIN: list[Line] = [AGAIN, Signalled("c", 7.0), shown_stop("failed", attempt=2)]
PLACED_ANEW = [
    replace(FIRST, process="c", at_s=6.0, rank=1, servers=(4, 0)),
    *(loop(9.0, process="c"), Exited("c", 9.1, 0)),
]
DROPPED = replace(accept(5.5), launches=())
IN_ONE_RACK = replace(FIRST, servers=(0, 1))
RESTORE = Fault("old disk", 3.0, 9.0, replicas=(0, 1, 2), detail="a restore")
BEGUN_RESTORE = IN_ONE_RACK, accept(0.4), replace(RESTORE, began_s=0.5)
SLOW_RESTORE = *BEGUN_RESTORE, accept(4.5, epoch=2 * 10**9, version=2)
BEGUN_AGAIN = *BEGUN_RESTORE, accept(-20.0, 2 * 10**9), accept(1.5, 2 * 10**9)
NOT_FOUND = Call("status", "k", 2.0, 2.1, "refused", "not_found")
ANNOUNCING = Setup((0, 0, 1, 1, 2, 2, 3, 3), announces=True)
FENCING = Setup((0, 0, 1, 1, 2, 2, 3, 3), fencing=True)
OFF = SwitchedOff(0, 19.0, silent_s=12.0)
CUT_OFF = Fault("partition", 2.5, 20.0, servers=(0,))
OTHER_CUT_OFF = replace(CUT_OFF, servers=(1,))
SHIM_PAUSED = Fault("pause job", 2.0, 4.8, servers=(0,), detail="shim", key="k")
JOB_PAUSED = replace(CUT_OFF, kind="pause job")
POWER_CUT = Fault("power cut", 0.2, 4.0, servers=(2,))
LAST_CUT = Fault("power cut", 4.7, 5.5, servers=(0,))
RESUMES = replace(SUBMIT, order=Order(3.0, servers=2, stoppable=True, names_checkpoint=True))
AGENT_KILLED = Fault("kill", 1.5, 2.5, servers=(2,))
FULL_DISK = Fault("full disk", 0.5, 1.5, servers=(2,))
CRASHES: list[Line] = [
    line
    for name in "xyz"
    for line in (replace(FIRST, process=name, key=name, job=name, at_s=0.5), Exited(name, 1.5, 1))
]
NOT_IN_INVENTORY = shown(100.5, "failed", reason="its agent came back without it")
NEVER_RAN = [line for line in GOOD if isinstance(line, Started | Looped | Exited)] + [RUNNING, END]
ON_ONE_SERVER = [*NEVER_RAN, accept(1.9, server=2)]
ORDERS = [accept(1.9), accept(1.9, server=2)]
ON_STANDBY = [accept(1.9, standby=True), accept(1.9, server=2, standby=True)]
REFUSAL = replace(accept(1.8), verdict="reject", why=HANDED_BACK.detail)
ALL_SAVED: list[Line] = [SIGNALLED, Signalled("b", 4.6), Saved("a", 4.9), Saved("b", 4.9)]
CALM = [Window("calm", 2.0, 5.0), shown(4.0, "running", version=2, turns=TURNS)]
SLOW = Challenge("change", "POST", 0, 1.0, 8.0, "unknown")
READ = Challenge("read", "GET", 0, 2.0, 2.1)
FULL = [Window("full store", 1.0, 9.0), replace(READ, kind="change", code="store_full")]
DRAIN = Setting("drained", 0, 1, 0.5, 0.6)
UNDRAIN = Setting("drained", 0, 0, 0.7, 0.8)
SHOWN_DRAINED = Setting("drained", 0, 1, 9.0, 9.1, "shown")
LATE_DRAIN = replace(DRAIN, sent_s=1.2, answered_s=1.3)
QUOTA = Setting("quota", "default", 1, 0.5, 0.6)
REVOCATION = Setting("revoked", 0, 1, 2.0, 2.1)
STORM = [Window("storm", 2.2, 4.8), loop(4.6, 2)]
NEWCOMER = replace(OTHER, at_s=3.0)
ENDED, PEER_EXIT = Exited("a", 5.0, 143), Exited("b", 5.0, 0)
PEER_STOP = accept(4.8, server=2, stop=True)
PEER_STOPPED_LATER: list[Line] = [replace(PEER_STOP, at_s=5.5), Exited("b", 5.6, 143)]
RUN_ANEW = [accept(1.2, server=2), accept(1.4, server=2, stop=True), ORDERS[1]]

# The promise, what its checker must say, the lines that are taken out, and those that are put in.
BAD: list[tuple[str, str, Sequence[Line], Sequence[Line]]] = [
    ("P13", "said to have succeeded", [SUBMIT], [STOPPABLE, SIGNALLED]),
    ("P13", "killed while it saved", [SUBMIT, EXIT], [STOPPABLE, SIGNALLED]),
    ("saves", "did not save", [SUBMIT], [STOPPABLE, SIGNALLED, shown_stop("saved")]),
    ("saves", "did not save", [SUBMIT], [STOPPABLE, shown_stop("saved")]),
    ("saves", "having failed", [SUBMIT], [STOPPABLE, *ALL_SAVED, shown_stop("failed")]),
    ("saves", "as unconfirmed", [SUBMIT], [*UNCONFIRMED, replace(SAVE, at_s=5.2)]),
    ("saves", "as unconfirmed", [SUBMIT], [*UNCONFIRMED, LATE_SAVE, GONE]),
    ("saves", "unconfirmed", [SUBMIT], [*UNCONFIRMED, LATE_SAVE, replace(STILL_THERE, attempt=2)]),
    ("saves", "as unconfirmed", [SUBMIT], [*UNCONFIRMED, SAVE, STILL_THERE, SIGNALLED]),
    ("saves", "as unconfirmed", [SUBMIT], [*UNCONFIRMED, SAVE, SIGNALLED]),
    ("saves", "as unconfirmed", [SUBMIT, EXIT], [*UNCONFIRMED, SAVE, replace(EXIT, code=1)]),
    ("saves", "by the planner", [SUBMIT], [UNSAVING, shown_stop("failed"), *STOPPED_AGAIN]),
    ("P13", "not stoppable", [], [SAVE]),
    ("P13", "said to have failed", [SUBMIT, END], [STOPPABLE, SAVE, FAILED]),
    ("P2", "allowed 1", [], [STOPS, SAVE, SIGNALLED, AGAIN]),
    ("P2", "allowed 1", [SUBMIT], [STOPPABLE, STOPS, KILLED, SIGNALLED, AGAIN]),
    ("P2", "allowed 1", [SUBMIT], [STOPPABLE, STOPS, MOVE, AGAIN]),
    ("P2", "allowed 1", [SUBMIT], [STOPPABLE, STOPS, SAVE, replace(AGAIN, attempt=3)]),
    ("P2", "allowed 1", NEVER_RAN, [AGAIN, replace(FULL_DISK, servers=(1,))]),
    ("P2", "allowed 1", NEVER_RAN, [replace(AGAIN, attempt=3), FULL_DISK]),
    ("P2", "allowed 1", [SUBMIT], [STOPPABLE, STOPS, AGAIN]),
    ("P2", "allowed 1", [SUBMIT], [STOPPABLE, SAVE, SIGNALLED, AGAIN]),
    ("P1", "later not found", [], [NOT_FOUND]),
    ("P1", "could not be asked for", [END], []),
    ("P1", "is still queued", [END], [shown(100.5, "queued")]),
    ("P1", "said to have succeeded", [EXIT], []),
    ("P1", "nobody asked", [END], [shown(100.5, "cancelled")]),
    ("P1", "none was lost", [END], [FAILED, Fault("power cut", 3.0, 4.0, servers=(1,))]),
    ("P1", "none was lost", [END], [FAILED, CUT_OFF]),
    ("P1", "none was lost", [END, RUNNING], [FAILED, CUT_OFF]),
    ("P1", "none was lost", [END], [FAILED, POWER_CUT]),
    ("P1", "none was lost", [RUNNING, END], [NOT_IN_INVENTORY, AGENT_KILLED]),
    ("P1", "none was lost", NEVER_RAN, [FAILED, AGENT_KILLED]),
    ("P1", "restarts left", [SUBMIT, END], [RESTARTABLE, FAILED]),
    ("P1", "with its server", [SUBMIT, END, EXIT], [RESUMES, FAILED, LAST_CUT]),
    ("P2", "allowed 1", [], [AGAIN, LAST_CUT]),
    ("P2", "allowed 1", [SUBMIT], [RESUMES, AGAIN, replace(LAST_CUT, servers=(1,))]),
    ("P2", "allowed 1", [SUBMIT], [RESUMES, AGAIN, replace(LAST_CUT, kind="kill")]),
    ("P2", "allowed 1", [SUBMIT], [RESUMES, AGAIN, replace(LAST_CUT, kind="kill job")]),
    ("P2", "rank 0 2 times", [], [replace(FIRST, process="c", at_s=6.0)]),
    ("P2", "ran as jobs", [], [replace(OTHER, key="k")]),
    ("P2", "its user allowed 1", [], [replace(FIRST, process="c", at_s=6.0, attempt=2)]),
    ("P2", "its user allowed 1", [], [replace(FIRST, process="c", attempt=2), FULL_DISK]),
    ("P2", "its user allowed 1", NEVER_RAN, [replace(FIRST, attempt=2)]),
    ("P2", "its user allowed 1", NEVER_RAN, [replace(FIRST, attempt=2), REFUSAL, *CRASHES]),
    ("P2", "its user allowed 1", ON_ONE_SERVER, [replace(FIRST, attempt=2), *CRASHES]),
    ("P2", "allowed 1", ON_ONE_SERVER, [replace(FIRST, attempt=2), REFUSAL, *CRASHES[2:]]),
    ("P2", "allowed 1", [*NEVER_RAN, *ORDERS], [AGAIN, CUT_OFF, ORDERS[0], ON_STANDBY[1]]),
    ("P2", "allowed 1", ORDERS, [AGAIN, CUT_OFF, *ON_STANDBY]),
    ("P2", "allowed 1", [*NEVER_RAN, *ORDERS], [AGAIN]),
    ("P2", "allowed 1", [*NEVER_RAN, *ORDERS], [AGAIN, *ON_STANDBY]),
    ("P2", "allowed 1", [*NEVER_RAN, *ORDERS], [AGAIN, *ON_STANDBY, OTHER_CUT_OFF]),
    ("P2", "allowed 1", [*NEVER_RAN, *ORDERS], [AGAIN, *ON_STANDBY, JOB_PAUSED]),
    ("P2", "its user allowed 1", [], [RELEASED]),
    ("P2", "its user allowed 1", [], [replace(RELEASE, sent_s=9.0, answered_s=9.1), RELEASED]),
    ("P2", "its user allowed 1", NEVER_RAN, [RELEASED, FULL_DISK]),
    ("P2", "its user allowed 1", [], [RELEASE, RELEASED, RELEASED_AGAIN]),
    ("P2", "one placement", [SECOND], [replace(SECOND, servers=(1, 2))]),
    ("P2", "earlier attempt", [], [replace(FIRST, process="c", at_s=4.0, attempt=2)]),
    ("P2", "earlier attempt", [], [replace(OTHER, key="k", attempt=2, survivors=(1,))]),
    ("hangs", "shown as hung", [], [shown(4.0, "running", hung=True)]),
    ("hangs", "restarted", [SUBMIT], [WATCHED, replace(FIRST, process="c", at_s=30.0, attempt=2)]),
    ("P3", "slot 0", [], [replace(OTHER, at_s=4.0)]),
    ("P3", "slot 0", [], [OTHER, Lingered("a", 7.0)]),
    ("P3", "slot 0", [], [replace(OTHER, occupied=(0,))]),
    ("P4", "epoch 1 after 2", [], [replace(accept(3.0, epoch=1), incarnation="next boot")]),
    ("P4", "no such order", [accept(1.9)], [replace(accept(1.9), verdict="reject")]),
    ("P4", "no such order", ORDERS, ON_STANDBY),
    ("P4", "never accepted", [], [replace(accept(4.6, version=2), verdict="reject"), loop(4.7, 2)]),
    ("P5", "version 1 of job 1", [], [replace(loop(4.6), turns=replace(TURNS, shift_ms=250.0))]),
    ("P5", "version 1 of job 1", [], [accept(3.0, turns=None)]),
    ("P5", "version 1 of job 1", [], [shown(4.0, "running", version=1)]),
    ("P5", "version 1 of job 1", [], [shown(4.0, "queued", version=1)]),
    ("P5", "another origin", [], [replace(loop(4.6), turn_ms=1060.0)]),
    ("holds", "held for 3.0 s", [], [Window("lied to", 2, 5), replace(loop(4.6), hold_ms=3000)]),
    ("P6", "from version 2 to 1", [], [loop(4.6, 2), loop(4.7, 1)]),
    ("P6", "back to version 1", [], [accept(3.0, version=2), accept(3.1)]),
    ("P7", "while it was cut off", [EXIT], [CUT_OFF, Exited("a", 20.0, 0)]),
    ("P7", "an older plan", [], [accept(2.1, version=2)]),
    ("P7", "an older plan", [], [accept(2.1, version=2), replace(SHIM_PAUSED, detail="")]),
    ("P7", "an older plan", [], [accept(2.1, version=2), replace(SHIM_PAUSED, key="another")]),
    (
        "P2",
        "its user allowed",
        [SUBMIT],
        [RESUMES, AGAIN, replace(CUT_OFF, began_s=0.1, ended_s=1.15)],
    ),
    ("P7", "an older plan", [], [accept(2.1, version=2), replace(SHIM_PAUSED, servers=(1,))]),
    ("P7", "an older plan", [], [*PLACED_ANEW, accept(6.5, version=2)]),
    ("P7", "nobody had told", [EXIT], [CUT_OFF, Exited("a", 5.0, 143)]),
    ("P7", "an older plan", [], [*PLACED_ANEW, DROPPED, accept(5.8, version=2)]),
    ("P7", "nobody had told", [EXIT], [CUT_OFF]),
    ("P7", "nobody had told", [EXIT], [ENDED, accept(4.8, server=2, stop=True, attempt=2)]),
    ("P7", "nobody had told", [EXIT], [ENDED, accept(4.8, server=2, stop=True, job="2")]),
    ("P7", "nobody had told", [EXIT], [ENDED, accept(2, server=1), replace(PEER_STOP, server=1)]),
    ("P7", "nobody had told", [EXIT], [ENDED, replace(PEER_STOP, verdict="reject")]),
    ("P7", "nobody had told", [EXIT], [ENDED, replace(PEER_STOP, launches=())]),
    ("P7", "nobody had told", [EXIT, ORDERS[1]], [ENDED, *RUN_ANEW]),
    ("P7", "nobody had told", [EXIT, ORDERS[1]], [ENDED, ON_STANDBY[1], PEER_STOP]),
    ("P7", "nobody had told", [EXIT, PEER_EXIT], [ENDED, Exited("b", 4.7, 0), PEER_STOP]),
    ("P7", "nobody had told", [EXIT], [replace(ENDED, at_s=4.7), PEER_STOP]),
    ("P7", "nobody had told", [EXIT, PEER_EXIT], [*PEER_STOPPED_LATER, CUT_OFF]),
    ("P8", "yet made a job", [SUBMIT], [replace(SUBMIT, outcome="refused", job="")]),
    ("P8", "took 20.0 s", [], [Call("submit", "slow", 1.0, 21.0, "unknown")]),
    ("P8", "different job", [], [replace(SUBMIT, order=Order(changed=True), duplicate=True)]),
    ("P8", "under a used key", [FIRST], [replace(FIRST, changed=True)]),
    ("P9", "position 4 after 5", [], [view(1.0, 5), view(2.0, 4)]),
    ("P9", "state='starting'", [], [shown(4.0, "starting")]),
    ("P9", "version=0", [], [shown(4.0, "running", version=0)]),
    ("P9", "cancelled=False", [], [CANCEL]),
    ("P9", "before anyone had asked", [END], [shown(4.0, "stopping", cancelled=True)]),
    ("P9", "answer to its cancellation", [], [replace(RUNNING, verb="cancel")]),
    ("P9", "new attempt", [], [CANCEL, replace(OTHER, key="k", attempt=2)]),
    ("P9", "still ran", [], [shown(4.0, "succeeded")]),
    ("P9", "ended as each", [], [shown(6.0, "failed")]),
    ("P9", "made anew", [], [replace(SUBMIT, sent_s=2.0, answered_s=2.1)]),
    ("P9", "made jobs", [], [replace(SUBMIT, job="2", duplicate=True)]),
    ("P9", "each of the keys", [], [replace(SUBMIT, key="other")]),
    ("P9", "not found after", [], [NOT_FOUND]),
    ("P10", "no intact majority", [], [Window("no quorum", 2.9, 3.1)]),
    ("P10", "from before it", [], [view(1.0, 5), Fault("old disk", 1.2, 1.5), view(2.0, 4)]),
    ("P10", "before its start", [], [replace(accept(1.9), at_s=3.0, incarnation="next boot")]),
    ("P11", "no new job ran", [], [Episode("late", 1.0, 1.5, 1.6)]),
    ("P11", "not whole", [], [Episode("partly", 0.1, 0.5, 0.6, ailing="a member")]),
    ("P11", "crashed", [], [Episode("fatal", 0.1, 0.5, 0.6, crashed=("replica0",))]),
    ("P11", "with a quorum", [], [Window("tolerable", 1.5, 30.0)]),
    ("P12", "stood still", [EXIT], [Exited("a", 20.0, 0)]),
    ("P12", "uses no link", [FIRST], [IN_ONE_RACK, loop(4.6, 2)]),
    ("P12", "uses no link", [FIRST], [IN_ONE_RACK, replace(RESTORE, began_s=0.5), loop(4.6, 2)]),
    ("P12", "uses no link", [FIRST], [IN_ONE_RACK, RESTORE, loop(4.6, 2), loop(4.8, 3)]),
    ("P12", "uses no link", [FIRST], [*BEGUN_RESTORE, accept(4.5, 3, 2), loop(4.6, 2)]),
    ("P12", "uses no link", [FIRST], [*SLOW_RESTORE, loop(4.6, 2), loop(4.8, 3)]),
    ("P12", "uses no link", [FIRST], [*BEGUN_AGAIN, accept(4.5, 2 * 10**9 + 1, 2), loop(4.6, 2)]),
    ("P12", "uses no link", [FIRST], [IN_ONE_RACK, RESTORE, replace(loop(4.6, 2), turns=None)]),
    ("P12", "nothing had changed", [], CALM),
    ("P12", "4 epochs", [], [Window("no election", 0, 9), *(accept(n, n) for n in (3, 4, 5))]),
    ("P12", "failover", [], [Window("failover", -20.0, -19.0)]),
    ("P12", "in a storm", [], STORM),
    ("P12", "in a storm", [], [*STORM, replace(NEWCOMER, servers=(4, 6)), loop(3.5, process="c")]),
    ("permissions", "no right", [], [replace(READ, kind="trespass")]),
    ("keys", "forgotten job", [], [replace(READ, kind="expired key")]),
    ("fences", "agent was up", [], [replace(READ, kind="fence")]),
    ("answers", "after 7.0 s", [], [SLOW]),
    ("answers", "after 7.0 s", [], [SLOW, Fault("pause", 1, 8, replicas=(0,), detail="member")]),
    ("answers", "after 7.0 s", [], [SLOW, Fault("pause", 1, 8, replicas=(1,))]),
    ("full store", "reads with []", [], FULL),
    ("full store", "'unavailable'", [], [*FULL, READ, replace(READ, code="unavailable")]),
    ("full store", "never said", [], [FULL[0], READ]),
    ("announcements", "never heard", GOOD[:1], [ANNOUNCING]),
    ("announcements", "never heard", GOOD[:1], [ANNOUNCING, Heard("1", "failed")]),
    ("restores", "was lost", [], [NOT_FOUND, Window("forgettable", 1.2, 1.5)]),
    ("restores", "was lost", [], [NOT_FOUND, Window("forgettable", 0.2, 0.5)]),
    ("revocations", "user who was revoked", [], [replace(READ, kind="revoked")]),
    ("revocations", "though revoked", [], [REVOCATION, accept(7.0)]),
    ("settings", "shown as 0", [], [DRAIN, replace(SHOWN_DRAINED, value=0)]),
    ("settings", "shown as 1", [], [DRAIN, UNDRAIN, SHOWN_DRAINED]),
    ("settings", "shown as 1", [], [replace(DRAIN, outcome="refused"), SHOWN_DRAINED]),
    ("drains", "while it was drained", [], [DRAIN]),
    ("drains", "while it was drained", [], [LATE_DRAIN, shown(1.5, "queued", attempt=0)]),
    (
        "floods",
        "epochs [2, 3]",
        [],
        [Window("one leader", 1, 9), *(replace(view(n, n), epoch=n) for n in (2, 3))],
    ),
    ("power", "its agent lived", GOOD[:1], [FENCING, replace(accept(3.0), incarnation="boot.1")]),
    ("power", "kept it silent", GOOD[:1], [FENCING, CUT_OFF, replace(OFF, at_s=14.0)]),
    (
        "power",
        "with its rack",
        GOOD[:1],
        [FENCING, replace(CUT_OFF, servers=(0, 1)), OFF, replace(OTHER, at_s=18.5)],
    ),
    ("power", "the limits", GOOD[:1], [FENCING, CUT_OFF, OFF, Window("no power-offs", 2, 20)]),
    (
        "power",
        "under a new job",
        GOOD[:1],
        [
            FENCING,
            CUT_OFF,
            OFF,
            replace(SUBMIT, key="other", sent_s=18.0),
            replace(OTHER, at_s=18.5),
        ],
    ),
    ("quotas", "to 2 accelerators", [], [QUOTA]),
    ("quotas", "to 2 accelerators", [SUBMIT], [BORROWS, replace(QUOTA, kind="borrow limit")]),
    ("loans", "does not borrow", [EXIT], [WARNED]),
    ("loans", "waited inf s", [], [Window("eviction", 6.0, 7.0), STRANDED]),
    ("P2", "allowed 1", [SUBMIT], [BORROWS, AGAIN]),
    ("P2", "still ran", [SUBMIT], [BORROWS, accept(4.0, stop=True), replace(AGAIN, at_s=4.5)]),
]

# What looks wrong, and is allowed.
EXCUSED: list[tuple[str, Sequence[Line], Sequence[Line]]] = [
    ("P7", [], [accept(2.1, version=2), SHIM_PAUSED]),
    ("P2", [SUBMIT], [RESUMES, AGAIN, LAST_CUT]),
    ("P1", [END], [FAILED, replace(POWER_CUT, began_s=1.5)]),
    ("P1", [END, RUNNING], [FAILED, FULL_DISK]),
    ("P3", [], [OTHER]),
    ("P7", [], [*PLACED_ANEW, accept(4.9, version=2)]),
    ("P7", [], [*PLACED_ANEW, accept(5.2, version=2), DROPPED]),
    ("power", GOOD[:1], [FENCING, CUT_OFF, OFF]),
    ("P7", [EXIT], [accept(4.9, stop=True), Exited("a", 5.0, 143)]),
    ("P7", [EXIT], [CUT_OFF, PEER_STOP, ENDED]),
    ("P7", [EXIT], [CUT_OFF, PEER_STOP]),
    ("P7", [EXIT, ORDERS[1]], [*RUN_ANEW, PEER_STOP, replace(DROPPED, server=2), ENDED]),
    ("P2", NEVER_RAN, [replace(FIRST, attempt=2), FULL_DISK]),
    ("P2", ON_ONE_SERVER, [replace(FIRST, attempt=2), REFUSAL, *CRASHES]),
    ("P2", [*NEVER_RAN, *ORDERS], [AGAIN, CUT_OFF, *ON_STANDBY]),
    ("P2", [*NEVER_RAN, *ORDERS], [AGAIN, OTHER_CUT_OFF, ON_STANDBY[0]]),
    ("P2", [], [RELEASE, RELEASED]),
    ("saves", [SUBMIT], [STOPPABLE, SIGNALLED, Saved("a", 4.9), shown_stop("saved")]),
    ("saves", [SUBMIT], [*UNCONFIRMED, SAVE]),
    ("saves", [SUBMIT], [*UNCONFIRMED, LATE_SAVE, STILL_THERE]),
    ("saves", [SUBMIT], [UNSAVING, SIGNALLED, shown_stop("failed")]),
    ("P2", [SUBMIT], [STOPPABLE, STOPS, SAVE, AGAIN]),
    ("P2", [SUBMIT], [STOPPABLE, STOPS, MOVE, KILLED, AGAIN]),
    ("P8", [SUBMIT], [replace(SUBMIT, outcome="unknown", job="")]),
    ("P9", [], [replace(shown(4.0, "starting"), sent_s=2.0)]),
    ("P12", [EXIT], [Fault("pause job", 4.6, 19.0, servers=(0,)), Exited("a", 20.0, 0)]),
    ("P12", [], [*CALM, shown(4.5, "running", version=2, profile=Profile(9, 0.4, 1))]),
    ("permissions", [], [replace(READ, kind="trespass", code="forbidden")]),
    ("answers", [], [SLOW, Fault("pause", 2, 7, replicas=(0,), detail="scheduler")]),
    ("full store", [], [*FULL, READ]),
    ("P12", [FIRST], [IN_ONE_RACK, RESTORE, loop(4.6, 2)]),
    ("P12", [FIRST], [*SLOW_RESTORE, loop(4.6, 2)]),
    ("P12", [FIRST], [*BEGUN_AGAIN, accept(4.5, 2 * 10**9 + 22, 2), loop(4.6, 2)]),
    ("P12", [], [*STORM, NEWCOMER, loop(3.5, process="c")]),
    ("announcements", GOOD[:1], [ANNOUNCING, Heard("1", "succeeded")]),
    ("restores", [], [NOT_FOUND, Window("forgettable", 0.5, 1.5)]),
    ("revocations", [], [REVOCATION, accept(3.0)]),
    ("settings", [], [replace(DRAIN, outcome="unknown"), UNDRAIN, SHOWN_DRAINED]),
    ("settings", [], [replace(DRAIN, answered_s=0.75), UNDRAIN, SHOWN_DRAINED]),
    ("drains", [], [LATE_DRAIN]),
    ("drains", [], [DRAIN, UNDRAIN]),
    ("quotas", [], [replace(QUOTA, value=2)]),
    ("quotas", [SUBMIT], [BORROWS, QUOTA]),
    ("loans", [SUBMIT, EXIT], [BORROWS, WARNED]),
    ("loans", [EXIT], [WARNED, CANCEL]),
    ("P2", [SUBMIT], [BORROWS, accept(4.5, stop=True), AGAIN]),
]


def changed(without: Sequence[Line], added: Sequence[Line]) -> History:
    assert all(line in GOOD for line in without)
    return History([*(line for line in GOOD if line not in without), *added])


def test_a_good_history_passes() -> None:
    assert judge(History(GOOD)) == []


@pytest.mark.parametrize(("promise", "words", "without", "added"), BAD)
def test_a_bad_history_fails(
    promise: str, words: str, without: Sequence[Line], added: Sequence[Line]
) -> None:
    assert words in "\n".join(CHECKERS[promise](changed(without, added)))


@pytest.mark.parametrize(("promise", "without", "added"), EXCUSED)
def test_what_is_allowed_passes(
    promise: str, without: Sequence[Line], added: Sequence[Line]
) -> None:
    assert list(CHECKERS[promise](changed(without, added))) == []


def test_every_checker_is_shown_to_fail() -> None:
    cases = *BAD, *CASES, *TRAINING_CASES, *SET_CASES
    assert {promise for promise, words, *_ in cases if words} == set(CHECKERS)
