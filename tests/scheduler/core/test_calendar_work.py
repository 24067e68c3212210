"""The calendar's work is bounded in each entry and each slice, however large the site is."""

from collections import Counter

import pytest
from msgspec.structs import replace

from hocket.model.calendar import numbers_in
from hocket.model.calendar_api import ReservationChange
from hocket.model.cluster import Cluster
from hocket.model.job import LEAVING_SLACK_S, LOAN_S
from hocket.scheduler.core.calendar import approaches, changes, choosing, loan_review
from hocket.scheduler.core.calendar.choosing import at_once
from hocket.scheduler.core.state import calendar, commands, snapshot
from tests.scheduler.core import calendar_look, driver
from tests.scheduler.core.driver import OK, START_S, Driver
from tests.scheduler.core.test_calendar import ENDLESS, HOUR_S, maintenance, paper
from tests.scheduler.invariants import loaded

BORROWER = replace(ENDLESS, borrow=True, grace_s=10.0)
NOTICE_S = BORROWER.grace_s + LEAVING_SLACK_S
SIZES = 24, 240
RATE, IN_THE_SLACK, BATCH = 2, 24, 5


class Site(Driver):
    """Its entries are told to a leader's `look`."""

    def __init__(self, servers):
        self.look = calendar_look.Look()
        super().__init__(Cluster.regular(servers // 4, 4))

    def do(self, *some):
        result = super().do(*some)
        self.look.changed(self.state)
        return result

    def fill(self, spec, first=0):
        return [self.run(spec, server) for server in range(first, len(self.state.servers))]

    def due(self):
        return self.look.due(self.state)


@pytest.fixture(autouse=True)
def judged(monkeypatch):
    """How often a job was judged. The bounds are shrunk to fit small sites."""
    calls = Counter()

    def counted(real):
        return lambda *given: calls.update(["jobs"]) or real(*given)

    for name in "hits", "free_s":
        monkeypatch.setattr(calendar, name, counted(getattr(calendar, name)))
    monkeypatch.setattr(driver, "validate", lambda state: None)
    monkeypatch.setattr(approaches, "TASKS_A_SECOND", RATE)
    monkeypatch.setattr(approaches, "TASKS_IN_THE_SLACK", IN_THE_SLACK)
    monkeypatch.setattr(approaches, "TASKS_A_BATCH", BATCH)
    monkeypatch.setattr(approaches, "GLANCES_A_SLICE", 50)
    monkeypatch.setattr(choosing, "ITEMS_A_STEP", 8)
    monkeypatch.setattr(changes, "MOST_JUDGED", 2)
    return lambda: calls.pop("jobs", 0)


def most_in_a_step(steps, judged):
    most = 0
    while True:
        try:
            next(steps)
        except StopIteration as end:
            return max(most, judged()), end.value
        most = max(most, judged())


@pytest.mark.parametrize("servers", SIZES)
def test_a_look_is_sliced_and_a_successor_does_not_repeat_it(servers, judged):
    site = Site(servers)
    site.fill(BORROWER)
    site.do(maintenance(30))
    follower, state = site.look.approaches, site.state
    judged()
    while not follower.catch_up(state, state.ledger.date_s):
        assert judged() <= 10
    site.epoch += 1
    site.wait(1)
    judged()
    assert follower.catch_up(state, state.ledger.date_s) and not judged()
    assert len(follower.take(state, state.ledger.date_s)) == BATCH == judged()


@pytest.mark.parametrize("servers", SIZES)
def test_evictions_begin_as_late_as_their_number_allows(servers):
    site = Site(servers)
    site.fill(BORROWER)
    site.do(maintenance(HOUR_S))
    site.due()
    site.wait(HOUR_S - NOTICE_S - 200)
    told = Counter()
    while len(site.state.by_state["stopping"]) < servers:
        site.wait(1)
        site.do(*(due := site.due()))
        told[site.now_s - (START_S + HOUR_S - NOTICE_S)] = len(due)
    *early, last = +told
    assert last == 1 and told[last] == IN_THE_SLACK and told.total() == servers
    assert [told[it] for it in early] == [RATE] * ((servers - IN_THE_SLACK) // RATE)


def test_jobs_that_end_in_time_bring_no_eviction_forward():
    site = Site(SIZES[1])
    site.run(BORROWER, 0)
    site.fill(replace(BORROWER, time_limit_s=HOUR_S - 25, grace_s=11.0), first=1)
    site.do(maintenance(HOUR_S))
    site.wait(HOUR_S - NOTICE_S - 1)
    assert not site.due()


def test_an_early_eviction_is_void_once_its_entry_is_put_off():
    site = Site(SIZES[1])
    site.fill(BORROWER)
    site.do(maintenance(NOTICE_S + 60))
    due = site.due()
    assert due
    site.do(commands.ChangeReservation("tuesday", ReservationChange(START_S + HOUR_S)), *due)
    assert not site.state.by_state["stopping"] and not site.due()


def test_a_batch_that_is_lost_is_proposed_again():
    site = Site(SIZES[0])
    site.fill(BORROWER)
    site.do(maintenance(30))
    assert site.due() == site.due() != []


@pytest.mark.parametrize("servers", SIZES)
def test_the_log_judges_no_job_to_choose_a_counts_servers(servers, judged):
    site = Site(servers)
    site.fill(ENDLESS, first=6)
    for command, size in (
        (paper(count=4), 4),
        (commands.ChangeReservation("paper", ReservationChange(count=6)), 6),
    ):
        most, command = most_in_a_step(changes.with_choice(site.state, command), judged)
        site.do(command)
        assert most <= choosing.ITEMS_A_STEP and not judged()
        assert site.state.ledger.calendar[0].servers == f"0-{size - 1}"


def test_a_choice_that_a_rival_has_overtaken_is_refused():
    site = Site(8)
    asked = paper(count=4), paper("other", count=4), paper("third", count=4)
    first, second = (at_once(changes.with_choice(site.state, it)) for it in asked[:2])
    assert [site.refusal(first), site.refusal(second)] == [None, "retry_later"]
    assert site.refusal(at_once(changes.with_choice(site.state, asked[1]))) is None
    assert site.refusal(at_once(changes.with_choice(site.state, asked[2]))) == "impossible"


@pytest.mark.parametrize("servers", SIZES)
def test_a_server_that_cannot_be_replaced_costs_only_what_changes(servers, judged):
    site = Site(servers)
    site.do(paper(count=2))
    jobs = site.fill(ENDLESS, first=2)
    site.do(commands.Drain(0, "bad memory"))
    judged()
    most, found = most_in_a_step(site.look.mender.search(site.state), judged)
    assert 0 < most <= choosing.ITEMS_A_STEP and not found
    site.wait(5)
    assert not site.due() and not judged()
    site.do(commands.Cancel(jobs[5], "alice"))
    site.report(7, jobs[5], OK)
    site.do(*site.due())
    assert numbers_in(site.state.ledger.calendar[0].servers) == {1, 7} and not judged()


@pytest.mark.parametrize("meanwhile", ["mended", "taken", "busy", "broken"])
def test_the_log_drops_a_swap_that_is_no_longer_right(meanwhile):
    site = Site(4)
    site.do(paper(count=2), commands.Drain(0, "bad memory"))
    (mend,) = site.due()
    assert mend.swaps == ((0, 2),)
    if meanwhile == "busy":
        site.run(ENDLESS, 2)
    else:
        events = {
            "mended": commands.Drain(0, None),
            "taken": paper("other", servers="server2"),
            "broken": commands.Drain(2, "bad disk"),
        }
        site.do(events[meanwhile])
    site.do(mend)
    assert calendar.named(site.state, "paper").servers == "0-1"


def lent_site(servers, monkeypatch):
    """Every job was let in ahead of the maintenance, since it can begin again."""
    monkeypatch.setattr(loan_review, "LOANS_AN_ENTRY", 3)
    (site := Site(servers)).do(maintenance(2 * LOAN_S))
    return site, site.fill(replace(ENDLESS, restarts=1))


@pytest.mark.parametrize("servers", SIZES)
def test_loans_are_reviewed_a_few_in_each_entry_whoever_leads(servers, judged, monkeypatch):
    site, jobs = lent_site(servers, monkeypatch)
    judged()
    site.do(commands.Unreserve("tuesday"))
    assert judged() <= 4 * loan_review.LOANS_AN_ENTRY and site.refusal(paper()) == "retry_later"
    while judged() and site.state.ledger.loan_review:
        site.state, site.epoch = loaded(snapshot.encode(site.state)), site.epoch + 1
        site.wait(0.1)
    assert not any(site.state.jobs[job].latest.leaves_by_s for job in jobs)
    assert site.refusal(paper()) is None


def test_a_loan_that_awaits_its_review_is_not_ended_too_soon(monkeypatch):
    site, jobs = lent_site(SIZES[0], monkeypatch)
    site.wait(2 * LOAN_S - 10)
    site.do(commands.ChangeReservation("tuesday", ReservationChange(START_S + 3 * LOAN_S)))
    site.do(*(commands.MakeWay(job, 1) for job in jobs))
    assert {site.state.jobs[job].latest.leaves_by_s for job in jobs} == {START_S + 3 * LOAN_S}
    assert site.state.count("running") == len(jobs)
