"""The planner behind each simulated policy, and which of Slurm's settings is the one to beat."""

from collections.abc import Callable, Mapping
from operator import attrgetter
from typing import cast

from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.planning import Policy
from hocket.planner.planner import Planner
from hocket.planner.policies import make_planner
from hocket.planner.policies.baselines import InOrder
from hocket.planner.policies.nested import Block, Nested
from hocket.planner.policies.switches import Switches, Tidy
from hocket.sim import SimulatedPolicy
from hocket.sim.expedite import ExpeditedBestFit, ExpeditedSwitches, ExpeditedTidy
from hocket.sim.scavengers import SETTINGS, Scavenging
from hocket.sim.score import Score, guard_use
from hocket.sim.workload import Workload

_PATIENT: dict[SimulatedPolicy, tuple[type[Switches], float]] = {  # and for how many hours
    "switches-1h": (Switches, 1),
    "switches": (Switches, 4),
    "switches-8h": (Switches, 8),
    "switches-16h": (Switches, 16),
    "tidy": (Tidy, 4),
    "tidy-8h": (Tidy, 8),
}
_NESTED: dict[SimulatedPolicy, type[Nested]] = {"nested": Nested, "block": Block}
EXPEDITE, BY_RACKS = "-expedite", "-racks"
FLOWS, RANGES = "+flows", "+ranges"  # the levers that may follow a baseline's name
_EXPEDITED: dict[type[Switches], type[Switches]] = {
    Switches: ExpeditedSwitches,
    Tidy: ExpeditedTidy,
}
GUARD_BASE: SimulatedPolicy = "reserve-any-any"  # on a site with teams, less its borrowers
_SAME_PLANNER: dict[SimulatedPolicy, Policy] = {"ideal": "best-fit", "hocket-no-stops": "hocket"}


def plain_of(policy: SimulatedPolicy) -> SimulatedPolicy:
    if policy in SETTINGS:
        return policy
    plain = without_levers(policy).removesuffix(EXPEDITE).removesuffix(BY_RACKS)
    return cast(SimulatedPolicy, plain)


def without_levers(policy: str) -> SimulatedPolicy:
    return cast(SimulatedPolicy, policy.removesuffix(RANGES).removesuffix(FLOWS))


def as_run_by(policy: SimulatedPolicy, workload: Workload) -> Workload:
    """A baseline has only the levers that it names. It sees no traffic, so it never stops early."""
    if policy.startswith("hocket"):
        return workload
    workload, cluster = workload.without_sets(), replace(workload.cluster, early_stop=False)
    if FLOWS not in policy:
        cluster = replace(cluster, most_flows_per_pair=0)
    return replace(workload if RANGES in policy else workload.without_ranges(), cluster=cluster)


def planner_for(policy: SimulatedPolicy, cluster: Cluster, seed: int) -> Planner:
    planner: Planner
    policy = without_levers(policy)
    plain, by_racks = plain_of(policy), policy.endswith(BY_RACKS)
    if policy in SETTINGS:
        planner = Scavenging(cluster, *policy.split("-"))
    elif plain in _PATIENT:
        kind, hours = _PATIENT[plain]
        kind = _EXPEDITED[kind] if policy.endswith(EXPEDITE) else kind
        planner = kind(cluster, hours * 3600, by_racks)
    elif plain in _NESTED:
        planner = _NESTED[plain](cluster, by_racks)
    elif policy != plain:
        planner = ExpeditedBestFit(cluster)
    else:
        planner = make_planner(_SAME_PLANNER.get(policy, cast(Policy, policy)), cluster, seed)
    if isinstance(planner, InOrder):
        planner.counts_grace = False  # no simulated job is told to end at its time limit
    return planner


def slurm_settings(stops: bool, faults: bool = False, pods: bool = False) -> list[SimulatedPolicy]:
    """Those that a site could choose between."""
    patient = (name for name, (kind, _) in _PATIENT.items() if stops or kind is not Tidy)
    names: list[str] = ["best-fit", *patient]
    expedited = [name + EXPEDITE for name in names if faults]
    if pods:
        names += _NESTED
        names += [name + BY_RACKS for name in names[1:]]
    return cast(list[SimulatedPolicy], names + expedited)


def settings_for(workload: Workload) -> list[SimulatedPolicy]:
    """Each also with every choice of the workload's levers that could make a difference."""
    if workload.quotas:
        return cast(list[SimulatedPolicy], SETTINGS)
    cluster, levers = workload.cluster, [""]
    if len(cluster.flow_counts) > 1 and cluster.spines > 1:
        levers.append(FLOWS)
    if any(job.min_accelerators for job in workload.jobs):
        levers += [each + RANGES for each in levers]
    names = slurm_settings(workload.has_stops, workload.faults is not None, bool(cluster.pod_of))
    return [cast(SimulatedPolicy, name + each) for each in levers for name in names]


def tuned_for_teams(
    scores: Mapping[SimulatedPolicy, Score],
    base: Score,
    merit: Callable[[Score], float] = attrgetter("goodput"),
) -> SimulatedPolicy:
    """The best setting that keeps the owners' guard or, if none does, the nearest."""
    settings = (each for each in scores if each in SETTINGS)
    return max(settings, key=lambda it: (-max(1.0, guard_use(scores[it], base)), merit(scores[it])))


def tuned_slurm(
    scores: Mapping[SimulatedPolicy, Score],
    stops: bool,
    merit: Callable[[Score], float] = attrgetter("goodput"),
) -> SimulatedPolicy:
    """The best setting, with hindsight, among those that keep the guard."""
    names = slurm_settings(stops, faults=True, pods=True)
    settings = (each for name in names for each in scores if without_levers(each) == name)
    fair = (s for s in settings if guard_use(scores[s], scores["best-fit"]) <= 1)
    return max(fair, key=lambda setting: merit(scores[setting]))
