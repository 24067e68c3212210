"""Neither an election nor an added server makes jobs wait for a briefing."""

import asyncio
from contextlib import closing

import pytest
from msgspec.structs import replace

from hocket.model.api import NewServer, StopSettings
from hocket.model.planning import SiteView
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from hocket.scheduler.planning.planner_host import PlannerHost
from hocket.scheduler.planning.planner_process import PlannerFailed
from hocket.scheduler.timeouts import ELECTION_S, PLANNER_HUNG_S
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.simulation.world import World


class Site:
    def __init__(self, world):
        self.world, self.nodes = world, world.network.nodes
        for host in world.hosts:
            host.boot()
        self.wait(10.0)

    @property
    def state(self):
        return self.world.checks.truth

    def wait(self, seconds):
        self.world.timeline.run_until(self.world.timeline.now_s + seconds)

    def write(self, command):
        node = next(node for node in self.nodes if node.alive)
        node.deliver(0.0, lambda replica: replica.proposals.propose(command, None))

    def submit(self, key, accelerators, **fields):
        spec = JobSpec(("sleep", "1000"), accelerators, **fields)
        self.write(commands.Submit("alice", key, spec))

    def hang_up(self, leader, on):
        for number in on:
            self.nodes[number].deliver(0.0, lambda replica: replica.hung_up(leader))


@pytest.fixture
def site():
    with closing(World(seed=0)) as world:
        yield Site(world)


def forbid_briefings(monkeypatch):
    play = PlannerHost.play

    def checked(host, round_):
        assert round_.cluster is None
        return play(host, round_)

    monkeypatch.setattr(PlannerHost, "play", checked)


def test_a_follower_places_jobs_as_soon_as_its_leader_has_hung_up(site, monkeypatch):
    forbid_briefings(monkeypatch)
    site.submit("first", 16)
    site.wait(5.0)
    leader = site.state.ledger.leader
    site.nodes[leader].crash()
    site.wait(0.01)  # for its last words, which on a real connection come first
    site.hang_up(leader, {0, 1, 2} - {leader})
    site.submit("second", 8)
    site.wait(ELECTION_S / 3)
    assert len(list(site.state.placed())) == 2


def test_a_leader_that_has_hung_up_on_only_one_follower_stays(site):
    leader, epoch = site.state.ledger.leader, site.state.ledger.epoch
    follower = (leader + 1) % 3
    site.world.network.cuts.append((f"replica{leader}", f"replica{follower}"))
    site.hang_up(leader, [follower])
    site.wait(10.0)
    assert site.state.ledger.epoch == epoch


def test_no_planner_is_briefed_for_an_added_rack(site, monkeypatch):
    forbid_briefings(monkeypatch)
    for name in "abc":
        site.write(commands.AddServer(NewServer(name, rack=2)))
    site.submit("first", 48)
    site.wait(2.0)
    assert len(site.state.servers) == 9
    assert site.state.jobs["1"].state == "running"


def test_nor_for_a_new_maximum_delay(site, monkeypatch):
    forbid_briefings(monkeypatch)
    site.write(commands.SetMaxDelay(60.0))
    site.wait(2.0)
    for node in site.nodes:
        assert node._planner._planner.trainings._promises.max_delay_s == 60.0


def test_nor_when_stops_are_switched(site, monkeypatch):
    forbid_briefings(monkeypatch)
    site.submit("stoppable", 8, stoppable=True, checkpoint="/shared/last")
    for on in True, False, True:
        site.write(commands.SetStops(StopSettings(on)))
        site.wait(2.0)
        for node in site.nodes:
            assert node._planner._planner.trainings.running["1"].request.stoppable == on


@known_bug("every planner is briefed anew")
def test_nor_for_a_new_least_run(site):
    planners = [node._planner._planner for node in site.nodes]
    site.write(commands.SetStops(StopSettings(min_run_s=60.0)))
    site.wait(2.0)
    with the_bug():
        assert [node._planner._planner for node in site.nodes] == planners


def take_over_at_once(site, monkeypatch):
    """The next replica must then fill the servers that are free, with no start handed back."""
    forbid_briefings(monkeypatch)
    leader = site.state.ledger.leader
    site.nodes[leader].crash()
    site.wait(0.01)
    site.hang_up(leader, {0, 1, 2} - {leader})
    site.submit("last", site.state.counters.free_slots)
    site.wait(ELECTION_S / 3)
    assert site.state.ledger.leader == (leader + 1) % 3
    assert [job.attempt for job in site.state.placed()] == [1, 1]


@pytest.mark.parametrize("after_s", [0.0, PLANNER_HUNG_S], ids=["dies", "hangs"])
def test_a_followers_planner_is_replaced_though_nothing_happens(site, monkeypatch, after_s):
    site.submit("first", 16)
    site.wait(5.0)
    node = site.nodes[(site.state.ledger.leader + 1) % 3]

    async def fail(round_):
        await asyncio.sleep(after_s)
        node._planner, node.replica.planning._exchange = PlannerHost("best-fit"), node._play
        raise PlannerFailed("it is gone")

    node.replica.planning._exchange = fail
    site.wait(after_s + 5.0)
    take_over_at_once(site, monkeypatch)


def test_a_follower_that_had_diverged_plans_from_the_state_that_it_reloaded(site, monkeypatch):
    site.submit("first", 16)
    site.wait(5.0)
    replica = site.nodes[(site.state.ledger.leader + 1) % 3].replica
    replica.state.put_job(replace(replica.state.jobs["1"], reason="planted"))
    replica.planning._exchange.__self__._planner._planner.trainings.slots.set_usable(5, False)
    site.wait(40.0)
    assert replica.comparison.divergences == 1
    take_over_at_once(site, monkeypatch)


@pytest.mark.parametrize("after_leader", [0, 1], ids=["leader", "follower"])
def test_a_planner_that_lags_is_owed_one_copy_of_the_cluster(site, after_leader):
    node, grown = site.nodes[(site.state.ledger.leader + after_leader) % 3], []

    async def lag(round_):
        sites = (it for it in round_.facts if isinstance(it, SiteView))
        grown.extend(it.cluster.servers for it in sites if it.cluster)
        await asyncio.sleep(3.0)
        return await node._play(round_)

    node.replica.planning._exchange = lag
    site.wait(1.5)
    for number in range(20):
        site.write(commands.AddServer(NewServer(f"new{number}", rack=0)))
    site.wait(10.0)
    assert grown == [26]
