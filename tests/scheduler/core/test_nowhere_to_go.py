"""A job is not moved off bad hardware unless it could start again, whatever would prevent that."""

from random import Random

import pytest
from msgspec.structs import replace

from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.messages import Exit, Status
from hocket.model.resources import Machine
from hocket.model.topology import UP, Link
from hocket.planner.slots import Slots
from hocket.scheduler.api import calendar
from hocket.scheduler.core.attempts import bad_links, reach
from hocket.scheduler.core.state import commands
from tests.planner.driver import with_pods
from tests.scheduler.core.driver import Driver
from tests.scheduler.core.test_sick_servers import PAIR, check, is_asked, lag

NAMES = tuple(f"server{number}" for number in range(6))
CLUSTER = replace(Cluster.regular(3, 2, spines=2), server_names=NAMES)
OWN, OTHERS, DAY_S = (0, 2), (1, 3, 4, 5), 86_400.0
CABLE = Link(0, 0, UP)


def equip(site, servers, cores=64, runtime="podman"):
    machine = Machine(cores=cores, memory_gib=512.0, container_runtime=runtime)
    for server in servers:
        for boot, replaces in ("next", "boot"), ("boot", "next"):
            status = Status(boot, replaces, f"host{server}", 9000, machine=machine)
            site.do(commands.Reported(server, 0, status))


def reserve(site, servers, after_s=0.0, **fields):
    start_s = site.state.ledger.date_s + after_s
    site.do(commands.Reserve(NewReservation("r", start_s, None, DAY_S, servers=servers, **fields)))


def cut_off(site, *racks):
    site.do(*(commands.SetLink(CLUSTER.uplink(r, s), 0.0) for r in racks for s in range(2)))


# What the job asks for, what then happens to the site, and what `why` says if it has to wait.
SCENES = {
    "exclusion": ({"exclude": "server[1,3-5]"}, lambda site: None, "It excludes server[1,3-5]"),
    "reservation": ({}, lambda site: reserve(site, "server[1,3-5]", users=("bob",)), "4 servers"),
    "maintenance soon": (
        {},
        lambda site: reserve(site, "server[1,3-5]", 1000.0, maintenance=True),
        "could still be running",
    ),
    "its own reservation": ({"reservation": "r"}, lambda site: None, "It runs only in"),
    "cores": ({"cores": 64}, lambda site: equip(site, OTHERS, cores=32), "than 4 servers can"),
    "runtime": (
        {"image": "/images/one"},
        lambda site: equip(site, OTHERS, runtime=""),
        "a container runtime, which 4 servers",
    ),
    "quota": ({}, lambda site: site.do(commands.SetQuota("default", 8)), ""),
}


def running(asks):
    site = Driver(CLUSTER)
    equip(site, range(6))
    if "reservation" in asks:
        reserve(site, "server[0,2]", users=("alice",))
    job = site.submit(replace(PAIR, **asks))
    site.place(job, *OWN)
    for server in OWN:
        site.say(server, job)
    return site, job


def moves_off(site, job, what):
    if what == "a bad link":
        return not bad_links.obstacle(site.state, site.state.jobs[job], (CABLE,))
    check(site, OWN[0]) if what == "a sick server" else lag(site, job, 0)
    return is_asked(site, job)


@pytest.mark.parametrize("what", ["a sick server", "a straggler", "a bad link"])
@pytest.mark.parametrize("scene", [*SCENES, "nothing"])
def test_a_job_leaves_bad_hardware_only_if_it_has_somewhere_to_go(scene, what):
    asks, change, _ = SCENES.get(scene, ({}, lambda site: None, ""))
    site, job = running(asks)
    change(site)
    assert moves_off(site, job, what) == (scene == "nothing")


@pytest.mark.parametrize("scene", [name for name in SCENES if name != "quota"])
def test_why_gives_the_reason_of_each_filter(scene):
    asks, change, reason = SCENES[scene]
    site, _ = running(asks)
    job = site.submit(replace(PAIR, **asks))
    change(site)
    assert reason in " ".join(calendar.explain(site.state, site.state.jobs[job]))


@pytest.mark.parametrize(("drained", "leaves"), [((2,), True), ((2, 4), False)])
def test_servers_count_only_in_whole_segments(drained, leaves):
    site = Driver(CLUSTER)
    job = site.run(replace(PAIR, segment=2), 0, 1)
    site.do(*(commands.Drain(server, "fan") for server in drained))
    check(site, 0)
    assert is_asked(site, job) == leaves


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_and_only_if_they_reach_each_other(is_cut_off):
    site = Driver(CLUSTER)
    job = site.run(PAIR, 0, 1)
    site.do(commands.Drain(2, "fan"), commands.Drain(4, "fan"))
    cut_off(site, *(0, 1) * is_cut_off)
    check(site, 0)
    assert is_asked(site, job) != is_cut_off


@pytest.mark.parametrize(("dead", "leaves"), [((0, 1), False), ((0, 0), True)])
def test_racks_reach_each_other_only_by_a_spine_that_is_alive_for_both(dead, leaves):
    site = Driver(CLUSTER)
    job = site.run(PAIR, 0, 1)
    site.do(*(commands.Drain(server, "fan") for server in (2, 4, 5)))
    site.do(*(commands.SetLink(CLUSTER.uplink(*link), 0.0) for link in enumerate(dead)))
    check(site, 0)
    assert is_asked(site, job) == leaves


@pytest.mark.parametrize("seed", range(40))
def test_no_more_servers_are_counted_than_the_planner_finds_connected(seed):
    random, cluster = Random(seed), with_pods((0, 0, 0, 1, 1, 2), 2, spines=2, cores=4)
    site, slots = Driver(cluster), Slots(cluster)
    for number in random.sample(range(len(cluster.link_gbps)), seed % 10):
        site.do(commands.SetLink(number, 0.0))
        slots.set_link(number, 0.0)
    counted = reach.most_connected(site.state, dict.fromkeys(range(cluster.racks), 2))
    assert 2 <= counted <= slots.largest and (seed % 10 > 1 or counted == slots.largest)


def test_a_job_that_is_evicted_keeps_its_age():
    site = Driver(CLUSTER)
    reserve(site, None, 2 * DAY_S, maintenance=True)
    job = site.run(replace(PAIR, stoppable=False, checkpoint=None, restarts=1), *OWN)
    submitted_s = site.view(job).request.submit_s
    site.wait(2 * DAY_S - 10)
    site.do(commands.MakeWay(job, 1))
    for server in OWN:
        site.report(server, job, Exit("exited", 143, cut_short="told"))
    assert site.view(job).waiting.submit_s == submitted_s
