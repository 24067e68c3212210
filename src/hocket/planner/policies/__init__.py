"""Planners by name."""

from hocket.model.cluster import Cluster
from hocket.model.planning import Policy
from hocket.planner.planner import Planner
from hocket.planner.policies.baselines import BestFit, FirstFit
from hocket.planner.policies.cassini import Cassini
from hocket.planner.policies.phased import Phased
from hocket.planner.policies.switches import Switches


def make_planner(policy: Policy, cluster: Cluster, seed: int = 0) -> Planner:
    if policy in ("hocket", "hocket-untimed"):
        return Phased(cluster, seed, may_time=policy == "hocket")
    if policy == "cassini":
        return Cassini(cluster)
    if policy == "switches":
        return Switches(cluster)
    return FirstFit(cluster) if policy == "first-fit" else BestFit(cluster)
