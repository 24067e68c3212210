import pytest

from hocket.model.api import Acknowledgement
from hocket.model.mesh import Dimension
from hocket.model.spec import JobSpec
from hocket.scheduler.core.jobs import admission
from hocket.scheduler.core.state.commands import (
    Cancel,
    Command,
    RemoveServer,
    SetMembers,
    SetPriorityLimit,
    SetQuota,
    Submit,
)
from tests.scheduler.core.driver import START_S, Driver, dated_key
from tests.scheduler.core.storing import store

SPEC = JobSpec(("train",))


def test_a_key_makes_one_job(site: Driver) -> None:
    job = site.submit(SPEC, "key")
    assert site.do(Submit("alice", "key", SPEC)) == Acknowledgement(job, duplicate=True)
    assert site.refusal(Submit("alice", "key", JobSpec(("other",)))) == "conflict"
    assert site.submit(SPEC, "key", user="bob") != job


@pytest.mark.parametrize("key", ["plain", *(dated_key(START_S + s) for s in (0, 1000, 10**8))])
def test_the_key_of_a_forgotten_job_is_refused_even_if_the_clock_goes_back(
    site: Driver, key: str
) -> None:
    site.do(Cancel(site.submit(SPEC, key), "alice"))
    store(site)
    assert not site.state.jobs
    site.clock_error_s = -7 * 86_400
    assert site.refusal(Submit("alice", key, SPEC)) == "key_expired"
    site.submit(SPEC, dated_key(START_S + 1001))
    site.submit(SPEC, key, user="bob")


@pytest.mark.parametrize("error_s", [-(10**7), 10**7])
def test_a_wrong_clock_refuses_and_forgets_nothing(site: Driver, error_s: float) -> None:
    finished = site.submit(SPEC)
    site.do(Cancel(finished, "alice"))
    site.clock_error_s = error_s
    site.submit(SPEC, dated_key(START_S))
    assert finished in site.state.jobs


@pytest.mark.parametrize(
    "setting",
    [SetQuota("vision", 8), SetPriorityLimit("vision", 1), SetMembers("vision", ("bob",))],
)
def test_once_a_tenant_is_set_up_unknown_ones_are_refused(site: Driver, setting: Command) -> None:
    mistyped = JobSpec(("x",), tenant="visoin")
    job = site.submit(mistyped, "before")
    site.do(setting)
    assert site.refusal(Submit("alice", "after", mistyped)) == "forbidden"
    assert site.submit(mistyped, "before") == job
    site.submit(JobSpec(("x",), tenant="vision"), user="bob")
    site.submit(SPEC)


def test_a_flood_leaves_room_for_others(site: Driver, monkeypatch: pytest.MonkeyPatch) -> None:
    site.submit(SPEC)
    monkeypatch.setattr(admission, "ACTIVE_BYTES", 20 * site.state.active_bytes)
    refusals = [site.refusal(Submit("alice", f"flood{n}", SPEC)) for n in range(30)]
    assert refusals == [None] * 9 + ["retry_later"] * 21
    site.submit(SPEC, user="bob")


@pytest.mark.parametrize(
    "spec",
    [
        JobSpec(("x",), 32),
        JobSpec(("x",), 12),
        JobSpec(("x",), 24, pattern="grid", stages=2),
        JobSpec(("x",), 16, stages=2),
        JobSpec(("x",), 16, mesh="tp=8,pp=4"),
    ],
)
def test_a_job_that_could_never_fit_is_refused(site: Driver, spec: JobSpec) -> None:
    site.do(RemoveServer(3))
    assert site.refusal(Submit("alice", "key", spec)) == "impossible"
    assert not site.state.ledger.accounts


def test_the_planner_is_told_the_mesh_between_servers(site: Driver) -> None:
    site.submit(JobSpec(("x",), 32, mesh="tp=4,pp=2"))
    (queued,) = site.news()
    assert queued.request.mesh == (Dimension(2, "chain", 0.2), Dimension(2, "ring", 0.8))


def test_members_and_their_tenant_keep_to_each_other(site: Driver) -> None:
    site.do(SetMembers("vision", ("alice",)), SetQuota("other", 8))
    job = site.submit(SPEC, "key")
    assert site.state.jobs[job].spec.tenant == "vision"
    assert site.submit(SPEC, "key") == job
    assert site.refusal(Submit("alice", "a", JobSpec(("x",), tenant="other"))) == "forbidden"
    assert site.refusal(Submit("bob", "b", JobSpec(("x",), tenant="vision"))) == "forbidden"
    site.submit(JobSpec(("x",), tenant="other"), user="bob")


def test_a_user_s_tenant_never_changes_by_itself(site: Driver) -> None:
    def payer() -> str:
        return site.state.jobs[site.submit(SPEC)].spec.tenant

    site.do(SetMembers("speech", ("bob",)), SetMembers("vision", ("alice",)))
    assert payer() == "vision"
    site.do(SetMembers("speech", ("bob", "alice")))
    site.submit(JobSpec(("x",), tenant="speech"))
    assert payer() == "vision"
    site.do(SetMembers("vision", ()), SetMembers("vision", ("alice",)))
    assert payer() == "vision"
    site.do(SetMembers("vision", ("bob",)))
    assert payer() == "speech"


def test_submission_asks_if_it_is_not_clear_who_pays(site: Driver) -> None:
    site.do(SetMembers("speech", ("alice",)), SetMembers("vision", ("alice",)))
    assert "speech and vision" in site.do(Submit("alice", "key", SPEC)).message
    site.submit(JobSpec(("x",), tenant="vision"), "key")


def test_a_user_may_raise_a_priority_only_as_far_as_the_tenant_allows(site: Driver) -> None:
    def refusal(user: str, priority: int) -> str | None:
        spec = JobSpec(("x",), priority=priority)
        return site.refusal(Submit(user, f"at{priority}", spec, limited=True))

    assert [refusal("alice", priority) for priority in (-5, 0, 1)] == [None, None, "forbidden"]
    site.do(SetMembers("vision", ("alice",)), SetPriorityLimit("vision", 10))
    assert [refusal("alice", 10), refusal("alice", 11)] == [None, "forbidden"]
    assert refusal("bob", 10) == "forbidden"
    site.do(SetPriorityLimit("vision", 0))
    assert refusal("alice", 9) == "forbidden"
    assert refusal("alice", 10) is None, "a retry must still find the job that its key made"
    assert not site.state.ledger.priority_limits
