"""The queue of jobs without accelerators, with the real state machine and both planners."""

from random import Random

import pytest

from hocket.model.api import PoolSettings
from hocket.model.cluster import Cluster
from hocket.model.messages import Exit
from hocket.model.planning import Start, Waiting
from hocket.model.sharing import FairShareSettings
from hocket.model.spec import JobSpec
from hocket.planner.cpu import room
from hocket.planner.cpu.planner import WithCpuJobs
from hocket.scheduler.core.attempts.validator import objection
from hocket.scheduler.core.state import commands
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.test_cpu_jobs import POOLS, cpu, training
from tests.scheduler.invariants import validate
from tests.scheduler.queueing.site import DAY_S, HOUR_S, START_S, Conduct, Site
from tests.scheduler.simulation.cpu_jobs import check_amounts


class CpuSite(Site):
    def __init__(self, numbers=(0, 0, 1, 1)):
        super().__init__(Cluster.regular(2, len(numbers) // 2).with_pools(POOLS, numbers))
        self.before_commit = self._expect_no_objection

    def _new_planner(self):
        return WithCpuJobs(super()._new_planner(), self.state.ledger.cluster)

    def _expect_no_objection(self, decision):
        if isinstance(decision, Start):
            assert not objection(self.state, self.state.jobs[decision.job], decision.placement)


def test_why_says_what_a_job_waits_for():
    site = CpuSite()
    specs = [cpu(16)] * 3 + [cpu(256, pool="cpu")] * 3
    jobs = [site.submit(spec, Conduct(DAY_S)) for spec in specs]
    site.run(1)
    assert [*map(site.planner.explain, jobs[2::3])] == [Waiting("margin"), Waiting("cores")]
    site.submit(JobSpec(("train",), 16), Conduct(DAY_S))
    large = site.submit(cpu(96), Conduct(1))
    site.run(1)
    assert site.planner.explain(large) == Waiting("trainings")


@pytest.mark.parametrize("has_elections", [False, True])
def test_a_stream_of_small_jobs_does_not_starve_a_large_one(has_elections):
    site, small = CpuSite(), cpu(64, pool="cpu")
    for number in range(8):
        site.submit(small, Conduct(100 + 50 * number))
    site.run(1)
    large = site.submit(cpu(256, servers=2, pool="cpu"), Conduct(10))
    for _ in range(60):
        site.submit(small, Conduct(330))
    for _ in range(10):
        site.run(50)
        if has_elections:
            site.elect()
    assert site.started_s[large] == START_S + 450


@known_bug("it would delay a training")
def test_a_job_larger_than_the_margin_starts_among_endless_trainings():
    site = CpuSite()
    trainings = [site.submit(JobSpec(("train",), 16), Conduct(100)) for _ in range(8)]
    site.run(1)
    large = site.submit(cpu(96, restarts=1), Conduct(10))
    trainings.append(site.submit(JobSpec(("train",), 16), Conduct(100)))
    site.run(HOUR_S, until=lambda: site.state.jobs[large].is_finished)
    with the_bug():
        assert trainings[-1] not in site.started_s


def test_a_job_whose_margin_has_shrunk_waits_for_it_and_holds_up_no_other():
    site = CpuSite()
    large = site.submit(cpu(servers=2, memory_gib=128.0), Conduct(DAY_S))
    small = site.submit(cpu(), Conduct(10))
    for memory_gib, started in (512.0, {small}), (1024.0, {small, large}):
        site.do(commands.SetPool("gpu", PoolSettings(memory_gib=memory_gib)))
        site.run(60)
        assert site.started_s.keys() == started


def test_a_short_job_fills_the_servers_that_are_kept():
    site = CpuSite()
    site.submit(cpu(64, pool="cpu", time_limit_s=HOUR_S), Conduct(HOUR_S))
    site.run(1)
    large = site.submit(cpu(256, servers=2, pool="cpu"), Conduct(10))
    long, short = (site.submit(cpu(pool="cpu", time_limit_s=s), Conduct(5)) for s in (DAY_S, 60.0))
    site.run(1)
    assert short in site.started_s
    assert site.planner.explain(long) == Waiting("behind", behind=large)


def test_priority_goes_first_and_then_whoever_has_had_fewest_cores():
    site, whole = CpuSite(), {"servers": 2, "pool": "cpu"}
    site.do(commands.SetFairShare(FairShareSettings(True)))
    backlog = [site.submit(cpu(256, **whole), Conduct(100)) for _ in range(3)]
    site.run(50)
    newcomer = site.submit(cpu(256, **whole), Conduct(100), "bob")
    humble = site.submit(cpu(256, priority=-1, **whole), Conduct(100), "carol")
    site.run(HOUR_S)
    assert [*site.started_s] == [backlog[0], newcomer, *backlog[1:], humble]


def test_a_job_goes_beside_a_training_rather_than_on_an_idle_server():
    site = CpuSite()
    first = site.submit(training(cores=32, memory_gib=100.0), Conduct(DAY_S))
    second = site.submit(cpu(64), Conduct(DAY_S))
    site.run(1)
    assert site.state.jobs[second].placement.servers == site.state.jobs[first].placement.servers


@pytest.mark.parametrize(("servers", "then"), [(1, (2,)), (2, (2, 3))])
def test_a_restart_avoids_the_server_where_it_failed_unless_it_needs_it(servers, then):
    site = CpuSite()
    job = site.submit(cpu(servers=servers, pool="cpu", restarts=1), Conduct(DAY_S))
    site.run(1)
    site.end_task(3, job, Exit("exited", 1))
    site.run(5)
    assert site.state.jobs[job].state == "running"
    assert site.state.jobs[job].placement.servers == then


def test_a_job_starts_though_its_tenant_holds_more_accelerators_than_its_quota():
    site = CpuSite()
    site.submit(JobSpec(("train",), 16), Conduct(DAY_S))
    site.run(1)
    site.do(commands.SetQuota("default", 8))
    job = site.submit(cpu(pool="cpu"), Conduct(DAY_S))
    site.run(1)
    assert job in site.started_s


def play(seed, with_cpu_jobs):
    """When and where the trainings start. Every end falls on a minute, so both runs wake alike."""
    site, random, other = CpuSite((0, 0, 1, 0, 0, 1, 0, 0)), Random(seed), Random(-seed - 1)
    site.after_round = lambda: check_amounts(site.state)
    site.do(commands.SetFairShare(FairShareSettings(bool(seed % 2))))
    trainings = []
    for _ in range(60):
        needs = random.choice([{}, {}, {"cores": 16}, {"cores": 128}, {"memory_gib": 1024.0}])
        spec = JobSpec(("train",), random.choice([1, 4, 8, 16, 32]), time_limit_s=HOUR_S, **needs)
        trainings.append(site.submit(spec, Conduct(60 * random.randint(1, 6))))
        for _ in range(3 * with_cpu_jobs):
            spec = cpu(
                other.choice([None, 4, 16, 96]),
                memory_gib=(memory_gib := other.choice([None, 1.0, 100.0, 500.0])),
                servers=other.choice([1, 1, 2]),
                pool=other.choice([None, None, "cpu"]),
                restarts=other.choice([int(memory_gib == 500), 1]),
                exclude=other.choice([None, "server0"]),
                array=other.choice([None, None, "0-3%2"]),
                priority=other.choice([0, 0, -1]),
            )
            site.submit(spec, Conduct(60 * other.randint(1, 4)), other.choice(["alice", "bob"]))
        if random.random() < 0.1:
            site.elect()
        site.run(60 * random.randint(0, 3))
    site.run(DAY_S, until=lambda: all(job.is_finished for job in site.state.jobs.values()))
    assert all(job.state == "succeeded" for job in site.state.jobs.values())
    validate(site.state)
    return [(site.started_s[job], site.state.jobs[job].placement) for job in trainings]


@pytest.mark.parametrize("seed", range(4))
def test_trainings_start_when_and_where_they_would_without_them(seed, monkeypatch):
    monkeypatch.setattr(room, "BLOCK", 4)
    assert play(seed, with_cpu_jobs=True) == play(seed, with_cpu_jobs=False)


def test_a_stopping_job_keeps_its_margin_from_a_borrower_when_a_training_starts():
    site = CpuSite()
    site.do(commands.Drain(1, "a look"))
    leaving = site.submit(cpu(16, grace_s=60), Conduct(DAY_S, stubborn=True))
    borrower = site.submit(cpu(4, restarts=1), Conduct(DAY_S, stubborn=True))
    site.run(1)
    site.do(commands.Cancel(leaving, "alice"))
    site.submit(JobSpec(("train",), 8), Conduct(DAY_S))
    site.run(1)
    assert site.state.jobs[leaving].state == "stopping"
    assert site.state.jobs[borrower].stop_cause == "eviction"
    check_amounts(site.state)
