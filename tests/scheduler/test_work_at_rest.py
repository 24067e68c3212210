"""Nothing that recurs costs a replica's thread time for each server or running job.

Real replicas and a relay run on simulated time, with full servers whose agents report as real ones
do. The test counts the lines of Python that the replicas run, on a small site and a larger one.
"""

import math
import random
import sys
from collections import Counter
from contextlib import closing
from unittest.mock import patch

from msgspec.structs import replace

from hocket.agent.core import events
from hocket.agent.core.state import AgentState
from hocket.agent.telemetry.reporting import Reporting
from hocket.model import messages
from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.job import Outflows, Report
from hocket.model.relays import RelayAddress
from hocket.model.spec import JobSpec
from hocket.model.use import TaskUse, UseReport
from hocket.relay import agents
from hocket.scheduler import timeouts
from hocket.scheduler.core.state import commands
from tests.scheduler.simulation import relays
from tests.scheduler.simulation.nodes import START_S
from tests.scheduler.simulation.world import World

SMALL, LARGE, RACK = 16, 400, 8
SETTLING_S, COUNTED_S = 50.0, 62.0  # what recurs each minute is counted too
MOST_LINES = 0.4  # a second, on all replicas together, for each further server with its jobs
# The planner has its own process. A digest still compares every record with the last digest's.
UNCOUNTED = "/planner/", "planning/pl", "planning/pool", "digest.py"
LOOPS, WEEKS_OF_LOOPS = 16, 10**7


class Bare(World):
    """With no hosts, no checks of each entry, and a planner that makes no plans at random."""

    def __init__(self, cluster):
        self.cluster = cluster
        with patch(f"{World.__module__}.Host"), patch.object(self, "checks_type"):
            super().__init__(seed=0)
        self.timeline.chance = lambda probability: False


class Host:
    def __init__(self, number, world):
        self.number, self.name = number, f"server{number}"
        self.network, self.loop, self._draws = world.network, world.loop, random.Random(number)
        self._agent, self._reporting = AgentState("boot", self.name, 29_500), Reporting()
        self._pings, self._looping = 0, set()
        self._line = relays.Line(self, world.network.relays[0])
        self.loop.call_later(self._draws.random(), self._ping)

    def receive(self, _, message):
        if isinstance(message, messages.Desired | messages.NewEpoch):
            self._handle(message)
        elif isinstance(message, messages.CheckRack):
            self._line.tell_replica(messages.RackChecked(message.server, None))

    def _handle(self, event):
        for order in self._agent.handle(event):
            if isinstance(order, messages.Status):
                self._line.tell_replica(order)
            elif isinstance(order, events.StartTask):
                name = events.TaskId(order.launch.job, order.launch.attempt)
                self.loop.call_soon(self._handle, events.TaskStarted(name))

    def _ping(self):
        self.loop.call_later(messages.PING_EVERY_S, self._ping)
        launches, say, near = self._agent.launches, self._line.tell_replica, self._draws.gauss
        say(messages.Ping(self.loop.time(), near(0, 1)))
        if loops := self._reporting.loops(launches, self._measure):
            say(messages.Telemetry(loops))
        self._pings += 1
        if self._pings % 10 == 0:
            say(messages.OtherTraffic(self._draws.random(), self._draws.random()))
            use = TaskUse(working=4, millicores=round(near(9000, 100)))
            say(messages.Uses(tuple(UseReport(it.job, it.attempt, use) for it in launches)))
        flows = [self._flows(it) for it in launches if len(it.peers) > 1]
        for each in self._reporting.flows(flows, self.loop.time()):
            say(each)

    def _flows(self, launch):
        outflows = Outflows(
            self.number, (launch.peers[1 - launch.node_rank].server,), (1.0,), (-1,)
        )
        return messages.Flows(launch.job, launch.attempt, outflows)

    def _measure(self, name):
        loops, near = LOOPS if name in self._looping else WEEKS_OF_LOOPS, self._draws.gauss
        self._looping.add(name)
        report = Report(loops, near(400, 2), near(8, 1), near(100, 1), 95.0, 1e9)
        return messages.Measurement(*name, 1, report, START_S + self.loop.time())


def lines_at_rest(servers):
    cluster = Cluster.regular(servers // RACK, RACK, flows_seen=False, hash_known=False)
    with closing(world := Bare(cluster)):
        network, timeline, lines = world.network, world.timeline, Counter()
        network.relay_addresses.append(RelayAddress("relay0"))
        network.relays.append(relays.RelayNode(0, network))
        timeline.run_until(5.0)
        for number in range(servers):
            Host(number, world)
        saving = JobSpec(("train",), 4, stoppable=True, checkpoint="/saved")
        specs = [saving] * servers + [replace(saving, accelerators=16)] * (servers // 4)
        later = NewReservation("later", START_S + 1e7, duration_s=60.0, maintenance=True)
        for key, spec in enumerate(reversed(specs)):
            submit = commands.Submit("alice", str(key), spec)
            network.nodes[0].deliver(2.0, lambda it, one=submit: it.proposals.propose(one, None))
        network.nodes[0].deliver(
            15.0, lambda it: it.proposals.propose(commands.Reserve(later), None)
        )
        timeline.run_until(SETTLING_S)
        for node in network.nodes:
            count_in(node.loop, lines)
        timeline.run_until(SETTLING_S + COUNTED_S)
        for replica in (node.replica for node in network.nodes):
            assert replica.state.ledger.calendar
            assert replica.telemetry.looping.accelerators == 8 * servers
            assert all(map(replica.uses.of, replica.state.by_state["running"]))
    return lines


def count_in(loop, lines):
    def on_line(frame, event, _):
        lines[frame.f_code.co_qualname] += event == "line"
        return on_line

    def on_call(frame, *_):
        file = frame.f_code.co_filename
        is_counted = "/hocket/scheduler/" in file and not any(part in file for part in UNCOUNTED)
        return on_line if is_counted else None

    def run(handle, plainly=loop.run_or_keep):
        before = sys.gettrace()
        sys.settrace(on_call)
        try:
            plainly(handle)
        finally:
            sys.settrace(before)

    loop.run_or_keep = run


def test_a_larger_site_costs_the_replicas_no_more(monkeypatch):
    """The audit of all records is left out, since it waits the longer the more there are."""
    monkeypatch.setattr(timeouts, "REHASH_A_RECORD_S", math.inf)
    monkeypatch.setattr(agents, "PINGS_PASSED", 1)  # a bound that both sizes come near
    small, large = lines_at_rest(SMALL), lines_at_rest(LARGE)
    more = (large.total() - small.total()) / (LARGE - SMALL) / COUNTED_S
    assert more < MOST_LINES, (large - small).most_common(10)
