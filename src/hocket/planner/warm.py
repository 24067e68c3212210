"""Run every compiled loop once, so that no real decision waits for the compiler or its cache."""

from hocket.model.cluster import Cluster
from hocket.model.job import Profile, Request
from hocket.model.planning import JobGone, JobQueued, ServerChanged
from hocket.planner.policies import make_planner


def warm_up() -> None:
    """Two jobs that must share links come, take turns and go."""
    planner = make_planner("hocket", Cluster.regular(2, 2, oversubscription=2))
    for server in range(4):
        planner.tell(ServerChanged(server, usable=False))
    for name, servers, now_s in (("one", (0, 2), 0.0), ("other", (1, 3), 2e6)):
        for server in servers:
            planner.tell(ServerChanged(server, usable=True))
        planner.tell(JobQueued(Request(name, 16, now_s, declared=Profile(500.0, 0.45, 400.0))))
        planner.decide(now_s)
        planner.decide(now_s + 1e6)
    planner.explain("one")
    planner.tell(JobGone("one", 4e6))
    planner.decide(4e6)


if __name__ == "__main__":
    warm_up()
