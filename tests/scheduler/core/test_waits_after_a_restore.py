"""A job that a restore holds for a server says so, can always be ended, and keeps true dates."""

import pytest
from msgspec.structs import replace

from hocket.model.api import NewServer
from hocket.model.spec import JobSpec, new_key
from hocket.scheduler.core.state import commands, runs
from tests.scheduler.core.real_agents import Site
from tests.scheduler.core.storing import store
from tests.scheduler.core.test_late_tickets import CRASH, ONE, restore_and_fence, seen
from tests.scheduler.core.test_overruled_ends import begin
from tests.scheduler.core.test_sets_across_a_restore import started_set

GANG = replace(ONE, accelerators=16)


@pytest.fixture
def site():
    return Site()


@pytest.mark.parametrize("dead", [(0,), (1,), (0, 1), (1, 0)])
@pytest.mark.parametrize("backed_up", ["absent", "waiting", "running"])
def test_the_removal_that_its_reason_advises_ends_a_gang(site, backed_up, dead):
    job, backup = begin(site, replace(ONE, accelerators=24), backed_up, 0, 1, 2)
    site.wait(50)
    site.end(job)
    restore_and_fence(site, backup, *dead)
    for left, number in enumerate(dead):
        assert f"`hocket server remove server{min(dead[left:])}`" in site.state.jobs[job].reason
        assert site.refusal(commands.RemoveServer(number)) is None
    if backed_up == "waiting":  # it may run again, and the lost task may never have begun
        assert site.refusal(commands.Release(job, "admin")) is None
    assert site.state_of(job) == ("queued" if backed_up == "waiting" else "failed")


@pytest.mark.parametrize("is_heard", [False, True])
def test_a_first_server_stays_while_its_gang_may_run_elsewhere(site, is_heard):
    job, backup = begin(site, replace(ONE, accelerators=24), "absent", 0, 1, 2)
    site.end(job, on=1)
    site.restore(backup, away=[0, 2])
    site.fence(0)
    if is_heard:
        site.hear(2)
    assert site.refusal(commands.RemoveServer(0)) == (None if is_heard else "conflict")


def test_a_cancelled_job_s_run_does_not_last_for_as_long_as_its_hold(site):
    job, _ = begin(site, ONE, "running", 0)
    site.wait(50)
    site.settle()
    restore_and_fence(site, site.back_up(), 0)
    (run,) = runs.of(site.state.jobs[job])
    site.wait(4000)
    site.do(commands.Cancel(job, "admin"))
    assert site.state_of(job) == "cancelled" and runs.of(site.state.jobs[job]) == (run,)


def test_a_job_that_ends_at_the_removal_has_no_second_row(site):
    job, _ = begin(site, ONE, "running", 0)
    site.wait(50)
    restore_and_fence(site, site.back_up(), 0)
    site.wait(4000)
    site.do(commands.RemoveServer(0))
    assert site.state_of(job) == "failed" and not runs.of(site.state.jobs[job])


@pytest.mark.parametrize("backed_up", ["absent", "waiting", "running"])
def test_an_outage_does_not_move_the_end_of_a_held_gang(site, backed_up):
    job, backup = begin(site, GANG, backed_up, 0, 1)
    site.wait(50)
    site.end(job)
    before = seen(site, job)
    restore_and_fence(site, backup, 1)
    site.outage(4000, is_missed=True)
    site.hear(1)
    assert seen(site, job) == before


def test_a_gang_that_is_cancelled_as_it_awaits_a_server_pays_for_no_ended_task(site):
    earlier, backup = begin(site, ONE, "running", 1)
    site.end(earlier)
    job = site.start(GANG, 0, 1)
    began_s = site.date_s
    site.restore(backup, away=[1])
    site.wait(10)
    site.do(commands.Cancel(job, "admin"))
    site.settle()
    first_s = site.date_s - began_s
    assert [number for number, _ in site.alive] == [1]
    site.wait(1000)
    site.hear(1)
    assert site.state_of(job) == "cancelled"
    assert site.charged_s() == pytest.approx(8 * (first_s + site.date_s - began_s))


def add(site, *numbers):
    site.do(*(commands.AddServer(NewServer(f"new{number}", rack=1)) for number in numbers))


def with_two_more_servers(site):
    backup = site.back_up()
    add(site, 4, 5)
    site.boot(4)
    site.boot(5)
    site.settle()
    return backup


def settle_without_them(site, backup, away=()):
    site.restore(backup, away=[4, 5, *away], keeps_marks=False)
    for number in away:
        site.fence(number)
    site.do(commands.TrustMachines(), commands.TrustKeys())


@pytest.mark.parametrize("steps", ["45ab", "45ba", "4a5b"])
@pytest.mark.parametrize("servers", [(4, 5), (0, 5), (0, 4, 5)])
def test_a_gang_runs_on_if_its_servers_are_added_after_the_keys_are_trusted(site, servers, steps):
    backup = with_two_more_servers(site)
    job = site.start(replace(ONE, accelerators=8 * len(servers)), *servers)
    settle_without_them(site, backup)
    for step in steps:
        add(site, step) if step.isdigit() else site.hear(4 + "ab".index(step))
    assert site.state_of(job) == "running" and len(site.alive) == len(servers)
    assert not site.state.awaits_a_server()


def test_so_does_an_element(site):
    backup = with_two_more_servers(site)
    array = site.start(JobSpec(("train",), 8, array="0-1"))
    site.launch(f"{array}_0", 4)
    site.launch(f"{array}_1", 5)
    settle_without_them(site, backup)
    add(site, 4, 5)
    site.hear(4)
    site.hear(5)
    assert [site.state_of(f"{array}_{index}") for index in (0, 1)] == ["running"] * 2


def test_a_late_ticket_shows_that_an_added_server_must_be_heard(site):
    backup = with_two_more_servers(site)
    job = site.start(replace(GANG, restarts=1), 0, 5)
    site.end(job, on=0)
    settle_without_them(site, backup, away=[0])
    add(site, 4, 5)
    site.hear(0)
    assert site.refusal(commands.Release(job, "admin")) == "conflict"
    site.hear(5)
    site.end(job)
    assert site.state_of(job) == "succeeded"


@pytest.mark.parametrize("is_stored", [False, True])
def test_a_part_of_a_set_that_has_failed_is_not_released(is_stored):
    site, backups = started_set("together")
    site.end("2", CRASH)
    restore_and_fence(site, backups["waiting"], 1)
    assert [site.state_of(job) for job in "12"] == ["failed", "held"]
    if is_stored:
        store(site)
    assert site.refusal(commands.Release("2", "admin")) == "conflict"


def test_a_stray_agent_holds_up_releases_only_until_its_number_is_removed(site):
    job, stray = site.submit(ONE, new_key(0)), commands.Unlisted((9000,))
    site.restore(site.back_up())
    site.do(stray)
    assert site.refusal(commands.Release(job, "admin")) == "conflict"
    assert site.refusal(commands.RemoveServer(9000)) is None
    site.do(stray)
    assert site.refusal(commands.Release(job, "admin")) is None
