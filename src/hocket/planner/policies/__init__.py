"""Planners by name."""

from hocket.model.cluster import Cluster
from hocket.model.planning import Policy
from hocket.planner.phased import Phased
from hocket.planner.planner import Planner
from hocket.planner.policies.baselines import BestFit, FirstFit
from hocket.planner.policies.cassini import Cassini
from hocket.planner.policies.switches import Switches
from hocket.planner.prices import UNTIMED, Prices


def make_planner(policy: Policy, cluster: Cluster, seed: int = 0) -> Planner:
    if policy == "hocket":
        return Phased(cluster, seed, may_time=True, prices=Prices())
    if policy == "hocket-untimed":
        return Phased(cluster, seed, may_time=False, prices=UNTIMED)
    if policy == "cassini":
        return Cassini(cluster)
    if policy == "switches":
        return Switches(cluster)
    return FirstFit(cluster) if policy == "first-fit" else BestFit(cluster)
