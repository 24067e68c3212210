"""Each pool has its own queue and promise, and exclusions hold up nobody but their own job."""

from collections.abc import Callable
from random import Random
from typing import get_args

import pytest
from msgspec.structs import replace

from hocket.model.api import NewServer
from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.planning import (
    Decision,
    Policy,
    Start,
    Stop,
    Waiting,
)
from hocket.model.spec import JobSpec
from hocket.planner.policies import make_planner
from hocket.planner.queueing.promise import Promise
from hocket.planner.queueing.queue import LONGEST_FRONT
from hocket.scheduler.core.state import commands
from hocket.scheduler.planning.pools import Pools
from tests.planner.views import (
    queued,
    quota_of,
    server_is,
)
from tests.scheduler.pooled_jobs import POOLS, in_any_pool
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site
from tests.scheduler.queueing.test_hostile_streams import Adversary
from tests.scheduler.sure_room import may_use

ONE_POOL = replace(Cluster.regular(2, 3), max_delay_s=0.0, min_run_s=60.0)
TWO_POOLS = ONE_POOL.with_pools(POOLS, [0, 0, 1, 0, 1, 1])
FOR_EVER = Conduct(400 * DAY_S)


def job(accelerators: int, **fields: object) -> JobSpec:
    return replace(JobSpec(("train",), accelerators), **fields)


class PoolsAdversary(Adversary):
    def _cluster(self) -> Cluster:
        numbers = [0, 1, *self._random.choices([0, 1], k=10)]
        return Cluster.regular(4, 3, spines=2, oversubscription=6).with_pools(POOLS, numbers)

    def _spec(self) -> JobSpec:
        return in_any_pool(super()._spec(), self.site.state.ledger.cluster, self._random)

    def _add_server(self) -> None:
        number, pool = self.site.state.ledger.cluster.servers, self._random.choice(POOLS)
        self.site.do(commands.AddServer(NewServer(f"new{number}", 0, pool=pool.name)))
        self.site.hear(number)

    def _before_commit(self, decision: Decision) -> None:
        """The validator would refuse it, but the planner would only try again."""
        if isinstance(decision, Start):
            state, servers = self.site.state, decision.placement.servers
            assert all(may_use(state, state.jobs[decision.job].spec, n) for n in servers)
        super()._before_commit(decision)


@pytest.mark.parametrize("seed", range(15))
def test_the_first_job_of_each_pool_starts_by_its_latest_start(seed: int) -> None:
    adversary = PoolsAdversary(Random(seed), max_delay_s=[0.0, 300.0, 1800.0][seed % 3])
    adversary.play()
    adversary.site.run(2 * HOUR_S)
    assert any(referee.counts["promises"] for referee in adversary.referees.values())


def keep_no_servers(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(Promise, "kept_from", lambda promise, request: frozenset())


def claim_no_quotas(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(Pools, "_claims", lambda pools, pool, now_s: {})


@pytest.mark.parametrize(
    "plant", [keep_no_servers, pytest.param(claim_no_quotas, marks=pytest.mark.slow)]
)
def test_a_planted_bug_is_caught(
    plant: Callable[[pytest.MonkeyPatch], None], monkeypatch: pytest.MonkeyPatch
) -> None:
    plant(monkeypatch)
    with pytest.raises(AssertionError, match="P14"):
        for seed in range(200):
            PoolsAdversary(Random(seed), max_delay_s=0.0).play()


@pytest.mark.parametrize("policy", get_args(Policy))
def test_a_full_pool_holds_up_no_other(policy: Policy) -> None:
    site = Site(TWO_POOLS, policy)
    waiting = [site.submit(job(24), FOR_EVER) for _ in range(50)][1:]
    site.run(HOUR_S)
    other = site.submit(job(12, pool="small"), FOR_EVER)
    site.settle()
    assert sorted(site.state.jobs[other].placement.servers) == [2, 4, 5]
    assert list(site.state.by_state["queued"]) == waiting


def pinned_behind_a_job_with_no_limit(policy: Policy, copies: int) -> tuple[Site, list[str]]:
    site, pinned = Site(ONE_POOL, policy), job(8, exclude="server[0-4]")
    jobs = [site.submit(pinned, FOR_EVER, "mallory") for _ in range(1 + copies)]
    site.run(HOUR_S)
    assert site.state.jobs[jobs[0]].placement.servers == (5,)
    return site, jobs


@pytest.mark.parametrize("policy", get_args(Policy))
def test_jobs_that_exclude_every_idle_server_hold_up_nobody(policy: Policy) -> None:
    site, (running, second, *_) = pinned_behind_a_job_with_no_limit(policy, copies=250)
    others = [site.submit(spec, FOR_EVER) for spec in (job(8), job(24), job(8, exclude="server5"))]
    site.settle()
    assert site.started_s.keys() == {running, *others}
    site.do(commands.Cancel(running, "mallory"))
    site.run(60)
    assert second in site.started_s


@pytest.mark.parametrize("max_delay_s", [0.0, 100 * DAY_S])
def test_servers_are_still_gathered_for_a_large_job_behind_such_a_one(max_delay_s: float) -> None:
    site, (_, pinned) = pinned_behind_a_job_with_no_limit("hocket", copies=1)
    site.do(commands.SetMaxDelay(max_delay_s))
    site.settle()
    assert site.planner.explain(pinned) == Waiting("slots", choosy=True)
    large = ""
    for minute in range(300):
        site.submit(job(8), Conduct(290))
        if minute == 10:
            large = site.submit(job(40), Conduct(60), "bob")
        site.run(60)
    assert large in site.started_s


def test_an_overdue_first_job_keeps_nobody_from_the_servers_that_it_excludes() -> None:
    site = Site(ONE_POOL)
    blocker = site.submit(job(8, exclude="server[0-4]"), FOR_EVER)
    first = site.submit(job(32, exclude="server[0-1]"), FOR_EVER)
    site.do(commands.Drain(2, "so that the other starts first"))
    site.settle()
    site.do(commands.Drain(2, None))
    site.run(HOUR_S)
    later = [site.submit(job(8), FOR_EVER) for _ in range(3)]
    site.settle()
    assert site.first() == (first, None) and site.started_s.keys() == {blocker, *later[:2]}
    site.do(commands.Cancel(blocker, "alice"))
    site.run(60)
    assert first in site.started_s


def test_a_higher_priority_stops_a_job_only_on_servers_that_it_may_use() -> None:
    site, decisions = Site(ONE_POOL), list[Decision]()
    site.before_commit = decisions.append
    low = [
        site.submit(job(8, stoppable=True, checkpoint="/run", exclude=exclude), FOR_EVER)
        for exclude in ("server[1-5]", "server[0-4]")
    ]
    site.run(HOUR_S)
    urgent = site.submit(job(8, priority=1, exclude="server[0-4]"), FOR_EVER)
    site.run(600)
    assert [each for each in decisions if isinstance(each, Stop)] == [
        Stop(low[1], "priority", urgent)
    ]
    assert site.state.jobs[urgent].placement.servers == (5,)


@pytest.mark.parametrize("policy", ["hocket", "best-fit"])
def test_a_quota_spans_the_pools(policy: Policy) -> None:
    site = Site(TWO_POOLS, policy)
    site.do(commands.SetQuota("default", 20))
    for pool in ("big", "small") * 8:
        site.submit(job(4, pool=pool), Conduct(100))
    site.settle()
    assert site.state.held_by["default"] == 20
    whys = map(site.planner.explain, site.state.by_state["queued"])
    assert set(whys) == {Waiting("quota")}
    site.run(HOUR_S)
    assert len(site.started_s) == 16


def test_small_jobs_in_one_pool_do_not_keep_a_quota_from_a_large_one_in_another() -> None:
    site = Site(TWO_POOLS)
    site.do(commands.SetQuota("default", 24))
    for run_s in (100, 150):
        site.submit(job(4, pool="small"), Conduct(run_s))
    site.settle()
    large = site.submit(job(24), Conduct(100))
    for _ in range(50):
        site.submit(job(4, pool="small"), Conduct(100))
    site.run(160)
    assert large in site.started_s


def test_a_long_queue_in_a_full_pool_ties_up_one_jobs_worth_of_a_quota() -> None:
    site = Site(TWO_POOLS)
    site.do(commands.SetQuota("default", 24 + 8 + 8))
    for _ in range(20):
        site.submit(job(8), FOR_EVER)
    others = [site.submit(job(4, pool="small"), FOR_EVER) for _ in range(3)]
    site.run(HOUR_S)
    assert [name in site.started_s for name in others] == [True, True, False]


@pytest.mark.parametrize("policy", ["hocket", "best-fit"])
def test_a_long_queue_does_not_have_all_its_exclusions_read(policy: Policy) -> None:
    """Each may take a millisecond, and a planner that is silent for long is taken to have hung."""
    planner = make_planner(policy, Cluster.regular(1, 3))
    planner.tell(quota_of("default", 16))
    planner.tell(server_is(1, usable=False))
    planner.tell(queued(Request("running", 8, 0.0)))
    planner.decide(0.0)
    for number in range(1000):
        planner.tell(queued(Request(str(number), 16, 1.0, exclude=f"server2,other{number}")))
    for number in range(1000, 1100):
        planner.tell(queued(Request(str(number), 1, 2.0)))
    planner.tell(queued(Request("last", 1, 3.0)))
    assert isinstance(planner.explain("last"), Waiting)
    planner.decide(4.0)
    assert planner.slots.excluded.cache_info().misses < 100


def test_the_exclusions_of_the_foremost_jobs_are_read_once() -> None:
    planner = make_planner("hocket", Cluster.regular(1, 2))
    planner.tell(queued(Request("running", 16, 0.0)))
    planner.decide(0.0)
    for number in range(LONGEST_FRONT):
        request = Request(str(number), 8, 1.0, user=str(number // 30), exclude=f"other{number}")
        planner.tell(queued(request))
    planner.decide(1.0)
    assert planner.slots.excluded.cache_info().misses <= LONGEST_FRONT + 1
