"""No stream of jobs keeps the first in the queue past its latest start."""

from collections.abc import Callable
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from hocket.model.api import NewServer, StopSettings
from hocket.model.cluster import Cluster
from hocket.model.job import Profile, Request
from hocket.model.planning import Decision, Start
from hocket.model.spec import JobSpec
from hocket.planner.planner import Planner
from hocket.planner.queueing.promise import Promise, Promises
from hocket.scheduler.core.state import commands
from tests.scheduler.queueing.referee import Referee
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site


class Adversary:
    """Users who lie and linger, and an operator who keeps changing things."""

    def __init__(self, random: Random, max_delay_s: float) -> None:
        self._random = random
        cluster = replace(self._cluster(), min_run_s=60.0, max_delay_s=max_delay_s)
        self.site = Site(cluster)
        self.referees = {pool.name: Referee(self.site, pool.name) for pool in cluster.pools}
        self.site.before_commit, self.site.after_round = self._before_commit, self._after_round
        self._unlimited = random.choice([0.0, 0.0, 0.2])
        self._stoppable = random.choice([0.0, 0.5, 1.0])
        self._urgent = random.choice([0.0, 0.0, 0.1])
        self._handed_back = random.choice([0.0, 0.3])

    def play(self, events: int = 80) -> None:
        weights: dict[Callable[[], object], int] = {
            self._submit: 30,
            self._poison_a_recipe: 1,
            self._cancel: 2,
            self._requeue: 2,
            self._switch_stops: 1,
            self._set_quota: 1,
            self._add_server: 1,
            self._drain: 1,
            self.site.elect: 3,
        }
        for event in self._random.choices([*weights], [*weights.values()], k=events):
            event()
            self.site.run(self._random.choice([0.1, 0.1, 10, 100, 600]))

    def _cluster(self) -> Cluster:
        return Cluster.regular(self._random.choice([1, 2, 3]), 3, spines=2, oversubscription=6)

    def _spec(self) -> JobSpec:
        random, cluster = self._random, self.site.state.ledger.cluster
        servers = random.choice([1, 1, 2, 3, random.randint(1, cluster.servers)])
        limit_s = random.choice([60, 300, 300, 1000, 3000, 30 * DAY_S])
        return JobSpec(
            ("train",),
            random.choice([1, 3, 4, 8 * servers, 8 * servers, 8 * servers]),
            pattern=random.choice([None, "all_to_all"]),
            declared=random.choice([None, Profile(300, 0.8, 400)]),
            priority=random.choice([-1, 1]) * (random.random() < self._urgent),
            tenant=random.choice(["default", "vision"]),
            time_limit_s=None if random.random() < self._unlimited else limit_s,
            grace_s=random.choice([0, 10, 3600]),
            stoppable=(stoppable := random.random() < self._stoppable),
            checkpoint="/run" if stoppable else None,
            save_limit_s=random.choice([60, 3600]),
        )

    def _submit(self) -> None:
        random, spec = self._random, self._spec()
        run_s = random.choice([5, 200, 200, 900, 4000])
        conduct = Conduct(run_s, stubborn=random.random() < 0.2, uneven=random.random() < 0.2)
        self.site.submit(spec, conduct, user=random.choice(["alice", "bob", "mallory"]))

    def _poison_a_recipe(self) -> None:
        spec = JobSpec(("train",), 8, time_limit_s=30 * DAY_S)
        for run_s in (1, 1, 1, 1, 6000):
            self.site.submit(spec, Conduct(run_s), "mallory")

    def _any_job(self) -> str:
        return str(self._random.randint(1, self.site.state.ledger.next_job))

    def _cancel(self) -> None:
        self.site.do(commands.Cancel(self._any_job(), "root"))

    def _requeue(self) -> None:
        for job in list(self.site.state.placed())[:3]:
            self.site.do(commands.Requeue(job.id, job.user))

    def _switch_stops(self) -> None:
        self.site.do(commands.SetStops(StopSettings(not self.site.state.ledger.stops)))

    def _set_quota(self) -> None:
        self.site.do(commands.SetQuota("vision", self._random.choice([16, 24, 48])))

    def _add_server(self) -> None:
        number = self.site.state.ledger.cluster.servers
        self.site.do(commands.AddServer(NewServer(f"new{number}", 0)))
        self.site.hear(number)

    def _drain(self) -> None:
        server = self._random.randrange(3)
        reason = "repair" if self.site.state.servers[server].usable else None
        self.site.do(commands.Drain(server, reason))
        if reason:
            self.referees[self.site.state.ledger.cluster.pool_of(server).name].excuse()

    def _after_round(self) -> None:
        for referee in self.referees.values():
            referee.judge()

    def _before_commit(self, decision: Decision) -> None:
        for referee in self.referees.values():
            referee.decided(decision)
        if isinstance(decision, Start) and self._random.random() < self._handed_back:
            self.site.blink(decision.placement.servers[0])


@settings(max_examples=40, deadline=None, derandomize=True)
@given(st.integers(0, 2**32), st.sampled_from([0.0, 300.0, 1800.0]))
def test_the_first_job_starts_by_its_latest_start(seed: int, max_delay_s: float) -> None:
    adversary = Adversary(Random(seed), max_delay_s)
    adversary.play()
    adversary.site.run(2 * HOUR_S)


def forget_the_grace(patch: pytest.MonkeyPatch) -> None:
    honest = Request.killed_s
    patch.setattr(Request, "killed_s", lambda job, at_s: honest(replace(job, grace_s=0), at_s))


def let_any_job_start(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(Promise, "allows_idle", lambda promise, request: True)


def let_any_job_share_a_server(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(Promise, "allows", lambda promise, request, servers: True)


def forget_standings(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(Promises, "follow", lambda promises, name, standing: False)


def keep_rooms(patch: pytest.MonkeyPatch) -> None:
    patch.setattr(Promise, "is_at_latest_start", False)


def let_later_jobs_take_the_quota(patch: pytest.MonkeyPatch) -> None:
    within = Planner.within_quota
    patch.setattr(Planner, "within_quota", lambda planner, request, _=0: within(planner, request))


@pytest.mark.parametrize(
    "plant",
    [
        *(forget_the_grace, let_any_job_start, let_any_job_share_a_server, forget_standings),
        *(keep_rooms, let_later_jobs_take_the_quota),
    ],
)
def test_a_planted_bug_is_caught(
    plant: Callable[[pytest.MonkeyPatch], None], monkeypatch: pytest.MonkeyPatch
) -> None:
    plant(monkeypatch)
    with pytest.raises(AssertionError, match="P14"):
        for seed in range(200):
            Adversary(Random(seed), max_delay_s=0.0).play()


def test_a_start_that_takes_the_first_jobs_quota_is_caught(monkeypatch: pytest.MonkeyPatch) -> None:
    """The start itself is caught, since the first job may lose its place with a good excuse."""
    let_later_jobs_take_the_quota(monkeypatch)
    monkeypatch.setattr(Referee, "judge", excusing_a_lost_place(Referee.judge))
    with pytest.raises(AssertionError, match="P14: its quota was taken"):
        for seed in range(107, 200):
            Adversary(Random(seed), max_delay_s=0.0).play()


def excusing_a_lost_place(judge: Callable[[Referee], None]) -> Callable[[Referee], None]:
    def excusing(referee: Referee) -> None:
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Referee, "_must_yield", lambda *_: True)
            judge(referee)

    return excusing
