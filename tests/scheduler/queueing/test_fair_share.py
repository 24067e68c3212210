"""Fair share, through the real state machine and planner."""

import math
from collections import Counter
from collections.abc import Callable
from random import Random

import pytest
from msgspec.structs import replace

from hocket.model.api import Problem
from hocket.model.cluster import Cluster
from hocket.model.planning import Waiting
from hocket.model.sharing import FairShareSettings
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.core.storing import store
from tests.scheduler.invariants import validate
from tests.scheduler.pooled_jobs import POOLS
from tests.scheduler.queueing import test_hostile_streams as hostile
from tests.scheduler.queueing.referee import Referee
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site
from tests.scheduler.queueing.test_new_leader import hold_still, what_follows
from tests.scheduler.queueing.test_pools import PoolsAdversary


def fair_site(servers: int, max_wait_s: float | None = None, **shares: int) -> Site:
    site = Site(Cluster.regular(1, servers))
    Referee(site, "default")
    site.do(commands.SetFairShare(FairShareSettings(True, max_wait_s=max_wait_s)))
    site.do(*(commands.SetShares(tenant, number) for tenant, number in shares.items()))
    return site


def submit(
    site: Site, who: str, jobs: int = 1, size: int = 8, run_s: float = HOUR_S, priority: int = 0
) -> list[str]:
    """`who` is a user, or tenant/user."""
    tenant, _, user = who.rpartition("/")
    spec = JobSpec((user,), size, tenant=tenant or "default", time_limit_s=run_s, priority=priority)
    return [site.submit(spec, Conduct(run_s), user) for _ in range(jobs)]


def usage_s(site: Site) -> Counter[str]:
    uses = site.state.ledger.fair_share.uses
    return Counter({user: round(use.decayed_s) for (_, _, user), use in uses.items()})


@pytest.mark.parametrize(("on", "hours"), [(True, 1), (False, 10)])
def test_one_job_does_not_wait_behind_another_users_twenty(on: bool, hours: int) -> None:
    site = fair_site(2)
    site.do(commands.SetFairShare(FairShareSettings(on)))
    submit(site, "alice", 20)
    site.run(60)
    [job], began_s = submit(site, "bob", run_s=3 * HOUR_S), site.now_s - 60
    site.run(DAY_S, until=lambda: job in site.started_s)
    assert site.started_s[job] - began_s == hours * HOUR_S


def test_tenants_get_their_shares_and_their_users_equal_parts() -> None:
    site = fair_site(12, vision=3, speech=1)
    site.after_round = lambda: None  # the referee would ask about every job in every round
    site.before_commit = lambda decision: None
    submit(site, "speech/sam", 600, size=4, run_s=2 * HOUR_S)
    submit(site, "vision/val", 150, size=32, run_s=HOUR_S / 2)
    submit(site, "vision/vic", 100, size=8, run_s=3 * HOUR_S)
    site.run(DAY_S)
    used = usage_s(site)
    parts = {user: own_s / used.total() for user, own_s in used.items()}
    assert parts == pytest.approx({"sam": 1 / 4, "val": 3 / 8, "vic": 3 / 8}, abs=0.04)


def test_a_share_that_nobody_wants_is_not_left_idle() -> None:
    site = fair_site(8, vision=100, speech=1)
    site.do(commands.SetQuota("vision", 8))
    submit(site, "vision/val", 20)
    submit(site, "speech/sam", 20)
    for _ in range(3):
        site.run(HOUR_S / 2)
        assert site.state.held_by == {"vision": 8, "speech": 56}


def test_a_priority_goes_before_fair_share() -> None:
    site = fair_site(1)
    submit(site, "alice")
    site.run(60)
    [urgent], [light] = submit(site, "alice", priority=1), submit(site, "bob")
    site.run(3 * HOUR_S)
    assert site.started_s[urgent] < site.started_s[light]


@pytest.mark.parametrize(("max_wait_h", "starts"), [(3, True), (1000, False)])
def test_a_heavy_users_next_job_is_passed_over_only_for_the_maximum_wait(
    max_wait_h: int, starts: bool
) -> None:
    site = fair_site(1, max_wait_h * HOUR_S, light=10**6)
    site.do(commands.SetMaxDelay(HOUR_S))
    submit(site, "alice")
    site.run(60)
    submit(site, "light/bob", 20)
    site.run(60)
    heavy = submit(site, "alice", 5)
    site.run(2 * HOUR_S)
    site.elect()
    site.run(6 * HOUR_S)
    assert [job in site.started_s for job in heavy] == [starts, False, False, False, False]


def test_a_flood_from_a_light_user_hides_nobody() -> None:
    """Its jobs come first in every line, and none of them can be backfilled."""
    site = fair_site(3)
    site.do(commands.SetMaxDelay(0), commands.SetFairShare(FairShareSettings(half_life_s=HOUR_S)))
    submit(site, "alice", size=24, run_s=10 * HOUR_S)
    site.run(10 * HOUR_S)
    submit(site, "carol", size=16, run_s=5 * HOUR_S)
    site.run(60)
    submit(site, "mallory", size=24)
    site.run(60)
    spec = JobSpec(("flood",), 8, time_limit_s=DAY_S)
    for priority in range(-100, 1):
        for _ in range(40):
            site.submit(replace(spec, priority=priority), Conduct(DAY_S), "mallory")
    [job] = submit(site, "alice")
    site.settle()
    assert job in site.started_s


def test_a_user_who_holds_too_much_does_not_backfill_and_is_told_why() -> None:
    site = fair_site(4)
    submit(site, "alice", 3, run_s=5 * HOUR_S)
    site.run(60)
    [wide], [small] = submit(site, "bob", size=16), submit(site, "alice")
    site.run(3 * HOUR_S, until=lambda: small in site.started_s)
    assert site.planner.explain(small) == Waiting("share", behind=wide)


def test_usage_is_exact_and_outlasts_leaders_and_forgotten_jobs() -> None:
    """The dates of this site's entries are wrong all the while."""
    site = fair_site(2)
    site.do(commands.SetFairShare(FairShareSettings(half_life_s=10 * HOUR_S)))
    submit(site, "alice", size=8, run_s=10 * HOUR_S)
    submit(site, "bob", 50, size=8, run_s=2.0)
    site.run(HOUR_S)
    site.elect()
    validate(site.state)
    site.run(19 * HOUR_S)
    store(site)
    assert not site.state.jobs
    decayed_s = 8 * 10 * HOUR_S / math.log(2) * (1 / 2 - 1 / 4)
    assert usage_s(site) == pytest.approx({"alice": decayed_s, "bob": 800 / 4}, rel=0.01)
    site.do(commands.SetFairShare(FairShareSettings(half_life_s=60)))
    site.run(HOUR_S)
    assert not site.state.ledger.fair_share.uses


def test_usage_in_one_pool_does_not_count_in_another() -> None:
    site = Site(Cluster.regular(1, 2).with_pools(POOLS, [0, 1]))
    site.do(commands.SetFairShare(FairShareSettings(True)))
    here, there = (JobSpec(("a",), p.accelerators_per_server, pool=p.name) for p in POOLS)
    site.submit(there, Conduct(10 * HOUR_S), "alice")
    site.submit(here, Conduct(HOUR_S), "bob")
    site.run(11 * HOUR_S)
    _, alices = (site.submit(here, Conduct(HOUR_S), user) for user in ("bob", "alice"))
    site.settle()
    assert [job.id for job in site.state.placed()] == [alices]


def test_nobody_gets_a_fresh_share_by_inventing_a_tenant() -> None:
    answer = fair_site(1).do(commands.Submit("alice", "key", JobSpec(("a",), 1, tenant="mine")))
    assert isinstance(answer, Problem) and "there is no tenant mine" in answer.message


class FairAdversary(hostile.Adversary):
    """Its operator also keeps changing shares, and now and then switches fair share off."""

    def play(self, events: int = 80) -> None:
        random = self._random
        for turn in range(events // 10):
            half_life_s, max_wait_s = random.choice([60, DAY_S]), random.choice([0, 600, DAY_S])
            on = turn == 0 or random.random() < 0.85
            self.site.do(commands.SetShares("vision", random.choice([1, 3, 1000])))
            self.site.do(commands.SetFairShare(FairShareSettings(on, half_life_s, max_wait_s)))
            super().play(10)
            validate(self.site.state)


class FairPoolsAdversary(FairAdversary, PoolsAdversary):
    pass


@pytest.mark.parametrize("seed", [*range(24), 183])
def test_the_first_job_starts_by_its_latest_start(seed: int) -> None:
    kind = FairAdversary if seed % 3 else FairPoolsAdversary
    adversary = kind(Random(seed), max_delay_s=[0.0, 300.0, 1800.0][seed // 3 % 3])
    adversary.play()
    adversary.site.run(2 * HOUR_S)


@pytest.mark.parametrize("plant", [hostile.forget_the_grace, hostile.forget_standings])
def test_a_planted_bug_is_caught(
    plant: Callable[[pytest.MonkeyPatch], None], monkeypatch: pytest.MonkeyPatch
) -> None:
    plant(monkeypatch)
    with pytest.raises(AssertionError, match="P14"):
        for seed in range(200):
            FairAdversary(Random(seed), max_delay_s=0.0).play()


@pytest.mark.parametrize("seed", range(10))
def test_a_new_leader_decides_the_same(seed: int, monkeypatch: pytest.MonkeyPatch) -> None:
    hold_still(monkeypatch)
    assert what_follows(seed, True, FairAdversary) == what_follows(seed, False, FairAdversary)
