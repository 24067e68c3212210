"""Many jobs are cancelled by few commands, in entries of a bounded size, with true answers."""

import json
from itertools import count
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from hocket.client.several import cancel_each, candidates
from hocket.model import routes
from hocket.model.api import JobQuery
from hocket.model.audit import AuditQuery
from hocket.model.job_control import CandidateQuery
from hocket.model.spec import JobSpec
from hocket.scheduler.api import cancelling, job_lists
from hocket.scheduler.api import candidates as route
from hocket.scheduler.core import machine
from hocket.scheduler.core.jobs import agenda, arrays, pacing
from hocket.scheduler.core.state import commands
from hocket.scheduler.history import summaries
from hocket.site.identity import Identity
from tests.scheduler.api.test_api import request
from tests.scheduler.served import Served
from tests.waiting import eventually

HELD = JobSpec(("train",), hold=True)


@pytest.fixture
def small(monkeypatch):
    monkeypatch.setattr(cancelling, "JOBS_A_COMMAND", 4)
    monkeypatch.setattr(cancelling, "RECORDS_A_WAVE", 8)
    monkeypatch.setattr(job_lists, "ITEMS_A_SLICE", 3)
    monkeypatch.setattr(route, "JOBS_A_PAGE", 6)


@pytest.fixture
def applied():
    """By an entry's position, the jobs of each of its cancellations."""
    seen, real = {}, machine.HANDLERS[commands.Cancel]

    def cancel(state, command):
        seen.setdefault(state.ledger.position, {})[command.job] = [command.job, *command.parts]
        return real(state, command)

    with patch.dict(machine.HANDLERS, {commands.Cancel: cancel}):
        yield seen


def ask(served: Served, jobs: list[str], key: str, **more) -> dict:
    body, http = (
        json.dumps({"jobs": jobs, **more}).encode(),
        served.http(Identity("operator", "admin")),
    )
    return json.loads(request(http, "POST", "/v1/cancel", body, **{routes.KEY_HEADER: key})[1])


def audited_jobs(served: Served) -> list[str]:
    changes = served.client("admin").call(routes.AUDIT, AuditQuery()).changes[::-1]
    return [job for it in changes for job in it.request.split("/")[3].split(",")]


def test_they_go_in_order_by_few_commands_in_small_entries(served, small, applied):
    alice, admin = served.client("alice"), served.client("admin")
    jobs = [alice.submit(HELD).job for _ in range(40)][::-1]
    with patch.object(summaries, "bare", side_effect=AssertionError):
        listed = [it.job for it in candidates(admin, CandidateQuery(tenant="default"))]
        assert list(cancel_each(admin, listed, "pending", brief=True)) == jobs
    runs = [run for _, own in sorted(applied.items()) for run in own.values()]
    assert runs == [jobs[first : first + 4] for first in range(0, 40, 4)]
    assert max(map(len, applied.values())) <= 2
    assert audited_jobs(served) == jobs


def test_an_array_weighs_as_much_as_its_records(served, small, applied):
    alice = served.client("alice")
    wide = JobSpec(("train",), 32, array="0-9")  # of which one runs, at most
    arrays = [alice.submit(wide).job for _ in range(3)]
    list(cancel_each(alice, arrays))
    assert list(map(len, applied.values())) == [1, 1, 1]


def test_a_retry_goes_on_where_an_outage_ended_the_first_try(served, small):
    alice, real, calls = served.client("alice"), cancelling._write_cancellation, []
    jobs = [alice.submit(HELD).job for _ in range(24)]

    async def until_the_leader_dies(*arguments):
        calls.append(arguments)
        if len(calls) > 3:
            raise commands.Refused("unavailable", "no way to the log")
        await real(*arguments)

    with patch.object(cancelling, "_write_cancellation", until_the_leader_dies):
        assert ask(served, jobs, "key", brief=True)["code"] == "unknown"
    assert [job for job in jobs if alice.status(job).cancelled] == jobs[:12]
    assert ask(served, jobs, "key", brief=True)["ended"] == jobs == audited_jobs(served)


def test_a_late_try_spares_what_the_first_spared(served, small):
    alice = served.client("alice")
    jobs = [alice.submit(HELD).job for _ in range(6)]
    alice.release(spared := jobs[2])
    first = ask(served, jobs, "key", state="held", brief=True)
    assert [*first["jobs"]] == [spared] and len(first["ended"]) == 5
    alice.hold(spared)
    assert ask(served, jobs, "key", state="held", brief=True)["jobs"][spared]["state"] == "held"


def test_a_slow_request_by_state_for_a_backups_jobs_is_answered_in_parts(
    served, small, monkeypatch
):
    alice = served.client("alice")
    jobs = [alice.submit(HELD).job for _ in range(10)]
    monkeypatch.setattr(cancelling, "_is_from_a_backup", lambda *_: True)
    monkeypatch.setattr(
        cancelling, "timeouts", SimpleNamespace(now_s=count().__next__, REQUEST_S=0)
    )
    assert ask(served, jobs, "key", state="held", brief=True)["unreached"] == jobs[8:]
    assert all(it.cancelled for it in cancel_each(alice, jobs, "held"))


def test_a_user_has_no_others_jobs_listed_or_cancelled_with_their_own(served, small):
    alice, bob = served.client("alice"), served.client("bob")
    jobs = [(alice, bob)[number % 2].submit(HELD).job for number in range(6)]
    assert [it.job for it in candidates(bob, CandidateQuery(tenant="default"))] == jobs[::-2]
    asked = json.dumps({"jobs": jobs, "brief": True}).encode()
    answer = request(served.http(Identity("user", "bob")), "POST", "/v1/cancel", asked)[1]
    assert json.loads(answer) == {"jobs": {}, "ended": jobs[1::2], "unreached": []}
    assert not any(alice.status(job).cancelled for job in jobs[::2])


def test_an_array_is_not_confirmed_until_each_running_element_is_cancelled(served, monkeypatch):
    alice = served.client("alice")
    agents = [served.agent(number) for number in range(2)]  # noqa: F841
    array = alice.submit(JobSpec(("train",), 1, array="0-15")).job
    eventually(lambda: alice.status(f"{array}_15").state == "starting")
    monkeypatch.setattr(arrays, "STOPPED_A_STEP", 1)
    monkeypatch.setattr(agenda, "STEPS_AN_ENTRY", 0)
    real, counts = cancelling._await_elements, []

    def cancelled(state) -> int:
        return sum(state.jobs[f"{array}_{index}"].cancelled for index in range(16))

    async def once_the_agenda_works(replica, job):
        counts.append(cancelled(replica.state))
        monkeypatch.setattr(agenda, "STEPS_AN_ENTRY", 10)
        has_waited = await real(replica, job)
        counts.append(cancelled(replica.state))
        return has_waited

    with patch.object(cancelling, "_await_elements", once_the_agenda_works):
        assert alice.cancel(array).cancelled
    assert (counts[0], counts[-1]) == (0, 16)


def test_a_tenants_jobs_are_found_with_no_look_at_those_of_other_tenants_users(served):
    alice, bob, admin = served.client("alice"), served.client("bob"), served.client("admin")
    own = bob.submit(JobSpec(("train",), hold=True, tenant="vision")).job
    for _ in range(5):
        alice.submit(HELD)
    with patch.object(job_lists, "matches", wraps=job_lists.matches) as matches:
        assert [it.job for it in admin.jobs(JobQuery("pending", tenant="vision")).jobs] == [own]
    assert matches.call_count == 1


def test_no_job_is_cancelled_before_an_array_that_the_pace_has_put_off(served):
    alice, real, tries = served.client("alice"), pacing.check, {}
    first = alice.submit(HELD).job
    follower = alice.submit(JobSpec(("train",), array="0-1", dependency=f"afterany:{first}")).job

    def check(state, *arguments):
        tries[state.ledger.position] = state.jobs[first].cancelled
        if sorted(tries).index(state.ledger.position) < 2:
            raise commands.Refused("retry_later", "alice has just changed very many jobs")
        real(state, *arguments)

    with patch.object(pacing, "check", check):
        list(cancel_each(alice, [follower, first], "pending"))
    assert list(tries.values()) == [False] * 3
    assert [alice.status(job).state for job in (first, follower)] == ["cancelled"] * 2


def test_a_sets_parts_end_together_behind_an_array_that_the_pace_has_put_off(served, applied):
    alice, real, tries = served.client("alice"), pacing.check, set()
    array = alice.submit(JobSpec(("train",), array="0-1", hold=True)).job
    first = alice.submit_set([HELD, JobSpec(("train",))]).job
    others = [alice.submit(HELD).job for _ in range(3)]

    def check(state, *arguments):
        tries.add(state.ledger.position)
        if state.ledger.position == min(tries):
            raise commands.Refused("retry_later", "alice has just changed very many jobs")
        real(state, *arguments)

    with patch.object(pacing, "check", check):
        answers = list(cancel_each(alice, [array, f"{first}+0", f"{first}+1", *others], "pending"))
    assert [it.state for it in answers] == ["cancelled"] * 6
    runs = [run for _, own in sorted(applied.items()) for run in own.values()]
    assert runs == [[array], [array], [first, str(int(first) + 1)], others]


@pytest.mark.parametrize("limit", [1, 100])
def test_a_filter_of_release_0_4_gets_a_name_for_the_first_part_alone(served, limit):
    """That client cancels each `job` that it is given, and is the only one to say `forgotten`."""
    alice = served.client("alice")
    older = alice.submit(JobSpec(("train",), hold=True, name="probe")).job
    parts = [JobSpec(("train",), hold=True, name="probe"), JobSpec(("train",), name="trainer")]
    first = alice.submit_set(parts).job
    for forgotten, name in (True, f"{first}+0"), (False, first):
        query = JobQuery("active", name="probe", limit=limit, forgotten=forgotten)
        assert [it.job for it in alice.all_jobs(query)] == [name, older]
