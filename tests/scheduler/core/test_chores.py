"""A chore that raises is put off, and everybody else's go on. See `state.chores`."""

import pytest

from hocket.model.spec import JobSpec
from hocket.scheduler.core import backlog, bars, machine
from hocket.scheduler.core.attempts import backoff, departures, loans, validator
from hocket.scheduler.core.jobs import agenda, dependencies
from hocket.scheduler.core.state import chores, commands, snapshot
from hocket.scheduler.replication.voiding import void_of
from tests.scheduler.core.lent_site import ENDED, GRACE_S, LENT_S, LentSite
from tests.scheduler.invariants import contents, loaded, validate


class Planted(Exception):
    pass


class Site(LentSite):
    """Does what the replicas do if an entry raises."""

    def do(self, *some):
        before = list(snapshot.encode(self.state))
        try:
            return super().do(*some)
        except Planted as error:
            half, self.state = self.state, loaded(before)
            ledger = half.ledger
            entry = commands.Entry(self.epoch, ledger.position, 0, ledger.at_s, (), self.now_s)
            machine.apply(self.state, void_of(entry, half, error))
        assert self.state.ledger.voids < 10, "the bars do not help"
        self.epoch += 1
        self.do()
        return self.do(*some)

    def wait(self, seconds):
        self.now_s += seconds
        for _ in range(20):
            self.do()
        assert not backlog.is_due(self.state)
        validate(self.state)

    def states(self, jobs):
        return [self.state.jobs[job].state for job in jobs]


@pytest.fixture
def plant(monkeypatch):
    """Returns the function that mends the bug."""

    def plant(module, name, is_hit):
        honest = getattr(module, name)

        def buggy(state, *given, **named):
            is_raised, result = is_hit(*given), honest(state, *given, **named)
            if is_raised:
                raise Planted
            return result

        monkeypatch.setattr(module, name, buggy)
        return lambda: monkeypatch.setattr(module, name, honest)

    return plant


def backing_off(site, user, count):
    jobs = [site.submit(JobSpec(("train",)), user) for _ in range(count)]
    for job in jobs:
        site.state.put_job(site.state.jobs[job].with_backoff(until_s=site.now_s + 1))
    return jobs


def still_wait(site, jobs):
    return [bool(site.state.jobs[job].backoff.until_s) for job in jobs]


def test_one_job_s_alarm_is_put_off_alone_and_rings_once_the_bug_is_mended(plant):
    jobs = backing_off(site := Site(4), "carol", 3)
    mend = plant(backoff, "expire", lambda job: job.id == jobs[1])
    site.wait(2)
    assert still_wait(site, jobs) == [False, True, False]
    (bar,) = site.state.ledger.bars
    assert f"in an alarm (job {jobs[1]} of carol)" in bars.in_words(site.state, bar)
    mend()
    twin = loaded(snapshot.encode(site.state))
    site.wait(bars.BAR_S)
    assert still_wait(site, jobs) == [False] * 3
    site.state, warm = twin, site.state
    site.wait(0)
    assert contents(site.state) == contents(warm)


def test_a_user_with_many_such_jobs_costs_two_voids(plant):
    hers, his = backing_off(site := Site(4), "carol", 30), backing_off(site, "dave", 2)
    plant(backoff, "expire", lambda job: job.user == "carol")
    site.wait(2)
    assert all(still_wait(site, hers)) and not any(still_wait(site, his))
    assert site.state.ledger.voids == 2


def evicted(monkeypatch):
    monkeypatch.setattr(departures, "WIDE_START", 4)
    owner = (site := Site(4)).take_back()
    site.now_s += GRACE_S
    site.do(site.progress(site.servers, exit=ENDED, ran_s=LENT_S + GRACE_S))
    assert len(site.state.ledger.departures) == 4
    return site, owner


def test_an_end_whose_booking_raises_waits_and_the_log_comes_to_rest(plant, monkeypatch):
    site, owner = evicted(monkeypatch)
    mend = plant(departures, "book", lambda numbers: 1 in numbers)
    site.wait(departures.WAIT_S)
    assert site.states(site.borrowers) == ["queued"] * 2 + ["stopping"] * 2 + ["queued"] * 4
    assert site.states([owner]) == ["starting"] and not backlog.serves_a_wide_start(site.state)
    mend()
    site.wait(bars.BAR_S)
    assert set(site.states(site.borrowers)) == {"queued"}


def test_an_owner_whose_evictions_raise_holds_up_no_other(plant, monkeypatch):
    monkeypatch.setattr(loans, "EVICTIONS_AN_ENTRY", 1)
    site = Site(8)
    unlucky = site.take_back(range(4))
    plant(loans, "tell_borrowers", lambda owner, *_: owner == unlucky)
    site.take_back(range(4, 8))
    site.wait(0)
    assert site.states(site.borrowers[8:]) == ["stopping"] * 8
    assert site.state.ledger.voids == 1 and site.state.evicting == {unlucky}


def test_a_follow_up_that_raises_holds_up_no_other_of_its_user(plant, monkeypatch):
    site = Site(4)
    firsts = [site.submit(JobSpec(("train",))) for _ in range(3)]
    after = [site.submit(JobSpec(("train",), dependency=f"afterany:{job}")) for job in firsts]
    with monkeypatch.context() as patch:
        patch.setattr(agenda, "STEPS_AN_ENTRY", 0)
        site.do(*(commands.Cancel(job, "alice") for job in firsts))
    plant(dependencies, "advance", lambda job: job.id == firsts[1])
    site.wait(0)
    assert site.states(after) == ["queued", "held", "queued"]


@pytest.mark.parametrize("count", [2, chores.MOST_NAMED + 1])
def test_what_follows_from_several_chores_is_blamed_on_them_all(plant, monkeypatch, count):
    jobs = backing_off(site := Site(4), "carol", count)
    honest = backoff.expire
    monkeypatch.setattr(
        backoff, "expire", lambda *it: honest(*it) or it[0].changes.claimed.append(0)
    )
    plant(validator, "settle_claims", lambda: True)
    site.wait(2)
    subjects = [bar.source.subject for bar in site.state.ledger.bars]
    assert subjects == ([f"job {job}" for job in sorted(jobs)] if count == 2 else [""])
    validate(site.state)


def test_a_raise_with_nothing_to_bar_is_not_voided():
    changes = (site := Site(4)).do()
    assert not changes.suspects and not chores.to_blame(site.state)
    try:
        raise Planted
    except Planted as error:
        assert void_of(commands.Entry(1, 9, 0, 0.0), site.state, error) is None
