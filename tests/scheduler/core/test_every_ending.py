"""Every cause of an end against every kind of job. A new cause or kind needs its cells."""

import re
from typing import get_args

import pytest
from msgspec.structs import replace

from hocket.model.batch import Batch
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.attempts import transitions
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.attempt import StopCause
from tests.scheduler.core.driver import OK, WHOLE, Driver
from tests.scheduler.core.test_cpu_jobs import CLUSTER
from tests.scheduler.core.test_evictions import SAVED, TOLD

PLAIN = JobSpec(("train",), 16, time_limit_s=3600)
SAVING = replace(PLAIN, stoppable=True, checkpoint="/run")
KINDS = {
    "plain": PLAIN,
    "restarts": replace(PLAIN, restarts=1),
    "saving": SAVING,
    "renewed": replace(SAVING, requeue_at_limit=True),
    "script": replace(PLAIN, restarts=3, batch=Batch("srun a", requeue=True, only_if_lost=True)),
    "once": replace(PLAIN, batch=Batch("srun a", requeue=False)),
    "cpu": replace(PLAIN, accelerators=0, servers=2, restarts=1),
    "range": replace(SAVING, accelerators=32, min_accelerators=16),
    "element": replace(PLAIN, restarts=1, array="0-1"),
    "released": replace(PLAIN, restarts=1),  # after an earlier restore
}

# `free` and `restart` are queued again, and the second has used a restart. A dash cannot happen.
USUALLY = """
             plain   restarts saving  renewed script  once    cpu     range   element released
cancellation gone    gone     gone    gone    gone    gone    gone    gone    gone    gone
time_limit   failed  failed   failed  free    failed  failed  failed  failed  failed  failed
withdrawal   free    free     free    free    free    free    free    free    free    free
hang         failed  restart  failed  failed  restart failed  -       failed  restart failed
failure      failed  restart  failed  failed  failed  failed  restart failed  restart failed
checkpoint   -       -        free    free    -       -       -       free    -       -
requeue      -       -        -       -       free    -       -       -       -       -
eviction     -       free     -       -       free    -       free    -       free    -
lost         failed  free     free    free    free    failed  free    free    free    failed
unhealthy    failed  free     free    free    free    failed  free    free    free    failed
memory       failed  restart  failed  failed  failed  failed  restart failed  restart failed
"""
AFTER_A_RESTORE = re.sub(r"\b(free|restart)\b", "held", USUALLY)
CRASH = Exit("exited", 1, rank=0)
OTHER_FAILURES = {
    "lost": Exit("lost"),
    "unhealthy": replace(CRASH, unhealthy=True),
    "memory": replace(CRASH, out_of_memory_gib=1.0),
}
# The others are ordered by the scheduler or a person.
BY_AN_EXIT = {"time_limit": Exit("time_limit", 143), "failure": CRASH, **OTHER_FAILURES}


def cells(table):
    kinds, *rows = map(str.split, table.strip().splitlines())
    assert (kinds, [row[0] for row in rows]) == (
        list(KINDS),
        [*get_args(StopCause), *OTHER_FAILURES],
    )
    every = ((row[0], *cell) for row in rows for cell in zip(kinds, row[1:], strict=True))
    return [cell for cell in every if cell[2] != "-"]


def exit_for(cause, spec):
    if cause == "time_limit" and spec.stoppable:
        return replace(SAVED, cause="time_limit")
    return {**BY_AN_EXIT, "checkpoint": SAVED, "withdrawal": Exit("unstarted")}.get(cause, TOLD)


def fate(cause, kind, finished=(), is_silent=False, is_restored=False):
    """`finished` are the servers whose tasks had ended well by themselves, unheard."""
    site, spec = Driver(CLUSTER), KINDS[kind]

    def report(server, *task):
        last, attempt = site.state.servers[server].incarnation, site.state.jobs[job].attempt
        site.report(server, *task, replaces=last, attempt=attempt)

    job = site.submit(spec) + "_0" * bool(spec.array)
    if kind == "released":
        site.do(commands.Restored(int(site.now_s) - 60))
        for server in range(4):
            report(server)
        site.do(commands.Release(job, "admin"))
    site.place(job, 0, 1, slots=WHOLE if spec.accelerators else ())
    site.ready(job, 0, 1)
    used = site.state.jobs[job].restarts_used
    for server in () if cause == "withdrawal" else (0, 1):
        report(server, job)
    if cause not in BY_AN_EXIT:
        ordered = replace(site.state.jobs[job], cancelled=cause == "cancellation")
        transitions.stop(site.state, ordered, cause, "it was ordered")
    if is_restored:
        site.do(commands.Restored(int(site.now_s)))
        report(2)
        report(3)
    if is_silent:
        site.do(commands.Detached(0, (1,)))
    site.wait(60)
    for server in 0, 1:
        report(server, job, OK if server in finished else exit_for(cause, spec))
    seen = site.state.jobs[job]
    words = {"queued": ("free", "restart")[seen.restarts_used - used], "cancelled": "gone"}
    return words.get(seen.state, seen.state)


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize("finished", [(), (1,)])
def test_what_follows_each_cause(finished, is_silent, is_restored):
    """A start cannot be withdrawn once a task has finished."""
    table = cells(AFTER_A_RESTORE if is_restored else USUALLY)
    expected = [cell for cell in table if not (finished and cell[0] == "withdrawal")]
    how = finished, is_silent, is_restored
    assert [(cause, kind, fate(cause, kind, *how)) for cause, kind, _ in expected] == expected


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("is_silent", [False, True])
def test_only_what_a_person_was_promised_overrules_a_success(is_silent, is_restored):
    for cause, kind, _ in cells(USUALLY):
        has_succeeded = fate(cause, kind, (0, 1), is_silent, is_restored) == "succeeded"
        assert has_succeeded == (cause not in ("cancellation", "requeue")), (cause, kind)
