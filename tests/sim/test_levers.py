"""Ranges of sizes and early stops in the simulator, and the baselines that have levers."""

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.mesh import Dimension
from hocket.sim.events import Finished, Started, Stopped
from hocket.sim.generator import generate
from hocket.sim.habits import with_levers
from hocket.sim.playback import BadDecision
from hocket.sim.policies import settings_for
from hocket.sim.presets import PRESETS
from hocket.sim.replay import replay
from hocket.sim.simulation import simulate
from hocket.sim.workload import JobSpec, Workload
from tests.sim.test_scripted import CLUSTER, JOB, STOP, Script, start

RANGED = replace(JOB, accelerators=32, min_accelerators=16)


def test_a_change_of_size_worked_out_by_hand():
    workload = Workload(CLUSTER, (RANGED,), 0, 5000)
    script = Script({0: [start(0, 1)], 1800: [STOP], 1860: [start(0, 1, 2, 3)]})
    result = simulate(workload, script, stride=1)
    assert result.playback.events[-1] == Finished(1860 + 100 + 3000 - 900, "a")
    replayed = replay(workload, result.playback.events)
    assert replayed.finish_error.max == 0
    for score in (result.summary, replayed.score):
        assert score.goodput == pytest.approx(3000 / 5000)
        assert score.occupancy == pytest.approx((1830 / 2 + 2200) / 5000)
        assert score.losses.stops == pytest.approx((30 / 2 + 100) / 5000)
        assert score.wait.mean_s == pytest.approx(900 + 160)


@pytest.mark.parametrize(
    ("fields", "servers"),
    [
        ({}, [8, 7, 6, 5, 4, 3]),
        ({"pattern": "all_to_all"}, [8]),
        ({"pattern": "grid", "stages": 2}, [8, 6, 4]),
        ({"mesh": (Dimension(2, "tree", 0.2), Dimension(4, "ring", 0.8))}, [8, 4]),
        ({"segment": 2}, [8, 6, 4]),
    ],
)
def test_a_range_has_whole_replicas_and_segments(fields, servers):
    job = replace(JOB, accelerators=64, min_accelerators=17, **fields)
    assert [size // 8 for size in job.request(CLUSTER).sizes] == servers


@pytest.mark.parametrize("job", [RANGED, replace(RANGED, min_accelerators=None)])
def test_a_size_outside_the_range_is_refused(job):
    with pytest.raises(BadDecision, match="needs 4 servers"):
        replay(Workload(CLUSTER, (job,), 0, 100), [Started(0, "a", (0,))])


def test_only_a_first_attempt_may_be_stopped_early_and_only_where_that_is_allowed():
    usual = Workload(CLUSTER, (JOB,), 0, 1000)
    early = replace(usual, cluster=replace(CLUSTER, early_stop=True))
    events = [Started(0, "a", (0, 1)), Stopped(120, "a"), Started(150, "a", (0, 1))]
    assert replay(early, events).score.stops.count == 1
    too_soon = [events[0], Stopped(119, "a")]
    for workload, log in (usual, events), (early, too_soon), (early, [*events, Stopped(900, "a")]):
        with pytest.raises(BadDecision, match="after its start"):
            replay(workload, log)


def sizes_and_moments(policy, *jobs):
    workload = Workload(Cluster.regular(1, 8), jobs, 0, 2000)
    starts = (e for e in simulate(workload, policy).playback.events if isinstance(e, Started))
    return {event.job: (len(event.servers), round(event.t)) for event in starts}


def limited(name, servers, run_s, fewest=None):
    job = JobSpec(name, 0, 8 * servers, run_s, 1000, 0.5, 400, jitter=0, time_limit_s=run_s)
    return replace(job, min_accelerators=fewest and 8 * fewest)


@pytest.mark.parametrize("policy", ["best-fit", "switches", "tidy", "nested"])
def test_a_baseline_shrinks_a_job_only_if_its_name_says_so(policy):
    jobs = limited("a", 3, 1000), replace(limited("b", 8, 500, fewest=4), submit_s=10)
    assert sizes_and_moments(policy, *jobs)["b"] == (8, 1000)
    assert sizes_and_moments(policy + "+ranges", *jobs)["b"] == (5, 10)


def test_the_first_job_of_a_baseline_reserves_for_its_least_size():
    running = limited("a", 3, 1500), limited("b", 3, 500)
    waiting = limited("first", 8, 800, fewest=5), limited("long", 2, 1000)
    starts = sizes_and_moments("best-fit+ranges", *running, *waiting)
    assert (starts["first"], starts["long"]) == ((5, 500), (2, 1500))


def test_slurm_is_tuned_over_the_levers_that_a_workload_has():
    plain = Workload(CLUSTER, (JOB,), 0, 100)
    both = replace(plain, jobs=(RANGED,), cluster=replace(CLUSTER, most_flows_per_pair=4))
    assert len(settings_for(plain)) == 7
    assert len(set(settings_for(both))) == 28
    assert "tidy+flows+ranges" in settings_for(both)


@pytest.mark.parametrize("policy", ["hocket", "tidy+ranges"])
def test_a_run_with_ranges_scores_the_same_from_its_log(policy):
    workload = with_levers(generate(PRESETS["tiny"], 3))
    result = simulate(workload, policy, stride=1, new_leader_s=3600)
    assert any(each.scale < 1 for attempts in result.playback.attempts for each in attempts)
    replayed = replay(workload, result.playback.events)
    assert replayed.score.goodput == pytest.approx(result.summary.goodput, abs=0.002)
    assert replayed.finish_error.p99 < 0.01


@pytest.mark.parametrize("says", [False, True])
def test_a_job_waits_for_its_full_size_if_another_says_that_it_ends_soon(says):
    other = replace(JOB, name="other", accelerators=16, says_steps_left=says)
    ranged = replace(RANGED, submit_s=2900.0, save_s=None, time_limit_s=1000.0)
    workload = Workload(Cluster.regular(1, 4), (other, ranged), 0, 3100)
    events = simulate(workload, "hocket", stride=1).playback.events
    sizes = {each.job: len(each.servers) for each in events if isinstance(each, Started)}
    assert sizes == {"other": 2, "a": 4 if says else 2}
