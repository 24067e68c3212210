"""An entry that raises is voided, unless somebody may have applied it. See `voiding`."""

from collections import Counter
from contextlib import closing

import pytest

from hocket.model.api import Acknowledgement
from hocket.model.planning import Start
from hocket.model.spec import JobSpec
from hocket.scheduler.core import bars, machine
from hocket.scheduler.core.machine import HANDLERS
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.commands import Refused
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.generated.site import CLUSTERS, GeneratedSite
from tests.scheduler.invariants import contents
from tests.scheduler.simulation.voids import BuggyWorld, Planted, simulate_voids

pytestmark = pytest.mark.plants_a_bug

SHORT = JobSpec(("sleep", "1"), 8, restarts=9)  # a simulated task fails one time in ten
LONG = JobSpec(("sleep", "1000"), 8)
FATAL = commands.Submit("alice", "fatal", SHORT)


class Site(BuggyWorld):
    """Three replicas and six servers, with no faults but those of the test."""

    cluster = CLUSTERS[0]

    def __init__(self):
        super().__init__(0)
        self.raises_on = {0, 1, 2}
        self.on_raise = lambda: None
        for host in self.hosts:
            host.boot()
        self.wait(3)
        self.leader = self.checks.truth.ledger.leader
        self.follower, self.other = sorted(self.raises_on - {self.leader})

    def raises_here(self):
        self.on_raise()
        return self.here() in self.raises_on

    def plant(self, is_buggy):
        self.checks.is_buggy, self.planted_after = is_buggy, self.checks.truth.ledger.position

    def wait(self, seconds):
        self.timeline.run_until(self.timeline.now_s + seconds)

    def send(self, number, command):
        """Returns a list, which will get the answer."""
        answers, node = [], self.network.nodes[number]

        async def write():
            try:
                answers.append(await node.replica.write(command))
            except Refused as refusal:
                answers.append(refusal.problem)

        self._tasks.append(node.loop.watch(node.loop.create_task(write())))
        return answers

    def ask(self, number, command, within_s=5):
        answers = self.send(number, command)
        self.wait(within_s)
        return answers[0]

    def once_it_raises(self, fault):
        def strike():
            self.on_raise = lambda: None
            self.undo = fault()

        self.on_raise = strike

    def cut(self, *pairs):
        self.network.cuts += pairs
        return self.network.cuts.clear

    def assert_bobs_jobs_run(self):
        keys = (f"{self.timeline.now_s}-{number}" for number in range(6))
        sent = [self.send(n % 3, commands.Submit("bob", key, SHORT)) for n, key in enumerate(keys)]
        self.wait(40)
        truth = self.checks.truth
        assert all(isinstance(answer, Acknowledgement) for (answer,) in sent), sent
        assert [truth.jobs[answer.job].state for (answer,) in sent] == ["succeeded"] * 6
        self.assert_all_agree()

    def assert_all_agree(self):
        for _ in range(10):
            self.timeline.run_until(max(self.timeline.now_s, self.checks.written_s + 0.1))
        for node in self.network.nodes:
            assert contents(node.replica.state) == contents(self.checks.truth)
        assert not any(each.comparison.divergences for each in self.network.replicas)


@pytest.fixture
def site():
    with closing(Site()) as it:
        it.plant(lambda command: command == FATAL)
        yield it


def some_command(kind):
    """Made for a site like this one. Few would be accepted here, but each reaches its handler."""
    for seed in range(0, 100, len(CLUSTERS)):
        generated = GeneratedSite(seed).play(60)
        for _ in range(20):
            if made := generated.makers.some(kind):
                return made[0]
    raise AssertionError(f"no {kind.__name__} could be made")


def _is_like(command, fatal):
    """A report has aged by the time that its handler gets it."""
    match command, fatal:
        case commands.Reported(), commands.Reported():
            return command.status.incarnation == fatal.status.incarnation
        case commands.Progressed(), commands.Progressed():
            return command.steps == fatal.steps
        case commands.Attached(), commands.Attached():
            return command.incarnations == fatal.incarnations
    return command == fatal


@pytest.mark.parametrize("kind", HANDLERS, ids=lambda kind: kind.__name__)
def test_with_a_bug_in_any_kind_of_command_other_users_jobs_go_on(kind):
    fatal = some_command(kind)
    with closing(Site()) as site:
        sender = [site.leader, site.follower][len(kind.__name__) % 2]
        running = site.ask(site.other, commands.Submit("carol", "before", LONG)).job
        site.plant(lambda command: _is_like(command, fatal))
        beside = site.send(site.other, commands.Submit("carol", "beside", SHORT))
        assert site.ask(sender, fatal) == bars.BARRED
        assert site.ask(site.other, fatal, within_s=1) == bars.BARRED
        site.assert_bobs_jobs_run()
        truth = site.checks.truth
        assert (truth.jobs[running].state, truth.jobs[running].attempt) == ("running", 1)
        assert truth.jobs[beside[0].job].state == "succeeded"
        assert truth.ledger.voids == 1
        assert len(site.network.replicas) == 4, "only the leader has to read the state again"


def _is_of_job_1(command, is_ready):
    steps = command.steps if isinstance(command, commands.Progressed) else ()
    return any(each.job == "1" and is_ready != bool(each.reports) for each in steps)


@pytest.mark.parametrize(
    "is_buggy",
    [
        lambda it: isinstance(it, commands.Reported) and it.server == 0,
        lambda it: isinstance(getattr(it, "decision", 0), Start) and it.decision.job == "1",
        lambda it: _is_of_job_1(it, is_ready=True),
        lambda it: _is_of_job_1(it, is_ready=False),
        lambda it: isinstance(it, commands.Attached),
    ],
    ids=["a server's reports", "a job's starts", "its readiness", "its progress", "returns"],
)
def test_a_source_that_never_gives_up_costs_one_void(site, is_buggy):
    site.plant(is_buggy)
    site.send(site.leader, commands.Submit("alice", "wide", JobSpec(("sleep", "1"), 16)))
    site.wait(5)
    site.hosts[0].crash_agent()
    site.hosts[0].boot()
    restart = site._crash_replica(site.checks.truth.servers[1].replica)
    site.wait(3)
    restart()
    site.wait(10)
    site.assert_bobs_jobs_run()
    assert site.checks.truth.ledger.voids == 1


def test_a_user_who_varies_her_request_is_barred_after_two_voids_and_only_for_a_while(site):
    site.plant(lambda it: isinstance(it, commands.Submit) and "fatal" in it.key)

    def submit(key):
        return site.ask(site.other, commands.Submit("alice", key, SHORT))

    assert submit("fatal1") == bars.BARRED
    assert isinstance(submit("sound"), Acknowledgement)
    assert [submit(f"fatal{number}") for number in (2, 3, 4)] == [bars.BARRED] * 3
    assert site.checks.truth.ledger.voids == 2
    site.assert_bobs_jobs_run()
    site.plant(lambda _: False)
    site.wait(bars.BAR_S - 40)
    assert isinstance(submit("fatal1"), Acknowledgement)


def test_a_leader_that_is_slow_to_void_still_does_though_the_others_have_tried_the_entry(site):
    site.once_it_raises(lambda: site._pause_replica(site.leader))
    site.send(site.leader, FATAL)
    site.wait(10)
    assert all(node.replica.failure for node in site.network.nodes)
    site.undo()
    site.wait(10)
    assert site.checks.truth.ledger.voids == 1
    site.assert_bobs_jobs_run()


def test_a_replica_that_was_away_skips_the_void_entry(site):
    restart = site._crash_replica(site.other)
    site.wait(5)
    assert site.ask(site.follower, FATAL) == bars.BARRED
    restart()
    site.wait(5)
    site.assert_bobs_jobs_run()
    assert site.checks.truth.ledger.voids == 1


@pytest.mark.parametrize("store_is_full", [False, True])
def test_what_a_lone_follower_has_acknowledged_stands_though_it_raises_on_all_others(
    site, store_is_full
):
    """That follower hears no other replica, and dies before the leader can try to void."""
    site.raises_on = {site.leader, site.other}
    lone = f"replica{site.follower}"

    def isolate():
        site.store.full = store_is_full
        peers = [(lone, f"replica{n}") for n in site.raises_on]
        return site.cut((f"replica{site.leader}", "store"), *peers, *(it[::-1] for it in peers))

    site.once_it_raises(isolate)
    answers = site.send(site.follower, FATAL)
    while not answers:
        site.wait(0.001)
    assert isinstance(answers[0], Acknowledgement)
    restart = site._crash_replica(site.follower)
    site.store.full = False
    site.undo()
    site.wait(30)
    restart()
    site.wait(10)
    assert site.network.nodes[site.follower].replica.state.jobs[answers[0].job].key == "fatal"
    assert not site.checks.counts["voids"]


def test_what_was_acknowledged_stands_though_it_raises_on_every_replica_after_a_restart(site):
    site.raises_on = set()
    answers = site.send(site.leader, FATAL)
    while not answers:
        site.wait(0.001)
    position, site.raises_on = site.checks.truth.ledger.position, {0, 1, 2}
    for number in range(3):
        site._crash_replica(number)()
    site.wait(30)
    assert all(node.replica.failure for node in site.network.nodes)
    assert site.checks.truth.ledger.position == position and not site.checks.counts["voids"]


def test_a_replica_on_which_an_entry_raises_only_once_serves_again_by_itself(site):
    site.raises_on = {site.follower}
    site.send(site.leader, FATAL)
    while not site.network.nodes[site.follower].replica.failure:
        site.wait(0.001)
    site.raises_on = set()
    site.wait(5)
    site.assert_bobs_jobs_run()
    assert not site.checks.counts["voids"]


@pytest.mark.parametrize("restarts", [1, 2])
def test_the_site_goes_on_though_the_leader_dies_as_an_entry_raises(site, restarts):
    site.undo = lambda: site.send(site.follower, FATAL)
    for _ in range(restarts):
        site.once_it_raises(lambda: site._crash_replica(site.leader))
        site.undo()
        site.wait(5)
    assert not site.checks.counts["voids"]
    site.undo()
    site.wait(30)
    assert not any(node.replica.failure for node in site.network.nodes)
    assert site.checks.truth.ledger.voids == 1
    site.assert_bobs_jobs_run()


def test_or_before_it_learns_that_its_entry_is_in_the_log(site):
    restarts, written = [], site.checks.note_written

    def note_written(entry, after):
        written(entry, after)
        if not restarts and any(it.command == FATAL for it in entry.proposals):
            restarts.append(site._crash_replica(site.leader))

    site.checks.note_written = note_written
    site.send(site.follower, FATAL)
    site.wait(5)
    restarts[0]()
    site.wait(30)
    assert site.checks.truth.ledger.voids == 1
    site.assert_bobs_jobs_run()


@known_bug("nothing that is left can show that the leader did not acknowledge that entry")
def test_the_site_goes_on_though_the_leader_s_machine_dies_as_an_entry_raises(site):
    site.once_it_raises(lambda: site.reboot_replica(site.leader))
    site.send(site.follower, FATAL)
    site.wait(5)
    site.undo()
    site.wait(30)
    with the_bug():
        assert not any(node.replica.failure for node in site.network.nodes)


def test_the_site_goes_on_though_the_passing_of_time_raises(site, monkeypatch):
    def ring_alarms(state):
        if site.here() is not None and state.ledger.uptime_s > 10:
            raise Planted

    site.checks.is_buggy_chore = lambda *_: False
    monkeypatch.setattr(machine, "_ring_alarms", ring_alarms)
    site.wait(30)
    assert not any(node.replica.failure for node in site.network.nodes)
    assert site.checks.truth.ledger.voids == 1


@pytest.mark.parametrize("at_an_election", [False, True])
@pytest.mark.parametrize(
    "kind", ["the calendar's upkeep", "the count of usage", "the end of a pause"]
)
def test_with_a_bug_in_a_chore_jobs_go_on(site, kind, at_an_election):
    epoch = site.checks.truth.ledger.epoch
    restart = site._crash_replica(site.leader if at_an_election else site.other)
    site.checks.is_buggy_chore = lambda its, *_: its == kind
    site.wait(5)
    restart()
    site.wait(5)
    site.assert_bobs_jobs_run()
    ledger = site.checks.truth.ledger
    assert [bar.source.kind for bar in ledger.bars] == [kind]
    assert ledger.epoch >= epoch + 1 + at_an_election


def test_a_chore_that_was_done_stands_though_it_raises_on_every_replica_after_a_restart(site):
    site.raises_on, site.checks.is_buggy_chore = set(), lambda *_: True
    site.wait(1)
    while site.checks.truth.ledger.position != site.checks._last:
        site.wait(0.001)
    position, site.raises_on = site.checks.truth.ledger.position, {0, 1, 2}
    for number in range(3):
        site._crash_replica(number)()
    site.wait(30)
    assert all(node.replica.failure for node in site.network.nodes)
    assert site.checks.truth.ledger.position == position and not site.checks.counts["voids"]


@pytest.mark.parametrize("first", range(0, 16, 4))
def test_voids_under_faults_break_no_promise(first):
    counts = sum((simulate_voids(seed).counts for seed in range(first, first + 4)), Counter())
    assert counts["raises"] > counts["voids"] > 0 and counts["backups after a void"]
    assert counts["chores that met a bug"]
