"""How many servers could hold one job together, when cables are down.

Two racks of a pod reach each other by a spine to which both have a live cable, and racks of two
pods by such a core. That is not transitive, and the largest set that all reach each other is hard
to find. So a few are built greedily. The answer may be too low, which only keeps a job where it is.
"""

from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple

from hocket.model.cluster import Cluster
from hocket.scheduler.core.attempts import detours
from hocket.scheduler.core.state.links import BadCables
from hocket.scheduler.core.state.state import State

TRIES = 4  # sets, each from one of the largest kinds


class _Kind(NamedTuple):
    """Racks that have the same ways out, with a bit for each."""

    pod: int
    spines: int
    cores: int

    def reaches(self, other: "_Kind") -> bool:
        return bool(
            self.spines & other.spines if self.pod == other.pod else self.cores & other.cores
        )


def most_connected(state: State, by_rack: Mapping[int, int]) -> int:
    bad, kinds = detours.bad_cables(state), Counter[_Kind]()
    if all(bad.gbps.values()):
        return sum(by_rack.values())
    for rack, servers in by_rack.items():
        kinds[_kind_of(rack, state.ledger.cluster, bad)] += servers
    largest = [kind for kind, _ in kinds.most_common() if kind.spines]
    sets = (_all_reaching(first, largest) for first in largest[:TRIES])
    return max([0, *by_rack.values(), *(sum(map(kinds.__getitem__, each)) for each in sets)])


def _kind_of(rack: int, cluster: Cluster, bad: BadCables) -> _Kind:
    def dead(lower: int, is_core: bool) -> int:
        return sum(1 << it.upper for it in bad.above.get((lower, is_core), ()) if not bad.gbps[it])

    pod, spines = cluster.topology.pod(rack), ~dead(rack, False) % (1 << cluster.spines)
    cores = sum(spines << first for first in range(0, cluster.cores, cluster.spines))
    return _Kind(pod, spines, cores & ~dead(pod, True))


def _all_reaching(first: _Kind, kinds: list[_Kind]) -> list[_Kind]:
    chosen = [first]
    for kind in kinds:
        if kind != first and all(map(kind.reaches, chosen)):
            chosen.append(kind)
    return chosen
