"""Real replicas on simulated time clear a site of more borrowers than one batch holds."""

import asyncio
from contextlib import closing

import pytest

from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.relays import RelayAddress
from hocket.model.spec import JobSpec
from hocket.scheduler import calendar_watch, timeouts
from hocket.scheduler.core import machine
from hocket.scheduler.core.calendar import approaches, upkeep
from hocket.scheduler.core.state import commands
from tests.scheduler.simulation import relays
from tests.scheduler.simulation.nodes import START_S
from tests.scheduler.simulation.store import StoreClient
from tests.scheduler.test_work_at_rest import Bare, Host

SERVERS, BATCH, RATE = 16, 1, 4
BORROWERS, GRACE_S, BEGINS_S = 8 * SERVERS, 10.0, 150.0


@pytest.mark.parametrize("trouble", ["none", "the leader dies", "the log is slow"])
def test_all_are_told_in_time_though_the_usual_notice_is_too_short(monkeypatch, trouble):
    monkeypatch.setattr(approaches, "TASKS_A_BATCH", BATCH)
    monkeypatch.setattr(approaches, "TASKS_A_SECOND", RATE)
    monkeypatch.setattr(approaches, "TASKS_IN_THE_SLACK", 0)
    monkeypatch.setattr(calendar_watch, "MAKE_WAY_EVERY_S", BATCH / RATE / 1.5)
    by_entry = {}

    def make_way(state, command):
        by_entry.setdefault(state.ledger.position, set()).add(command.job)
        upkeep.make_way(state, command)

    monkeypatch.setitem(machine.HANDLERS, commands.MakeWay, make_way)
    with closing(world := Bare(Cluster.regular(2, SERVERS // 2, flows_seen=False))):
        network, timeline = world.network, world.timeline
        network.relay_addresses.append(RelayAddress("relay0"))
        network.relays.append(relays.RelayNode(0, network))
        timeline.run_until(5.0)
        for number in range(SERVERS):
            Host(number, world)

        def propose(after_s, command):
            network.nodes[0].deliver(after_s, lambda it: it.proposals.propose(command, None))

        spec = JobSpec(("train",), 1, borrow=True, grace_s=GRACE_S)
        for key in range(BORROWERS):
            propose(2.0, commands.Submit("alice", str(key), spec))
        entry = NewReservation("all", START_S + BEGINS_S, duration_s=60.0, maintenance=True)
        propose(15.0, commands.Reserve(entry))
        timeline.run_until(40.0)
        assert network.nodes[0].replica.state.count("running") == BORROWERS
        if trouble == "the log is slow":
            monkeypatch.setattr(StoreClient, "_delay_s", lambda _: 0.25)
        timeline.run_until(90.0)
        (leader,) = (it for it in network.nodes if it.replica.leadership.leading)
        assert 0 < leader.replica.state.count("running") < BORROWERS
        if trouble == "the leader dies":
            leader.crash()
        timeline.run_until(BEGINS_S - GRACE_S - 25.0)
        other = next(it for it in network.nodes if it is not leader)
        assert not other.replica.state.count("running")
    assert max(map(len, by_entry.values())) <= BATCH * calendar_watch.MOST_BATCHES
    assert sum(map(len, by_entry.values())) == BORROWERS


def test_a_search_sits_out_a_rush_but_not_for_ever():
    taken = []

    def steps():
        for step in range(10 * calendar_watch.STEPS_A_TURN):
            taken.append(step)
            yield

    async def search():
        loop = asyncio.get_running_loop()
        loop.time = lambda: 0.0
        task = asyncio.create_task(calendar_watch.in_turns(steps(), lambda: True))
        for _ in range(100):
            await asyncio.sleep(0)
        assert len(taken) == calendar_watch.STEPS_A_TURN
        loop.time = lambda: timeouts.RUSH_SAT_OUT_S + 1
        await task

    asyncio.run(search())
    assert len(taken) == 10 * calendar_watch.STEPS_A_TURN
