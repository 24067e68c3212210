"""The planner gives a job as many flows as pay, and the simulator charges for them."""

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Profile, Request
from hocket.model.mesh import mesh_of
from hocket.model.plan import Placement, Plan
from hocket.planner.policies import make_planner
from hocket.sim.events import Started
from hocket.sim.playback import BadDecision
from hocket.sim.replay import replay
from hocket.sim.simulation import simulate
from hocket.sim.workload import JobSpec, Workload
from tests.planner.driver import Driver
from tests.planner.views import (
    adopted,
    queued,
)

# Two racks of one server, and four links of 200 Gbit/s from each.
SITE = replace(
    Cluster.regular(2, 1, spines=4, oversubscription=0.5, hash_known=False), most_flows_per_pair=16
)
PODS = replace(SITE, spines=1, link_gbps=(800.0,) * 4).with_pods((0, 1), 4, 200.0)


def ring(gbps, **more):
    return Request("job", 16, declared=Profile(500.0, 0.5, gbps), mesh=mesh_of("ring", 2), **more)


def flows_given(cluster, request, policy="hocket"):
    driver = Driver(cluster, policy)
    driver.tell(queued(request))
    return driver.placements["job"].flows


def workload(gbps, cluster=SITE):
    job = JobSpec("job", 0.0, 16, 10**6, 500.0, 0.5, gbps, jitter=0.0, declared=None)
    return Workload(cluster, (job,), 0.0, 3600.0)


@pytest.mark.parametrize("cluster", [SITE, PODS, replace(SITE, hash_known=True)])
def test_only_a_job_that_could_overload_a_link_gets_more_flows(cluster):
    assert flows_given(cluster, ring(150.0)) == 0
    assert flows_given(cluster, ring(400.0)) >= 2


def test_a_job_gets_fewer_where_they_cost_more():
    costs = 0.001, 0.1, 1.0
    cheap, dear, ruinous = (flows_given(replace(SITE, flow_cost=c), ring(300.0)) for c in costs)
    assert 16 == cheap > dear > ruinous == 0


def test_a_steered_job_gets_just_enough_to_fit_the_links():
    assert flows_given(replace(SITE, routing="probed"), ring(400.0)) == 2


def test_a_sprayed_job_gets_no_more():
    assert flows_given(replace(SITE, routing="sprayed", flows_per_pair=2), ring(400.0)) == 0


@pytest.mark.parametrize("policy", ["hocket", "best-fit"])
def test_a_job_s_own_setting_prevails(policy):
    assert flows_given(SITE, ring(400.0, flow_factor=3), policy) == 3
    assert flows_given(SITE, ring(400.0, flow_factor=64), policy) == 16


def test_slurm_gives_the_most_to_every_job_that_has_spines_to_choose_from():
    assert flows_given(SITE, ring(1.0), "best-fit") == 16
    for other in Cluster.regular(1, 2, spines=4), Cluster.regular(2, 1):
        assert flows_given(replace(other, most_flows_per_pair=16), ring(1.0), "best-fit") == 0


@pytest.mark.parametrize(("flows", "is_overloaded"), [(0, True), (16, False)])
def test_a_new_planner_knows_the_flows_of_a_job_that_it_adopts(flows, is_overloaded):
    driver, request = Driver(replace(SITE, hash_known=True)), ring(400.0)
    driver.tell(adopted(request, Placement((0, 1), tuple(range(8)), flows), 0.0, Plan(), None))
    assert (driver.planner.explain("job").own_loss > 0.1) == is_overloaded


def test_each_doubling_lengthens_the_burst_and_not_a_loop_s_worth():
    light = workload(100.0, replace(SITE, flow_cost=0.1))
    score = replay(light, [Started(0.0, "job", (0, 1), flows=8)]).score
    assert score.goodput == pytest.approx(500 / (250 + 250 * 1.3), abs=1e-3)
    assert score.losses.more_flows == pytest.approx(1 - score.goodput, abs=1e-3)


def test_a_log_cannot_give_more_flows_than_the_site_allows():
    with pytest.raises(BadDecision, match="cannot have 17 flows"):
        replay(workload(100.0), [Started(0.0, "job", (0, 1), flows=17)])


def test_the_cost_of_its_flows_is_not_learned_as_a_job_s_own_time():
    light = workload(100.0, replace(SITE, flow_cost=0.03))
    planner = make_planner("hocket", light.cluster)
    result = simulate(light, planner, stride=1)
    assert result.summary.losses.more_flows > 0.02
    assert planner.running["job"].profile.iteration_ms == pytest.approx(500, abs=0.5)
    rescored = replay(light, result.playback.events).score
    assert rescored.goodput == pytest.approx(result.summary.goodput, abs=1e-3)
