"""A leader that dies costs one election, and a connection that is merely reset costs none."""

from contextlib import closing

import pytest

from tests.scheduler.planning.test_warm_followers import Site
from tests.scheduler.simulation import nodes, world
from tests.scheduler.simulation.world import FAULTS_S, LimitedWorld, LoopingWorld, World


@pytest.fixture(params=[3, 5])
def site(request, monkeypatch):
    for module in nodes, world:
        monkeypatch.setattr(module, "REPLICAS", request.param)
    with closing(World(seed=0)) as each:
        yield Site(each)


def others(site, number):
    return [each for each in range(len(site.nodes)) if each != number]


def kill(site, number):
    restart = site.world._crash_replica(number)
    site.wait(0.01)
    site.hang_up(number, others(site, number))
    return restart


def assert_places(site):
    site.submit(key := f"key{len(site.state.jobs)}", 1)
    site.wait(3.0)
    assert site.state.jobs[site.state.by_key["alice"][key]].state == "running"


@pytest.mark.parametrize("site", [1, 3, 5], indirect=True)
@pytest.mark.parametrize("down_s", [0.0, 0.05, 3.0])
def test_a_rolling_restart_costs_one_election_for_each_leader_that_it_stops(site, down_s):
    for number in range(len(site.nodes)):
        epoch, was_leader = site.state.ledger.epoch, site.state.ledger.leader == number
        restart = kill(site, number)
        site.wait(down_s)
        restart()
        site.wait(8.0)
        assert site.state.ledger.epoch == epoch + was_leader
        assert_places(site)


@pytest.mark.parametrize("is_heard", [True, False], ids=["deaf", "mute"])
def test_a_leader_that_is_cut_off_one_way_is_replaced_once(site, is_heard):
    leader, epoch = site.state.ledger.leader, site.state.ledger.epoch
    for other in others(site, leader):
        cut = f"replica{leader}", f"replica{other}"
        site.world.network.cuts.append(cut[::-1] if is_heard else cut)
    for _ in range(8):  # each end gives up a silent connection, and a new one is made
        site.wait(4.0)
        site.hang_up(leader, others(site, leader))
        for other in others(site, leader):
            site.hang_up(other, [leader])
    site.world.network.cuts.clear()
    site.wait(10.0)
    assert site.state.ledger.epoch == epoch + 1
    assert_places(site)


def test_connections_that_are_reset_one_after_another_cost_no_election(site):
    leader, epoch = site.state.ledger.leader, site.state.ledger.epoch
    for other in others(site, leader) * 5:
        site.hang_up(leader, [other])
        site.wait(0.6)
    assert site.state.ledger.epoch == epoch


@pytest.mark.parametrize("outage_s", [1.0, 4.0, 8.0])
def test_those_that_stood_while_the_store_was_away_accept_the_winner(site, outage_s):
    epoch = site.state.ledger.epoch
    site.world.network.cuts.append(("*", "store"))
    kill(site, site.state.ledger.leader)
    site.wait(outage_s)
    site.world.network.cuts.clear()
    site.world.network.delay_s = lambda: 0.05  # so the losers read of the winner in the store
    site.wait(10.0)
    assert site.state.ledger.epoch == epoch + 1


@pytest.mark.parametrize("seed", range(8))
def test_a_leader_whose_election_is_all_that_a_replica_has_read_is_not_taken_for_quiet(seed):
    with closing(World(seed)) as each:
        each.network.cuts.append(("*", "store"))
        each.timeline.run_until(3.0)
        each.network.cuts.clear()
        each.network.delay_s = lambda: 0.3
        each.timeline.run_until(8.0)
        assert each.checks.truth.ledger.epoch == 1


class HangingUp(World):
    """A replica that crashes hangs up, and connections are reset at random too."""

    def run(self):
        self.loop.call_at(FAULTS_S / 2, self._crash_the_leader)  # chance alone may spare it
        super().run()

    def _crash_the_leader(self):
        self.loop.call_later(5.0, self._crash_replica(self.checks.truth.ledger.leader))

    def _crash_replica(self, number=None):
        number = self._some_replica() if number is None else number
        self._hang_up(number, chance=0.9)
        return super()._crash_replica(number)

    def _cut(self):
        self._hang_up(self._some_replica(), chance=0.5)
        return super()._cut()

    def _hang_up(self, number, chance):
        for node in self.network.nodes:
            if node is not self.network.nodes[number] and self.timeline.chance(chance):
                node.deliver(0.003 + self.network.delay_s(), lambda it: it.hung_up(number))


@pytest.mark.parametrize("kind", [LimitedWorld, LoopingWorld])
@pytest.mark.parametrize("seed", range(2))
def test_latest_starts_and_kept_servers_outlast_such_elections(kind, seed):
    with closing(type(kind.__name__, (HangingUp, kind), {})(seed)) as each:
        each.run()
    assert each.checks.counts["epochs"] > 1
