"""An array takes the room of a hundred elements, and no way to more records passes the bound."""

from msgspec.structs import replace

from hocket.model.job_control import JobUpdate
from hocket.model.spec import JobSpec
from hocket.scheduler.core.jobs import admission, history
from hocket.scheduler.core.state import commands, elements
from hocket.scheduler.core.state.commands import Cancel, PutOnHold, Submit
from hocket.scheduler.core.state.history_marks import Link
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import OK, Driver
from tests.scheduler.core.test_arrays import counts, queued, sweep

ONE = JobSpec(("train",))


def fill(site: Driver, user: str) -> str:
    """Returns why no more is taken."""
    for key in range(10_000):
        if hasattr(answer := site.do(Submit(user, f"filler{key}", ONE)), "code"):
            return answer.message
    raise AssertionError


def test_an_array_takes_the_room_of_its_first_jobs(site, monkeypatch):
    monkeypatch.setattr(admission, "ACTIVE_BYTES", 150 * admission.JOB_BYTES)
    assert site.refusal(Submit("alice", "a", sweep("1-2000"))) == "too_large"
    monkeypatch.setattr(admission, "ACTIVE_BYTES", 250 * admission.JOB_BYTES)
    array = site.submit(sweep("1-10000"))
    assert site.refusal(Submit("alice", "a", sweep("1-400"))) == "retry_later"
    site.do(Cancel(array, "alice"))
    assert site.state.active_bytes == 0


def test_five_million_elements_wait_through_a_restore_with_no_records(site):
    spec = replace(sweep("0-9999"), hold=True)
    site.do(*(Submit(f"user{n}", "key", spec) for n in range(500)))
    site.do(commands.Restored(1_900_000_000))
    assert (site.state.count("held"), len(site.state.jobs)) == (5_000_000, 500)
    assert elements.shown(site.state, "500_9999").holds == ("restore",)


def test_a_full_queue_is_not_blamed_on_a_user_with_no_job(site, monkeypatch):
    monkeypatch.setattr(admission, "ACTIVE_BYTES", 40 * admission.JOB_BYTES)
    whys = [fill(site, f"user{n}") for n in range(8)]
    assert whys[0].startswith("user0 has as many") and whys[-1].startswith("other users' jobs fill")


def test_a_change_to_one_element_needs_room_but_its_cancellation_does_not(site, monkeypatch):
    monkeypatch.setattr(admission, "ACTIVE_BYTES", 230 * admission.JOB_BYTES)
    site.submit(sweep("0-9999"))
    fill(site, "alice")
    for command in (
        PutOnHold("1_5000", "alice"),
        commands.Update("1_5000", "alice", JobUpdate(priority=-1)),
        commands.SwitchTiming("1_5000", False),
    ):
        assert site.refusal(command) == "retry_later"
    assert site.refusal(Cancel("1_5000", "alice")) is None
    assert site.refusal(Submit("alice", "a", ONE)) == "retry_later"
    site.do(Cancel("2", "alice"), Cancel("3", "alice"))
    after = replace(ONE, dependency="afterok:" + ":".join(f"1_{n}" for n in range(6000, 6003)))
    assert site.refusal(Submit("alice", "a", after)) == "retry_later"


def test_in_a_full_queue_an_array_goes_on_with_a_hundred_at_a_time(site, monkeypatch):
    monkeypatch.setattr(admission, "ACTIVE_BYTES", 230 * admission.JOB_BYTES)
    site.submit(sweep("0-9999"))
    fill(site, "alice")
    site.place("1_0", 0)
    assert "1_100" not in queued(site)
    site.report(0, "1_0", OK)
    assert "1_100" in queued(site)


def test_an_array_waits_while_the_history_takes_no_finished_jobs(site, monkeypatch):
    monkeypatch.setattr(admission, "ACTIVE_BYTES", 230 * admission.JOB_BYTES)
    monkeypatch.setattr(admission, "MOST_JOB_BYTES", 240 * admission.JOB_BYTES)
    array = site.submit(sweep("0-9999"))
    for _ in range(5):
        site.do(*(Cancel(job, "alice") for job in queued(site)))
    assert not queued(site) and counts(site, array)["cancelled"] < 300
    site.do(commands.Stored(Link(history.last_serial(site.state), 0)))
    assert len(queued(site)) == 100


def test_a_cancelled_array_ends_once_the_machines_are_trusted_after_a_restore(site):
    site.keeps_revocations = False
    array = site.submit(replace(sweep("0-999"), hold=True))
    site.do(commands.Restored(1_900_000_000), Cancel(array, "alice"))
    for number, server in enumerate(site.state.servers):
        site.report(number, boot="again", replaces=server.incarnation)
    assert not site.state.unheard and counts(site, array) == {"held": 1000}
    site.do(commands.TrustMachines())
    assert site.state_of(array) == "cancelled"


@known_bug("room for all elements would keep millions of them from waiting")
def test_an_accepted_array_can_run_over_a_hundred_elements_in_a_full_queue(site, monkeypatch):
    monkeypatch.setattr(admission, "ACTIVE_BYTES", 230 * admission.JOB_BYTES)
    site.submit(sweep("0-9999"))
    fill(site, "alice")
    site.place("1_0", 0)
    with the_bug():
        assert "1_100" in queued(site)
