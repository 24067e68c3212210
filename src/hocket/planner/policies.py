"""Planners by name."""

from hocket.model.cluster import Cluster
from hocket.model.planning import Policy
from hocket.planner.baselines import BestFit, FirstFit
from hocket.planner.planner import Planner


def make_planner(policy: Policy, cluster: Cluster, seed: int = 0) -> Planner:
    return FirstFit(cluster) if policy == "first-fit" else BestFit(cluster)
