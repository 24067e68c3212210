"""A job's flows from this server: how much goes to each peer, and over which spine."""

import heapq
from collections import Counter, defaultdict
from collections.abc import Mapping

from hocket.agent.network.packets import Ends
from hocket.model.flows import MOST_DESTINATIONS
from hocket.model.job import Outflows

FIRST_PROBES = 32  # at one look, of connections whose spine has not been asked for
REPEATED_PROBES = 4  # and of the others, in turn
MOST_SILENCES = 3  # in a row, after which an old answer is no longer believed

_NEGLIGIBLE = 0.01  # of the most that is sent to one peer
_ONE_SPINE = 0.9  # of a flow's bytes, which may travel on several connections
_DIFFERENT = 0.1  # of all bytes, moved between peers


class Paths:
    """Which connections to probe next, and what probes have said."""

    def __init__(self) -> None:
        self.spines: dict[Ends, int] = {}
        self._silences: dict[Ends, int] = {}  # of all that were probed, the longest ago first

    def due(self, sent: Mapping[Ends, int]) -> list[Ends]:
        """Given the bytes of each connection that crosses a spine."""
        for closed in {*self._silences, *self.spines} - sent.keys():
            self._silences.pop(closed, None)
            self.spines.pop(closed, None)
        least = _NEGLIGIBLE * max(sent.values(), default=0)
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


def outflows(
    source: int, servers: Mapping[bytes, int], sent: Mapping[Ends, int], spines: Mapping[Ends, int]
) -> Outflows:
    """`servers` gives the number of the server at each address."""
    by_spine: dict[int, Counter[int]] = defaultdict(Counter)
    for ends, sent_bytes in sent.items():
        by_spine[servers[ends.destination]][spines.get(ends, -1)] += sent_bytes
    totals = Counter({server: each.total() for server, each in by_spine.items()})
    least = _NEGLIGIBLE * max(totals.values())
    listed = sorted(server for server, n in totals.most_common(MOST_DESTINATIONS) if n > least)

    def spine_to(server: int) -> int:
        ((spine, most_bytes),) = by_spine[server].most_common(1)
        return spine if most_bytes >= _ONE_SPINE * totals[server] else -1

    all_bytes = totals.total()
    shares = tuple(round(totals[server] / all_bytes, 5) for server in listed)
    return Outflows(source, tuple(listed), shares, tuple(map(spine_to, listed)))


def is_news(new: Outflows, old: Outflows) -> bool:
    """Small changes of shares are not, nor are flows that come and go at the end of a full list."""
    now, before = (
        dict(zip(one.destinations, zip(one.shares, one.spines, strict=True), strict=True))
        for one in (new, old)
    )
    common = now.keys() & before.keys()
    if any(now[server][1] != before[server][1] for server in common):
        return True
    moved = sum(abs(now[server][0] - before[server][0]) for server in common) / 2
    if len(now) == len(before) == MOST_DESTINATIONS:
        return moved + abs(sum(new.shares) - sum(old.shares)) > _DIFFERENT
    return now.keys() != before.keys() or moved > _DIFFERENT
