"""The real state machine, collectors and replicas' telemetry, in memory on a made-up clock."""

import asyncio
from collections import deque
from functools import partial
from unittest.mock import Mock

from hocket.model.messages import OtherTraffic, Telemetry, Uses
from hocket.model.relays import FIRST_RELAY
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.replication.peers import Peers
from hocket.scheduler.telemetry.collector import Collector
from hocket.scheduler.telemetry.loops import LoopTelemetry
from hocket.scheduler.telemetry.summaries import Summaries
from hocket.scheduler.telemetry.uses import JobUses
from hocket.scheduler.timeouts import HEARTBEAT_S
from hocket.scheduler.transport import connections
from tests.scheduler.core.driver import FOUR_SERVERS, Driver


class Listener:
    """One life of a replica."""

    def __init__(self, site, number):
        follower, self.measured = Mock(state=site.state), Mock()
        peers = Peers(number, site.replicas, lambda to, it: site.post(number, to, it.parcel))
        self.loops = LoopTelemetry(follower, self.measured)
        self.uses = JobUses(follower, self.loops.looping)
        self.summaries = Summaries(follower, peers, self.loops, self.uses)
        self.collectors = self.summaries.collectors
        self.collectors.proxies[0] = lambda parcel: site.post(number, number, parcel, True)
        for relay in range(FIRST_RELAY, FIRST_RELAY + site.relays):
            self.collectors.relays[relay] = partial(site.post, number, relay)


class Collected(Driver):
    def __init__(self, cluster=FOUR_SERVERS, relays=0, replicas=1):
        self.relays, self.replicas, self.listeners = relays, replicas, []
        super().__init__(cluster)
        self.clock_s, self.planner = 0.0, None
        self.cut_off, self.loses = set(), lambda: False  # holders, and whether a parcel is lost
        self.collectors, self._under_way = {}, deque()
        self.listeners = [Listener(self, number) for number in range(replicas)]
        for holder in *range(replicas), *range(FIRST_RELAY, FIRST_RELAY + relays):
            self.restart(holder)
        self.beat(2)

    @property
    def loops(self):
        return self.listeners[0].loops

    @property
    def uses(self):
        return self.listeners[0].uses

    def restart(self, holder):
        if holder < FIRST_RELAY:
            self.listeners[holder] = Listener(self, holder)

        def send(parcel):
            self.post(holder, parcel.to if holder >= FIRST_RELAY else holder, parcel)

        shape = self.relays, self.replicas
        self.collectors[holder] = Collector(holder, *shape, send, lambda: self.clock_s)

    def post(self, sender, holder, parcel, to_proxy=False):
        if self.cut_off.isdisjoint((sender, holder)) and not self.loses():
            is_for_thread = holder < FIRST_RELAY and not to_proxy
            self._under_way.append((holder, is_for_thread, parcel))

    def deliver(self):
        while self._under_way:
            holder, is_for_thread, parcel = self._under_way.popleft()
            if is_for_thread:
                self.listeners[holder].collectors.carry(parcel)
            else:
                self.collectors[holder].receive(parcel)

    def do(self, *some):
        result = super().do(*some)
        for listener in self.listeners:
            listener.summaries.changed(self.state.changes)
        return result

    def beat(self, times=3):
        """Three are enough for a report to reach the replicas."""
        for _ in range(times):
            self.clock_s += HEARTBEAT_S
            for listener in self.listeners:
                listener.summaries.sweep()
                listener.collectors.poll(self.planner)
                self.deliver()

    def pass_time(self, seconds):
        self.beat(round(seconds / HEARTBEAT_S))
        self.wait(seconds)

    def tell(self, server, *reports, through=None):
        """Measurements, uses or other traffic, which are on their way until the next beats."""
        live = [holder for holder in self.collectors if holder not in self.cut_off]
        inlet = self.collectors[live[server % len(live)] if through is None else through].inlet(
            server
        )
        launches = desired(self.state, server).launches
        inlet.admit({launch.job: connections._share_of(launch) for launch in launches})
        kind = Uses if hasattr(first := reports[0], "use") else Telemetry
        inlet.hear(first if isinstance(first, OtherTraffic) else kind(reports))

    def samples(self, job, replica=0):
        """Asks for them, which brings the job's other figures up to date too."""

        async def ask():
            asking = asyncio.ensure_future(self.listeners[replica].summaries.samples(job))
            while not asking.done():
                await asyncio.sleep(0)
                self.deliver()
            return asking.result()

        return asyncio.run(ask())
