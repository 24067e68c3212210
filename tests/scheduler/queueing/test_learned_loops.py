"""A new leader knows that a job's loop was measured, and so leaves its plan alone."""

from random import Random
from statistics import fmean, pstdev

import pytest

from hocket.model.cluster import Cluster
from hocket.model.job import Profile, Report
from hocket.model.planning import JobMeasured, Running
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.queueing.site import DAY_S, Conduct, Site


def loop_steadily(site: Site, random: Random, seconds: int, sd_ms: float = 5) -> None:
    for _ in range(seconds // 10):
        for job in site.state.placed():
            computes_ms = [random.gauss(300, sd_ms) for _ in range(20)]
            bursts_ms = [200 + abs(random.gauss(0, 2)) for _ in computes_ms]
            compute_ms, burst_ms, turns = fmean(computes_ms), fmean(bursts_ms), job.plan.turns
            hold_ms = max(0.0, turns.period_ms - compute_ms - burst_ms) if turns else 0.0
            times_ms = compute_ms, pstdev(computes_ms), burst_ms, min(bursts_ms)
            report = Report(20, *times_ms, 1e10, hold_ms, free_loops=0 if turns else 20)
            site.planner.tell(JobMeasured(job.id, report, site.now_s - 10))
        site.run(10)


@pytest.mark.parametrize("seed", range(3))
def test_a_change_of_leader_replans_no_steady_job(seed: int) -> None:
    site = Site(Cluster.regular(3, 2, oversubscription=2, hash_known=False, flows_seen=False))
    jobs = [site.submit(JobSpec((user,), 24), Conduct(DAY_S), user) for user in ("alice", "bob")]
    site.settle()
    loop_steadily(site, random := Random(seed), 1800)
    plans = [site.state.jobs[job].plan for job in jobs]
    assert all(plan.turns for plan in plans)
    site.elect()
    site.settle()
    why = site.planner.explain(jobs[0])
    assert isinstance(why, Running) and why.profile_source == "measured"
    loop_steadily(site, random, 120)
    assert [site.state.jobs[job].plan for job in jobs] == plans


@pytest.mark.parametrize("error", [0.0, 0.011, -0.011])
def test_a_declared_loop_that_is_nearly_right_is_left_to_no_later_leader(error: float) -> None:
    """The slower of two servers sets the pace, so even a true declaration is about 1% short."""
    site, random = Site(Cluster.regular(1, 40)), Random(0)
    declared = Profile(500 * (1 - error), 0.4 / (1 - error), 400.0)
    for _ in range(20):
        site.submit(JobSpec(("train",), 16, pattern="ring", declared=declared), Conduct(DAY_S))
    site.settle()
    loop_steadily(site, random, 60, sd_ms=8)
    versions = [job.version for job in site.state.placed()]
    assert [job.profile == declared for job in site.state.placed()] == [not error] * 20
    for _ in range(3):
        site.elect()
        site.settle()
        loop_steadily(site, random, 60, sd_ms=8)
    assert [job.version for job in site.state.placed()] == versions


def test_a_new_leader_lets_a_slight_error_in_a_declared_loop_stand() -> None:
    site, declared = Site(Cluster.regular(1, 2)), Profile(496.0, 200 / 496, 400.0)
    job = site.submit(JobSpec(("train",), 16, pattern="ring", declared=declared), Conduct(DAY_S))
    site.settle()
    site.elect()
    site.settle()
    for _ in range(8):
        site.planner.tell(JobMeasured(job, Report(20, 300.0, 10.0, 200.0, 200.0, 1e10)))
        site.run(10)
    assert site.state.jobs[job].profile == declared


@pytest.mark.parametrize("change", ["a link is slowed", "timing is switched on"])
def test_jobs_are_planned_again_though_the_leader_dies_just_as(change: str) -> None:
    site = Site(Cluster.regular(3, 2, oversubscription=2))
    site.do(commands.SwitchTiming(None, on=change == "a link is slowed"))
    spec = JobSpec(("train",), 24, pattern="ring", declared=Profile(500.0, 0.4, 400.0))
    jobs = [site.submit(spec, Conduct(DAY_S)) for _ in range(2)]
    site.run(1800)
    assert len(list(site.state.placed())) == 2
    plans = [site.state.jobs[job].plan for job in jobs]
    if change == "a link is slowed":
        site.do(commands.SetLink(min(site.planner.explain(jobs[0]).neighbours), 300.0))
    else:
        site.do(commands.SwitchTiming(None, on=True))
    site.elect()
    site.run(600)
    assert [site.state.jobs[job].plan for job in jobs] != plans


def test_a_job_that_is_queued_again_keeps_its_measured_loop() -> None:
    site = Site(Cluster.regular(3, 1))
    job = site.submit(JobSpec(("train",), 24, stoppable=True), Conduct(DAY_S))
    site.settle()
    loop_steadily(site, Random(0), 300)
    learned = site.state.jobs[job].profile
    site.do(commands.Drain(0, "repair"), commands.Requeue(job, "alice"))
    site.run(60)
    site.elect()
    site.do(commands.Drain(0, None))
    site.run(60)
    why = site.planner.explain(job)
    assert isinstance(why, Running) and why.profile_source == "measured"
    assert learned and site.state.jobs[job].profile == learned


@pytest.mark.parametrize("has_election", [False, True])
def test_but_not_if_it_starts_at_another_size(has_election: bool) -> None:
    site = Site(Cluster.regular(4, 1))
    spec = JobSpec(("train",), 32, min_accelerators=16, resizable=True, stoppable=True)
    job = site.submit(spec, Conduct(DAY_S))
    site.settle()
    loop_steadily(site, Random(0), 300)
    learned = site.state.jobs[job].profile
    site.do(*(commands.Drain(n, "repair") for n in range(3)), commands.Requeue(job, "alice"))
    site.run(60)
    if has_election:
        site.elect()
    site.do(commands.Drain(2, None))
    site.run(600)
    assert learned and site.state.jobs[job].latest.accelerators == 16
    assert site.state.jobs[job].profile is None
    assert site.planner.explain(job).profile_source == "remembered"
    loop_steadily(site, Random(0), 300)
    assert site.state.jobs[job].profile and site.planner.explain(job).profile_source == "measured"
