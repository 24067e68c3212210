"""Tracks stay in relays and proxies. Replicas hear of changes, and ask for the rest."""

import random
from unittest.mock import patch

import pytest

from hocket.model.cluster import Cluster
from hocket.model.job import Report
from hocket.model.messages import Measurement, Telemetry
from hocket.model.relays import FIRST_RELAY, Share
from hocket.model.spec import JobSpec
from hocket.model.use import TaskUse, UseReport
from hocket.scheduler.telemetry import polling
from hocket.scheduler.telemetry.tracks import SAMPLES_KEPT
from hocket.scheduler.timeouts import HEARTBEAT_S, TRACK_IDLE_S
from tests.scheduler.core.driver import OK
from tests.scheduler.telemetry.collected import Collected

LOOPS, REPORT_S = 20, 10.0
SITES = [{"relays": 3, "replicas": 3}, {"relays": 1, "replicas": 3}, {"relays": 0, "replicas": 3}]


class Site(Collected):
    """Each job has three servers, which report to different collectors."""

    def __init__(self, jobs=1, jitter_ms=0.0, **shape):
        super().__init__(Cluster.regular(jobs, 3), **shape)
        servers = [range(3 * n, 3 * n + 3) for n in range(jobs)]
        self.jobs = {self.run(JobSpec(("train",), 24), *some): some for some in servers}
        self.job = next(iter(self.jobs))
        self.draws, self._jitter_ms, self._first = random.Random(1), jitter_ms, 0
        self.times_s = []  # of each round of reports

    def loop(self, times=1, burst_ms=100.0, hold_ms=0.0, lag_ms=0.0):
        for _ in range(times):
            self.times_s.append(self.now_s)
            for job, servers in self.jobs.items():
                computes = [
                    [self.draws.gauss(400, self._jitter_ms) for _ in range(LOOPS)] for _ in servers
                ]
                computes[1] = [each + lag_ms for each in computes[1]]
                ends = [max(each) + burst_ms for each in zip(*computes, strict=True)]
                for server, own in zip(servers, computes, strict=True):
                    bursts = tuple(end - each for end, each in zip(ends, own, strict=True))
                    means = sum(own) / LOOPS, 0.0, sum(bursts) / LOOPS, min(bursts)
                    last_s = self.now_s + (own[-1] - computes[0][-1]) / 1000
                    report = Report(LOOPS, *means, 1e9, hold_ms)
                    one = Measurement(job, 1, 1, report, last_s, 0, self._first, tuple(own), bursts)
                    self.tell(server, one)
                    self.tell(server, UseReport(job, 1, TaskUse(working=7, unused=1, quiet_s=180)))
            self._first += LOOPS
            self.pass_time(REPORT_S)

    def keepers(self):
        return [each.holder for each in self.collectors[0]._roster.keepers(self.job)]

    def sampled_s(self, replica=0):
        return [sample.at_s for sample in self.samples(self.job, replica)]

    def looping(self):
        return [each.loops.looping.accelerators for each in self.listeners]


@pytest.mark.parametrize("shape", SITES)
def test_every_replica_knows_a_job_whose_servers_report_to_different_collectors(shape):
    site = Site(**shape)
    site.loop(6, hold_ms=60.0, lag_ms=40.0)
    for number, replica in enumerate(site.listeners):
        assert site.sampled_s(number) == site.times_s
        assert replica.loops.loss(site.job) == pytest.approx(60 / 600)
        assert replica.loops.straggler(site.job) == (1, pytest.approx(0.1))
        assert replica.loops.looping.holding == pytest.approx(21 * 60 / 600)
        assert replica.uses.idle == {site.job: 3}


@pytest.mark.parametrize("shape", SITES)
@pytest.mark.parametrize("away_s", [0, 30])
def test_a_restart_of_each_keeper_in_turn_loses_nothing(shape, away_s):
    site = Site(**shape)
    site.loop(4, hold_ms=100.0)
    site.loop(2, burst_ms=300.0)
    for holder in site.keepers():
        site.cut_off.add(holder)
        site.pass_time(5 * bool(away_s))
        site.loop(away_s // 10, burst_ms=300.0)
        site.restart(holder)
        site.cut_off.clear()
        site.pass_time(5)
        site.loop(burst_ms=300.0)
    for number, replica in enumerate(site.listeners):
        assert site.sampled_s(number) == site.times_s
        assert replica.loops.loss(site.job) == pytest.approx(400 / (700 * len(site.times_s) - 400))
        assert replica.loops.slowed_bursts_ms(site.job) == pytest.approx((300, 100), rel=0.01)
        assert replica.uses.idle == {site.job: 3}
    assert site.looping() == [21] * 3


def test_a_track_is_handed_over_until_its_new_keeper_has_it():
    site = Site(relays=3, replicas=1)
    site.loop(4)
    for holder in site.keepers():
        site.restart(holder)
        with patch.object(site.collectors[holder], "_adopt"):
            site.pass_time(5)
            site.loop()
        assert site.sampled_s() == site.times_s and site.looping() == [21]
        site.loop(2)
    assert site.sampled_s() == site.times_s
    assert sum(len(each._tracks) for each in site.collectors.values()) == 2


def test_a_keeper_that_was_cut_off_does_not_speak_from_its_old_track():
    site = Site(relays=3, replicas=3)
    site.loop(2)
    site.cut_off.add(site.keepers()[0])
    site.pass_time(5)
    site.loop(10, hold_ms=100.0)
    site.cut_off.clear()
    for _ in range(20):
        site.beat(1)
        assert site.looping() == [21] * 3
    assert site.sampled_s() == site.times_s
    assert site.loops.loss(site.job) == pytest.approx(1000 / 7000)


@pytest.mark.parametrize("lost", [0, 1, 2])
def test_a_job_that_stops_looping_drops_out_though_keepers_are_lost(lost):
    site = Site(relays=3, replicas=3)
    site.loop(3)
    site.cut_off.update(site.keepers()[:lost])
    site.pass_time(20)
    assert site.looping() == [21] * 3
    site.pass_time(20 if lost < 2 else polling.POLLS_TO_SUCCEED * HEARTBEAT_S)
    assert site.looping() == [0] * 3
    assert site.sampled_s() == (site.times_s if lost < 2 else site.times_s[-1:])
    site.loop()
    assert site.looping() == [21] * 3


def test_the_loss_outlasts_both_keepers():
    site = Site(relays=3, replicas=1)
    site.loop(4, hold_ms=100.0)
    for holder in site.keepers():
        site.restart(holder)
    site.pass_time(5)
    site.loop(4)
    assert site.loops.loss(site.job) == pytest.approx(400 / 4400)


def test_a_replica_that_is_behind_the_log_keeps_what_it_is_told_once():
    site = Collected()
    job, inlet = site.submit(JobSpec(("train",), 8)), site.collectors[0].inlet(0)
    inlet.hear(Telemetry((Measurement(job, 1, 1, Report(10, 300, 1, 100, 100, 0), 1.0),)))
    inlet.admit({job: Share(1, 0, 1, 8)})
    site.beat()
    assert not site.loops.looping.accelerators
    site.place(job, 0)
    assert site.loops.looping.accelerators == 8


def test_all_agree_once_parcels_are_no_longer_lost():
    site = Site(jobs=4, jitter_ms=8.0, relays=3, replicas=3)
    site.loses = lambda: site.draws.random() < 0.3
    for turn in range(20):
        site.cut_off = {site.draws.choice(list(site.collectors))}
        site.loop(hold_ms=10.0 * turn)
        site.restart(site.draws.choice(list(site.collectors)))
    site.cut_off, site.loses = set(), lambda: False
    site.loop(8, hold_ms=50.0)
    for replica in site.listeners:
        assert replica.loops.looping.accelerators == 4 * 21
        assert replica.loops.looping.holding == pytest.approx(4 * 21 * 50 / 557, rel=0.05)
        assert replica.uses.idle == dict.fromkeys(site.jobs, 3)


def test_a_steady_job_that_jitters_is_told_ever_more_rarely_and_yet_its_figures_stay_right():
    site = Site(jitter_ms=12.0)
    site.loop(10)
    site.loop(90, hold_ms=50.0)
    told = site.listeners[0].measured
    told.reset_mock()
    site.loop(100, hold_ms=50.0)
    assert 1 <= told.call_count <= 4
    assert all(call.args[2].hold_ms == pytest.approx(50) for call in told.call_args_list)
    untold = site.loops.loss(site.job)
    assert site.sampled_s() == site.times_s[-SAMPLES_KEPT:]
    assert site.loops.loss(site.job) == pytest.approx(190 * 50 / (200 * 510 + 190 * 50), rel=0.01)
    assert untold == pytest.approx(site.loops.loss(site.job), rel=0.01)
    site.planner = 2, 1
    site.beat()
    told.reset_mock()
    site.loop(6, hold_ms=50.0)
    assert [call.args[2] for call in told.call_args_list] == [None] * 6


def test_a_lasting_straggler_is_proposed_while_the_job_loops(monkeypatch):
    monkeypatch.setattr("hocket.scheduler.core.attempts.sick_servers.is_news", lambda *_: True)
    site = Site(jitter_ms=4.0, relays=3, replicas=1)
    site.loop(60)
    assert not site.loops.take_slow_servers()
    site.loop(6, lag_ms=80.0)
    for _ in range(30):
        (command,) = site.loops.take_slow_servers()
        assert (command.node_rank, command.from_the_start) == (1, False)
        assert not site.loops.take_slow_servers()
        site.loop(lag_ms=80.0)


def test_nothing_is_kept_of_a_job_that_has_ended():
    site = Site(relays=2, replicas=1)
    site.loop()
    for server in range(3):
        site.report(server, site.job, OK)
    assert site.looping() == [0] and not (site.loops.tracks or site.uses.idle)
    site.pass_time(TRACK_IDLE_S)
    assert not site.listeners[0].summaries._unplaced
    assert not any(site.collectors[FIRST_RELAY + n]._tracks for n in range(2))
