"""A leader that is only slow or busy is given longer than one that is silent."""

import asyncio
from contextlib import closing
from unittest.mock import Mock

import pytest

from hocket.scheduler.replication.leadership import Leadership
from hocket.scheduler.replication.peers import Greeting, Peers, Pulse
from hocket.scheduler.timeouts import ELECTION_S, HEARTBEAT_S, LONGEST_WORK_S, SLOW_LEADER_S, now_s
from tests.scheduler.core.driver import FOUR_SERVERS, Driver
from tests.scheduler.planning.test_warm_followers import Site
from tests.scheduler.simulation.world import World


@pytest.mark.parametrize(
    ("leader", "still_s", "stands"),
    [
        ("silent", 1.6, True),
        ("restarted", 1.6, True),
        ("slow", 1.6, False),
        ("slow", 3.6, True),
        ("cut off from the store", 1.6, True),
    ],
)
def test_when_a_follower_stands(
    leader: str, still_s: float, stands: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def reason() -> str | None:
        monkeypatch.setattr(asyncio.get_running_loop(), "time", lambda: 100.0)
        follower, peers = Mock(state=Driver().state), Peers(1, 3, Mock())
        follower.advanced_s = now_s() - still_s
        if leader != "silent":
            news = {"ready": leader != "restarted", "lacks_store": "store" in leader}
            peers.greeted(0, Greeting(1, (1, 2), (1, 2), {}, **news))
        return Leadership(FOUR_SERVERS, Mock(), follower, peers, Mock())._reason_to_stand()

    assert bool(asyncio.run(reason())) == stands


@pytest.fixture(params=range(3))
def site(request):
    with closing(World(seed=request.param)) as world:
        yield Site(world)


def until_elected_s(site, pulse: Pulse | None = None, pulses_for_s: float = 60.0) -> float:
    leader, epoch, waited_s = site.state.ledger.leader, site.state.ledger.epoch, 0.0
    while site.state.ledger.epoch == epoch and waited_s < 60.0:
        for number, node in enumerate(site.nodes):
            if pulse and number != leader and waited_s < pulses_for_s:
                node.deliver(0.0, lambda replica: replica.receive(leader, pulse))
        site.wait(HEARTBEAT_S)
        waited_s += HEARTBEAT_S
    return waited_s


@pytest.mark.parametrize(
    ("pulse", "pulses_for_s", "after_s"),
    [
        (None, 0.0, ELECTION_S),
        (Pulse(0.0), 60.0, ELECTION_S + SLOW_LEADER_S),
        (Pulse(HEARTBEAT_S), 60.0, ELECTION_S + SLOW_LEADER_S + LONGEST_WORK_S),
        (Pulse(HEARTBEAT_S), 6.0, 6.0 + ELECTION_S),
    ],
    ids=["hung", "starved", "working without end", "working, and then hung"],
)
def test_how_long_a_leader_may_stand_still(site, pulse, pulses_for_s, after_s) -> None:
    site.nodes[site.state.ledger.leader].loop.pause()
    assert until_elected_s(site, pulse, pulses_for_s) == pytest.approx(after_s, abs=2 * HEARTBEAT_S)


def test_a_leader_that_is_cut_off_from_the_store_goes_nearly_as_soon_as_a_hung_one(site) -> None:
    site.world.network.cuts.append((f"replica{site.state.ledger.leader}", "store"))
    assert until_elected_s(site) <= ELECTION_S + 2 * HEARTBEAT_S


def test_a_short_outage_of_the_store_deposes_nobody(site) -> None:
    epoch = site.state.ledger.epoch
    site.world.network.cuts.append(("*", "store"))
    site.wait(2.0)
    site.world.network.cuts.clear()
    site.wait(5.0)
    assert site.state.ledger.epoch == epoch


@pytest.mark.parametrize("stall_s", [1.6, 3.0, 4.4, 20.0])
def test_a_stall_of_all_replicas_deposes_nobody_though_the_leader_wakes_last(site, stall_s) -> None:
    leader, epoch = site.nodes[site.state.ledger.leader], site.state.ledger.epoch
    for node in site.nodes:
        node.loop.pause()
    site.wait(stall_s)
    for node in site.nodes:
        if node is not leader:
            node.loop.resume()
    site.wait(0.5)
    leader.loop.resume()
    site.wait(5.0)
    assert site.state.ledger.epoch == epoch
