"""The pure state and one replica's sessions, with real relays' and agents' logic behind them.

Nothing is validated, so it may be large. `meter` is entered for all that the replica's thread does.
"""

import asyncio
from collections import Counter
from contextlib import nullcontext
from types import SimpleNamespace
from unittest.mock import Mock

from msgspec import msgpack

from hocket.agent.connection import Connection
from hocket.agent.core import events
from hocket.agent.core.state import AgentState
from hocket.model.cluster import Cluster
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import FrameReader, frame
from hocket.model.messages import FROM_AGENT, Desired, Exit, Status
from hocket.model.parts import Part
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Start
from hocket.model.relays import RelayAddress
from hocket.model.spec import JobSpec
from hocket.relay.agents import Agents
from hocket.scheduler.agents.relay_messages import MAX_BATCH_BYTES, TO_RELAY, RoomToJoin
from hocket.scheduler.agents.sessions import Sessions
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.state import State
from hocket.scheduler.telemetry.inlet import Inlet
from hocket.scheduler.transport.relay_link import RelayLink
from hocket.scheduler.turns import LIGHT_TURNS
from hocket.site.identity import Credential, Identity

WHOLE = tuple(range(8))
TOLD = Exit("exited", 143, cut_short="told")
IDLE_TURNS = LIGHT_TURNS + 4


class Host:
    """A task begins at once. It ends when the site lets those go that were told to."""

    def __init__(self, site, number, relay):
        self.agent = AgentState("boot", f"host{number}", 9000, launch_table="table")
        self.heard, self.leaving, self.began_s = 0, [], {}
        self._site, self._relay = site, relay
        self._connection = Connection(lambda _, message: self.handle(message))
        self._held = relay.agents.open(self, Credential(Identity.server(number), 0, 2**40))

    def send(self, message):
        self.write(frame(message, AGENT_PROTOCOL))

    def write(self, data):
        self._site.sent["bytes to agents"] += len(data)
        self._site.arriving.append((self._connection, data))

    def close(self):
        raise AssertionError("an agent was turned away")

    def handle(self, event):
        self.heard += isinstance(event, Desired)
        now_s = self._site.now_s
        for told in self.agent.handle(event):
            if isinstance(told, Status):
                status = FROM_AGENT.decode(AGENT_PROTOCOL.encode(self.agent.timed(told, now_s)))
                self._relay.agents.from_agent(self._held, status, True)
            elif isinstance(told, events.StartTask):
                name = events.TaskId(told.launch.job, told.launch.attempt)
                self.began_s[name] = now_s
                self._site.later.append((self, events.TaskStarted(name, events.Lifetime(now_s))))
            elif isinstance(told, events.StopTask) and told.task in self.began_s:
                self.leaving.append(told.task)

    def let_go(self):
        while self.leaving:
            lifetime = events.Lifetime(
                self.began_s.pop(name := self.leaving.pop()), self._site.now_s
            )
            self.handle(events.TaskGone(name, TOLD, lifetime))


class Relay(asyncio.Transport):
    def __init__(self, site, number):
        super().__init__({"credential": Credential(Identity.relay(number), 0, 2**40)})
        self.agents = Agents(lambda server: Inlet(server, Mock()))
        self.stamp, self.up, self.down = (0, 0), [], []
        self.link, self.reader = RelayLink(site, site), FrameReader(TO_RELAY, MAX_BATCH_BYTES)
        self.link.connection_made(self)
        self.agents.move_to(self)

    def put(self, item, gap_s=0.0):
        self.up.append(item)

    def write(self, data):
        self.down.append(data)

    def is_closing(self):
        return False

    def get_write_buffer_size(self):
        return 0


class Site:
    """It also stands in for the replica, its proposals and its authenticator."""

    ready, revocations_learned = True, 0

    def __init__(self, servers, relays=2):
        self.state, self.now_s, self.meter = State(), 1000.0, lambda what: nullcontext()
        self.sent, self.applied = Counter(), Counter()
        self.arriving, self.later, self._pending = [], [], []
        asyncio.get_running_loop().time = lambda: self.now_s
        self.rush = SimpleNamespace(is_on=False, note=lambda *_: None)
        follower = SimpleNamespace(state=self.state, failure="")
        self.sessions = Sessions(
            0, follower, self, SimpleNamespace(loss={}.get), Mock(), float, rush=self.rush
        )
        self.relays = Mock(addresses=[RelayAddress("here")] * relays, links={})
        self.collectors = SimpleNamespace(relays={})
        self.do(commands.Bootstrap(Cluster.regular(servers // 16, 16)))
        self._relays = [Relay(self, number) for number in range(relays)]
        self.hosts = [Host(self, n, self._relays[n % relays]) for n in range(servers)]

    async def boot(self):
        await self.settle()
        for relay in self._relays:
            relay.link.put(RoomToJoin(3 * len(self.hosts)))
        await self.settle()
        assert all(server.usable for server in self.state.servers)
        return self

    def clock(self):
        return 0.0

    def admits(self, credential, now_s):
        return True

    def secret_for(self, *names):
        return ascii(names).encode()

    def propose(self, command, limit_s):
        encoded = msgpack.encode(commands.Proposal(len(self._pending), command))
        msgpack.decode(encoded, type=commands.Proposal)
        self._pending.append((encoded, answer := asyncio.Future()))
        return answer

    def do(self, *some):
        return self._apply([msgpack.encode(commands.Proposal(*it)) for it in enumerate(some)]).get(
            0
        )

    def submit(self, spec: JobSpec, *parts):
        key = f"key{self.state.ledger.next_job}"
        return self.do(commands.Submit("alice", key, spec, parts=parts)).job

    def submit_a_set(self, count, width, **fields):
        parts = (Part(index, count, fail_apart=True) for index in range(count))
        specs = [JobSpec(("train",), 8 * width, part=part, **fields) for part in parts]
        return specs[0].part.jobs(self.submit(*specs))

    def decision(self, jobs, width, first=0, slots=WHOLE):
        """Places these, which are a set if they are several, one after another."""
        places = (tuple(range(n, n + width)) for n in range(first, len(self.hosts), width))
        starts = [Start(job, Placement(next(places), slots), Plan(), None) for job in jobs]
        start = Start(jobs[0], starts[0].placement, Plan(), None, others=tuple(starts[1:]))
        return commands.Decided(self.state.ledger.generation, start)

    async def let_go(self):
        for host in self.hosts:
            host.let_go()
        await self.settle()

    async def settle(self, step_s=0.01):
        idle_turns = 0
        while idle_turns < IDLE_TURNS:
            idle_turns = 0 if await self.take_a_turn(step_s) else idle_turns + 1

    async def take_a_turn(self, step_s=0.01):
        """Returns whether anything was sent or committed."""
        self.now_s += step_s
        with self.meter("turns"):
            await asyncio.sleep(0)
        return self._carry() + self._commit()

    def _carry(self):
        busy = len(self.later)
        while self.later:
            host, event = self.later.pop()
            host.handle(event)
        for relay in self._relays:
            down, relay.down = b"".join(relay.down), []
            self.sent["bytes to relays"] += len(down)
            with self.meter("relays"):
                for answers in relay.reader.feed(down):
                    relay.agents.from_home(answers)
            arrived, self.arriving = self.arriving, []
            for connection, data in arrived:
                connection.data_received(data)
                assert not connection.closed.done(), connection.closed.result()
            up, relay.up = relay.up, []
            data = frame(up, AGENT_PROTOCOL) if up else b""
            with self.meter("hearing"):
                relay.link.data_received(data)
            busy += len(down) + len(up)
        return busy

    def _commit(self):
        pending, self._pending = self._pending, []
        results = self._apply([encoded for encoded, _ in pending]) if pending else {}
        for ticket, (_, answer) in enumerate(pending):
            answer.set_result(results[ticket])
        return len(pending)

    def _apply(self, encoded):
        self.sent["bytes to the log"] += sum(map(len, encoded))
        with self.meter("applying"):
            proposals = tuple(msgpack.decode(it, type=commands.Proposal) for it in encoded)
            position, date_s = self.state.ledger.position + 1, 1.8e9 + self.now_s
            changes = apply(
                self.state, commands.Entry(1, position, 0, date_s, proposals, self.now_s)
            )
        self.applied.update(type(it.command).__name__ for it in proposals)
        with self.meter("turns"):
            self.sessions.changed(changes)
        return changes.results
