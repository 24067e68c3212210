"""A leader that is briefed from the log goes on as the last one would have."""

from random import Random

import numpy as np
import pytest
from msgspec import msgpack

from hocket.model.cluster import Cluster
from hocket.model.flows import MOST_ENTRIES
from hocket.model.job import Outflows, Request
from hocket.model.planning import Decision, FlowsMeasured, Running, Start
from hocket.model.spec import JobSpec
from hocket.planner.compiled import Floats
from hocket.planner.estimation.run_times import SAMPLES, RunTimes
from hocket.planner.policies.phased import Phased
from hocket.planner.stops import mover
from hocket.scheduler.core.state import commands
from tests.planner.test_learning import seen
from tests.scheduler.queueing.site import HOUR_S, Conduct, Site
from tests.scheduler.queueing.test_hostile_streams import Adversary

RETRYING_SEEDS = 379, 546, 688  # in which it matters when a job last looked for jobs to stop


def what_follows(
    seed: int, new_leader: bool, kind: type[Adversary] = Adversary
) -> tuple[object, list[str]]:
    """The first job and its latest start, and the jobs that start next."""
    adversary, starts = kind(Random(seed), max_delay_s=1800.0), []
    adversary.play(events=40)
    site = adversary.site

    def note(decision: Decision) -> None:
        if isinstance(decision, Start):
            starts.append(decision.job)

    site.before_commit, site.after_round = note, lambda: None
    if new_leader:
        site.elect()
    site.settle()
    first = site.first()
    site.run(HOUR_S, until=lambda: starts)
    return first, starts


def hold_still(monkeypatch: pytest.MonkeyPatch, retries: bool = True) -> None:
    """Two things that are not in the log are held still.

    A new leader estimates run times afresh, and it does not know when a waiting job last looked for
    jobs to stop.
    """

    def samples_s(_: RunTimes, request: Request, *histories: object) -> Floats:
        return np.geomspace(0.1, 1, SAMPLES) * min(HOUR_S, request.time_limit_s or HOUR_S)

    monkeypatch.setattr(RunTimes, "samples_s", samples_s)
    if retries:
        monkeypatch.setattr(mover, "RETRY_S", 0.0)
        monkeypatch.setattr(mover, "URGENT_RETRY_S", 0.0)


@pytest.mark.parametrize("seed", [*range(20), *RETRYING_SEEDS])
def test_it_has_the_same_first_job_and_latest_start_and_starts_the_same_jobs(
    seed: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    hold_still(monkeypatch, retries=seed in RETRYING_SEEDS)
    assert what_follows(seed, new_leader=True) == what_follows(seed, new_leader=False)


def test_it_counts_each_past_run_once_and_knows_how_long_saves_take() -> None:
    def estimates() -> tuple[list[float], float]:
        assert isinstance(site.planner, Phased)
        estimator, request = site.planner._estimator, Request("new", 16, user="alice")
        estimator.review(np.zeros(0))
        return estimator.samples_s(request).tolist(), estimator.stop_s(request)

    site = Site(Cluster.regular(1, 2))
    for run_s in (100, 400, 900):
        job = site.submit(JobSpec(("train",), 8, stoppable=True, checkpoint="/run"), Conduct(run_s))
        site.run(60)
        site.do(commands.Requeue(job, "alice"))
        site.run(HOUR_S)
    before = estimates()
    site.elect()
    site.settle()
    assert estimates() == before


def traffic(site: Site, job: str) -> tuple[str, str]:
    why = site.planner.explain(job)
    assert isinstance(why, Running)
    return why.traffic.split(";")[0], why.traffic_source


def test_it_knows_the_matrix_of_a_running_job_and_of_the_next_of_its_recipe() -> None:
    site, spec = Site(Cluster.regular(2, 8, flows_seen=False)), JobSpec(("train",), 128)
    job, later = (site.submit(spec, Conduct(HOUR_S)) for _ in range(2))
    site.settle()
    guessed, _ = traffic(site, job)
    site.planner.tell(seen(job, site.state.jobs[job].placement.servers, "grid", 2))
    site.run(60)
    measured, _ = traffic(site, job)
    site.elect()
    site.settle()
    assert measured != guessed and traffic(site, job) == (measured, "remembered")
    site.run(HOUR_S)
    assert traffic(site, later) == (measured, "remembered")


def test_hostile_reports_of_traffic_leave_little_in_the_log() -> None:
    site, random = Site(Cluster.regular(16, 16)), np.random.default_rng(0)
    for size in (256, 200, 100, 50, 10):
        job = site.submit(JobSpec(("train",), 8 * size), Conduct(600))
        site.settle()
        servers = site.state.jobs[job].placement.servers
        for _ in range(3):
            outflows = (
                Outflows(
                    source,
                    tuple(random.choice(servers, MOST_ENTRIES).tolist()),
                    tuple((10 ** random.uniform(-300, 0, MOST_ENTRIES)).tolist()),
                    (0,) * MOST_ENTRIES,
                    sent=10 ** random.uniform(-30, 30),
                )
                for source in servers
            )
            site.planner.tell(FlowsMeasured(job, tuple(outflows)))
            site.run(200)
    remembered = site.state.ledger.recipes["alice"].values()
    assert all(stats.matrices and len(msgpack.encode(stats)) < 4096 for stats in remembered)
    site.elect()
    job = site.submit(JobSpec(("train",), 8 * 100), Conduct(600))
    site.settle()
    assert traffic(site, job)[1] == "remembered"
