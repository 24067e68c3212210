"""Numbering the switches that answer probes, and so finding a flow's path.

A path is a spine within a pod, and a core between pods. Hop 2 is a spine of this server's pod, hop
3 a core, and hop 4 a spine of the other pod. Spines are numbered in the order of their addresses,
once all have answered. The cores above spine s are likewise s, s + spines, and so on.

In the model a core has one way down to a pod. Where real ones have several, a flow's path is known
only if it comes down the spine with the number of the one that it went up.
"""

import asyncio
import itertools
import logging
import math
import random
import socket
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from hocket.agent.network.packets import Ends
from hocket.agent.network.probes import PROBES_A_SECOND, SPINE_HOP, Prober, any_ends
from hocket.agent.timeouts import COUNT_AGAIN_S, PROBE_ANSWER_S
from hocket.model.messages import Launch, Peer

TRIES_A_PATH = 10  # with these many, a given path is missed once in 22,000 times
AT_ONCE = 8
LEAST_CORE_TRIES, MOST_CORE_TRIES = 64, 640  # in one count; the first of them also read hop 4
COUNTING_SHARE = 0.25  # the most of an agent's probes that counting cores again may take

CORE_HOP, FAR_SPINE_HOP = SPINE_HOP + 1, SPINE_HOP + 2

log = logging.getLogger(__name__)


class _Cores:
    """What has been seen above this pod's spines."""

    def __init__(self) -> None:
        self.above = defaultdict[int, set[bytes]](set)  # by spine
        self.addresses: dict[int, bytes] = {}  # by number, once all above its spine have answered
        self.ways_down = defaultdict[tuple[int, bytes], set[bytes]](set)  # by pod and core
        self.have_several_ways = False


class Switches:
    def __init__(self, prober: Prober, spines: Sequence[str] = ()) -> None:
        """`spines` are the addresses of this pod's, in order, if the operator has given them."""
        self.prober = prober
        self.unpinned: list[bytes] = []  # an address beyond the spines, to which no pin applies
        self._told = bool(spines)
        self._spines = [socket.inet_aton(address) for address in spines]
        self._spine_count = self._core_count = 0
        self._cores = _Cores()
        self._other_pods: dict[bytes, int] = {}  # by server's address
        self._bad: set[int] = set()  # spines whose cables were known to be bad, at the last count
        self._counting = asyncio.Lock()
        self._spines_due_s = self._cores_due_s = self._unpinned_due_s = -math.inf

    async def learn(self, launch: Launch, peers: Mapping[bytes, Peer]) -> bool:
        """Whether it can tell the spines apart, after probing towards these peers if need be."""
        here = launch.peers[launch.node_rank]
        far = [address for address, peer in peers.items() if peer.rack != here.rack]
        beyond = {address: peer.pod for address, peer in peers.items() if peer.pod != here.pod}
        async with self._counting:
            if launch.core_switches != self._core_count:
                self._cores, self._cores_due_s = _Cores(), -math.inf
            self._spine_count, self._core_count = launch.spines, launch.core_switches
            for address in peers.keys() & self._other_pods.keys():
                del self._other_pods[address]
            self._other_pods |= beyond
            if far and launch.plan.pins and not (launch.steered or self.unpinned):
                await self._find_unpinned(far)
            if far and not self._knows_spines() and not self._told:
                bad = {
                    c.upper for c in launch.detours if (c.lower, c.is_core) == (here.rack, False)
                }
                await self._count_spines(self.unpinned or far, bad)
            if beyond and self._knows_spines() and len(self._cores.addresses) < self._core_count:
                await self._count_cores(beyond)
        return self._knows_spines()

    def spine_at(self, address: bytes) -> int | None:
        """The number of the spine that answered at hop 2."""
        if address in self._spines:
            return self._spines.index(address)
        if not self._told:  # the fabric has changed
            self._spines, self._cores = [], _Cores()
        return None

    def address_of(self, number: int, is_core: bool) -> bytes | None:
        return (
            self._cores.addresses.get(number)
            if is_core
            else dict(enumerate(self._spines)).get(number)
        )

    def core_at(self, spine: int, address: bytes) -> int | None:
        """The number of the core that answered at hop 3, behind that spine."""
        above = range(spine, self._core_count, self._spine_count)
        core = next((core for core in above if self._cores.addresses.get(core) == address), None)
        if core is None and spine in self._cores.addresses:  # likewise
            self._cores = _Cores()
        return core

    async def path_of(
        self, protocol: int, ends: Ends, within_s: float = PROBE_ANSWER_S
    ) -> int | None:
        pod = self._other_pods.get(ends.destination)
        if pod is None:
            (first,) = await self._trace(protocol, ends, SPINE_HOP, within_s)
            return self.spine_at(first) if first else None
        if not self._cores.addresses:
            return None
        first, second, third = await self._trace(protocol, ends, FAR_SPINE_HOP, within_s)
        if not (first and second and third) or (spine := self.spine_at(first)) is None:
            return None
        core = self.core_at(spine, second)
        return core if core is not None and self._is_way_down(pod, second, spine, third) else None

    async def port_for(
        self, path: int, protocol: int, ends: Ends, ports: Iterable[int]
    ) -> int | None:
        """The first of these source ports with which a flow would take the path."""
        paths = len(self._spines)
        if ends.destination in self._other_pods:
            ways = self._spine_count if self._cores.have_several_ways else 1
            paths = self._core_count * ways * (path in self._cores.addresses)
        candidates = itertools.islice(ports, TRIES_A_PATH * paths)
        while some := list(itertools.islice(candidates, min(AT_ONCE, paths))):
            probes = (self._takes(path, protocol, ends._replace(source_port=port)) for port in some)
            answers = await asyncio.gather(*probes)
            if True in answers:
                return some[answers.index(True)]
            if set(answers) == {None}:
                break
        return None

    async def _takes(self, path: int, protocol: int, ends: Ends) -> bool | None:
        """None if probes do not say. Most ports lead to another core, which one probe shows."""
        if ends.destination not in self._other_pods:
            spine = await self.path_of(protocol, ends)
            return None if spine is None else spine == path
        if (core := await self.prober.probe(protocol, ends, CORE_HOP)) is None:
            return None
        is_likely = core.address == self._cores.addresses.get(path)
        return is_likely and await self.path_of(protocol, ends) == path

    def _knows_spines(self) -> bool:
        return len(self._spines) == self._spine_count

    def _is_way_down(self, pod: int, core: bytes, spine: int, far_spine: bytes) -> bool:
        """Whether a flow that went up this spine comes down as the model has it."""
        ways = self._cores.ways_down[pod, core]
        ways.add(far_spine)
        if self._cores.have_several_ways and self._spine_count > 1:
            return len(ways) == self._spine_count and sorted(ways)[spine] == far_spine
        if len(ways) > 1 and self._spine_count > 1:  # the fabric has changed
            self._cores = _Cores()
            return False
        return True

    async def _trace(
        self, protocol: int, ends: Ends, last_hop: int, within_s: float = PROBE_ANSWER_S
    ) -> list[bytes | None]:
        """The switches from hop 2 on."""
        hops = range(SPINE_HOP, last_hop + 1)
        probes = (self.prober.probe(protocol, ends, hop, within_s) for hop in hops)
        answers = await asyncio.gather(*probes)
        return [one.address if one and not one.arrived else None for one in answers]

    async def _trace_any(self, to: Sequence[bytes], last_hop: int) -> list[list[bytes | None]]:
        flows = map(any_ends, random.choices(to, k=AT_ONCE))
        return await asyncio.gather(*(self._trace(socket.IPPROTO_UDP, e, last_hop) for e in flows))

    async def _find_unpinned(self, peers: Sequence[bytes]) -> None:
        """A route hook pins probes to a peer too. Those to a switch on the way take every spine."""
        if time.monotonic() < self._unpinned_due_s:
            return
        self._unpinned_due_s = time.monotonic() + COUNT_AGAIN_S
        traces = await self._trace_any(peers, CORE_HOP)
        if switch := next(filter(None, (beyond for _, beyond in traces)), None):
            traces = [one for _ in range(2) for one in await self._trace_any([switch], SPINE_HOP)]
            self.unpinned = [switch] if len({spine for (spine,) in traces if spine}) > 1 else []

    async def _count_spines(self, destinations: Sequence[bytes], bad: set[int]) -> None:
        """If just as many fail to answer as have bad cables, those are taken to be the ones."""
        if time.monotonic() < self._spines_due_s and bad <= self._bad:
            return
        self._bad = bad
        self._spines_due_s, count = time.monotonic() + COUNT_AGAIN_S, self._spine_count
        found: set[bytes] = set()
        for _ in range(math.ceil(TRIES_A_PATH * count / AT_ONCE)):
            traces = await self._trace_any(destinations, SPINE_HOP)
            if not (answers := {spine for (spine,) in traces if spine}):
                break
            found |= answers
        spines = sorted(found)
        for spine in sorted(bad) if len(found) + len(bad) == count else ():
            spines.insert(spine, b"")
        self._spines = spines if len(spines) == count else []
        names = ", ".join(map(socket.inet_ntoa, sorted(found))) or "none"
        log.info("Probes found %d spines of %d: %s.", len(found), count, names)

    async def _count_cores(self, beyond: Mapping[bytes, int]) -> None:
        """Goes on from what earlier counts found, since a large core takes more than one."""
        if time.monotonic() < self._cores_due_s:
            return
        cores, count, tries = self._cores, self._core_count, 0
        for above in cores.above.values():
            if len(above) * self._spine_count > count:  # some have been replaced
                above.clear()
        pod = random.choice(list(beyond.values()))  # just one, so that ways down are seen twice
        destinations = [address for address in beyond if beyond[address] == pod]
        while tries < LEAST_CORE_TRIES or (
            tries < min(TRIES_A_PATH * count, MOST_CORE_TRIES)
            and sum(map(len, cores.above.values())) < count
        ):
            last_hop = FAR_SPINE_HOP if tries < LEAST_CORE_TRIES else CORE_HOP
            tries += AT_ONCE
            traces = await self._trace_any(destinations, last_hop)
            if not sum(self._note(pod, *trace) for trace in traces):
                break
        cores.have_several_ways = any(len(ways) > 1 for ways in cores.ways_down.values())
        cores.addresses = {
            spine + rank * self._spine_count: address
            for spine, above in cores.above.items()
            if len(above) * self._spine_count == count
            for rank, address in enumerate(sorted(above))
        }
        rest_s = 2 * tries / PROBES_A_SECOND / COUNTING_SHARE
        self._cores_due_s = time.monotonic() + max(COUNT_AGAIN_S, rest_s)
        several = ", which have several ways down" * cores.have_several_ways
        log.info("Probes numbered %d cores of %d%s.", len(cores.addresses), count, several)

    def _note(
        self, pod: int, spine: bytes | None, core: bytes | None, far_spine: bytes | None = None
    ) -> bool:
        """Whether the trace showed a core."""
        if not (core and spine and spine in self._spines):
            return False
        self._cores.above[self._spines.index(spine)].add(core)
        if far_spine:
            self._cores.ways_down[pod, core].add(far_spine)
        return True
