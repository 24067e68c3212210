"""Random streams that use pools, quotas, fair share, exclusions, priorities and stops at once."""

import heapq
from collections import Counter
from collections.abc import Callable, Iterable
from random import Random
from typing import Any

import pytest
from msgspec.structs import replace

from hocket.model.job import Request
from hocket.model.planning import Decision, Waiting
from hocket.model.sharing import FairShareSettings
from hocket.model.spec import JobSpec
from hocket.planner.packing import selection
from hocket.planner.packing.selection import Selector
from hocket.planner.policies.baselines import InOrder, StandIn
from hocket.planner.policies.phased import Phased
from hocket.planner.queueing.fair_share import FairShare
from hocket.scheduler.core.state import commands
from hocket.scheduler.planning.pools import Pools
from tests.scheduler.queueing.idle_room import IdleRoom
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct
from tests.scheduler.queueing.test_pools import PoolsAdversary

USERS = ["alice", "bob", "carol", "dave", "erin", "mallory"]


class Everything(PoolsAdversary):
    """Both tenants have quotas, some jobs hardly ever end, and at times the planner keeps dying."""

    def __init__(self, seed: int) -> None:
        super().__init__(random := Random(seed), max_delay_s=[0.0, 300.0, 1800.0][seed % 3])
        self._idle_room = IdleRoom(self.site)
        self._urgent, self._stoppable = random.choice([0.0, 0.3]), random.choice([0.3, 1.0])
        self._dying = random.choice([0.0, 0.0, 0.3])
        settings = FairShareSettings(True, random.choice([HOUR_S, DAY_S]), random.choice([0, 600]))
        self.site.do(commands.SetQuota("vision", 16), commands.SetFairShare(settings))
        self._set_quota()

    def play(self, events: int = 80) -> None:
        for _ in range(events // 10):
            super().play(10)
            self.site.stands_in = self._random.random() < self._dying
            self.site.elect()
            self.site.run(self._random.choice([1, 1500]))
        self.site.run(HOUR_S)

    def _submit(self) -> None:
        random = self._random
        run_s = random.choice([5, 200, 200, 900, 900, 4000, 4000, DAY_S])
        user = random.choices(USERS, [1, 1, 1, 1, 1, 5])[0]
        self.site.submit(self._spec(), Conduct(run_s, stubborn=random.random() < 0.2), user)

    def _set_quota(self) -> None:
        tenant = self._random.choice(["default", "vision"])
        self.site.do(commands.SetQuota(tenant, self._random.choice([8, 16, 24, 48])))

    def _after_round(self) -> None:
        super()._after_round()
        self._idle_room.judge()

    def _before_commit(self, decision: Decision) -> None:
        self._idle_room.decided(decision)
        super()._before_commit(decision)


class TightQuotas(Everything):
    """Each job takes its tenant's whole quota, so the pools must agree on whose turn it is."""

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.site.do(commands.SetFairShare(FairShareSettings(True, DAY_S, 3 * DAY_S)))

    def _spec(self) -> JobSpec:
        spec = replace(super()._spec(), exclude=None, priority=0, time_limit_s=HOUR_S)
        return replace(spec, accelerators=8 if spec.tenant == "vision" else 1)

    def _set_quota(self) -> None:
        self.site.do(commands.SetQuota("vision", 8), commands.SetQuota("default", 1))


@pytest.mark.parametrize("seed", range(12))
def test_jobs_that_fit_start_and_every_bound_on_waiting_is_kept(seed: int) -> None:
    Everything(seed).play()


@pytest.mark.parametrize("seed", [3, 5])
def test_pools_agree_on_whose_turn_it_is_for_a_quota(seed: int) -> None:
    TightQuotas(seed).play()


def merge_claims_differently_in_each_pool(patch: pytest.MonkeyPatch) -> None:
    def allowances(pools: Pools, pool: Any, claims: Any) -> dict[str, int]:
        def counted(each: Any) -> Iterable[Request]:
            firsts = {own[0].name for own in claims[each].values()}
            for job in each.planner.in_order(pools._now_s):
                is_foremost = job.name in firsts or pools._owed_s(job.name)[0] <= pools._now_s
                if job in claims[each].get(job.tenant, ()) and (each is pool or is_foremost):
                    yield job

        left, granted, held = pools._unheld(), Counter[str](), pool.planner.held
        for job in heapq.merge(*map(counted, claims), key=pools._place):
            left[job.tenant] -= job.accelerators
            if pools._pool_of[job.name] is pool and left[job.tenant] >= 0:
                granted[job.tenant] += job.accelerators
        return {name: held[name] + granted[name] + max(0, left[name]) for name in pools._quotas}

    patch.setattr(Pools, "_allowances", allowances)


def promise_to_a_job_that_excludes_most(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(selection, "filterfalse", lambda _, requests: requests)


def begin_the_maximum_wait_only_within_quota(patch: pytest.MonkeyPatch) -> None:
    note_next, claim_quotas = FairShare.note_next, Phased._claim_quotas

    def claim_and_note(planner: Phased, jobs: Iterable[Request]) -> list[Request]:
        eligible = list(claim_quotas(planner, jobs))
        note_next(planner._fair_share, eligible, planner._now_s)
        return eligible

    patch.setattr(FairShare, "note_next", lambda *_: None)
    patch.setattr(Phased, "_claim_quotas", claim_and_note)


def stand_in_with_plain_backfill(patch: pytest.MonkeyPatch) -> None:
    def plain(planner: StandIn, now_s: float) -> list[Decision]:
        with patch.context() as inner:
            inner.setattr(StandIn, "_is_promising", lambda _: False)
            starts = InOrder.decide(planner, now_s)
        return starts + planner._keep_promises(now_s)

    patch.setattr(StandIn, "decide", plain)


def give_the_head_no_reason(patch: pytest.MonkeyPatch) -> None:
    why = Selector.why
    patch.setattr(Selector, "why", lambda s, e: Waiting("new") if e is s._head else why(s, e))


@pytest.mark.slow
@pytest.mark.timeout(900)
@pytest.mark.parametrize(
    ("plant", "stream", "likely_seed"),
    [
        (merge_claims_differently_in_each_pool, TightQuotas, 3),
        (promise_to_a_job_that_excludes_most, Everything, 1),
        (begin_the_maximum_wait_only_within_quota, Everything, 4),
        (stand_in_with_plain_backfill, Everything, 22),
        (give_the_head_no_reason, Everything, 1),
    ],
)
def test_a_bug_that_is_put_back_is_caught(
    plant: Callable[[pytest.MonkeyPatch], None],
    stream: type[Everything],
    likely_seed: int,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    plant(monkeypatch)
    with pytest.raises(AssertionError, match=r"P14|queue"):
        for seed in range(likely_seed, likely_seed + 400):
            stream(seed).play()
