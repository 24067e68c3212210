"""The jobs that send between racks: their lanes, their place in the affinity graph, their plans."""

from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np

from hocket.model.cluster import Cluster
from hocket.model.plan import Pin, Plan, Turns
from hocket.planner import traffic
from hocket.planner.applicant import Applicant
from hocket.planner.collisions import Cost, cost_of
from hocket.planner.compiled import Flags, Floats, Ints
from hocket.planner.fabric import DEAD_GBPS, UNKNOWN, fabric_of, lane_capacities
from hocket.planner.ranks import Flows, Route, pins, route
from hocket.planner.timing import affinity
from hocket.planner.timing.affinity import Node
from hocket.planner.timing.circle import in_step
from hocket.planner.traffic import MOMENTS

GRAZE = 0.1  # the share of their bursts by which jobs in step may be planned to overlap
LEAST_CLASH = 0.01  # a smaller overload makes no edge


@dataclass(eq=False, slots=True)
class Sender:
    node: Node
    job: Applicant
    flows: Flows
    servers: Ints
    route: Route
    row: int


class Network:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.fabric = fabric_of(cluster)
        self._cluster = cluster
        self._link_gbps = list(cluster.link_gbps)
        rows = cluster.servers // 2
        most_senders = int(self.fabric.rack_size.max())
        self.traffic = traffic.empty_traffic(self.fabric.lane_gbps, most_senders, rows)
        self.senders: dict[str, Sender] = {}
        self._by_row: dict[int, Sender] = {}
        self._spare_rows = list(range(rows))
        self._first_server = np.zeros(rows, np.int64)
        self.changes = 0
        evenly = (np.arange(MOMENTS) + 0.5) / MOMENTS
        self._moments = np.random.default_rng(seed).permuted(np.tile(evenly, (rows, 1)), axis=1)

    def route(
        self, job: Applicant, flows: Flows, servers: Ints, spines: Ints | None = None
    ) -> Route:
        """What a job would put on each lane, on the given spines or else the cheapest."""
        spines = np.full(len(flows.share), -1) if spines is None else spines
        return route(self.fabric, self.traffic, job, flows, servers, spines)

    def cost(self, job: Applicant, way: Route) -> Cost:
        return cost_of(self.traffic, job, way.lanes, way.gbps)

    def timing_saves(self, job: Applicant, way: Route) -> float:
        """The share of a job's collisions that timing would save if it came this way."""
        node = self._node("", job, way)
        saved = affinity.saving(node)
        node.unlink()
        return saved

    def add(
        self,
        name: str,
        job: Applicant,
        flows: Flows,
        servers: Ints,
        way: Route,
        turns: Turns | None,
    ) -> Sender:
        node = self._node(name, job, way)
        node.turns = turns
        sender = Sender(node, job, flows, servers, way, self._spare_rows.pop())
        self.senders[name] = self._by_row[sender.row] = sender
        traffic.enter(self.traffic, sender.row, way.lanes, self._shares(way))
        self.traffic.servers[sender.row] = node.servers
        self.traffic.burst_ms[sender.row] = node.burst_ms
        self.traffic.may_time[sender.row] = node.may_time
        self.traffic.cover[sender.row] = job.cover
        self._first_server[sender.row] = servers[0]
        self.redraw(node.group())
        return sender

    def remove(self, name: str) -> Sender:
        sender = self.senders.pop(name)
        self._spare_rows.append(self._by_row.pop(sender.row).row)
        sender.node.unlink()
        traffic.leave(self.traffic, sender.row, sender.route.lanes)
        self._sum(sender.route.lanes)
        return sender

    def redraw(self, group: list[Node]) -> None:
        """Mark the arcs of a group, or of one free job, after its turns have changed."""
        senders = [self.senders[node.name] for node in group]
        circle_ms = max(node.period_ms or node.loop_ms for node in group)
        moments_ms = self._moments[min(sender.row for sender in senders)] * circle_ms
        for node, sender in zip(group, senders, strict=True):
            period_ms = node.period_ms or node.loop_ms
            shift_ms = node.turns.shift_ms if node.turns else 0.0
            self.traffic.bursting[sender.row] = (moments_ms - shift_ms) % period_ms < node.burst_ms
            self.traffic.period_ms[sender.row] = period_ms
            self.traffic.group_servers[sender.row] = sum(member.servers for member in group)
        self._sum(np.concatenate([sender.route.lanes for sender in senders]))

    def expect(self, left_s: Floats) -> None:
        """Note how much longer the job on each server is expected to run."""
        self.traffic.left_s[:] = left_s[self._first_server]

    def set_link(self, link: int, gbps: float) -> list[Sender]:
        """Change a link's capacity, and return the jobs whose loads are now out of date."""
        self.changes += 1
        self._link_gbps[link] = gbps
        before = self.fabric.lane_gbps.copy()
        fabric = self.fabric
        fabric.lane_gbps[:] = lane_capacities(fabric.steering, fabric.spines, self._link_gbps)
        return self.in_racks_of(np.flatnonzero(before != fabric.lane_gbps))

    def cut_off(self) -> Flags:
        """By rack, whether all its links are down in one direction."""
        down = np.array(self._link_gbps).reshape(-1, self.fabric.spines, 2) == 0
        cut_off: Flags = down.all(axis=1).any(axis=1)
        return cut_off

    def is_broken(self, way: Route) -> bool:
        return bool((self.fabric.lane_gbps[way.lanes] <= DEAD_GBPS).any())

    def in_racks_of(self, lanes: Ints) -> list[Sender]:
        """The jobs that use these lanes or others of the same racks."""
        per_rack = 2 * self.fabric.width
        return self._on(
            (np.unique(lanes // per_rack)[:, None] * per_rack + range(per_rack)).ravel()
        )

    def hindrance(self, name: str) -> float:
        """The most by which the network can lengthen a job's bursts."""
        if (sender := self.senders.get(name)) is None:
            return 1.0
        if self.fabric.steering == UNKNOWN:
            return np.inf
        node = sender.node
        collisions = sum(
            clash * (GRAZE if in_step(node.period_ms, rival.period_ms) else 1)
            for rival, clash in node.rivals.items()
        )
        return node.burst_ms / sender.job.burst_ms * (1 + collisions)

    def neighbours(self, sender: Sender) -> dict[int, tuple[str, ...]]:
        """By link, the other jobs on each one that the job shares and that can be overloaded."""
        shared = {}
        for lane in sender.route.lanes[self.traffic.peak[sender.route.lanes] > 1 + LEAST_CLASH]:
            if names := tuple(s.node.name for s in self._on([lane]) if s is not sender):
                rack, spine = divmod(int(lane) // 2, self.fabric.width)
                shared[self._cluster.uplink(rack, spine) + int(lane) % 2] = names
        return shared

    def plan(self, sender: Sender) -> Plan:
        if not pins(self.fabric, sender.job):
            return Plan(sender.node.turns)
        ends = _ends(sender.flows, sender.servers)
        cluster = self._cluster
        chosen = (
            Pin(*flow, spine)
            for flow, spine in zip(ends, sender.route.spines.tolist(), strict=True)
            if spine >= 0 and not (cluster.hash_known and spine == cluster.hashed_spine(*flow))
        )
        return Plan(sender.node.turns, tuple(chosen))

    def spines(self, job: Applicant, flows: Flows, servers: Ints, plan: Plan) -> Ints | None:
        """The spine that each flow takes under a plan, where that is not just the hash's."""
        if not pins(self.fabric, job):
            return None
        pinned = {(pin.source, pin.destination): pin.spine for pin in plan.pins}
        hashed = self._cluster.hashed_spine
        return np.array([pinned.get(flow, hashed(*flow)) for flow in _ends(flows, servers)])

    def _node(self, name: str, job: Applicant, way: Route) -> Node:
        overload = max(1.0, float((way.gbps / self.fabric.lane_gbps[way.lanes]).max()))
        burst_ms = job.burst_ms * overload
        node = Node(
            name=name,
            servers=job.servers,
            loop_ms=job.loop_ms - job.burst_ms + burst_ms,
            burst_ms=burst_ms,
            jitter_ms=job.jitter * job.loop_ms,
            may_time=job.may_time,
        )
        rivals = {}
        for row, clash in traffic.clashes(self.traffic, way.lanes, self._shares(way)).items():
            rival = self._by_row[row]
            if clash > LEAST_CLASH:
                rivals[rival.node] = clash * min(1.0, job.cover * rival.job.cover)
        node.link(rivals)
        return node

    def _shares(self, way: Route) -> Floats:
        """The share of each lane that a job fills when it goes as fast as its fullest allows."""
        shares: Floats = way.gbps / self.fabric.lane_gbps[way.lanes]
        return shares / max(1.0, float(shares.max()))

    def _on(self, lanes: Iterable[int]) -> list[Sender]:
        rows, counts = self.traffic.rows, self.traffic.senders
        found = {row for lane in lanes for row in rows[lane, : counts[lane]].tolist()}
        return [self._by_row[row] for row in sorted(found)]

    def _sum(self, lanes: Ints) -> None:
        self.changes += 1
        traffic.sum_loads(self.traffic, lanes)
        for sender in self._on(lanes.tolist()):
            traffic.find_slowness(self.traffic, sender.row, sender.route.lanes)


def _ends(flows: Flows, servers: Ints) -> Iterable[tuple[int, int]]:
    return zip(servers[flows.source].tolist(), servers[flows.destination].tolist(), strict=True)
