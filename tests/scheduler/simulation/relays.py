"""Real relays, with both ends of their links, on the simulated network."""

import asyncio
import math
from types import SimpleNamespace

from hocket.model import messages
from hocket.model.bulky_specs import BulkySpecReceiver
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import FrameReader, frame
from hocket.model.peer_lists import PeerListReceiver
from hocket.relay.callers import FromAnAgent
from hocket.relay.relay import Relay
from hocket.scheduler.timeouts import HEARTBEAT_S, until
from hocket.scheduler.transport.relay_link import RelayLink
from hocket.site.identity import Credential, Identity
from tests.scheduler.simulation.loops import Loop
from tests.scheduler.simulation.nodes import REPLICAS

ADMITS_ALL = SimpleNamespace(
    revocations_learned=0, admits=lambda *_: True, secret_for=lambda *_: b""
)
MOST_KEPT_S = 15.0  # after a scout has found a door, with a delay and a short pause


class Wire(asyncio.Transport):
    """One way of a connection. What is written arrives in order, or nothing more does."""

    def __init__(self, network, source, destination, far: Identity) -> None:
        super().__init__({"credential": Credential(far, 0, 2**40)})
        self.far_end: asyncio.Protocol
        self.broken = False
        self._network, self._source, self._destination = network, source, destination
        self._arrives_s = 0.0

    def write(self, data) -> None:
        self.carry(lambda: self.far_end.data_received(data))

    def abort(self) -> None:
        self.carry(lambda: self.far_end.connection_lost(None))
        self.broken = True

    def is_closing(self) -> bool:
        return False

    def get_write_buffer_size(self) -> int:
        return 0

    def carry(self, action) -> None:
        network, source, to = self._network, self._source, self._destination
        self.broken |= not (source.alive and network.carries(source.name, to.name))
        if not self.broken:
            arrives_s = network.timeline.now_s + network.delay_s()
            self._arrives_s = max(self._arrives_s + 1e-6, arrives_s)
            to.loop.call_at(self._arrives_s, lambda: to.alive and action())


def connect(network, caller, own_end, own: Identity, callee, far: Identity, answer) -> Wire:
    """`answer` makes the far end, once the call has arrived."""
    up, down = Wire(network, caller, callee, far), Wire(network, callee, caller, own)

    def arrive() -> None:
        up.far_end = answer()
        up.far_end.connection_made(down)

    down.far_end = own_end
    up.carry(arrive)
    own_end.connection_made(up)
    return up


class RelayNode:
    """One life of a relay. It calls no other relay, since no host measures loops."""

    def __init__(self, number: int, network) -> None:
        self.name, self.identity = f"relay{number}", Identity.relay(number)
        self.loop, self.alive = Loop(network.timeline), True
        self.relay: Relay | None = None
        self._network = network
        self._task = self.loop.watch(self.loop.create_task(self._run(number)))

    def crash(self) -> None:
        self.alive = False
        self.loop.resume()
        self._task.cancel()

    async def _run(self, number: int) -> None:
        self.relay = Relay(number, len(self._network.relays), REPLICAS)
        await asyncio.gather(self.relay.run(), *map(self._keep_calling, range(REPLICAS)))

    async def _keep_calling(self, number: int) -> None:
        while True:
            await asyncio.sleep(HEARTBEAT_S)
            if (node := self._network.nodes[number]).alive and node.replica:
                link, far = self.relay.new_link(number), Identity.replica(number)

                def answer(replica=node.replica):
                    return RelayLink(replica, ADMITS_ALL)

                connect(self._network, self, link, self.identity, node, far, answer)
                await until(link.is_dead, math.inf)
                link.close()


class Line(asyncio.Protocol):
    """A host's connection with a relay. As a scout, it does what `Agent` does."""

    def __init__(self, host, node: RelayNode) -> None:
        self.heard_s, self.node = host.loop.time(), node
        self._host, self._found_s = host, math.inf
        self._reader = FrameReader(messages.TO_AGENT, messages.MAX_TO_AGENT_BYTES)
        self._lists, self._specs = PeerListReceiver(), BulkySpecReceiver()
        own, network = Identity.server(host.number), host.network
        caller = SimpleNamespace(name=host.name, loop=host.loop, alive=True)
        self._wire = connect(
            network, caller, self, own, node, node.identity, lambda: FromAnAgent(node.relay)
        )

    @property
    def broken(self) -> bool:
        return self._wire.broken

    def tell_replica(self, message) -> None:
        self._wire.write(frame(message, AGENT_PROTOCOL))

    def hang_up(self) -> None:
        self._wire.abort()

    def connection_lost(self, exc) -> None:
        self._host.leave(self)

    def data_received(self, data) -> None:
        for message in self._specs.join(self._lists.join(self._reader.feed(data))):
            if isinstance(message, messages.Homeless):
                self._bear_with_it(message.is_scout)
            else:
                self._found_s = math.inf
            self._host.receive(self, message)

    def _bear_with_it(self, is_scout: bool) -> None:
        network, name, now_s = self._host.network, self._host.name, self._host.loop.time()
        assert now_s < self._found_s + MOST_KEPT_S, "relays: one that is cut off hides a server"
        near = (it for it in network.nodes if network.carries(name, it.name))
        near = (it for it in near if network.carries(it.name, name) and it.alive and it.replica)
        if not any(node.replica.ready for node in near):
            self._found_s = math.inf  # it would be no better off elsewhere
        elif is_scout:
            self._found_s = min(self._found_s, now_s)
            self.tell_replica(messages.DoorFound())
