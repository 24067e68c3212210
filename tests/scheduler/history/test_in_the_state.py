"""The state machine's side of the history, and what it stores only once."""

import asyncio
import zlib
from random import Random
from types import SimpleNamespace

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from hocket.model.api import Period
from hocket.model.batch import Batch
from hocket.model.spec import JobSpec
from hocket.scheduler.api import cluster_views
from hocket.scheduler.api.indexes.totals import Totals
from hocket.scheduler.core.jobs import admission, history
from hocket.scheduler.core.state import elements, snapshot
from hocket.scheduler.core.state.commands import (
    Cancel,
    Recalled,
    Refused,
    Restored,
    SetMembers,
    Stored,
    Submit,
)
from hocket.scheduler.core.state.history_marks import KeyDates, Link
from hocket.scheduler.history import recall, records, usage
from hocket.scheduler.history.queries import Queries
from hocket.scheduler.history.records import Span
from tests.scheduler.core.driver import OK, START_S, Driver, dated_key
from tests.scheduler.core.storing import store
from tests.scheduler.core.test_digest import digest
from tests.scheduler.invariants import loaded
from tests.scheduler.simulation.disks import Platter

SPEC = JobSpec(("train",), 8)
SCRIPT = JobSpec(("job.sh",), batch=Batch("echo long\n" * 1000), login_env={"TOKEN": "secret" * 99})
HOUR_S = 3600.0


def test_an_old_key_is_taken_only_if_the_history_is_known_to_lack_it():
    site, key = Driver(), dated_key(START_S - 1)
    site.do(Cancel(site.submit(SPEC, dated_key(START_S)), "alice"))
    store(site)
    head = site.state.ledger.history.head.link.serial
    assert site.refusal(Submit("alice", key, SPEC, recalled=Recalled(head - 1))) == "key_expired"
    assert site.refusal(Submit("alice", key, SPEC, recalled=Recalled(head))) is None
    site.wait(history.KEPT_S - 1)
    assert site.state.count("cancelled") == 1
    site.wait(1)
    assert site.state.count("cancelled") == 0
    again = Submit("alice", dated_key(START_S), SPEC, recalled=Recalled(head))
    assert site.refusal(again) == "key_expired"


def test_a_stored_key_is_looked_up_though_its_user_has_left_the_tenant():
    site, key = Driver(), dated_key(START_S)
    site.do(Cancel(site.submit(SPEC, key), "alice"), SetMembers("default", ("bob",)))
    store(site)
    assert site.refusal(Submit("alice", key, SPEC)) == "key_expired"  # so the history is asked


def test_a_clock_that_was_years_ahead_erases_nothing_and_refuses_no_new_key():
    site, years_s, recalled = Driver(), 10 * history.KEPT_S, Recalled()
    keys = [dated_key(START_S + by_s) for by_s in (0, years_s, 1)]
    for key, jump_s in zip(keys, (0, years_s, -years_s), strict=True):
        site.clock_error_s += jump_s
        site.do(Cancel(site.do(Submit("alice", key, SPEC, recalled=recalled)).job, "alice"))
        store(site)
        recalled = Recalled(site.state.ledger.history.head.link.serial)
    assert site.state.count("cancelled") == 3
    site.wait(history.KEPT_S)
    codes = [
        site.refusal(Submit("alice", key, SPEC, recalled=recalled))
        for key in (*keys, dated_key(site.now_s))
    ]
    assert codes == ["key_expired"] * 3 + [None]


def test_a_few_periods_cover_every_date():
    random, dates_s, keys = Random(0), [], KeyDates()
    for _ in range(100):
        dates_s += (more := [random.uniform(0, history.KEPT_S) for _ in range(3)])
        keys = keys.including(more)
        assert all(map(keys.covers, dates_s)) and len(keys.periods) <= 4


def test_a_script_is_stored_once_and_an_array_pays_for_it_once():
    site = Driver()
    jobs = [site.submit(replace(SCRIPT, name=f"try{number}")) for number in range(20)]
    before = site.state.active_bytes
    assert before < 20 * 1500 + 12_000
    jobs.append(site.submit(replace(SCRIPT, array="0-999", env={"A": "b" * 500})))
    assert site.state.active_bytes - before < 1001 * admission.JOB_BYTES + 4000
    chunks = list(snapshot.encode(site.state))
    assert b"".join(chunks).count(SCRIPT.batch.script.encode()) == 1
    assert digest(copy := loaded(chunks)) == digest(site.state)
    for job in "1", "21_0":
        assert elements.spec_to_run(copy, copy.jobs[job]).batch == SCRIPT.batch
    site.do(*(Cancel(job, "alice") for job in jobs))
    site.do()
    for _, one in history.unstored(site.state):
        assert b"secret" not in zlib.decompress(records.after(Link(), one).sealed)
    store(site)
    assert not (site.state.scripts.texts or site.state.finished_bytes or site.state.active_bytes)


def test_the_log_carries_what_is_shared_only_if_the_state_lacks_it():
    site, sent_bytes, meanwhile = Driver(), [], []
    keeper = SimpleNamespace(state=site.state, users_over_quota=list, check_room=lambda user: None)

    async def write(command):
        while meanwhile:
            site.do(Cancel(meanwhile.pop(), "alice"))
        sent_bytes.append(len(msgpack.encode(command)))
        if (result := site.do(command)) == admission.LACKS_SHARED:
            raise Refused(result.code, result.message)
        return result

    def submit(key):
        return asyncio.run(recall.submit(keeper, write, Submit("alice", key, SCRIPT))).job

    meanwhile += [submit("a"), submit("b")]
    job = site.state.jobs[submit("c")]
    assert [size_bytes > 500 for size_bytes in sent_bytes] == [True, False, False, True]
    assert elements.spec_to_run(site.state, job) == SCRIPT
    assert submit("c") == job.id


def store_in(database, site):
    link = site.state.ledger.history.head.link
    for _, one in history.unstored(site.state):
        database.put([record := records.after(link, one)], {})
        link = record.envelope.link
    site.do(Stored(link))


@pytest.mark.parametrize("stored", [False, True])
def test_usage_is_of_the_period_in_which_it_ran(stored):
    site, database = Driver(), Platter().database
    job = site.run(SPEC, 0)
    for hour in range(1, 11):
        site.wait(HOUR_S)
        if hour == 6:
            site.report(0, job, OK)
    if stored:
        store_in(database, site)

    async def ask(_, question):
        return question(Queries(database, Span.of(site.state.ledger.history)))

    def hours(*period):
        keeper = SimpleNamespace(state=site.state, ask=ask)
        so_far = {("default", "alice"): site.state.ledger.accounts["alice"].spent["default"]}
        dates = (None if hour is None else START_S + hour * HOUR_S for hour in period)
        [spent] = asyncio.run(usage.in_period(keeper, so_far, *dates)).values()
        return round(spent.accelerator_s / HOUR_S, 6)

    periods = (None, None), (-50, 50), (2, 5), (None, 1.5), (5.5, None), (7, 9), (-9, -5), (20, 30)
    assert [hours(*period) for period in periods] == [48, 48, 24, 12, 4, 0, 0, 0]


def test_usage_from_before_the_oldest_reading_is_given_no_date():
    site = Driver()
    site.run(SPEC, 0)
    for _ in range(3):
        site.wait(HOUR_S)
    marks = site.state.ledger.history
    kept = dict(list(marks.readings.items())[1:])  # as after an upgrade, or a year
    site.state.ledger.history = replace(marks, readings=kept)
    so_far = {("default", "alice"): site.state.ledger.accounts["alice"].spent["default"]}
    with pytest.raises(Refused, match="known by date only from"):
        asyncio.run(usage.in_period(SimpleNamespace(state=site.state), so_far, None, 0.0))


def hours_until(site, database, hour):
    async def ask(_, question):
        return question(Queries(database, Span.of(site.state.ledger.history)))

    replica = SimpleNamespace(state=site.state, ask=ask, listeners=[])
    replica.history, replica.telemetry = replica, SimpleNamespace(loss=lambda job: 0.0)
    period = Period(until_s=START_S + hour * HOUR_S)
    return (
        asyncio.run(cluster_views.usage(replica, Totals(replica), None, period))
        .rows[0]
        .accelerator_hours
    )


@pytest.mark.parametrize("stored", [False, True])
@pytest.mark.parametrize("wrong_for_s", [3, 600, 2 * HOUR_S])
@pytest.mark.parametrize("error_hours", [-1000, -4.2, 4.2, 1000])
def test_a_clock_that_was_wrong_for_a_while_moves_no_usage(error_hours, wrong_for_s, stored):
    site, database = Driver(), Platter().database
    site.run(SPEC, 0)
    for hours, for_s in (0, 6 * HOUR_S), (error_hours, wrong_for_s), (0, 8 * HOUR_S):
        site.clock_error_s = hours * HOUR_S
        for _ in range(24):
            site.wait(for_s / 24)
    if stored:
        store_in(database, site)
    hours = [each / 4 for each in range(-4, 56)]
    found = [hours_until(site, database, hour) for hour in hours]
    assert found == pytest.approx([max(0, 8 * hour) for hour in hours])


def test_what_ran_in_an_outage_is_of_that_time():
    site = Driver()
    job = site.run(SPEC, 0)
    site.wait(HOUR_S)
    site.clock_error_s = 4 * HOUR_S  # the uptime leaves the outage out
    site.wait(2)
    site.say(0, job, ran_s=5 * 3600 + 2)
    for _ in range(12):
        site.wait(600)
    assert [hours_until(site, None, hour) for hour in (3, 5, 6)] == pytest.approx([24, 40, 48])


def test_a_backup_of_the_day_of_a_restore_is_known_for_this_history_s():
    site, database = Driver(), Platter().database
    site.do(Restored(int(site.now_s)))
    for _ in range(3):
        backed_up = site.state.ledger.history.head.link
        site.do(Cancel(site.submit(SPEC), "alice"))
        store_in(database, site)
    marks = site.state.ledger.history
    known = [mark.link for mark in marks.days]
    assert database.rest_before(marks.head.link.serial, known, marks.forks) == backed_up
    assert len(known) == 2


@pytest.mark.parametrize("is_its_own", [False, True])
def test_a_site_that_has_lost_all_its_records_knows_a_backup_of_its_first_day(is_its_own):
    site, other = Driver(), Driver()
    other.wait(HOUR_S)
    own, foreign = Platter().database, Platter().database
    for each, database, user in [(site, own, "alice"), (other, foreign, "mallory")] * 2:
        each.do(Cancel(each.submit(SPEC, user=user), user))
        store_in(database, each)
    backed_up = site.state.ledger.history.head.link
    for _ in range(5):
        site.do(Cancel(site.submit(SPEC), "alice"))
        store(site)
    marks = site.state.ledger.history
    known, given = [mark.link for mark in marks.days], own if is_its_own else foreign
    rest = given.rest_before(marks.head.link.serial, known, marks.forks)
    assert rest == (backed_up if is_its_own else Link())


def test_records_that_were_in_the_restored_state_confirm_no_forgotten_ones():
    forgotten, site, database = Driver(), Driver(), Platter().database
    for each in forgotten, site:
        each.do(Cancel(each.submit(SPEC, "both"), "alice"))
    site.do(Restored(int(site.now_s)))
    store_in(Platter().database, site)
    common = site.state.ledger.history.head.link
    for each in forgotten, site, site:
        each.do(Cancel(each.submit(SPEC), "alice"))
    store_in(database, forgotten)
    store(site)
    marks = site.state.ledger.history
    known = [mark.link for mark in marks.days]
    assert database.rest_before(marks.head.link.serial, known, marks.forks) == common
