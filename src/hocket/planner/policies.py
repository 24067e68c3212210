"""Planners by name."""

from hocket.model.cluster import Cluster
from hocket.model.planning import Policy
from hocket.planner.baselines import BestFit, FirstFit
from hocket.planner.cassini import Cassini
from hocket.planner.phased import Phased
from hocket.planner.planner import Planner
from hocket.planner.prices import Prices


def make_planner(policy: Policy, cluster: Cluster, seed: int = 0) -> Planner:
    if policy in ("hocket", "hocket-untimed"):
        return Phased(cluster, seed, policy == "hocket", Prices())
    if policy == "cassini":
        return Cassini(cluster)
    return FirstFit(cluster) if policy == "first-fit" else BestFit(cluster)
