"""The peak benchmark's own checkers pass a sound run, and fail one that breaks their promise."""

import math
import struct

import pytest
from msgspec.structs import replace

from bench.peak import planner_host, promises
from bench.peak.promises import Due, Entry
from bench.peak.tasks import Submissions, Task
from bench.scale.fake_jobs import TERMINATED
from bench.scale.records import Audited, Began, Ended
from bench.scale.users import Call
from bench.scale.verdict import judge
from hocket.agent.core.events import Audit, AuditedLaunch
from hocket.model import api, routes
from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.parts import Part
from hocket.model.spec import JobSpec
from tests.faults import records as checked

CLUSTER = Cluster.regular(1, 4)
SPEC = JobSpec(("train",), time_limit_s=7200.0)
MAINTENANCE = NewReservation("soon", 3600.0, duration_s=3600.0, maintenance=True)


def submitted(spec, *parts, sent_s=10.0):
    given, answer = api.Submission("key", spec, parts), api.Acknowledgement("1", duplicate=False)
    return Call(routes.SUBMIT, "alice", given, "", sent_s, sent_s, sent_s + 1, answer)


def began(at_s, job="1", attempt=1, server=0):
    return Began(at_s, server, job, attempt, "key", 0, (server,), (0,))


def ordered(at_s, job, attempt, server, stop=False):
    launch = AuditedLaunch(job, attempt, 1, None, stop)
    return Audited(at_s, server, Audit("accept", "boot", 1, int(at_s), (launch,)))


def ran(at_s, job="1", attempt=1, server=0):
    return ordered(at_s - 0.5, job, attempt, server), began(at_s, job, attempt, server)


@pytest.mark.parametrize(
    ("started_s", "killed_s", "is_late"),
    [(20.0, [], False), (21.0, [], True), (29.0, [5.0], False), (29.0, [0.5, 40.0], True)],
)
def test_only_a_leader_killed_meanwhile_excuses_a_late_start(started_s, killed_s, is_late):
    assert bool(list(promises.late([Due("P19", "1", 1.0, 20.0, started_s)], killed_s))) == is_late


@pytest.mark.parametrize(
    ("fields", "entry", "is_broken"),
    [
        ({}, Entry(MAINTENANCE, 5.0), True),
        ({}, Entry(replace(MAINTENANCE, servers="server[0-1]"), 5.0), True),
        ({"borrow": True}, Entry(replace(MAINTENANCE, start_s=60.0), 5.0), True),
        ({"borrow": True}, Entry(MAINTENANCE, 5.0), False),
        ({"time_limit_s": 600.0}, Entry(MAINTENANCE, 5.0), False),
        ({}, Entry(replace(MAINTENANCE, servers="server[1-2]"), 5.0), False),
        ({}, Entry(MAINTENANCE, confirmed_s=11.0), False),
        ({}, Entry(MAINTENANCE, 5.0, removed_s=11.0), False),
    ],
)
def test_a_job_that_cannot_be_gone_before_maintenance_is_caught(fields, entry, is_broken):
    asked = Submissions([submitted(replace(SPEC, **fields))])
    found = promises.let_into_entries([Task(began(12.0))], asked, [entry], CLUSTER)
    assert bool(list(found)) == is_broken


def test_a_borrower_that_comes_back_just_before_maintenance_is_caught():
    asked = Submissions([submitted(replace(SPEC, borrow=True))])
    tasks = [Task(began(12.0), 3590.0, TERMINATED), Task(began(3595.0, attempt=2))]
    (found,) = promises.let_into_entries(tasks, asked, [Entry(MAINTENANCE, 3000.0)], CLUSTER)
    assert "attempt 2" in found


def test_only_a_borrower_may_be_evicted_and_it_may_not_fail():
    def broken(spec, cancelled=(), failed=(), lost=frozenset()):
        tasks, asked = [Task(began(12.0), 20.0, TERMINATED)], Submissions([submitted(spec)])
        return bool(list(promises.wrongly_evicted(tasks, asked, cancelled, failed, set(lost))))

    borrower = replace(SPEC, borrow=True)
    assert broken(SPEC) and broken(borrower, failed=["1"])
    assert not (broken(borrower) or broken(SPEC, cancelled=["1"]) or broken(SPEC, lost={0}))


@pytest.mark.parametrize("borrow", [True, False])
def test_only_a_borrower_may_run_again_after_it_was_told_to_stop(borrow):
    seen = [*ran(12.0), ordered(13.0, "1", 1, 0, stop=True), Ended(14.0, 0, "1", 1, TERMINATED)]
    found = checked.Call("find", "key", 30.0, 31.0, job="1", seen=checked.Seen("running", 2))
    calls = [submitted(replace(SPEC, borrow=borrow))]
    broken = judge(calls, [found], [*seen, *ran(15.0, attempt=2)])
    assert [it[:2] for it in broken] == ([] if borrow else ["P2"])


@pytest.mark.parametrize(
    ("specs", "jobs"),
    [
        ([replace(SPEC, array="0-1")], ["1_0", "1_1"]),
        ([replace(SPEC, part=Part(index, 2)) for index in range(2)], ["1", "2"]),
    ],
)
def test_elements_and_parts_are_judged_one_by_one(specs, jobs):
    found = [checked.Call("find", "key", 30.0, 31.0, job="1", seen=checked.Seen("running"))]
    seen = [it for server, job in enumerate(jobs) for it in ran(12.0, job, server=server)]
    assert judge([submitted(*specs)], found, seen) == []
    assert judge([submitted(*specs)], found, [*seen, *ran(13.0, jobs[1], server=2)])


def test_a_round_that_never_ends_lasts_as_long_as_its_planner(tmp_path):
    (tmp_path / "77.rounds").write_bytes(struct.pack("4d", 0.0, 1.0, 1.5, 2.0))
    rounds = planner_host.rounds(tmp_path, lambda pid: 22.0 if pid == 77 else math.nan)
    assert list(rounds) == [(1.0, 1.5), (2.0, 22.0)]
