"""However many borrowers an owner evicts, each entry tells only so many."""

import pytest

from hocket.scheduler.core.attempts import loans
from hocket.scheduler.core.state import commands
from tests.scheduler.core.lent_site import ENDED, GRACE_S, LentSite
from tests.scheduler.invariants import validate


@pytest.fixture(autouse=True)
def small_steps(monkeypatch):
    monkeypatch.setattr(loans, "EVICTIONS_AN_ENTRY", 4)


def test_no_entry_grows_with_the_owner():
    most = []
    for site in LentSite(20), LentSite(200):
        site.take_back()
        most.append(site.work_off(0.5))
        assert site.count("stopping") == len(site.borrowers)
    assert most[0] == most[1]


def test_a_successor_goes_on_where_the_snapshot_was():
    site = LentSite(20)
    owner = site.take_back()
    told = site.count("stopping")
    validate(site.state)
    site.fail_over()
    site.do()
    assert len(site.do().replaced) == 1 + site.count("stopping") - told > 1
    site.work_off(0.5)
    assert site.state.jobs[owner].claim.ready_s == site.now_s + GRACE_S


def test_an_outage_does_not_make_the_untold_overdue():
    site = LentSite(20)
    owner = site.take_back()
    site.now_s += 10 * loans.OVERDUE_S
    site.work_off(0.5)
    assert site.state.jobs[owner].claim and not site.count("running")


@pytest.mark.parametrize("how", ["cancelled", "drained"])
def test_no_more_are_evicted_for_an_owner_that_will_not_start(how):
    site = LentSite(20)
    owner = site.take_back()
    site.do(commands.Cancel(owner, "bob") if how == "cancelled" else commands.Drain(19, "repair"))
    told = site.count("stopping")
    site.work_off(0.5)
    assert site.count("stopping") == told < len(site.borrowers)


def test_no_more_are_evicted_after_a_restore():
    site = LentSite(20)
    site.take_back()
    told = site.count("stopping")
    site.fail_over()
    site.do(commands.Restored(2_000_000_000))
    site.work_off()
    assert site.count("stopping") == told


def test_a_borrower_that_has_yet_to_be_told_ends_no_claim():
    site = LentSite(20)
    owner = site.take_back()
    site.do(site.report(19, tasks=site.seen(19, exit=ENDED)[:1]))
    assert site.state.jobs[owner].claim


def test_a_small_owner_does_not_wait_for_a_wide_one():
    site = LentSite(200)
    site.take_back(range(190))
    small = site.take_back(range(190, 200))
    for _ in range(4):
        site.do()
    assert not site.state.jobs[small].claim.untold


def test_a_claims_progress_does_not_index_its_servers_again():
    site = LentSite(20)
    owner = site.take_back()
    site.work_off(0.5)
    indexed = site.state.claims_on[19]
    site.do(site.report(0, tasks=site.seen(0, exit=ENDED)))
    assert site.state.jobs[owner].claim.emptied == 1 and site.state.claims_on[19] is indexed
