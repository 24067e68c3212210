"""A latest start that is shown holds, beside slow hooks, borrowers and sets that span pools."""

from collections import defaultdict
from random import Random

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.messages import Exit, Status, TaskStatus
from hocket.model.pool import Pool
from hocket.model.resources import Machine
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct
from tests.scheduler.queueing.test_sets import SiteWithSets

POOLS = Pool("a", 8, 400.0), Pool("b", 8, 400.0)
STEP_S = 10.0


class SlowSite(SiteWithSets):
    """Its agents keep to the standby, after hooks that take their time. No job ends by itself."""

    def __init__(self, cluster, hooks_s):
        self._hooks_s, self._came_s, self._began_s, self._told_s = hooks_s, {}, {}, {}
        self.shown_s = defaultdict(list)
        super().__init__(cluster)

    def go_on(self, seconds):
        for _ in range(round(seconds / STEP_S)):
            self._to_report |= set(range(len(self.state.servers)))
            self.settle()
            for name in self.state.by_state["queued"]:
                latest_s = getattr(self.planner.explain(name), "latest_start_s", None)
                if latest_s is not None:
                    self.shown_s[name].append(latest_s)
            self.now_s += STEP_S

    def _report(self, server):
        tasks, ready = [], []
        for launch in desired(self.state, server).launches:
            key, spec = (server, launch.job, launch.attempt), launch.spec
            if launch.stop and key not in self._began_s:
                tasks.append(TaskStatus(*key[1:], Exit("unstarted")))
            elif not launch.standby:
                self.started_s.setdefault(launch.job, self.now_s)
                tasks.append(TaskStatus(*key[1:], self._exit(key, spec, launch.stop)))
            elif self.now_s >= self._came_s.setdefault(key, self.now_s) + self._hooks_s:
                ready.append(TaskStatus(*key[1:]))
        status = Status("boot", "", "host", 9000, tuple(tasks), ready=tuple(ready))
        machine = Machine(hooks_s=self._hooks_s)
        self.do(commands.Reported(server, 0, replace(status, machine=machine)))

    def _exit(self, key, spec, is_told):
        began_s = self._began_s.setdefault(key, self.now_s)
        if is_told and self.now_s >= self._told_s.setdefault(key, self.now_s) + spec.grace_s:
            return Exit("exited", 143)
        return Exit("time_limit") if self.now_s >= began_s + (spec.time_limit_s or DAY_S) else None


def job(servers, pool, limit_s):
    return JobSpec(("train",), 8 * servers, pool=pool, time_limit_s=limit_s, grace_s=0)


def site_of(hooks_s, delay_s):
    cluster = replace(Cluster.regular(2, 3), max_delay_s=delay_s)
    return SlowSite(cluster.with_pools(POOLS, (0, 0, 0, 1, 1, 1)), hooks_s)


def assert_all_held(site):
    assert site.shown_s
    for name, shown_s in site.shown_s.items():
        assert site.started_s.get(name, site.now_s) <= min(shown_s), name


@pytest.mark.parametrize("delay_s", [0.0, 600.0])
def test_it_counts_the_hooks_of_the_job_and_of_those_before_it(delay_s):
    site = site_of(200.0, delay_s)
    site.submit(job(2, "a", 1000), Conduct(0))
    site.go_on(STEP_S)
    first = site.submit(job(3, "a", 100), Conduct(0))
    for _ in range(12):
        site.submit(job(1, "a", 250), Conduct(0))
    site.go_on(HOUR_S)
    assert first in site.started_s
    assert_all_held(site)


def test_it_counts_a_part_that_waits_for_a_borrower_in_another_pool():
    site = site_of(0.0, 0.0)
    site.submit(replace(job(3, "b", None), borrow=True, grace_s=600), Conduct(0), "bob")
    site.go_on(STEP_S)
    site.submit_set(job(3, "a", None), job(1, "b", None), run_s=299)
    site.go_on(STEP_S)
    site.submit(job(1, "a", 100), Conduct(0))
    site.go_on(1200)
    assert_all_held(site)


def set_behind_a_job_in_each_pool():
    site = site_of(0.0, 0.0)
    site.submit(job(3, "a", 100), Conduct(0))
    site.submit(job(3, "b", 600), Conduct(0))
    site.go_on(STEP_S)
    parts = site.submit_set(job(3, "a", None), job(3, "b", None), run_s=99)
    site.go_on(700)
    assert site.start_of(parts)
    return site, parts[0]


def test_a_set_is_not_shown_the_promise_of_only_one_of_its_queues():
    site, first = set_behind_a_job_in_each_pool()
    assert all(site.started_s[first] <= latest_s for latest_s in site.shown_s[first])


@known_bug("it waits in one queue at a time")
def test_a_set_that_spans_pools_has_a_latest_start():
    site, first = set_behind_a_job_in_each_pool()
    with the_bug():
        assert site.shown_s[first]


@known_bug("the hooks run only once the borrower has gone")
def test_hooks_do_not_make_an_owner_late():
    site = site_of(200.0, 0.0)
    site.submit(replace(job(3, "a", None), borrow=True, grace_s=10), Conduct(0), "bob")
    site.go_on(300)
    came_s, owner = site.now_s, site.submit(job(1, "a", 100), Conduct(0))
    site.go_on(300)
    with the_bug():
        assert site.started_s[owner] <= came_s + 10 + 10


@pytest.mark.parametrize("seed", range(4))
def test_it_holds_in_any_mix(seed):
    one = Random(seed).choice
    site = site_of(one([0.0, 50.0]), one([0.0, 300.0]))
    for _ in range(16):
        spec = job(one([1, 1, 2, 3]), one("ab"), one([100, 300, 600]))
        match one(["job", "job", "set", "set", "borrower"]):
            case "job":
                site.submit(spec, Conduct(0))
            case "set":
                parts = (job(one([1, 2, 3]), pool, None) for pool in "ab")
                site.submit_set(*parts, run_s=one([99, 299]))
            case _:
                site.submit(replace(spec, borrow=True, grace_s=one([20, 200])), Conduct(0), "bob")
        site.go_on(one([10, 50, 200]))
    site.go_on(HOUR_S)
    assert_all_held(site)
