"""A latest start that is in the log binds whichever planner runs."""

from random import Random
from typing import get_args

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.planning import Policy, Waiting
from hocket.model.spec import JobSpec
from hocket.scheduler.planning.planner_host import PlannerHost
from hocket.scheduler.planning.planner_process import Round
from tests.planner.views import (
    queued,
)
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site
from tests.scheduler.queueing.test_pools import PoolsAdversary


@pytest.mark.parametrize("policy", get_args(Policy))
def test_another_policy_keeps_a_promise_and_still_backfills(policy: Policy) -> None:
    site = Site(replace(Cluster.regular(1, 2), max_delay_s=0.0))
    for accelerators, limit_s in (7, 300.0), (5, DAY_S):
        site.submit(JobSpec(("a",), accelerators, time_limit_s=limit_s), Conduct(DAY_S))
        site.run(1)
    first = site.submit(JobSpec(("a",), 8), Conduct(60))
    site.run(1)
    promised = site.first()
    assert promised and promised[1]
    site.policy = policy
    site.elect()
    later = site.submit(JobSpec(("a",), 1, time_limit_s=30 * DAY_S), Conduct(DAY_S))
    site.run(1)
    assert later in site.started_s
    site.run(promised[1] - site.now_s)
    assert first in site.started_s


def test_best_fit_makes_promises_while_it_stands_in() -> None:
    host = PlannerHost("hocket")
    facts = [queued(Request(name, 8, time_limit_s=100.0)) for name in "ab"]
    cluster = replace(Cluster.regular(1, 1), max_delay_s=50.0)
    reply = host.play(Round(cluster, [*facts], 0.0, explain="b", plainly=True))
    assert reply.explanation == Waiting("slots", first=True, latest_start_s=150.0)


@pytest.mark.parametrize("seed", range(12))
def test_no_stream_of_jobs_or_of_deaths_keeps_the_first_past_its_latest_start(seed: int) -> None:
    adversary = PoolsAdversary(random := Random(seed), max_delay_s=[0.0, 300.0, 1800.0][seed % 3])
    for _ in range(8):
        adversary.play(10)
        adversary.site.stands_in = random.random() < 0.6
        adversary.site.elect()
    adversary.site.run(HOUR_S)
