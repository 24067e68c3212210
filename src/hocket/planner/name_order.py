"""Keeps the segments of a job whole, though it sorts its servers by name.

As text, n2 lies between n19 and n20, and so splits their rack. Without such servers each rack's
names are in one run, and any whole segments stay whole. See journal/the-last-wrong-answers.md.
"""

from collections import Counter
from collections.abc import Iterable
from functools import cached_property
from itertools import groupby

from hocket.model.cluster import Cluster
from hocket.model.fleet import NO_SERVERS, Servers
from hocket.model.job import Request
from hocket.model.server_set import ServerSet
from hocket.planner.masks import as_mask
from hocket.planner.slots import Slots, whole_segments


class NameOrder:
    def __init__(self, cluster: Cluster, slots: Slots) -> None:
        self._cluster, self._slots = cluster, slots

    def bears_on(self, job: Request) -> bool:
        """A reservation may have no other servers."""
        return job.sorted_ranks and job.segment > 1 and not job.reservation

    def with_strays(self, job: Request, barred: ServerSet) -> ServerSet:
        """Adds the servers that are out of order, unless the job could not run without them."""
        slots, wanted = self._slots, self._cluster.servers_for
        if not (self.bears_on(job) and wanted(job.accelerators) > job.segment and self._strays):
            return barred
        more = barred | as_mask(self._strays)
        left = slots.usable_counts_but(more | slots.excluded(job.exclude))
        return more if whole_segments(left, job.segment).sum() >= wanted(job.fewest) else barred

    @cached_property
    def _strays(self) -> Servers:
        """Names of one length sort by their numbers, so it also tries with only those."""
        if not (names := self._cluster.server_names):
            names = tuple(f"{number:09}" for number in range(self._cluster.servers))
        servers = sorted(range(len(names)), key=names.__getitem__)
        ((usual, _),) = Counter(map(len, names)).most_common(1)
        choices = servers, (it for it in servers if len(names[it]) == usual)
        return Servers(servers) - max(map(self._longest_runs, choices), key=len)

    def _longest_runs(self, servers: Iterable[int]) -> Servers:
        longest: dict[int, list[int]] = {}
        for rack, run in groupby(servers, self._cluster.rack_of.__getitem__):
            longest[rack] = max(longest.get(rack, []), list(run), key=len)
        return NO_SERVERS.union(*longest.values())
