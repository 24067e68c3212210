import pytest
from msgspec.structs import replace

from hocket.model.api import Acknowledgement
from hocket.model.job_control import JobUpdate
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.jobs.arrays import MOST_QUEUED
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import elements, snapshot
from hocket.scheduler.core.state.commands import (
    Cancel,
    PutOnHold,
    Release,
    Restored,
    Submit,
    Update,
)
from tests.scheduler.core.driver import OK, Driver, dated_key
from tests.scheduler.core.storing import store
from tests.scheduler.invariants import contents, loaded, validate

CRASH = Exit("exited", 3)


def sweep(array: str, restarts: int = 0) -> JobSpec:
    return JobSpec(("train",), 8, array=array, restarts=restarts)


def queued(site: Driver) -> list[str]:
    return list(site.state.by_state["queued"])


def counts(site: Driver, array: str) -> object:
    return elements.counts(site.state, site.state.jobs[array])


def test_a_large_array_makes_few_jobs_and_the_next_takes_the_arrays_place(site: Driver) -> None:
    array = site.submit(sweep("0-9999"))
    assert len(site.news()) == len(queued(site)) == MOST_QUEUED
    assert (counts(site, array), site.state_of(f"{array}_9999")) == ({"queued": 10_000}, "queued")
    submitted_s = site.state.ledger.uptime_s
    site.wait(50)
    site.place(f"{array}_0", 0)
    [fact] = (view for view in site.news() if view.waiting)
    assert (fact.request.name, fact.request.submit_s) == (f"{array}_{MOST_QUEUED}", submitted_s)


def test_the_limit_holds_through_a_restart_and_who_waited_for_it_has_no_age(site: Driver) -> None:
    site.submit(sweep("1-7:3%1", restarts=1))
    site.place("1_1", 0)
    site.report(0, "1_1", CRASH)
    assert queued(site) == ["1_1"]
    site.wait(50)
    site.place("1_1", 1)
    assert not queued(site) and "only 1 at once" in elements.shown(site.state, "1_4").reason
    site.report(1, "1_1", OK, attempt=2)
    assert queued(site) == ["1_4"]
    assert site.state.jobs["1_4"].request.submit_s == site.state.ledger.uptime_s


@pytest.mark.parametrize(("end", "state", "code"), [(OK, "succeeded", 0), (CRASH, "failed", 3)])
def test_an_array_ends_with_its_last_element(
    site: Driver, end: Exit, state: str, code: int
) -> None:
    array = site.submit(sweep("0-1"))
    for index, its_end in enumerate([end, OK]):
        assert not site.state.jobs[array].is_finished
        site.place(f"{array}_{index}", 0)
        site.report(0, f"{array}_{index}", its_end)
    assert (site.state_of(array), site.state.jobs[array].exit_code) == (state, code)


def test_a_cancelled_array_starts_nothing_more(site: Driver) -> None:
    array = site.submit(sweep("0-999"))
    site.place("1_0", 0)
    site.do(Cancel(array, "alice"))
    site.place("1_1", 1)
    assert counts(site, array) == {"stopping": 1, "cancelled": 999}
    assert elements.shown(site.state, "1_999").reason == "alice cancelled it"
    site.report(0, "1_0", OK)
    assert site.state_of(array) == "cancelled"


def test_a_cancellation_may_take_one_element_or_only_those_that_wait(site: Driver) -> None:
    array = site.submit(sweep("0-999%2"))
    site.do(Cancel("1_500", "alice"), PutOnHold("1_600", "alice"))
    assert site.refusal(Cancel("1_1000", "alice")) == "not_found"
    site.place("1_0", 0)
    site.do(Cancel("1_0", "alice", "pending"), Cancel(array, "alice", "queued"))
    assert counts(site, array) == {"held": 1, "starting": 1, "cancelled": 998}
    site.do(Cancel(array, "alice", "pending"))
    site.report(0, "1_0", OK)
    assert site.state.jobs[array].reason == "999 of its 1,000 elements were cancelled"


def test_a_held_array_starts_nothing_not_even_a_restart(site: Driver) -> None:
    array = site.submit(sweep("0-4%2", restarts=1))
    site.place("1_0", 0)
    site.do(PutOnHold(array, "alice"))
    site.report(0, "1_0", CRASH)
    site.wait(50)
    assert counts(site, array) == {"held": 5}
    assert site.refusal(Release("1_3", "alice")) == "conflict"
    site.do(Release(array, "alice"))
    assert queued(site) == ["1_0", "1_1"]
    assert site.state.jobs["1_1"].request.submit_s == site.state.ledger.uptime_s


def test_a_held_element_gives_way_and_waits_for_the_limit_again(site: Driver) -> None:
    site.submit(sweep("0-2%1"))
    site.do(PutOnHold("1_0", "alice"))
    site.do(Release("1_0", "alice"))
    assert queued(site) == ["1_1"]
    site.do(Cancel("1_1", "alice"))
    assert queued(site) == ["1_0"]


def test_a_user_who_keeps_changing_arrays_is_slowed_down_but_may_cancel(site: Driver) -> None:
    array = site.submit(sweep("0-999"))
    answers = [site.refusal(ask(array, "alice")) for _ in range(25) for ask in (PutOnHold, Release)]
    assert "retry_later" in answers and not any(answers[:20])
    assert site.refusal(Cancel(array, "alice", "held")) == "retry_later"
    site.submit(sweep("0-9"), user="bob")
    assert site.refusal(Cancel(array, "alice")) is None


def test_the_key_outlives_the_elements(site: Driver) -> None:
    key = dated_key(site.now_s)
    array = site.submit(sweep("0-1"), key)
    site.do(Cancel("1_0", "alice"))
    store(site)
    assert site.refusal(Cancel("1_0", "alice")) == "not_found"
    assert site.do(Submit("alice", key, sweep("0-1"))) == Acknowledgement(array, duplicate=True)
    site.do(Cancel(array, "alice"))
    store(site)
    assert not site.state.jobs and site.refusal(Submit("alice", key, sweep("0-1"))) == "key_expired"


def test_a_snapshot_goes_on_as_the_original_does(site: Driver) -> None:
    site.submit(sweep("0-999%3"))
    site.submit(replace(sweep("0-9"), dependency="afterok:1_700"))
    site.place("1_1", 0)
    site.do(PutOnHold("1_0", "alice"), Release("1_0", "alice"), Cancel("1_2", "alice"))
    original, copy = site.state, loaded(snapshot.encode(site.state))
    validate(copy)
    for state in original, copy:
        site.state = state
        site.report(0, "1_1", OK)
        site.do(Cancel("1_700", "alice"))
        assert queued(site) and site.state_of("2_9") == "cancelled"
    assert contents(original) == contents(copy)


def test_after_a_restore_each_element_is_held_since_any_may_have_run(site: Driver) -> None:
    array = site.submit(sweep("0-299%2"))
    site.do(Restored(int(site.now_s)))
    assert counts(site, array) == {"held": 300}
    assert site.refusal(Release(array, "admin")) == "conflict"
    for server in range(4):
        known = site.state.servers[server].incarnation
        site.report(server, "1_250" if server == 0 else None, boot="new", replaces=known)
    assert site.refusal(Release("1_7", "alice", by_user=True)) == "forbidden"
    assert site.refusal(Release(array, "admin")) == "conflict" and not queued(site)
    assert desired(site.state, 0).spared == ("1_250",)
    site.do(Cancel(array, "alice"))
    assert not desired(site.state, 0).spared and not site.state.jobs[array].is_finished
    site.report(0, boot="new")
    assert site.state_of(array) == "cancelled"


@pytest.mark.parametrize("limit", ["", "%1"])
def test_an_element_that_is_given_a_higher_priority_goes_first(site: Driver, limit: str) -> None:
    site.submit(sweep(f"0-999{limit}"))
    site.do(Update("1_900", "admin", JobUpdate(priority=5)))
    if limit:
        site.do(Cancel("1_0", "alice"))
    assert "1_900" in queued(site)


def test_an_element_that_failed_while_its_array_was_held_avoids_that_server_only_for_a_while(
    site: Driver,
) -> None:
    array = site.submit(sweep("0-1", restarts=1))
    site.place("1_0", 0)
    site.do(PutOnHold(array, "alice"))
    site.report(0, "1_0", CRASH)
    site.do(Release(array, "alice"))
    site.wait(3600)
    assert site.state.jobs["1_0"].backoff.avoid == ()
