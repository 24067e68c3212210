"""The calendar under wrong clocks. One replica's ends no job, though that replica leads."""

from contextlib import closing

import pytest

from hocket.model.calendar_api import NewReservation
from hocket.model.job import LOAN_S
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands, places
from hocket.scheduler.replication import clocks
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.planning.test_warm_followers import Site
from tests.scheduler.simulation.world import World


@pytest.mark.parametrize(
    ("jumping", "down", "is_ended"), [(1, 0, False), (1, 1, False), (2, 0, False), (3, 0, True)]
)
def test_a_job_is_ended_only_once_no_steady_clock_says_that_it_is_too_soon(jumping, down, is_ended):
    with closing(World(seed=0)) as world:
        site = Site(world)
        start_s = site.state.ledger.date_s + 2 * LOAN_S
        entry = NewReservation("tuesday", start_s=start_s, duration_s=3600, maintenance=True)
        site.write(commands.Reserve(entry))
        site.wait(1.0)
        site.write(commands.Submit("alice", "key", JobSpec(("sleep", "1000"), 8, restarts=1)))
        site.wait(10.0)
        (job,) = site.state.placed()
        assert job.latest.leaves_by_s == start_s
        if is_ended:  # the checks know no calendar
            world.checks._harmed.add((job.id, 1))
        if down:
            site.nodes[site.state.ledger.leader - 1].crash()
            site.wait(10.0)
        for number in range(jumping):
            site.nodes[site.state.ledger.leader - number].clock_error_s = 2 * LOAN_S
        site.wait(20.0)
        assert (site.state.jobs[job.id].state != "running") == is_ended


@pytest.fixture
def site():
    with closing(World(seed=0)) as world:
        yield Site(world)


def maintain(site, in_s):
    entry = NewReservation(
        "tuesday", site.state.ledger.date_s + in_s, duration_s=3600, maintenance=True
    )
    site.write(commands.Reserve(entry))
    site.wait(1.0)


def is_asked_to_leave(site, in_s):
    """Whether a running job that can save is asked to, for a maintenance that is so near."""
    maintain(site, in_s)
    site.wait(20.0)
    return any("tuesday needs its servers" in it.what for it in site.state.jobs["1"].history)


def run_a_job_that_can_save(site):
    spec = JobSpec(("sleep", "1000"), 8, stoppable=True, checkpoint="/run")
    site.write(commands.Submit("alice", "key", spec))
    site.wait(10.0)
    assert site.state.jobs["1"].state == "running"


def test_no_job_leaves_early_though_most_clocks_jump_ahead(site):
    run_a_job_that_can_save(site)
    for number in range(2):
        site.nodes[site.state.ledger.leader - number].clock_error_s = 3600
    assert not is_asked_to_leave(site, in_s=3660)


def test_but_it_leaves_in_time_by_the_clock_that_has_not(site):
    run_a_job_that_can_save(site)
    for number in range(2):
        site.nodes[site.state.ledger.leader - number].clock_error_s = 3600
    assert is_asked_to_leave(site, in_s=60)


@pytest.mark.parametrize(("errors_s", "is_due"), [((3600, 3600, 0), False), ((-3600, 0, 0), True)])
def test_an_outage_does_not_hide_which_clocks_have_jumped(site, errors_s, is_due):
    def set_clocks():
        for node, error_s in zip(site.nodes, errors_s, strict=True):
            node.clock_error_s = error_s

    run_a_job_that_can_save(site)
    set_clocks()
    site.wait(20.0)
    restarts = [site.world._crash_replica(number) for number in range(3)]
    site.wait(30.0)
    for restart in restarts:
        restart()
    set_clocks()
    site.wait(30.0)
    assert is_asked_to_leave(site, in_s=60) == is_due  # by the date of most clocks


def test_no_job_leaves_late_for_a_clock_that_lost_time_in_an_outage(site):
    run_a_job_that_can_save(site)
    restarts = [site.world._crash_replica(number) for number in range(3)]
    site.wait(600.0)
    for restart in restarts:
        restart()
    site.nodes[0].clock_error_s = -500
    site.wait(30.0)
    assert is_asked_to_leave(site, in_s=60)


@known_bug("that looks like a longer outage, in which the third clock lost time")
def test_nor_early_though_most_clocks_jump_during_an_outage(site):
    run_a_job_that_can_save(site)
    restarts = [site.world._crash_replica(number) for number in range(3)]
    site.wait(30.0)
    for restart in restarts:
        restart()
    for node in site.nodes[:2]:
        node.clock_error_s = 3600
    site.wait(30.0)
    with the_bug():
        assert not is_asked_to_leave(site, in_s=60)


def test_nor_late_though_one_of_two_lags(site):
    run_a_job_that_can_save(site)
    site.nodes[site.state.ledger.leader - 1].crash()
    site.nodes[site.state.ledger.leader - 2].clock_error_s = -3600
    site.wait(10.0)
    assert is_asked_to_leave(site, in_s=60)


@known_bug("nothing shows which are right")
def test_no_job_leaves_early_though_most_clocks_have_always_been_ahead():
    with closing(World(seed=0)) as world:
        for node in world.network.nodes[:2]:
            node.clock_error_s = 3600
        run_a_job_that_can_save(site := Site(world))
        with the_bug():
            assert not is_asked_to_leave(site, in_s=60)


@pytest.mark.parametrize(("error_s", "down"), [(-3600, 0), (7200, 0), (-3600, 1), (7200, 1)])
def test_a_leader_whose_clock_is_wrong_places_no_job_into_a_maintenance(site, error_s, down):
    maintain(site, in_s=0)
    if down:
        site.nodes[site.state.ledger.leader - 1].crash()
    site.nodes[site.state.ledger.leader].clock_error_s = error_s
    site.wait(10.0)
    site.write(commands.Submit("alice", "key", JobSpec(("sleep", "1000"), 8, time_limit_s=600)))
    site.wait(10.0)
    assert site.state.jobs["1"].state == "queued"


@pytest.mark.parametrize("error_s", [-3600, 7200])
@pytest.mark.parametrize(("wrong", "down"), [(1, 1), (2, 0)])
def test_nor_in_the_first_seconds_nor_if_most_are_wrong(site, error_s, wrong, down):
    maintain(site, in_s=0)
    leader = site.state.ledger.leader
    if down:
        site.nodes[leader - 1].crash()
        site.wait(10.0)
    for number in range(wrong):
        site.nodes[leader - number].clock_error_s = error_s
    site.write(commands.Submit("alice", "key", JobSpec(("sleep", "1000"), 8, time_limit_s=600)))
    site.wait(20.0)
    assert site.state.jobs["1"].state == "queued"


def test_a_job_that_one_clock_kept_out_starts_once_that_is_set_right(site):
    maintain(site, in_s=3600)
    (wrong := site.nodes[site.state.ledger.leader - 1]).clock_error_s = 3600
    site.wait(5.0)
    site.write(commands.Submit("alice", "key", JobSpec(("sleep", "1000"), 8, time_limit_s=600)))
    site.wait(10.0)
    assert "clocks" in next(places.reasons(site.state, site.state.jobs["1"]))
    assert site.state.jobs["1"].state == "queued"
    wrong.clock_error_s = 0
    site.wait(20.0)
    assert site.state.jobs["1"].state == "running"


def submit_to_a_reservation(site, start_s):
    entry = NewReservation("ours", start_s, duration_s=3600, users=("alice",))
    site.write(commands.Reserve(entry))
    site.write(commands.Submit("alice", "key", JobSpec(("sleep", "1000"), 8, reservation="ours")))
    site.wait(15.0)
    return site.state.jobs["1"]


@pytest.mark.parametrize("error_s", [-3600, 7200])
@pytest.mark.parametrize(("wrong", "is_one_down"), [(0, False), (1, False), (1, True)])
def test_one_wrong_clock_keeps_no_job_out_of_its_own_reservation(site, error_s, wrong, is_one_down):
    leader, start_s = site.state.ledger.leader, site.state.ledger.date_s
    if is_one_down:
        site.nodes[leader - 2].crash()
    site.nodes[leader - wrong].clock_error_s = error_s
    site.wait(20.0)
    assert submit_to_a_reservation(site, start_s).state == "running"


@pytest.mark.parametrize("wrong", range(3))
def test_nor_one_that_has_been_wrong_from_the_start(wrong):
    with closing(World(seed=0)) as world:
        world.network.nodes[wrong].clock_error_s = 7200
        site = Site(world)
        site.wait(20.0)
        assert submit_to_a_reservation(site, site.state.ledger.date_s).state == "running"


@pytest.mark.parametrize("third", ["is up", "is down", "comes back"])
def test_a_right_clock_keeps_it_out_however_many_have_jumped_into_the_reservation(site, third):
    leader, start_s = site.state.ledger.leader, site.state.ledger.date_s + 3600
    restart = None if third == "is up" else site.world._crash_replica((leader - 2) % 3)
    for number in range(1 if third == "is down" else 2):
        site.nodes[leader - number].clock_error_s = 4000
    site.wait(20.0)
    if third == "comes back":
        restart()
        site.wait(20.0)
    job = submit_to_a_reservation(site, start_s)
    assert job.state == "queued" and "clocks" in next(places.reasons(site.state, job))


def test_nor_does_it_ask_a_job_too_late(site):
    run_a_job_that_can_save(site)
    assert not is_asked_to_leave(site, in_s=400)
    site.nodes[site.state.ledger.leader].clock_error_s = -3600
    site.wait(80.0)
    assert any("tuesday needs its servers" in it.what for it in site.state.jobs["1"].history)


def test_greetings_that_waited_through_a_pause_do_not_set_the_date_back():
    def hear(at_s, *dates_s):
        for date_s in dates_s:
            known.note(1, date_s, at_s)
            known.note(2, date_s, at_s)
        return known.corrected_s(1000 + at_s, (1, 2), at_s)

    known = clocks.Clocks(3)
    assert [hear(0, 1000), hear(60, 1001, 1002), hear(61, 1003, 1061)] == [1000, 1060, 1061]
    assert [hear(62, 62), hear(80, 80)] == [1062, 80]
