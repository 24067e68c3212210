"""A pool as a cluster of its own, and the translation of what goes to and from its planner.

Its servers, racks, pods and links are numbered anew from 0. Where pools share a rack or a pod, each
is planned for a part of its links, in proportion to what its servers there can send. Nothing
enforces that split, and jobs of different pools take no turns with each other.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Outflows, Request
from hocket.model.plan import Pin, Placement, Plan
from hocket.model.planning import (
    Decision,
    Explanation,
    Fact,
    FlowsMeasured,
    JobView,
    Placed,
    RecipeLearned,
    Replan,
    RoomKept,
    Running,
    ServerView,
    SiteView,
    Start,
)
from hocket.planner.queueing.calendar import OwnEntries

_Number = Callable[[int], int]


class PoolCluster:
    def __init__(self, whole: Cluster, name: str) -> None:
        pool, topology = whole.pool(name), whole.topology
        own_number, numbers = whole.pools.index(pool), whole.pool_numbers or (0,) * whole.servers
        self._servers = [n for n, number in enumerate(numbers) if number == own_number]
        racks = {rack: own for own, rack in enumerate(sorted(whole.racks_of(self._servers)))}
        pods = {pod: own for own, pod in enumerate(sorted(whole.pods_of(self._servers)))}
        whole_by_rack, whole_by_pod = _gbps_by_rack_and_pod(whole, range(whole.servers))
        by_rack, by_pod = _gbps_by_rack_and_pod(whole, self._servers)
        parts = [(topology.links_of_rack(n), by_rack[n] / whole_by_rack[n]) for n in racks]
        parts += [(topology.links_of_pod(n), by_pod[n] / whole_by_pod[n]) for n in pods]
        self._shares = [share for links, share in parts for _ in links]
        self._links = [link for links, _ in parts for link in links]
        self._own_server = {server: own for own, server in enumerate(self._servers)}
        self._own_entries = OwnEntries(name, self._own_server)
        self._own_link = {link: own for own, link in enumerate(self._links)}
        # A recipe runs at another speed on other hardware, so each pool learns its own.
        self._recipe_prefix = "" if pool == whole.pools[0] else f"{name}/"
        self.cluster = replace(
            whole.with_pools([pool], ()),
            rack_of=tuple(racks[whole.rack_of[server]] for server in self._servers),
            link_gbps=tuple(
                whole.link_gbps[link] * share
                for link, share in zip(self._links, self._shares, strict=True)
            ),
            pod_of=tuple(pods[whole.pod_of[rack]] for rack in racks) if pods else (),
            server_names=tuple(map(whole.server_name, self._servers)),
            hash_known=False,  # the simulated hash goes by the servers' numbers
        )

    def fact_within(self, fact: Fact) -> Fact | None:
        """None if it is of another pool."""
        own = self._own_server.__getitem__
        match fact:
            case JobView():
                request = fact.request and self.request_within(fact.request)
                placed = fact.placed and self.placed_within(fact.placed)
                return replace(fact, request=request, placed=placed, room=self._within(fact.room))
            case ServerView(servers):
                servers = tuple(own(server) for server in servers if server in self._own_server)
                return replace(fact, servers=servers) if servers else None
            case SiteView():
                return self._site_view(fact)
            case RecipeLearned(_, recipe):
                pool, slash, name = recipe.rpartition("/")
                return replace(fact, recipe=name) if pool + slash == self._recipe_prefix else None
            case FlowsMeasured(job, outflows):
                return FlowsMeasured(job, tuple(filter(None, map(self._outflows, outflows))))
        return fact

    def request_within(self, request: Request) -> Request:
        return replace(request, avoid=self._within(request.avoid)) if request.avoid else request

    def placed_within(self, placed: Placed) -> Placed:
        own = self._own_server.__getitem__
        placement, plan = _placement(placed.placement, own), _plan(placed.plan, own)
        still_on = self._within(placed.still_on)
        return replace(placed, placement=placement, plan=plan, still_on=still_on)

    def _within(self, servers: tuple[int, ...]) -> tuple[int, ...]:
        return tuple(map(self._own_server.__getitem__, servers))

    def _site_view(self, view: SiteView) -> SiteView:
        """Without the cluster, which is `Pools`' business."""
        links = ((self._own_link.get(link), gbps) for link, gbps in view.link_gbps.items())
        link_gbps = {at: gbps * self._shares[at] for at, gbps in links if at is not None}
        calendar = view.calendar and self._own_entries.of(view.calendar)
        unlent = view.unlent and self._within(tuple(self._own_server.keys() & view.unlent))
        return replace(view, cluster=None, link_gbps=link_gbps, calendar=calendar, unlent=unlent)

    def decision_outside(self, decision: Decision) -> Decision:
        outer = self._servers.__getitem__
        match decision:
            case Start(_, placement, plan):
                return replace(
                    decision, placement=_placement(placement, outer), plan=_plan(plan, outer)
                )
            case Replan(_, plan):
                return replace(decision, plan=_plan(plan, outer))
            case RoomKept(_, servers):
                return replace(decision, servers=tuple(map(outer, servers)))
            case RecipeLearned(_, recipe):
                return replace(decision, recipe=self._recipe_prefix + recipe)
        return decision

    def explanation_outside(self, why: Explanation | None) -> Explanation | None:
        if not isinstance(why, Running):
            return why
        return replace(why, neighbours={self._links[n]: jobs for n, jobs in why.neighbours.items()})

    def _outflows(self, outflows: Outflows) -> Outflows | None:
        """They come from agents, and so may name any server."""
        own = self._own_server
        if not all(server in own for server in (outflows.source, *outflows.destinations)):
            return None
        destinations = tuple(own[server] for server in outflows.destinations)
        return replace(outflows, source=own[outflows.source], destinations=destinations)


def _gbps_by_rack_and_pod(cluster: Cluster, servers: Sequence[int]) -> list[dict[int, float]]:
    gbps: list[dict[int, float]] = [defaultdict(float), defaultdict(float)]
    numbers = cluster.pool_numbers or (0,) * cluster.servers
    racks, pools = (map(by_server.__getitem__, servers) for by_server in (cluster.rack_of, numbers))
    for (rack, number), count in Counter(zip(racks, pools, strict=True)).items():
        pool, pod = cluster.pools[number], cluster.pod_of[rack] if cluster.pod_of else 0
        for totals, place in zip(gbps, (rack, pod), strict=True):
            totals[place] += count * pool.server_gbps if pool.accelerators_per_server else 0.0
    return gbps


def _placement(placement: Placement, number: _Number) -> Placement:
    return replace(placement, servers=tuple(map(number, placement.servers)))


def _plan(plan: Plan, number: _Number) -> Plan:
    if not plan.pins:
        return plan
    pins = (Pin(number(pin.source), number(pin.destination), pin.spines) for pin in plan.pins)
    return replace(plan, pins=tuple(pins))
