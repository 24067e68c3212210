"""Run every compiled loop once, so that no real decision waits for the compiler or its cache."""

from hocket.model.cluster import Cluster
from hocket.model.job import Outflows, Profile, Request
from hocket.model.plan import Placement
from hocket.model.planning import Ended, FlowsMeasured, JobView, Placed, ServerView, SiteView
from hocket.planner.policies import make_planner
from hocket.planner.policies.baselines import StandIn


def warm_up() -> None:
    """Three jobs wait for four servers that are opened in pairs, so two must take turns."""
    planner = make_planner("hocket", Cluster.regular(2, 2, oversubscription=2))
    planner.tell(ServerView((0, 1, 2, 3), usable=False))
    for name in ("first", "second", "third"):
        planner.tell(_waiting(Request(name, 16, declared=Profile(500.0, 0.45, 400.0))))
    for day, servers in enumerate(((0, 2), (1, 3))):
        planner.tell(ServerView(servers))
        planner.decide(day * 86_400.0)
        planner.decide(day * 86_400.0 + 80_000)
    planner.tell(SiteView(timing=False))
    planner.decide(2e5)
    planner.tell(SiteView(timing=True))
    planner.tell(
        FlowsMeasured("first", (Outflows(0, (2,), (1.0,), (0,)), Outflows(2, (0,), (1.0,), (0,))))
    )
    planner.decide(2e5)
    planner.explain("first")
    planner.tell(JobView("first", ended=Ended("finished", 2e5)))
    planner.decide(2e5)
    _make_room()
    _join_a_group()
    _lend()
    _evict()
    _dodge()
    _span_pods()


def warm_up_the_stand_in() -> None:
    """Any compiled loop that this left out would wait for all of `warm_up`'s."""
    planner = StandIn(Cluster.regular(1, 3))
    for request in Request("first", 8), Request("borrower", 16, borrow=True):
        planner.tell(_waiting(request))
        planner.decide(0.0)


def _waiting(request: Request) -> JobView:
    return JobView(request.name, request)


def _join_a_group() -> None:
    planner = make_planner("hocket", Cluster.regular(2, 3, oversubscription=3))
    profile = Profile(500.0, 0.3, 400.0)
    for server in range(3):
        placement = Placement((server, server + 3), tuple(range(8)))
        request = Request(str(server), 16, declared=profile)
        planner.tell(JobView(request.name, request, Placed(placement, 0.0, profile=profile)))
        planner.tell(SiteView(stale_plans=(request.name,)))
        planner.decide(0.0)


def _make_room() -> None:
    planner = make_planner("hocket", Cluster.regular(1, 2))
    planner.tell(_waiting(Request("small", 8, stoppable=True)))
    planner.decide(0.0)
    planner.tell(_waiting(Request("large", 16, priority=1)))
    planner.decide(86_400.0)


def _lend() -> None:
    planner = make_planner("hocket", Cluster.regular(1, 3))
    planner.tell(_waiting(Request("running", 8)))
    planner.decide(0.0)
    planner.tell(_waiting(Request("large", 24, priority=1)))
    planner.decide(0.0)
    planner.tell(_waiting(Request("borrower", 8, time_limit_s=60.0)))
    planner.decide(86_400.0)


def _evict() -> None:
    planner = make_planner("hocket", Cluster.regular(2, 2))
    for day, request in enumerate((Request("borrower", 24, borrow=True), Request("owner", 24))):
        planner.tell(_waiting(request))
        planner.decide(day * 86_400.0)


def _dodge() -> None:
    planner = make_planner("hocket", Cluster.regular(2, 2, spines=2))
    planner.tell(_waiting(Request("on a known hash", 32)))
    planner.decide(0.0)


def _span_pods() -> None:
    """One job starts across the core, and the last server is held for another."""
    cluster = Cluster((0, 0, 0, 1, 1), (400.0,) * 8, spines=1, pod_of=(0, 1), cores=1)
    planner = make_planner("hocket", cluster)
    for name, accelerators in ("wide", 32), ("held for", 32):
        planner.tell(_waiting(Request(name, accelerators)))
        planner.decide(0.0)


if __name__ == "__main__":
    warm_up()
