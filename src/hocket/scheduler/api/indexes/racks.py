"""The views of racks and pods."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from hocket.model.api import PodView, RackView
from hocket.model.calendar import Reservation
from hocket.model.topology import UP
from hocket.scheduler.api import server_views
from hocket.scheduler.api.indexes.index import Index
from hocket.scheduler.core.state.state import Changes


class Racks(Index[int]):
    def views(self, racks: Iterable[int] | None = None) -> list[RackView]:
        return self._views.copy() if racks is None else [self._views[rack] for rack in racks]

    def pods(self) -> list[PodView]:
        return [self._pods.get(pod) or self._pod(pod) for pod in self.of_pod]

    def servers(self, rack: int | None, pod: int | None) -> Sequence[int]:
        """Those that are in this rack, this pod, or both. Removed ones are among them."""
        racks = range(len(self._members)) if pod is None else self.of_pod.get(pod, ())
        if rack is not None:
            racks = [rack] * (rack in racks)
        return sorted(number for each in racks for number in self._members[each])

    def in_maintenance(self) -> int:
        return self._in_maintenance

    def _begin(self) -> Iterable[int]:
        ledger = self.state.ledger
        self._cluster, self._link_gbps = ledger.cluster, ledger.link_gbps.copy()
        self._repairs, self._in_maintenance = self._maintenance(), 0
        self._members = ledger.cluster.servers_by_rack()
        self._views = [RackView(0, 0, 0, 0, 0)] * len(self._members)
        self._pods: dict[int, PodView] = {}
        of_pod = defaultdict[int, list[int]](list)
        for rack, pod in enumerate(ledger.cluster.pod_of):
            of_pod[pod].append(rack)
        self.of_pod = dict(sorted(of_pod.items()))
        return range(len(self._members))

    def _maintenance(self) -> list[Reservation]:
        return [entry for entry in server_views.begun(self.state) if entry.maintenance]

    def _touched(self, changes: Changes) -> Iterable[int] | None:
        ledger = self.state.ledger
        is_alike = self._link_gbps == ledger.link_gbps and self._repairs == self._maintenance()
        if not (is_alike and self._cluster is ledger.cluster):
            return None
        return map(ledger.cluster.rack_of.__getitem__, changes.replaced_servers)

    def _renew(self, part: int) -> None:
        state, cluster, counters = self.state, self._cluster, self.state.counters
        under_repair = [
            state.servers[number].state
            for number in (self._members[part] if self._repairs else ())
            if server_views.first_with(self._repairs, number, cluster.pool_of(number).name)
            if not state.servers[number].removed
        ]
        self._in_maintenance += len(under_repair) - self._views[part].servers_in_maintenance
        self._views[part] = RackView(
            part,
            counters.servers_of_rack[part],
            counters.up_of_rack[part],
            counters.busy_slots_of_rack[part],
            counters.slots_of_rack[part],
            cluster.pod_of[part] if cluster.pod_of else None,
            len(under_repair),
            under_repair.count("up"),
        )
        self._pods.pop(cluster.topology.pod(part), None)

    def _pod(self, pod: int) -> PodView:
        own, cluster = self.views(self.of_pod[pod]), self._cluster
        self._pods[pod] = PodView(
            pod,
            racks=self.of_pod[pod],
            servers=sum(rack.servers for rack in own),
            servers_up=sum(rack.servers_up for rack in own),
            servers_up_in_maintenance=sum(rack.servers_up_in_maintenance for rack in own),
            busy_slots=sum(rack.busy_slots for rack in own),
            slots=sum(rack.slots for rack in own),
            core_gbps=sum(
                self._link_gbps.get(link, cluster.link_gbps[link])
                for link in cluster.topology.one_way(pod, UP, is_core=True)
            ),
        )
        return self._pods[pod]
