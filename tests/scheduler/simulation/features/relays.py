"""Most agents are at relays, which are cut off, paused and killed, and outlive all the replicas.

After an outage nothing may be placed on a server that had long been off, whatever its relay and the
log still hold of it.
"""

from functools import partial

from hocket.model.relays import FIRST_RELAY, RelayAddress
from hocket.relay import blackouts
from hocket.scheduler.agents import roll_call
from hocket.scheduler.core.state.commands import Attached, Detached, RollCalled
from tests.scheduler.simulation.features import Feature, start_in
from tests.scheduler.simulation.nodes import REPLICAS
from tests.scheduler.simulation.relays import MOST_KEPT_S, Line, RelayNode

RELAYS = 2
STALE_S = 12.0  # a late ping, a pause that a relay survives, and the time between two pings


class Relays(Feature):
    commands, actions = (Attached, Detached, RollCalled), 2

    def __init__(self, stream):
        super().__init__(stream)
        self._network = network = stream.network
        network.relay_addresses = [RelayAddress(f"relay{n}") for n in range(RELAYS)]
        network.relays = [RelayNode(number, network) for number in range(RELAYS)]
        network.line_to_a_relay = self._line
        stream.patch.setattr(blackouts, "LEAST_LATE", 2)
        if self.chance(0.5):  # or few servers of so busy a site would be vouched for
            stream.patch.setattr(roll_call, "SETTLED_S", 0.0)
        self._stale_s = 0.0  # a server that has been off since then is to be marked
        self._outage = None

    def _line(self, host):
        node = self.random.choice(self._network.relays)
        is_open = node.alive and node.relay and node.relay.takes_agents
        return Line(host, node) if is_open and self.chance(0.9) else None

    def act(self):
        strike = self.random.choice([self._cut_off, self._pause, self._kill, *[self._storm] * 2])
        least_s = STALE_S if strike == self._storm and self.chance(0.7) else 1
        lasts_s = self.random.uniform(least_s, 20) + MOST_KEPT_S * (strike == self._cut_off)
        self.stream.loop.call_later(lasts_s, strike())

    def _cut_off(self):
        name, cuts = self.random.choice(self._network.relays).name, self._network.cuts
        own = [(name, f"replica{n}")[:: self.random.choice([1, -1])] for n in range(REPLICAS)]
        cuts += own
        return lambda: list(map(cuts.remove, own))

    def _pause(self):
        loop = self.random.choice(self._network.relays).loop
        loop.pause()
        return loop.resume

    def _kill(self):
        number, relays = self.random.randrange(RELAYS), self._network.relays
        relays[number].crash()

        def restart():
            if not relays[number].alive:
                relays[number] = RelayNode(number, self._network)

        return restart

    def _storm(self):
        """A server loses its power with the replicas, and stays off for longer."""
        restarts = [self.stream._crash_replica(number) for number in range(REPLICAS)]
        self.stream.loop.call_later(self.random.uniform(22, 25), self.stream._power_off())
        return partial(list, (restart() for restart in restarts))

    def after(self, command, result):
        now_s, servers = self.stream.timeline.now_s, self.state.servers
        hosts = self.stream.hosts
        if (outage := self.state.ledger.roll_due_after) not in (None, self._outage):
            self._stale_s = now_s - STALE_S
        self._outage = outage
        if isinstance(command, RollCalled):
            stale = [servers[it.number] for it in hosts if it.off_s < self._stale_s]
            assert all(it.replica is None for it in stale), "relays: a dead server counts as heard"
            self.checks.counts["dead servers at a roll call"] += len(stale)
            self.checks.counts["servers vouched for"] += sum(map(self._is_relayed, servers))
        is_held = self.state.ledger.roll_due_after is not None
        assert not (is_held and start_in(command)), "relays: a job is placed before the roll call"

    def _is_relayed(self, server):
        return server.replica is not None and server.replica >= FIRST_RELAY

    def acts_on(self, job):
        return any(self._is_relayed(self.state.servers[n]) for n in job.placement.servers)
