"""The calendar and time limits, in the state machine."""

from typing import Any

import pytest
from msgspec.structs import replace

from hocket.agent.core.events import (
    Disconnected,
    StartTask,
    StopTask,
    TaskId,
    TaskStarted,
    TaskTookLimit,
)
from hocket.agent.core.state import AgentState
from hocket.model.api import Done, NewServer, PoolSettings
from hocket.model.calendar_api import NewReservation, ReservationChange
from hocket.model.cluster import Cluster
from hocket.model.job import LOAN_S
from hocket.model.job_control import JobUpdate
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.api.calendar import explain
from hocket.scheduler.core.calendar.changes import in_the_way
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands, snapshot
from tests.scheduler.core import calendar_look
from tests.scheduler.core.driver import START_S, Driver
from tests.scheduler.invariants import loaded

HOUR_S = 3600.0
ENDLESS = JobSpec(("train",), 8)
SHORT = replace(ENDLESS, time_limit_s=600)
LONG = replace(ENDLESS, time_limit_s=4 * HOUR_S)
SAVING = replace(ENDLESS, stoppable=True, checkpoint="/run")
OURS = replace(ENDLESS, tenant="vision", reservation="paper")


def maintenance(in_s: float = HOUR_S, **more: Any) -> commands.Reserve:
    fields = {"start_s": START_S + in_s, "duration_s": HOUR_S, "maintenance": True}
    return commands.Reserve(NewReservation("tuesday", **fields | more))


def paper(name: str = "paper", **more: Any) -> commands.Reserve:
    fields = {"duration_s": HOUR_S, "tenants": ("vision",)}
    return commands.Reserve(NewReservation(name, **fields | more))


def limit(job: str, limit_s: float, by_user: bool = False) -> commands.Update:
    return commands.Update(job, "alice", JobUpdate(time_limit_s=limit_s), by_user)


def starts(site: Driver, spec: JobSpec, server: int) -> bool:
    site.place(job := site.submit(spec), server, slots=tuple(range(spec.accelerators)))
    return site.state_of(job) != "queued"


def keep_up(site: Driver, after_s: float) -> None:
    site.wait(after_s)
    site.do(*calendar_look.due(site.state))


@pytest.mark.parametrize(
    ("spec", "in_s", "may_start"),
    [
        (SHORT, HOUR_S, True),
        (SHORT, 605, False),  # its grace counts
        (LONG, HOUR_S, False),
        (ENDLESS, 30 * LOAN_S, False),
        (replace(ENDLESS, restarts=1), LOAN_S + HOUR_S, True),
        (replace(ENDLESS, restarts=1), LOAN_S - HOUR_S, False),
        (SAVING, HOUR_S, True),
        (SAVING, 600, False),
        (replace(SAVING, checkpoint=None), HOUR_S, False),
        (replace(LONG, accelerators=0), HOUR_S, False),
        (SHORT, 0, False),
    ],
)
def test_a_job_starts_only_if_it_can_be_gone_in_time(
    site: Driver, spec: JobSpec, in_s: float, may_start: bool
) -> None:
    site.do(maintenance(in_s))
    assert starts(site, spec, 0) == may_start


def test_a_reservation_and_its_jobs_keep_to_each_other(site: Driver) -> None:
    site.do(paper(servers="server[0-1]", start_s=START_S + 60))
    assert not starts(site, OURS, 0)
    site.wait(60)
    assert [starts(site, OURS, 2), starts(site, SHORT, 0)] == [False, False]
    assert [starts(site, OURS, 0), starts(site, SHORT, 2)] == [True, True]


@pytest.mark.parametrize(
    ("change", "code"),
    [
        ({"tenant": "speech"}, "forbidden"),
        ({"reservation": "papre"}, "not_found"),
        ({"accelerators": 24}, "impossible"),
    ],
)
def test_a_job_that_its_reservation_could_never_take_is_refused(
    site: Driver, change: dict[str, Any], code: str
) -> None:
    site.do(paper(count=2))
    assert site.refusal(commands.Submit("alice", "key", replace(OURS, **change))) == code


@pytest.mark.parametrize(
    ("command", "code"),
    [
        (paper(), "conflict"),
        (paper("other", servers="server[1-2]"), "conflict"),
        (paper("other", count=3), "impossible"),
        (paper("other", servers="server9"), "not_found"),
        (paper("other", servers="server["), "malformed"),
        (paper("other", pod=1), "impossible"),
        (paper("other", tenants=()), "malformed"),
        (maintenance(-2 * HOUR_S), "malformed"),
        (maintenance(end_s=START_S + 9000), "malformed"),
        (commands.ChangeReservation("paper", ReservationChange(count=5)), "impossible"),
        (commands.Unreserve("other"), "not_found"),
    ],
)
def test_a_bad_change_leaves_the_calendar_as_it_was(
    site: Driver, command: commands.Command, code: str
) -> None:
    site.do(paper(servers="server[0-1]"))
    before = site.state.ledger.calendar
    assert site.refusal(command) == code
    assert (
        site.state.ledger.calendar == before == loaded(snapshot.encode(site.state)).ledger.calendar
    )


def test_maintenance_overrides_a_reservation_and_takes_in_new_servers(site: Driver) -> None:
    site.do(paper(count=2), maintenance(0, users=("root",)))
    site.do(commands.AddServer(NewServer("new", 0)))
    site.report(4)
    assert not starts(site, OURS, 0) and not starts(site, SHORT, 4)
    test = site.run(replace(SHORT, reservation="tuesday"), 0, user="root")
    assert site.state_of(test) == "running"


def test_no_entry_grows_with_the_cluster() -> None:
    site = Driver(Cluster.regular(8, 8).with_pods([0] * 4 + [1] * 4, cores=1, gbps=400))
    site.do(maintenance(), paper(pod=1), paper("other", count=30))
    assert [each.servers for each in site.state.ledger.calendar] == ["0-29", "32-63", None]


def test_a_running_job_is_named_and_left_alone_unless_it_can_save(site: Driver) -> None:
    specs = SHORT, LONG, SAVING, replace(ENDLESS, restarts=1)
    _, long, saving, endless = (site.run(spec, server) for server, spec in enumerate(specs))
    answer = site.do(maintenance())
    assert isinstance(answer, Done) and f"not be stopped: {long} and {endless}." in answer.message
    keep_up(site, HOUR_S - 400)
    assert not site.state.asked_to_stop
    keep_up(site, 80)
    assert site.state.asked_to_stop == {saving}
    keep_up(site, 600)
    assert site.state_of(long) == site.state_of(endless) == "running"


def test_a_job_that_can_begin_again_is_told_when_it_must_leave_and_uses_no_restart(
    site: Driver,
) -> None:
    site.do(maintenance(2 * LOAN_S))
    job = site.run(replace(ENDLESS, restarts=1), 0)
    assert any("until the maintenance tuesday" in it.what for it in site.state.jobs[job].history)
    sooner = ReservationChange(START_S + 60, duration_s=3 * LOAN_S)
    site.do(commands.ChangeReservation("tuesday", sooner))
    keep_up(site, 2 * LOAN_S - 60)
    assert site.state_of(job) == "running"
    keep_up(site, 30)
    site.report(0, job, Exit("exited", 143, cut_short="told"))
    assert (site.state_of(job), site.state.jobs[job].restarts_used) == ("queued", 0)


def test_a_count_takes_servers_that_are_free_in_time_and_replaces_a_dead_one(site: Driver) -> None:
    site.run(ENDLESS, 0)
    site.do(paper(count=2))
    assert site.state.ledger.calendar[0].servers == "2-3"
    site.do(commands.Detached(0, (3,)))
    keep_up(site, 10)
    assert site.state.ledger.calendar[0].servers == "2-3"
    keep_up(site, 30)
    assert site.state.ledger.calendar[0].servers == "1-2"
    site.fence(2)
    assert not calendar_look.due(site.state)  # the last server will never be free


def test_a_wrong_clock_loses_no_entry_and_brings_back_none_that_was_removed(site: Driver) -> None:
    site.do(maintenance(), paper(), commands.Unreserve("paper"))
    before, site.clock_error_s = site.state.ledger.calendar, 30 * 86_400
    site.wait(1)
    assert not site.state.ledger.calendar
    site.clock_error_s = 0
    site.wait(1)
    assert site.state.ledger.calendar == before


def test_only_an_operator_extends_a_running_job_and_not_into_a_reservation(site: Driver) -> None:
    job = site.run(SHORT, 0)
    site.do(maintenance())
    site.wait(100)
    assert site.refusal(limit(job, 900, by_user=True)) == "forbidden"
    assert site.refusal(limit(job, 2 * HOUR_S)) == site.refusal(limit(job, 90)) == "conflict"
    for change in limit(job, 300, by_user=True), limit(job, 900):
        version = desired(site.state, 0).launches[0].limit_version
        site.do(change)
        (launch,) = desired(site.state, 0).launches
        assert site.state.changes.servers == {0} and launch.limit_version > version
        assert (launch.attempt, launch.spec.time_limit_s) == (1, change.change.time_limit_s)


def test_a_pool_has_a_usual_and_a_longest_limit(site: Driver) -> None:
    site.do(commands.SetPool("default", PoolSettings(longest_limit_s=HOUR_S)))
    assert site.state.jobs[site.submit(ENDLESS)].spec.time_limit_s == HOUR_S
    assert site.refusal(commands.SetPool("default", PoolSettings(usual_limit_s=9000))) == "conflict"
    site.do(commands.SetPool("default", PoolSettings(usual_limit_s=600)))
    job = site.submit(ENDLESS, "again")
    assert site.state.jobs[job].spec.time_limit_s == 600
    assert site.submit(ENDLESS, "again") == job
    assert site.refusal(commands.Submit("alice", "key", LONG)) == "forbidden"
    assert site.refusal(limit(job, 2 * HOUR_S, by_user=True)) == "forbidden"
    assert site.refusal(limit(job, 2 * HOUR_S)) is None


def test_a_job_that_must_leave_cannot_stay_by_taking_a_time_limit(site: Driver) -> None:
    site.do(maintenance(2 * LOAN_S))
    job = site.run(replace(ENDLESS, restarts=1), 0)
    assert site.refusal(limit(job, 30 * LOAN_S, by_user=True)) == "conflict"
    assert site.refusal(limit(job, LOAN_S, by_user=True)) is None


def test_a_count_avoids_servers_that_will_be_under_maintenance(site: Driver) -> None:
    site.do(maintenance(60, servers="server[0-1]"), paper(count=2))
    assert site.state.ledger.calendar[0].servers == "2-3"


def test_a_count_of_listed_servers_keeps_to_the_list(site: Driver) -> None:
    site.do(paper(count=1, servers="server[1-2]"))
    site.fence(1)
    keep_up(site, 40)
    assert site.state.ledger.calendar[0].servers == "2"
    more = commands.ChangeReservation("paper", ReservationChange(count=3))
    assert site.refusal(more) == "impossible"


def test_a_job_is_told_that_its_reservation_has_become_too_small(site: Driver) -> None:
    site.do(paper(count=2))
    job = site.submit(replace(OURS, accelerators=16))
    site.do(commands.ChangeReservation("paper", ReservationChange(count=1)))
    assert "needs 2 servers" in " ".join(explain(site.state, site.state.jobs[job]))


def test_a_restore_keeps_the_calendar_and_ends_no_job_for_it(site: Driver) -> None:
    site.do(maintenance(2 * LOAN_S), paper(count=1, duration_s=LOAN_S))
    on_loan, extended = site.run(replace(ENDLESS, restarts=1), 1), site.run(SHORT, 2)
    backup, before = snapshot.encode(site.state), site.state.ledger.calendar
    site.do(limit(extended, 900), limit(extended, 1000), commands.Unreserve("tuesday"))
    forgotten = desired(site.state, 2).launches[0].limit_version

    site.state = loaded(backup)
    site.do(commands.Restored(int(site.now_s)))
    site.wait(60)
    for server, job in (3, None), (2, extended), (1, on_loan), (0, None):
        site.report(server, job, replaces=desired(site.state, server).incarnation)
    keep_up(site, 5)
    assert site.state.ledger.calendar == before
    assert desired(site.state, 2).launches[0].limit_version < forgotten
    keep_up(site, 700)
    assert extended in in_the_way(site.state, before[-1])
    site.do(limit(extended, 2000))
    assert desired(site.state, 2).launches[0].limit_version > forgotten
    keep_up(site, 2 * LOAN_S)
    assert site.state_of(on_loan) == "running"
    assert on_loan in in_the_way(site.state, site.state.ledger.calendar[0])


def test_a_job_whose_extension_a_restore_forgot_is_named_in_advance(site: Driver) -> None:
    agent, job = AgentState("boot", "host0", 9000), site.submit(SHORT)
    site.place(job, 0)
    site.ready(job, 0)
    agent.handle(replace(desired(site.state, 0), incarnation=agent.incarnation))
    agent.handle(TaskStarted(TaskId(job, 1)))
    site.report(0, job)
    backup = snapshot.encode(site.state)
    assert site.refusal(limit(job, 4 * HOUR_S)) is None
    agent.handle(TaskTookLimit(TaskId(job, 1), desired(site.state, 0).launches[0].limit_version))
    agent.handle(Disconnected())
    *_, status = agent.handle(replace(desired(site.state, 0), incarnation=agent.incarnation))

    site.state = loaded(backup)
    site.do(commands.Restored(int(site.now_s)))
    site.do(commands.Reported(0, 0, replace(status, replaces=desired(site.state, 0).incarnation)))
    site.do(maintenance())
    assert site.state_of(job) == "running" and 0 not in site.state.unheard
    assert in_the_way(site.state, site.state.ledger.calendar[0]) == [job]


def delayed_launch(site: Driver, width: int, has_begun: bool) -> tuple[str, set[type]]:
    """The job, and what its first server does when it is heard again just before a maintenance."""
    agent = AgentState("boot", "host0", 9000)
    site.do(maintenance())
    site.place(job := site.submit(replace(SHORT, accelerators=8 * width)), *range(width))
    site.ready(job, *range(width))
    if has_begun:
        agent.handle(replace(desired(site.state, 0), incarnation=agent.incarnation))
        agent.handle(TaskStarted(TaskId(job, 1)))
    site.do(commands.Detached(0, (0,)))
    for server in range(1, width):
        site.report(server, job)
    keep_up(site, HOUR_S / 2)
    assert not desired(site.state, 0).launches[0].stop
    keep_up(site, HOUR_S / 2 - 300)
    agent.handle(Disconnected())
    *done, status = agent.handle(replace(desired(site.state, 0), incarnation=agent.incarnation))
    site.do(commands.Reported(0, 0, replace(status, incarnation="boot")))
    return job, set(map(type, done))


@pytest.mark.parametrize("width", [1, 2])
def test_a_launch_that_would_now_run_into_an_entry_is_called_off(site: Driver, width: int) -> None:
    job, done = delayed_launch(site, width, has_begun=False)
    assert StartTask not in done
    for server in range(1, width):
        assert desired(site.state, server).launches[0].must_end
        site.report(server, job, Exit("unstarted"))
    assert (site.state_of(job), site.state.jobs[job].restarts_used) == ("queued", 0)


@pytest.mark.parametrize("width", [1, 2])
def test_unless_it_had_begun_unheard(site: Driver, width: int) -> None:
    job, done = delayed_launch(site, width, has_begun=True)
    assert (site.state_of(job), StopTask in done) == ("running", False)
    assert not any(desired(site.state, server).launches[0].stop for server in range(width))


def test_the_answer_to_a_reservation_does_not_judge_very_many_jobs(
    site: Driver, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("hocket.scheduler.core.calendar.changes.MOST_JUDGED", 1)
    for server in 0, 1:
        site.run(ENDLESS, server)
    assert "which of its servers' many jobs may run into it" in site.do(maintenance()).message
