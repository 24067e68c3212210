"""From agents' checks of links to what is done about a bad one, on the real state machine."""

from collections import Counter
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.detours import Sighting
from hocket.model.job import Outflows, Report
from hocket.model.messages import Exit, Flows, LinksChecked, Measurement, OtherTraffic
from hocket.model.plan import Pin, Plan
from hocket.model.planning import Replan
from hocket.model.spec import JobSpec
from hocket.model.topology import UP, Link
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from hocket.scheduler.planning.feed import Feed
from hocket.scheduler.telemetry.flows import MeasuredFlows
from hocket.scheduler.telemetry.links import LinkWatch
from hocket.scheduler.timeouts import ALL_HEARD_S
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.test_sick_servers import resume
from tests.scheduler.telemetry.collected import Collected

PAIR = JobSpec(("true",), accelerators=16, stoppable=True, checkpoint="/saved")
SAVED = Exit("exited", 0, save="in_time", checkpoint_changed=True)
CABLE = Link(0, 2, UP)
GBPS = 100.0
BURST_BYTES = 2.5e9  # which take 200 ms on a sound link


@pytest.fixture(autouse=True)
def no_event_loop(monkeypatch):
    monkeypatch.setattr("hocket.scheduler.telemetry.flows.now_s", lambda: 0.0)


class Site(Collected):
    """Two racks of four servers. A pair sends up over `spine`, and back over spine 0."""

    def __init__(self, routing="probed", pods=False, relays=0, **fabric):
        cluster = Cluster.regular(2, 4, spines=4, routing=routing, **{"hash_known": False} | fabric)
        super().__init__(cluster.with_pods((0, 1), 8, GBPS) if pods else cluster, relays)
        follower, self.measured, self._checks = (
            Mock(state=self.state),
            self.listeners[0].measured,
            0,
        )
        self.pass_time(ALL_HEARD_S)
        self.flows = MeasuredFlows(follower, Mock())
        self.links = LinkWatch(follower, self.listeners[0].collectors, self.flows, self.loops)

    def pair(self, first, spine=2, spec=PAIR):
        job = self.run(spec, first, first + 4)
        for source, to, path in (first, first + 4, spine), (first + 4, first, 0):
            outflows = Outflows(source, (to,), (1.0,), (path,), BURST_BYTES)
            self.flows.from_agent(source, Flows(job, 1, outflows))
        self.loop(job, 200)
        return job

    def loop(self, job, burst_ms):
        report = Report(5, 800, 0, burst_ms, burst_ms, BURST_BYTES)
        first = self.state.jobs[job].placement.servers[0]
        self.tell(first, Measurement(job, 1, 1, report, self.now_s))
        self.beat()

    def check(self, blocked, lost=0.0, upper=2, is_core=False, times=2):
        for _ in range(times):
            self._checks += 1
            seen = Sighting(upper, is_core, blocked, lost)
            self.links.from_agent(0, LinksChecked(self._checks, (seen,)))
            self.do(*self.links.sweep(is_leader=True))  # which asks for the other traffic
            self.deliver()
            self.sweep()

    def sweep(self):
        for _ in range(2):
            self.wait(5)
            self.do(*self.links.sweep(is_leader=True))
            self.links.changed(self.state.changes)

    @property
    def found(self):
        return {each.cable: each.gbps for each in self.state.ledger.findings if each.holds}

    def launch(self, server):
        return desired(self.state, server).launches[0]


def test_a_slow_link_is_found_and_its_job_starts_again_round_it():
    site = Site()
    job, other = site.pair(0), site.pair(1, spine=1)
    site.loop(job, 2000)
    site.check(0.7, times=1)
    assert not site.found
    site.check(0.7, times=1)
    assert site.found == {CABLE: pytest.approx(GBPS / 10, rel=0.35)}
    assert site.state.asked_to_stop == {job} and other not in site.links.hindering
    told = Counter(
        link
        for it in Feed(site.state).take_over(site.state)
        for link in getattr(it, "link_gbps", ())
    )
    assert [*told.values()] == [2, 2]  # as a rate, and as a change that no planner has answered
    site.measured.reset_mock()
    site.loop(job, 2000)
    site.measured.assert_not_called()
    site.agree(job)
    for server in 0, 4:
        site.report(server, job, SAVED)
    site.place(job, 0, 4)
    for launch in map(site.launch, (0, 4)):
        assert launch.open_paths(launch.peers[1 - launch.node_rank]) == (0, 1, 3)


@pytest.mark.parametrize("spine", [2, -1])
def test_a_link_that_jobs_fill_is_sound_even_if_their_paths_are_not_known(spine):
    site = Site()
    site.pair(0)
    for first in 1, 2, 3:
        site.pair(first, spine)
    site.check(0.9, times=4)
    assert not site.found


def test_a_job_that_has_only_just_started_may_be_what_fills_a_link():
    site = Site()
    site.pair(0)
    site.run(PAIR, 1, 5)
    site.check(0.9)
    assert not site.found


def test_late_answers_on_an_idle_link_are_no_fault():
    site = Site()
    site.pair(0, spine=1)
    site.check(0.9)
    assert not site.found


def test_a_queue_that_outlasts_the_jobs_bursts_is_other_traffic():
    site = Site()
    site.pair(0)
    site.check(0.9, times=4)
    assert not site.found and not site.state.asked_to_stop


def test_a_slow_link_is_found_though_one_server_leaves_each_burst_early():
    site = Site()
    site.loop(site.pair(0), 1100)
    site.check(0.9)
    assert list(site.found) == [CABLE]


@pytest.mark.parametrize("lost", [0.0, 0.3])
@pytest.mark.parametrize("is_core", [False, True])
@pytest.mark.parametrize("other", [OtherTraffic(GBPS / 2, 0), OtherTraffic(0, GBPS / 2)])
def test_other_traffic_that_slows_a_job_is_no_fault_of_the_link(other, is_core, lost):
    site = Site(pods=is_core, relays=3)
    site.loop(job := site.pair(0), 4000)
    site.tell(1, other)
    site.tell(3, other)
    site.beat()
    site.cut_off.add(site.collectors[0]._roster.keepers("1")[0].holder)
    site.check(0.9, lost, is_core=is_core)
    assert not site.found and not site.state.asked_to_stop
    site.pass_time(60)  # and the traffic has ended
    site.loop(job, 4000)
    site.check(0.9, lost, is_core=is_core)
    assert site.found


@known_bug("probes and bursts are just those of a slow link")
def test_nor_is_that_of_a_machine_with_no_agent():
    site = Site()
    site.loop(site.pair(0), 4000)
    site.check(0.9)
    with the_bug():
        assert not site.found


@pytest.mark.parametrize(("server", "gbps", "lost"), [(5, GBPS, 0), (1, 5, 0), (1, 3 * GBPS, 1.0)])
def test_a_bad_link_is_found_beside_traffic_that_cannot_explain_it(server, gbps, lost):
    site = Site()
    site.loop(site.pair(0), 4000)
    site.tell(server, OtherTraffic(gbps, gbps))
    site.beat()
    site.check(max(0.9, lost), lost)
    assert list(site.found) == [CABLE]


def test_links_that_an_operator_took_out_count_towards_half_of_a_racks():
    site = Site()
    site.do(commands.SetLink(site.state.ledger.cluster.uplink(0, 0), 0.0))
    for upper in 1, 2, 3:
        site.check(1.0, lost=1.0, upper=upper)
    assert [cable.upper for cable in site.found] == [1]


def test_a_job_that_sends_both_ways_at_once_does_not_explain_twice_the_queue():
    site = Site()
    job = site.pair(0)
    site.flows.from_agent(4, Flows(job, 1, Outflows(4, (0,), (1.0,), (2,), BURST_BYTES)))
    site.loop(job, 800)
    site.check(0.4)
    assert not site.found
    site.loops.slowed_bursts_ms = lambda job: (800, 200)
    site.check(0.4)
    assert list(site.found) == [CABLE]


def test_two_jobs_on_one_slow_link_both_leave():
    site = Site()
    jobs = {site.pair(0), site.pair(1)}
    for job in jobs:
        site.loop(job, 4000)
    site.check(0.9)
    assert site.state.asked_to_stop == jobs


def test_a_slow_core_link_is_found():
    site = Site(pods=True)
    job = site.pair(0, spine=6)
    site.loop(job, 2000)
    site.check(0.7, upper=6, is_core=True)
    assert list(site.found) == [Link(0, 6, UP, is_core=True)] and site.state.asked_to_stop == {job}


def test_pinned_flows_are_steered_off_at_once_and_return_ever_later():
    site = Site("pinned")
    job = site.pair(0)
    site.decide(Replan(job, Plan(pins=(Pin(0, 4, (2,)),)), None))
    for pause_s in 600, 2400:
        version = site.launch(0).version
        site.check(0.3, lost=0.2)
        assert site.launch(0).version > version
        assert site.launch(0).planned_paths() == {4: (3,)} and not site.state.asked_to_stop
        site.wait(pause_s - 60)
        assert site.found
        site.wait(60)
        site.sweep()
        assert not site.found and site.launch(0).planned_paths() == {4: (2,)}


def test_no_job_is_asked_to_save_across_a_dead_link_and_its_hang_uses_no_restart():
    site = Site()
    job = site.pair(0, spec=replace(PAIR, restarts=1, restart_if_hung=True))
    site.check(1.0, lost=1.0)
    assert site.found and not site.state.asked_to_stop
    for server in 0, 4:
        site.say(server, job, stalled_s=40)
    site.do(commands.RestartHung(job, 1))
    for server in 0, 4:
        site.report(server, job, Exit("exited", 143, cut_short="told"))
    assert (site.state_of(job), site.state.jobs[job].restarts_used) == ("queued", 0)


def test_a_job_s_own_crash_uses_a_restart_beside_a_lossy_link_that_it_does_not_cross():
    site = Site()
    job = site.pair(0, spine=1, spec=replace(PAIR, restarts=1))
    site.check(1.0, lost=1.0)
    site.report(0, job, Exit("exited", 1, rank=0))
    site.report(4, job, Exit("exited", 143, cut_short="told"))
    assert site.state_of(job) == "queued"
    assert site.state.jobs[job].restarts_used == 1


@pytest.mark.parametrize(
    ("routing", "pairs", "is_moved"),
    [("probed", 4, True), ("hashed", 1, True), ("hashed", 4, False)],
)
def test_a_job_leaves_a_reported_link_if_it_has_somewhere_to_go(routing, pairs, is_moved):
    site = Site(routing)
    job, *_ = (site.pair(first, spine=1 if first else 2) for first in range(pairs))
    site.do(commands.SetLink(site.state.ledger.cluster.uplink(0, 2), GBPS / 10))
    site.sweep()
    assert site.state.asked_to_stop == ({job} if is_moved else set())


def send(site, job, burst_ms, for_s, sent_bytes=BURST_BYTES):
    site.loops.settled_burst_ms = {job: burst_ms}.get
    measurement = Measurement(
        job, site.state.jobs[job].attempt, 1, Report(5, 800, 0, burst_ms, burst_ms, sent_bytes), 0
    )
    site.tell(0, measurement)
    site.beat()
    for _ in range(for_s // 10):
        site.sweep()


def test_where_flows_are_not_seen_a_job_with_far_slower_bursts_is_hashed_again_thrice_at_most():
    site = Site("hashed", flows_seen=False)
    job = site.run(PAIR, 0, 4)
    send(site, job, 200, 20)
    for _ in range(3):
        send(site, job, 2000, 40)
        assert not site.state.asked_to_stop
        send(site, job, 2000, 700)
        assert "10 times as long" in site.state.jobs[job].latest.proposal.reason
        resume(site, job, 0, 4)
    send(site, job, 2000, 5000)
    assert not site.state.asked_to_stop


@pytest.mark.parametrize("why", ["it sends more", "a neighbour", "one rack", "not stoppable"])
def test_slower_bursts_that_have_another_cause_move_no_job(why):
    site = Site("hashed", flows_seen=False)
    spec = JobSpec(("true",), accelerators=16) if why == "not stoppable" else PAIR
    job = site.run(spec, 0, 1 if why == "one rack" else 4)
    send(site, job, 200, 20)
    if why == "a neighbour":
        site.run(PAIR, 1, 5)
    send(site, job, 1000, 200, BURST_BYTES * (5 if why == "it sends more" else 1))
    assert not site.state.asked_to_stop


@known_bug("nothing probes there, and no restart changes a path")
@pytest.mark.parametrize("routing", ["hashed", "sprayed"])
def test_a_job_gets_off_a_slow_link_where_paths_are_known(routing):
    site = Site(routing, hash_known=True)
    job = site.run(PAIR, 0, 4)
    send(site, job, 200, 20)
    send(site, job, 2000, 200)
    with the_bug():
        assert site.state.asked_to_stop


def test_an_operator_puts_a_found_link_back():
    site = Site()
    site.check(1.0, lost=1.0)
    site.do(commands.SetLink(site.state.ledger.cluster.uplink(0, 2), None))
    assert not site.found and not site.state.ledger.changed_gbps()


def test_half_of_a_racks_links_are_always_left_and_unknown_ones_are_ignored():
    site = Site()
    for upper in 9, 0, 1, 2, 3:
        site.check(1.0, lost=1.0, upper=upper)
    assert [cable.upper for cable in site.found] == [0, 1]


def test_no_link_is_blamed_while_the_other_traffic_below_it_cannot_be_known():
    site = Site(relays=3)
    site.loop(site.pair(0), 2000)
    site.cut_off.update(list(site.collectors)[-2:])
    site.check(0.7)
    assert not site.found
    site.cut_off.clear()
    site.check(0.7)
    assert site.found
