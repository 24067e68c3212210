"""Which spine each of a job's connections takes."""

import asyncio
import heapq
import socket
from collections.abc import Mapping

from hocket.agent.network.conntrack import Conntrack
from hocket.agent.network.outflows import NEGLIGIBLE, Flow
from hocket.agent.network.packets import Ends
from hocket.agent.network.probes import Prober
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
        prober: Prober | None,
        conntrack: Conntrack | None,
    ) -> None:
        """`peers` are the job's other servers, by address."""
        rack = launch.peers[launch.node_rank].rack
        self._peers, self._spines = peers, launch.spines
        self._far = {address for address, peer in peers.items() if peer.rack != rack}
        self._prober, self._conntrack = prober, conntrack
        self._paths = Paths()

    async def flows_of(self, sent: Mapping[Ends, float]) -> dict[Ends, Flow]:
        crossing = {ends: sent[ends] for ends in sent if ends.destination in self._far}
        spines = await self._find_spines(crossing)
        return {ends: (self._peers[ends.destination].server, spines.get(ends, -1)) for ends in sent}

    async def _find_spines(self, sent: Mapping[Ends, float]) -> Mapping[Ends, int]:
        prober = self._prober
        if self._spines == 1:
            return dict.fromkeys(sent, 0)
        if not (sent and self._spines and prober):
            return {}
        if not await prober.knows_spines(self._spines, list(self._far)):
            self._paths = Paths()
            return {}
        due = self._paths.due(sent)
        on_the_wire = map(self._conntrack.on_the_wire, due) if self._conntrack else due
        probes = (prober.spine_of(socket.IPPROTO_TCP, ends) for ends in on_the_wire)
        self._paths.note(dict(zip(due, await asyncio.gather(*probes), strict=True)))
        return self._paths.spines
