"""Which path, a spine or a core, each of a job's connections takes."""

import asyncio
import heapq
import socket
from collections.abc import Mapping

from hocket.agent.network.conntrack import Conntrack
from hocket.agent.network.outflows import NEGLIGIBLE, Flow
from hocket.agent.network.packets import Ends
from hocket.agent.network.switches import Switches
from hocket.model.messages import Launch, Peer

FIRST_PROBES = 32  # at one look, of connections whose spine has not been asked for
REPEATED_PROBES = 4  # and of the others, in turn
MOST_SILENCES = 3  # in a row, after which an old answer is no longer believed


class Paths:
    """Which connections to probe next, and what probes have said."""

    def __init__(self) -> None:
        self.spines: dict[Ends, int] = {}
        self._silences: dict[Ends, int] = {}  # of all that were probed, the longest ago first

    def due(self, sent: Mapping[Ends, float]) -> list[Ends]:
        """The connections to probe now, given how much is sent on each that crosses a spine."""
        for closed in {*self._silences, *self.spines} - sent.keys():
            self._silences.pop(closed, None)
            self.spines.pop(closed, None)
        least = NEGLIGIBLE * max(sent.values(), default=0)
        new = (ends for ends in sent if ends not in self._silences and sent[ends] > least)
        first = heapq.nlargest(FIRST_PROBES, new, key=sent.__getitem__)
        return first + list(self._silences)[:REPEATED_PROBES]

    def note(self, answers: Mapping[Ends, int | None]) -> None:
        moved = any(
            spine is not None and self.spines.get(ends, spine) != spine
            for ends, spine in answers.items()
            if ends in self._silences
        )
        if moved:  # whatever moved one flow has probably moved others
            self._silences = {}
        for ends, spine in answers.items():
            before = self._silences.pop(ends, 0)
            self._silences[ends] = silences = before + 1 if spine is None else 0
            if spine is not None:
                self.spines[ends] = spine
            elif silences >= MOST_SILENCES:
                self.spines.pop(ends, None)


class SpineFinder:
    def __init__(
        self,
        launch: Launch,
        peers: Mapping[bytes, Peer],
        switches: Switches | None,
        conntrack: Conntrack | None,
    ) -> None:
        """`peers` are the job's other servers, by address."""
        here = launch.peers[launch.node_rank]
        self._launch, self._peers = launch, peers
        self._choices = {  # how many paths lead to each peer in another rack
            address: launch.spines if peer.pod == here.pod else launch.core_switches
            for address, peer in peers.items()
            if peer.rack != here.rack
        }
        self._switches, self._conntrack = switches, conntrack
        self._paths = Paths()

    async def flows_of(self, sent: Mapping[Ends, float]) -> dict[Ends, Flow]:
        choices = {ends: self._choices.get(ends.destination, 0) for ends in sent}
        paths = {ends: 0 for ends in sent if choices[ends] == 1}
        paths |= await self._find_paths({ends: sent[ends] for ends in sent if choices[ends] > 1})
        return {ends: (self._peers[ends.destination].server, paths.get(ends, -1)) for ends in sent}

    async def _find_paths(self, sent: Mapping[Ends, float]) -> Mapping[Ends, int]:
        if not (sent and (switches := self._switches)):
            return {}
        if not await switches.learn(self._launch, self._peers):
            self._paths = Paths()
            return {}
        due = self._paths.due(sent)
        on_the_wire = map(self._conntrack.on_the_wire, due) if self._conntrack else due
        probes = (switches.path_of(socket.IPPROTO_TCP, ends) for ends in on_the_wire)
        self._paths.note(dict(zip(due, await asyncio.gather(*probes), strict=True)))
        return self._paths.spines
