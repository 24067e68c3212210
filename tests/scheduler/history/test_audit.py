"""The audit log has each change of an operator once, in order, wherever it is kept."""

import sqlite3
from contextlib import closing

import pytest

from hocket.client import Refused
from hocket.model import api, routes
from hocket.model.audit import AuditQuery
from hocket.model.spec import JobSpec
from hocket.scheduler.api import audit as route
from hocket.scheduler.core.state import audit, commands, snapshot
from hocket.scheduler.history import disk, keeper
from hocket.site.identity import Identity
from tests.scheduler.core.driver import Driver
from tests.scheduler.history.test_answers import site  # noqa: F401
from tests.scheduler.invariants import loaded
from tests.scheduler.served import request
from tests.waiting import eventually

HELD = JobSpec(("train",), hold=True, workdir="/")


def audited(client, **query):
    page = client.call(routes.AUDIT, AuditQuery(**query))
    assert not page.is_cut
    return (
        audited(client, **query | {"before": page.before}) if page.before else []
    ) + page.changes[::-1]


def quota(number, call=None):
    return commands.Once("operator", call, commands.SetQuota("a", number), "ada", f"PUT {number}")


def test_it_has_what_operators_changed_and_nothing_else(site):  # noqa: F811
    admin, alice = site.client(), site.client("alice")
    theirs, own = alice.submit(HELD).job, admin.submit(HELD).job
    alice.call(routes.JOB_TIMING, api.Switch(False), job=theirs)
    http = site.http(Identity("operator", "admin"))
    for key in {}, {routes.KEY_HEADER: "k"}, {routes.KEY_HEADER: "k"}:
        assert request(http, "PUT", "/v1/quotas/vision", b'{"accelerators": 8}', **key)[0] == 200
    with pytest.raises(Refused):
        admin.call(routes.UNRESERVE, api.Input(), reservation="none")
    admin.call(routes.DRAIN, api.Reason("fan"), server=1)
    for job in own, theirs, theirs:
        admin.cancel(job)
    changes = audited(site.client(replica=2))
    assert [(it.by, it.request) for it in changes] == [
        *[("admin", 'PUT /v1/quotas/vision {"accelerators":8}')] * 2,
        ("admin", 'POST /v1/servers/1/drain {"reason":"fan"}'),
        ("admin", f"POST /v1/jobs/{theirs}/cancel"),
    ]
    assert "server1" in changes[2].answer
    assert audited(admin, since_s=changes[2].at_s, until_s=changes[3].at_s) == [changes[2]]
    assert not audited(admin, by="alice")
    with pytest.raises(Refused, match="only an operator"):
        audited(alice)


def test_a_flood_of_changes_leaves_the_state_at_once_and_outlives_the_replicas(site, monkeypatch):  # noqa: F811
    monkeypatch.setattr(audit, "CHANGES_A_READING", 3)
    monkeypatch.setattr(route, "READINGS_A_PAGE", 2)
    monkeypatch.setattr(keeper, "HISTORY_RECENT_S", 1e9)
    admin = site.client()
    for number in range(20):
        admin.call(routes.SET_QUOTA, api.Quota(number), tenant="vision")
    truth = site.store.truth
    eventually(lambda: len(truth.ledger.history.changes) < 3 and not truth.ledger.history.readings)
    wanted = [f'PUT /v1/quotas/vision {{"accelerators":{number}}}' for number in range(20)]
    site.__exit__()
    with site.again() as later:
        for replica in range(3):
            assert [it.request for it in audited(later.client(replica=replica))] == wanted


def test_a_flood_of_changes_leaves_usage_by_date_as_it_was(site, monkeypatch):  # noqa: F811
    """Its records have no usage, and must not pass for readings of none."""
    monkeypatch.setattr(audit, "CHANGES_A_READING", 3)
    admin, truth = site.client(), site.store.truth
    for number in range(7):
        admin.call(routes.SET_QUOTA, api.Quota(number), tenant="vision")
    eventually(lambda: truth.ledger.history.changed_in and not truth.ledger.history.readings)
    assert len(audited(admin)) == 7
    with closing(sqlite3.connect(next(site.data_folder(0).rglob(disk.FILE)))) as sql:
        assert sql.execute("SELECT serial FROM readings").fetchall() == [(1,)]


def test_a_snapshot_has_it_and_a_restore_is_noted():
    driver = Driver()
    driver.do(quota(1), commands.Restored(2_000_000_000))
    first, second = loaded(snapshot.encode(driver.state)).ledger.history.changes
    assert (first.by, first.request) == ("ada", "PUT 1") and "restored" in second.answer


def test_it_is_bounded_and_says_so_while_the_history_takes_nothing(monkeypatch):
    for name, most in {"CHANGES_A_READING": 2, "MOST_EARLY_READINGS": 3, "MOST_WAITING": 4}.items():
        monkeypatch.setattr(audit, name, most)
    driver = Driver()
    for number in range(30):
        driver.do(quota(number))
    marks = driver.state.ledger.history
    gap, *latest = marks.changes
    assert len(marks.readings) == 3 and "missing" in gap.answer
    assert [it.request for it in latest] == ["PUT 27", "PUT 28", "PUT 29"]


def test_two_tries_of_a_cancellation_that_are_under_way_at_once_leave_one_line():
    driver = Driver()
    cancel = commands.Cancel(driver.submit(HELD), "ada", None, (driver.submit(HELD),))
    once = commands.Once("operator", b"call", cancel, "ada", "POST /v1/jobs/1,2/cancel")
    driver.do(once, once)
    assert len(driver.state.ledger.history.changes) == 1
