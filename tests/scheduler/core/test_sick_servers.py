"""Jobs leave a server that is slow or fails its check, unless something else is at fault."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hocket.model.api import StopSettings
from hocket.model.cluster import Cluster
from hocket.model.messages import Exit, Status
from hocket.model.spec import JobSpec
from hocket.scheduler.api import server_views
from hocket.scheduler.core.attempts import bad_servers
from hocket.scheduler.core.servers.watchdog import Watchdog
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import Driver

PAIR = JobSpec(("true",), accelerators=16, stoppable=True, checkpoint="/saved", recipe="r")
RIGID = JobSpec(("true",), accelerators=16, recipe="rigid")
SAVED = Exit("exited", 0, save="in_time", checkpoint_changed=True)


@pytest.fixture
def site():
    return Driver(Cluster.regular(2, 4))


def check(site, *servers, fails=True, again=True):
    problem = "health check: too hot" * fails
    for server in servers:
        status = Status("boot", "", "host", 9000, problem=problem, sick=fails and again)
        site.do(commands.Reported(server, 0, status))
    watchdog = Watchdog()
    for now_s in range(7):
        site.do(*watchdog.overdue(site.state, (), now_s))


def lag(site, job, node_rank, slower_by=1.0, from_the_start=False):
    attempt = site.state.jobs[job].attempt
    site.do(commands.LeaveSlowServer(job, attempt, node_rank, slower_by, from_the_start))


def is_asked(site, job):
    return job in site.state.asked_to_stop


def avoided(site):
    """By alice's jobs, or by all."""
    now_s = site.state.ledger.uptime_s
    own = {n for n in range(8) if bad_servers.avoided_until_s(site.state, "alice", n) > now_s}
    return own | site.state.set_aside


def resume(site, job, *servers):
    site.agree(job)
    old = site.state.jobs[job]
    for server in old.placement.servers:
        site.report(server, job, SAVED, attempt=old.attempt)
    site.place(job, *servers)
    for server in servers:
        site.report(server, job, attempt=old.attempt + 1)
    assert site.state_of(job) == "running"


def test_a_job_leaves_at_the_second_failed_check_and_the_server_returns_with_a_good_one(site):
    job, rigid = site.run(PAIR, 0, 1), site.run(RIGID, 2, 3)
    check(site, 1, again=False)
    assert not is_asked(site, job)
    check(site, 1, 2)
    assert is_asked(site, job) and not is_asked(site, rigid)
    assert "server1 is sick (health check: too hot)" in site.state.jobs[job].latest.proposal.reason
    check(site, 1, fails=False)
    assert site.state.servers[1].usable


def test_a_check_that_fails_everywhere_moves_nothing(site):
    site.run(PAIR, 0, 1)
    check(site, *range(8), again=False)
    check(site, 0)
    assert not site.state.asked_to_stop


def test_a_job_that_needs_every_server_stays(site):
    job = site.run(replace(PAIR, accelerators=64), *range(8))
    lag(site, job, 3)
    check(site, 0)
    assert not site.state.asked_to_stop and not avoided(site)


def test_nothing_is_moved_while_stops_are_off(site):
    job = site.run(PAIR, 0, 1)
    site.do(commands.SetStops(StopSettings(on=False)))
    check(site, 0)
    lag(site, job, 1)
    assert not is_asked(site, job)


def test_a_job_that_declines_is_not_asked_again_at_once(site):
    job = site.run(PAIR, 0, 1)
    check(site, 0)
    site.say(1, job, answered_stop=1, declined="it is busy")
    check(site, 0)
    assert not is_asked(site, job)
    site.wait(1800)
    check(site, 0)
    assert is_asked(site, job)


def test_a_job_that_fails_the_check_of_any_server_is_moved_ever_more_rarely(site):
    job, here, moves = site.run(PAIR, 0, 1), 0, 0
    for _ in range(7 * 24):
        check(site, here)
        if is_asked(site, job):
            check(site, here, fails=False)
            resume(site, job, here := 2 - here, 1)
            moves += 1
        site.wait(3600)
    assert 3 <= moves <= 7


def test_a_straggler_is_avoided_by_that_user_for_longer_each_time(site):
    job = site.run(PAIR, 0, 1)
    lag(site, job, 1, slower_by=0.05)
    assert not is_asked(site, job)
    replica = Mock(state=site.state, fencing=Mock(outlook=lambda *_: ""))
    for pause_s in 600, 2400:
        lag(site, job, 1)
        site.wait(pause_s - 1)
        assert avoided(site) == {1} and "slow" in server_views.reason(replica, 1)
        site.wait(1)
        assert not avoided(site) and not server_views.reason(replica, 1)
        site.say(1, job, answered_stop=1, declined="it is busy")


def test_a_job_keeps_its_other_servers_and_is_not_placed_on_its_straggler(site):
    job = site.run(PAIR, 0, 1)
    site.say(0, job, looped=True)
    lag(site, job, 1)
    site.agree(job)
    for server in 0, 1:
        site.report(server, job, SAVED)
    assert site.state.jobs[job].room == (0, 1) and site.state.jobs[job].request.avoid == (1,)


def test_only_a_second_users_job_gets_a_straggler_set_aside_and_an_operator_undoes_it(site):
    job = site.run(PAIR, 0, 1)
    lag(site, job, 1)
    resume(site, job, 0, 2)
    assert not site.state.set_aside
    lag(site, site.run(PAIR, 3, 1, user="bob"), 1, from_the_start=True)
    assert "in job 2 it computes 100" in site.state.servers[1].set_aside
    site.do(commands.Drain(1, None))
    assert not avoided(site)


def test_a_job_whose_ranks_lag_in_turn_takes_no_server_from_other_users(site):
    job = site.run(replace(RIGID, accelerators=24), 0, 1, 2)
    for node_rank in range(3):
        lag(site, job, node_rank)
    site.do(commands.Cancel(job, "alice"))
    for server in range(3):
        site.report(server, job, Exit("exited", 143))
    other = site.run(replace(RIGID, accelerators=24), 0, 1, 2, user="bob")
    assert site.state_of(other) == "running"


def test_a_server_that_its_user_avoids_is_no_spare(site):
    job = site.run(PAIR, 0, 1)
    site.run(replace(RIGID, accelerators=40), *range(3, 8))
    lag(site, job, 1)
    resume(site, job, 0, 2)
    lag(site, job, 0)
    assert not is_asked(site, job)


def test_a_rank_that_is_slow_by_its_own_code_costs_its_recipe_one_move(site):
    job = site.run(PAIR, 0, 1)
    lag(site, job, 0, 0.5, from_the_start=True)
    resume(site, job, 2, 1)
    lag(site, job, 0, 0.55, from_the_start=True)
    twin = site.run(PAIR, 4, 5)
    lag(site, twin, 0, 0.5)
    assert not site.state.asked_to_stop and not avoided(site)
    lag(site, twin, 0, 2.0)
    assert is_asked(site, twin) and avoided(site) == {4}


def test_a_replacement_that_turns_slow_later_is_left_too(site):
    job = site.run(PAIR, 0, 1)
    lag(site, job, 1)
    resume(site, job, 0, 2)
    lag(site, job, 1)
    assert is_asked(site, job) and avoided(site) == {1, 2}


def test_a_rank_that_turns_slow_late_on_every_server_is_left_there_in_the_end(site):
    job = site.run(PAIR, 0, 1)
    for spare in range(2, 8):
        site.wait(86_400)
        lag(site, job, 1)
        if is_asked(site, job):
            resume(site, job, 0, spare)
    assert site.state.jobs[job].placement.servers == (0, 4)


def test_a_job_that_cannot_move_blames_only_a_server_that_turned_slow(site):
    job = site.run(RIGID, 0, 1)
    lag(site, job, 0, from_the_start=True)
    assert not avoided(site)
    lag(site, job, 1)
    assert avoided(site) == {1} and not is_asked(site, job)


@pytest.mark.parametrize("stoppable", [False, True])
def test_on_a_full_site_a_slow_job_leaves_only_if_a_server_can_be_freed(site, stoppable):
    job = site.run(PAIR, 0, 1)
    for server in range(2, 8):
        site.run(replace(PAIR if stoppable else RIGID, accelerators=8), server)
    lag(site, job, 1)
    assert is_asked(site, job) == stoppable


def test_few_stragglers_are_set_aside_at_once(site):
    for first in 0, 3:
        job = site.run(replace(PAIR, recipe=f"r{first}"), first, first + 1)
        lag(site, job, 0)
        resume(site, job, first + 2, first + 1)
        lag(site, site.run(PAIR, first, 6 + first // 3, user=f"user{first}"), 0)
    assert site.state.set_aside == {0}


def test_a_late_report_of_an_earlier_attempt_does_nothing(site):
    job = site.run(PAIR, 0, 1)
    site.requeue(job)
    resume(site, job, 2, 3)
    site.do(commands.LeaveSlowServer(job, 1, 0, 1.0, False))
    assert not site.state.asked_to_stop and not avoided(site)
