"""Random streams in which looping jobs crash and lose servers, and keep the rest."""

import math
from random import Random

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job_control import JobUpdate
from hocket.model.messages import Exit
from hocket.model.planning import Start
from hocket.model.spec import JobSpec
from hocket.planner.queueing.promise import Promises
from hocket.planner.stops.mending import Mender
from hocket.scheduler.core.attempts.rooms import KEEP_S
from hocket.scheduler.core.state import commands
from tests.scheduler.queueing.referee import Referee
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site
from tests.scheduler.queueing.test_every_feature import USERS, Everything
from tests.scheduler.queueing.test_hostile_streams import Adversary
from tests.scheduler.queueing.test_segments_and_pods import Segments


class Failures:
    """Adds them to another stream."""

    restarts_from_rooms = 0

    def play(self, events=80):
        random, site = self._random, self.site
        for _ in range(events // 4):
            Adversary.play(self, 4)
            for job in random.choices(placed, k=2) if (placed := list(site.state.placed())) else ():
                self._fail(job)
                site.run(random.choice([0.1, 0.1, 2, 60]))
                random.choice([self._submit, self._submit, self._elect, self._update])()
            site.run(random.choice([0.1, 2, 100, 700]))
            for server in list(site.silent):
                site.hear(server)

    def _fail(self, job):
        site, server = self.site, self._random.choice(job.placement.servers)
        if site.state.jobs[job.id].state != "running" or server in site.silent:
            return
        is_lost = self._random.random() < 0.5
        site.end_task(server, job.id, Exit("lost") if is_lost else Exit("exited", 1, rank=0))
        site.settle()
        if is_lost and not site.state.servers[server].tasks:
            self.referees[site.state.ledger.cluster.pool_of(server).name].excuse()
            site.silence(server)
            site.now_s += 20
            site.do()

    def _elect(self):
        self.site.elect()

    def _update(self):
        for job in list(self.site.state.by_state["queued"].values()):
            if job.keeps_until_s and not job.standing:
                change = JobUpdate(time_limit_s=self._random.choice([4000, 30 * DAY_S]))
                self.site.do(commands.Update(job.id, job.user, change))

    def _submit(self):
        random = self._random
        spec = replace(self._spec(), restarts=random.choice([0, 2, 100]))
        conduct = Conduct(random.choice([200, 900, 4000, DAY_S]), random.random() < 0.2, loops=True)
        self.site.submit(spec, conduct, random.choice(USERS))

    def _before_commit(self, decision):
        if isinstance(decision, Start):
            self.restarts_from_rooms += bool(self.site.state.jobs[decision.job].keeps_until_s)
        super()._before_commit(decision)

    def _after_round(self):
        super()._after_round()
        site = self.site
        rooms = [job for job in site.state.by_state["queued"].values() if job.keeps_until_s]
        assert all(site.now_s - 21 <= job.keeps_until_s <= site.now_s + KEEP_S for job in rooms)
        if site.is_at_rest:
            servers = [server for job in rooms for server in job.room]
            assert len(servers) == len(set(servers)), "two jobs keep one server"


class OnePool(Failures, Adversary):
    def __init__(self, seed):
        super().__init__(Random(seed), [0.0, 300.0, 1800.0][seed % 3])


class AllFeatures(Failures, Everything):
    def _elect(self):
        self.site.stands_in = self._random.random() < self._dying
        super()._elect()


class InSegments(AllFeatures, Segments):
    pass


@pytest.mark.parametrize(("stream", "seeds"), [(OnePool, range(6)), (InSegments, range(4))])
def test_kept_servers_break_no_bound_on_waiting(stream, seeds):
    streams = list(map(stream, seeds))
    for each in streams:
        each.play()
        each.site.run(HOUR_S)
    assert sum(each.restarts_from_rooms for each in streams) > len(seeds)


def test_a_restart_that_ignores_the_promise_is_caught(monkeypatch):
    monkeypatch.setattr(Mender, "_is_allowed", lambda mender, entry, servers: True)
    with pytest.raises(AssertionError, match="P14"):
        for seed in range(200):
            OnePool(seed).play()


def test_a_keeper_whose_servers_are_not_needed_excuses_no_missing_latest_start(monkeypatch):
    def never(promises, first, free_s):
        return math.inf if real(promises, first, free_s) > -math.inf else -math.inf

    real = Promises._after_restarts_s
    monkeypatch.setattr(Promises, "_after_restarts_s", never)
    site = Site(Cluster.regular(1, 6))
    keeper = site.submit(JobSpec(("train",), 16, restarts=1), Conduct(DAY_S, loops=True))
    site.submit(JobSpec(("train",), 32, time_limit_s=DAY_S), Conduct(DAY_S))
    site.run(HOUR_S)
    site.end_task(lost := site.state.jobs[keeper].placement.servers[0], keeper, Exit("lost"))
    site.settle()
    site.silence(lost)
    site.run(60)
    assert site.state.jobs[keeper].keeps_until_s
    Referee(site)
    with pytest.raises(AssertionError, match="a latest start is missing"):
        site.submit(JobSpec(("train",), 16, priority=1), Conduct(60))
        site.run(60)
