"""Ends in bulk free their slots at once, and are booked later with the same result."""

import pytest
from msgspec.structs import replace

from hocket.model.messages import Exit
from hocket.model.plan import Placement
from hocket.model.spec import JobSpec
from hocket.scheduler.core import backlog
from hocket.scheduler.core.attempts import departures
from hocket.scheduler.core.state import commands
from hocket.scheduler.planning import views
from tests.scheduler.core.lent_site import BORROWER, ENDED, GRACE_S, LENT_S, WHOLE, LentSite
from tests.scheduler.invariants import validate

SAVER = replace(BORROWER, stoppable=True, checkpoint="/run")
SAVED = Exit("exited", 0, save="in_time", checkpoint_changed=True)
RAN_S = LENT_S + GRACE_S


@pytest.fixture(autouse=True)
def small_bounds(monkeypatch):
    monkeypatch.setattr(departures, "WIDE_START", 8)
    monkeypatch.setattr(departures, "BOOKED_AT_ONCE", 3)
    monkeypatch.setattr(departures, "BOOKED_AN_ENTRY", 4)


def evicted(servers=8, spec=BORROWER):
    """A site whose borrowers have had their grace, and its owner."""
    owner = (site := LentSite(servers, spec)).take_back()
    site.work_off()
    site.now_s += GRACE_S
    return site, owner


def leave(site, servers=None, end=ENDED):
    return site.do(site.progress(servers or site.servers, exit=end, ran_s=RAN_S))


def wait_out(site):
    site.now_s += departures.WAIT_S
    site.do()
    site.work_off()
    assert not site.state.ledger.departures


def books(site):
    """All that the borrowers' ends leave behind, but for the dates of the booking itself."""
    jobs = map(site.state.jobs.__getitem__, site.borrowers)
    told = [(it.state, it.totals, it.latest, it.stops, it.ran_s, it.limit_used_s) for it in jobs]
    ended = (site.state.jobs[it] for it in site.borrowers if not site.state.jobs[it].is_placed)
    for_the_planner = [views.end_of(job, site.now_s) for job in ended]
    return told, site.state.ledger.accounts["alice"].spent, for_the_planner


@pytest.mark.parametrize("servers", [8, 80])
def test_the_owner_is_placed_before_any_end_is_booked(servers):
    site, owner = evicted(servers)
    assert list(leave(site).replaced) == [owner]
    assert site.state.jobs[owner].state == "starting" and not backlog.is_due(site.state)
    validate(site.state)


def test_a_departure_makes_no_new_orders_until_it_is_booked():
    site, _ = evicted()
    assert not leave(site, [3]).servers
    site.now_s += departures.WAIT_S
    assert site.do().servers == {3}


def test_booking_begins_once_the_owner_runs_and_is_bounded():
    most = []
    for servers in 8, 80:
        site, _ = evicted(servers)
        leave(site)
        site.do(site.progress(site.servers))
        site.do(site.progress(site.servers, ran_s=0.0))
        most.append(site.work_off())
        assert site.count("queued") == len(site.borrowers)
    assert most[0] == most[1]


def test_upkeep_makes_way_for_an_owner_but_not_for_one_that_is_stuck():
    site, _ = evicted()
    assert not backlog.serves_a_wide_start(site.state)
    leave(site)
    assert backlog.serves_a_wide_start(site.state)
    site.now_s += departures.WAIT_S
    site.do()
    assert site.state.ledger.departures and not backlog.serves_a_wide_start(site.state)


def test_ends_that_nobody_awaits_are_bounded_too():
    most = []
    for site in LentSite(8), LentSite(80):
        site.do(*(commands.Cancel(job, "alice") for job in site.borrowers))
        leave(site)
        most.append(site.work_off())
        assert site.count("cancelled") == len(site.borrowers)
    assert most[0] == most[1]


def silence(site):
    site.do(commands.Detached(0, (2,)))


def fence(site):
    silence(site)
    server = site.state.servers[2]
    site.do(commands.Fence(2, server.incarnation, "off", server.silent_since_s))


def restart_an_agent(site):
    """It lists its ends until it is told that the log has them."""
    listed = site.listed if site.state.servers[2].departed else ()
    site.do(site.report(2, "next", "boot", tasks=listed))
    assert site.state.servers[2].usable


def restore(site):
    site.epoch += 1
    site.do(commands.Restored(2_000_000_000))
    assert not site.state.ledger.departures


@pytest.mark.parametrize("spec, end", [(BORROWER, ENDED), (SAVER, SAVED)])
@pytest.mark.parametrize(
    "meanwhile", [LentSite.do, LentSite.fail_over, silence, fence, restart_an_agent, restore]
)
def test_a_late_booking_is_the_same_as_a_prompt_one(monkeypatch, spec, end, meanwhile):
    def play():
        site, _ = evicted(spec=spec)
        site.listed = site.seen(2, exit=end, ran_s=RAN_S)
        leave(site, range(4), end)
        were_kept = bool(site.state.ledger.departures)
        site.now_s += 1
        meanwhile(site)
        wait_out(site)
        return were_kept, books(site)

    were_kept, late = play()
    monkeypatch.setattr(departures, "take", lambda state, reports, *_: reports)
    assert were_kept and play() == (False, late)


def test_the_planner_does_not_take_the_wait_for_a_part_of_the_save():
    site, _ = evicted(spec=SAVER)
    leave(site, end=SAVED)
    wait_out(site)
    ended = views.end_of(site.state.jobs[site.borrowers[0]], site.now_s)
    assert (ended.how, ended.at_s - ended.stopping_s) == ("saved", GRACE_S)


def test_a_job_that_is_cancelled_before_its_end_is_booked_is_charged_and_ends():
    site, _ = evicted()
    leave(site, [0])
    site.do(commands.Cancel(job := site.borrowers[0], "alice"))
    wait_out(site)
    assert site.state.jobs[job].state == "cancelled"
    assert site.state.jobs[job].totals.accelerator_s == 4 * RAN_S


def test_an_end_that_is_told_twice_counts_once():
    site, _ = evicted()
    site.do(told := site.progress([0], exit=ENDED, ran_s=RAN_S), told)
    wait_out(site)
    assert site.state.ledger.accounts["alice"].spent["default"].evictions == 2


def test_an_end_for_which_a_saving_peer_waits_is_booked_at_once(monkeypatch):
    monkeypatch.setattr(departures, "BOOKED_AT_ONCE", 0)
    site = LentSite(8)
    site.do(*(commands.Cancel(job, "alice") for job in site.borrowers))
    leave(site)
    site.work_off()
    gang = site.submit(JobSpec(("train",), 16, borrow=True, stoppable=True, checkpoint="/run"))
    site.do(site.start(gang, Placement((0, 1), WHOLE)))
    site.do(site.progress([0, 1], ran_s=0.0))
    site.take_back()
    leave(site, [0], SAVED)
    assert site.state.jobs[gang].latest.rows.gone == 1
