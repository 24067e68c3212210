"""Runs a planner by hand, and checks what every decision must satisfy."""

from collections.abc import Iterable, Sequence
from itertools import islice

from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.cluster import Cluster, Routing
from hocket.model.flows import seen_link_shares
from hocket.model.job import Profile, Request
from hocket.model.mesh import Mesh, mesh_of
from hocket.model.plan import Pin, Placement, Plan, Turns
from hocket.model.planning import (
    Fact,
    JobView,
    Policy,
    RecipeLearned,
    Replan,
    RoomKept,
    Standing,
    Start,
    Stop,
)
from hocket.planner.estimation.estimator import Estimator
from hocket.planner.network.fabric import fabric_of
from hocket.planner.policies import make_planner
from tests.planner.views import adopted, gone, saved, view_of

LINK_GBPS = 400.0


def one_spine(racks: int, servers_per_rack: int) -> Cluster:
    """A cluster whose links carry just one server's flow."""
    return Cluster.regular(racks, servers_per_rack, oversubscription=servers_per_rack)


def with_pods(
    pod_of: tuple[int, ...],
    servers_per_rack: int,
    spines: int = 1,
    cores: int = 1,
    routing: Routing = "hashed",
) -> Cluster:
    """Its racks' links carry all that their servers send, and a core link just one flow."""
    racks = Cluster.regular(len(pod_of), servers_per_rack, spines=spines, routing=routing)
    link_gbps = (servers_per_rack * LINK_GBPS,) * len(racks.link_gbps)
    link_gbps += (LINK_GBPS,) * (2 * cores * len(set(pod_of)))
    return replace(racks, link_gbps=link_gbps, pod_of=pod_of, cores=cores)


def new_estimator(cluster: Cluster) -> Estimator:
    return Estimator(cluster, fabric_of(cluster))


def loop(iteration_ms: float, comm_fraction: float = 0.45, jitter: float = 0.02) -> Profile:
    return Profile(iteration_ms, comm_fraction, LINK_GBPS, jitter)


def link_shares(
    cluster: Cluster, servers: Sequence[int], mesh: Mesh, pins: Iterable[Pin] = ()
) -> dict[int, float]:
    """What a job truly puts on each link, whether or not the planner knows the hash."""
    return seen_link_shares(replace(cluster, hash_known=True), servers, mesh, pins, ())


class Driver:
    def __init__(self, cluster: Cluster, policy: Policy = "hocket") -> None:
        self.cluster = cluster
        self.planner = make_planner(policy, cluster)
        self.now_s = 0.0
        self.placements: dict[str, Placement] = {}
        self.plans: dict[str, Plan] = {}
        self.stops: list[Stop] = []
        self.evicted: list[str] = []  # borrowers on whose slots an owner was started
        self.rooms: list[RoomKept] = []
        self.standings: list[Standing] = []
        self.learned: list[RecipeLearned] = []

    def tell(self, *facts: Fact, after_s: float = 0.0) -> list[Start | Replan]:
        self.now_s += after_s
        for fact in facts:
            self.planner.tell(fact)
            if isinstance(fact, JobView) and not (fact.placed and fact.job in self.placements):
                self.placements.pop(fact.job, None)
                self.plans.pop(fact.job, None)
                if fact.placed:
                    self._place(fact.job, fact.placed.placement)
                    self.plans[fact.job] = fact.placed.plan
        decisions = self.planner.decide(self.now_s)
        for _ in range(1000):
            if self.planner.busy:
                decisions += self.planner.decide(self.now_s)
        assert not self.planner.busy
        waiting = islice(self.planner.queue, 10)
        msgpack.encode([decisions, *(self.planner.explain(request.name) for request in waiting)])
        self.stops += (each for each in decisions if isinstance(each, Stop))
        self.rooms += (each for each in decisions if isinstance(each, RoomKept))
        self.standings += (each for each in decisions if isinstance(each, Standing))
        self.learned += (each for each in decisions if isinstance(each, RecipeLearned))
        plans = [decision for decision in decisions if isinstance(decision, Start | Replan)]
        for decision in plans:
            if isinstance(decision, Start):
                self._place(decision.job, decision.placement)
            assert decision.job in self.placements
            self.plans[decision.job] = decision.plan
        return plans

    def adopt(
        self,
        name: str,
        servers: Iterable[int],
        profile: Profile | None,
        limit_s: float | None = None,
    ) -> None:
        """A job that is already running free on whole servers, and is known to be a ring."""
        placement = Placement(tuple(servers), tuple(range(8)))
        size = len(placement.servers)
        request = Request(name, 8 * size, 0.0, profile, limit_s, mesh=mesh_of("ring", size))
        self.tell(adopted(request, placement, self.now_s, Plan(), profile))

    def end(self, name: str, after_s: float = 0.0) -> list[Start | Replan]:
        return self.tell(gone(name, self.now_s + after_s), after_s=after_s)

    def view(self, name: str, **changes: object) -> JobView:
        return view_of(self.planner, name, **changes)

    def requeue(self, request: Request, after_s: float = 30.0) -> list[Start | Replan]:
        """A job that was stopped has saved, and waits as this request."""
        view = saved(self.view(request.name), request, self.now_s + after_s)
        return self.tell(view, after_s=after_s)

    def turns(self, name: str) -> Turns:
        turns = self.plans[name].turns
        assert turns, f"{name} runs free"
        return turns

    def _place(self, name: str, placement: Placement) -> None:
        assert name not in self.placements
        lender = self.planner.lender
        for other, at in self.placements.items():
            if set(at.servers) & set(placement.servers) and set(at.slots) & set(placement.slots):
                assert other in lender and name not in lender
                self.evicted.append(other)
        self.placements[name] = placement
