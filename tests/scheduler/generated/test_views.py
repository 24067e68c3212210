"""After every entry of any stream, the views of servers, usage and the calendar agree."""

import asyncio
import math
from collections import Counter
from itertools import pairwise
from random import Random
from types import SimpleNamespace

import pytest

from hocket.model.api import Period
from hocket.scheduler.api import cluster_views, server_views
from hocket.scheduler.api.indexes.totals import Totals
from hocket.scheduler.core.calendar.changes import in_the_way
from hocket.scheduler.core.calendar.choosing import rivals, servers_of
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import calendar, leaving
from hocket.scheduler.core.state.commands import MakeWay
from hocket.slurm.nodes import Node
from tests.scheduler.core import calendar_look
from tests.scheduler.core.driver import START_S
from tests.scheduler.generated.site import GeneratedSite

UNCORRECTED_S = 2.0  # usage that is booked so soon is dated by its entry


class Views:
    """What the API answers of a state. It stands in for a replica, and for its history."""

    fencing = SimpleNamespace(outlook=lambda state, number: "")
    telemetry = SimpleNamespace(loss=lambda job: 0.0)

    def __init__(self, runner):
        self.history, self.readings, self._run = self, {}, runner.run
        self.listeners = []
        self._totals = Totals(self)

    def follow(self, state):
        self.state = state
        for listener in self.listeners:
            listener(state.changes)
        self.readings |= state.ledger.history.readings

    async def ask(self, _, query):
        dates_s = {serial: reading.at_s for serial, reading in self.readings.items()}
        return query(SimpleNamespace(dates_of_readings=dates_s.copy, reading=self.readings.get))

    def servers(self):
        numbers = (n for n, server in enumerate(self.state.servers) if not server.removed)
        return [server_views.view(self, number) for number in numbers]

    def usage_s(self, *period, booked=False):
        totals = Counter()
        for row in self._run(cluster_views.usage(self, self._totals, None, Period(*period))).rows:
            totals[row.user, row.tenant, "accelerators"] += 3600 * (
                row.booked_accelerator_hours if booked else row.accelerator_hours
            )
            totals[row.user, row.tenant, "cores"] += 3600 * (
                row.booked_core_hours if booked else row.core_hours
            )
        return totals


def check_servers(state, views):
    placed = [(number, job) for job in state.placed() for number in job.latest.live_servers]
    assert {number for number, _ in placed} <= {view.server for view in views}
    for view in views:
        jobs, server = [job for n, job in placed if n == view.server], state.servers[view.server]
        ordered = [launch.job for launch in desired(state, view.server).launches]
        assert sorted(job.id for job in jobs) == sorted(ordered) == sorted(view.jobs)
        assert view.busy_slots == sum(len(job.placement.slots) for job in jobs)
        is_busy = bool(jobs or server.orphans)
        assert is_busy == bool(server.jobs) == bool(view.jobs or view.orphans)
        word = Node(view, state.ledger.cluster.pool_of(view.server), True).state
        assert word in ("down", "unknown") or is_busy == (word not in ("idle", "drained"))


def check_entry(state, entry):
    numbers = {number for number in servers_of(state, entry) if not state.servers[number].removed}
    pools, named = state.ledger.cluster.pools, set(in_the_way(state, entry))
    assert len(numbers) == sum(calendar.size_in(state, entry, pool.name) for pool in pools)
    assert all(numbers.isdisjoint(servers_of(state, rival)) for rival in rivals(state, entry))
    start_s = max(entry.start_s, state.ledger.date_s)
    for server in (state.servers[number] for number in numbers):
        assert named.issuperset(server.spared)
        for job in (state.jobs[task.job] for task in server.tasks):
            if job.spec.reservation or job.id in named or calendar.killed_s(state, job) <= start_s:
                continue
            assert leaving.way_out(state.ledger, job, "reservation").how != "stay"
            if job.spec.borrow and not entry.maintenance:  # it stays until a job needs its place
                assert leaving.way_out(state.ledger, job, "owner").how in ("evict", "stopping")
                continue
            if start_s <= state.ledger.date_s + job.leaving_s and not entry.ends_allocation:
                is_asked = job.latest.proposal or job.state == "stopping"
                assert is_asked or MakeWay(job.id, job.attempt) in calendar_look.due(state)


def ran_so_far_s(job, times, server, uptime_s):
    if times.has_ended or server.replica is not None:
        return times.ran_s if times.has_ended else uptime_s - times.began_uptime_s
    counted_s = server.found_silent_after.lasted_s - server.found_silent_after.missed_s
    heard_s = max(0.0, server.silent_since_s - counted_s - times.began_uptime_s)
    return min(heard_s, (job.time_left_s or math.inf) + job.leaving_s)


def running_s(jobs, servers, uptime_s):
    totals = Counter()
    for job in jobs:
        key = job.user, job.spec.tenant, "accelerators" if job.accelerators else "cores"
        rows = (row for row in job.latest.rows if row.times)
        ran_s = sum(ran_so_far_s(job, row.times, servers[row.server], uptime_s) for row in rows)
        totals[key] += ran_s * (job.accelerators or job.cores) / job.latest.width
    return totals


def moved_s(views, after, until_s, counted):
    """What the corrections that follow this reading have put before this date."""
    carried = (it for n, one in views.readings.items() if n > after for it in one.corrections)
    totals = Counter()
    for it in *carried, *views.state.ledger.corrections.values():
        share = it.share_before(until_s)
        totals[it.user, it.tenant, "accelerators"] += share * counted(it.spent.accelerator_s)
        totals[it.user, it.tenant, "cores"] += share * counted(it.spent.core_s)
    return totals


def assert_same(found, expected):
    for key in found.keys() | expected.keys():
        assert found[key] == pytest.approx(expected[key], abs=0.01), key


@pytest.mark.parametrize("seed", range(12))
def test_the_views_agree(seed):
    random, at_readings, booked, before = Random(seed), {}, Counter(), [[], []]
    moved = Counter()

    def check_corrections(state, foreseen, total, jobs):
        """An entry moves to earlier dates just what it adds beyond the passing of time."""
        now, sizes = moved_s(views, 0, math.inf, float), Counter()
        for job in jobs:
            kind = "accelerators" if job.accelerators else "cores"
            sizes[job.user, job.spec.tenant, kind] += job.accelerators or job.cores
        for key in now.keys() | total.keys() | foreseen.keys():
            surprise_s, corrected_s = total[key] - foreseen[key], now[key] - moved[key]
            assert abs(corrected_s - surprise_s) <= UNCORRECTED_S * sizes[key] + 0.01, key
        moved.clear()
        moved.update(now)

    def check_usage(state):
        """It is what has been booked, which never falls, and the time of each task since."""
        expected = views.usage_s(booked=True)
        assert all(expected[key] >= was for key, was in booked.items())
        for serial, reading in views.readings.items():
            if serial not in at_readings:  # it was taken before its entry did anything
                at_readings[serial] = booked + running_s(*before, reading.uptime_s)
        foreseen, earlier = booked + running_s(*before, state.ledger.uptime_s), before[0]
        booked.update(expected - booked)
        before[:] = list(state.placed()), list(state.servers)
        expected.update(running_s(*before, state.ledger.uptime_s))
        check_corrections(state, foreseen, expected, [*earlier, *before[0]])
        assert_same(views.usage_s(), expected)
        cuts_s, parts = sorted(random.uniform(START_S, state.ledger.at_s) for _ in "ab"), Counter()
        for period in pairwise([None, *cuts_s, None]):
            parts.update(views.usage_s(*period))
        steps = pairwise([*at_readings.values(), expected])
        taken_back = sum((earlier - later for earlier, later in steps), Counter())  # of estimates
        taken_back.update(moved_s(views, 0, math.inf, lambda used_s: max(0.0, -used_s)))
        for key in parts.keys() | expected.keys():
            assert -0.01 <= parts[key] - expected[key] <= taken_back[key] + 0.01, key
        last_of_each_date = {reading.at_s: serial for serial, reading in views.readings.items()}
        until_s, serial = random.choice([*last_of_each_date.items()])
        if until_s < state.ledger.at_s:
            corrected = moved_s(views, serial, until_s, float)
            corrected.update(at_readings[serial])
            assert_same(views.usage_s(None, until_s), +corrected)

    def follow(site):
        views.follow(state := site.state)
        check_servers(state, views.servers())
        check_usage(state)
        for entry in state.ledger.calendar:
            check_entry(state, entry)

    with asyncio.Runner() as runner:
        views = Views(runner)
        GeneratedSite(seed, follow).play()
