"""A job with no gate takes no notice of its plan, so the simulator is not given that plan."""

import pytest

from hocket.model.plan import Plan
from hocket.planner.timing.affinity import Node, solve
from hocket.sim.network.network import Network
from hocket.sim.workload import JobSpec
from tests.planner.driver import one_spine

CLUSTER = one_spine(2, 2)
BURST_SHARE, JITTER = 0.42, 0.02


def planned_pair(gated_ms: float, ungated_ms: float) -> Node:
    gated, ungated = (
        Node(str(ms), 2, ms, BURST_SHARE * ms, JITTER * ms, may_time=True, gated=has_gate)
        for ms, has_gate in ((gated_ms, True), (ungated_ms, False))
    )
    gated.link({ungated: 1.0})
    for timetable in solve([gated, ungated]):
        for node, turns in list(timetable.turns()):
            node.turns = turns
    return gated


def mean_loss(loops_ms: tuple[float, float], plan: Plan) -> float:
    gbps = CLUSTER.link_gbps[0]
    specs = [JobSpec("", 0, 16, 10**9, ms, BURST_SHARE, gbps, jitter=JITTER) for ms in loops_ms]
    network = Network(CLUSTER, specs)
    network.start(0, (0, 2))
    network.start(1, (1, 3))
    network.replan(0, plan)
    network.run(4000)
    return float((1 - network.totals["worth_ms"] / network.totals["elapsed_ms"]).mean())


@pytest.mark.parametrize("gated_ms", [360, 388, 396])
def test_a_slower_job_with_no_gate_falls_in_behind_its_timed_neighbour(gated_ms: float) -> None:
    plan = Plan(planned_pair(gated_ms, 400).turns)
    assert mean_loss((gated_ms, 400), plan) < 0.6 * mean_loss((gated_ms, 400), Plan())


@pytest.mark.parametrize("ungated_ms", [360, 388, 396])
def test_nobody_waits_for_a_faster_job_that_cannot_be_held(ungated_ms: float) -> None:
    assert planned_pair(400, ungated_ms).turns is None
