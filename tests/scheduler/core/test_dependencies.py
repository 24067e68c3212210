import pytest

from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.scheduler.core.jobs import agenda
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import snapshot
from hocket.scheduler.core.state.commands import Cancel, Release, Restored, Stored, Submit
from hocket.scheduler.core.state.history_marks import Link
from tests.scheduler.core.driver import OK, Driver
from tests.scheduler.core.storing import store
from tests.scheduler.invariants import loaded

SERVER = JobSpec(("train",), 8)
CRASH = Exit("exited", 1)


def after(dependency: str, array: str | None = None) -> JobSpec:
    return JobSpec(("train",), 8, dependency=dependency, array=array)


@pytest.mark.parametrize("ended_before", [False, True])
@pytest.mark.parametrize(
    ("end", "states"),
    [
        (OK, ["queued", "cancelled", "queued"]),
        (CRASH, ["cancelled", "queued", "queued"]),
        (None, ["cancelled", "queued", "queued"]),
    ],
)
def test_how_a_job_ends_decides_who_follows(
    site: Driver, end: Exit | None, states: list[str], ended_before: bool
) -> None:
    def end_it() -> None:
        if end is None:
            site.do(Cancel(first, "alice"))
        site.report(0, first, end or OK)

    first = site.run(SERVER, 0)
    if ended_before:
        end_it()
    jobs = [site.submit(after(f"{kind}:{first}")) for kind in ("afterok", "afternotok", "afterany")]
    if not ended_before:
        assert {site.state_of(job) for job in jobs} == {"held"}
        end_it()
    assert [site.state_of(job) for job in jobs] == states
    assert "can never be met: job 1 " in site.state.jobs[jobs[states.index("cancelled")]].reason


def test_a_job_waits_for_all_through_their_restarts_and_gathers_no_age(site: Driver) -> None:
    first, array = (
        site.run(JobSpec(("train",), 8, restarts=1), 0),
        site.submit(after("afterany:1", "0-1")),
    )
    job = site.submit(after(f"afterok:{first}:{array}"))
    site.report(0, first, CRASH)
    site.wait(50)
    for attempt, other in (2, first), (1, "2_0"), (1, "2_1"):
        assert site.state_of(job) == "held"
        site.place(other, 1)
        site.report(1, other, OK, attempt=attempt)
    assert site.state_of(job) == "queued"
    assert site.state.jobs[job].request.submit_s == site.state.ledger.uptime_s


def test_an_element_that_has_no_record_can_be_waited_for(site: Driver) -> None:
    array = site.submit(JobSpec(("train",), array="0-999%1"))
    job = site.submit(after("afterany:1_900"))
    site.do(Cancel(array, "alice"))
    assert site.state_of(job) == site.state_of(site.submit(after("afterany:1_901"))) == "queued"


def test_only_a_known_job_of_ones_own_can_be_waited_for(site: Driver) -> None:
    site.submit(SERVER, user="bob")
    for dependency, code in ("afterok:1", "forbidden"), ("afterok:2", "not_found"):
        assert site.refusal(Submit("alice", "key", after(dependency), limited=True)) == code


def test_many_dependencies_slow_their_user_down_even_if_they_are_refused(site: Driver) -> None:
    site.submit(JobSpec(("train",), array="0-254"))
    spec = after("afterok:" + ":".join(f"1_{index}" for index in range(256)))
    answers = [site.refusal(Submit("alice", "key", spec)) for _ in range(10)]
    assert (answers[0], answers[-1]) == ("not_found", "retry_later")


def test_a_long_chain_ends_a_little_in_each_entry_and_delays_nobody_else(site: Driver) -> None:
    length = 3 * agenda.STEPS_AN_ENTRY
    site.submit(SERVER)
    site.do(*(Submit("alice", f"k{n}", after(f"afterok:{n}")) for n in range(1, length)))
    other = site.submit(SERVER, user="bob")
    its_next = site.submit(after(f"afterany:{other}"), user="bob")
    site.do(Cancel("1", "alice"), Cancel(other, "bob"))
    assert len(site.state.finished) <= agenda.STEPS_AN_ENTRY + 2
    site.state = loaded(snapshot.encode(site.state))
    site.do()
    assert (site.state_of(its_next), site.state_of(str(length))) == ("queued", "held")
    for _ in range(6):
        site.do()
    assert site.state.jobs[str(length)].reason.endswith(f"job {length - 1} was cancelled")
    assert not site.state.ledger.agenda


def test_a_job_is_not_forgotten_before_all_have_heard_of_its_end(
    site: Driver, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(agenda, "STEPS_AN_ENTRY", 1)
    first = site.submit(SERVER)
    jobs = [site.submit(after(f"afterany:{first}")) for _ in range(3)]
    site.do(Cancel(first, "alice"))
    site.do(Stored(Link(2)))
    assert first in site.state.jobs
    site.do()
    store(site)
    assert first not in site.state.jobs and {site.state_of(job) for job in jobs} == {"queued"}


@pytest.mark.parametrize(("array", "name"), [(None, "2"), ("0", "2_0")])
def test_a_backup_that_lacks_a_success_does_not_kill_the_job_that_followed(
    site: Driver, array: str | None, name: str
) -> None:
    first = site.run(SERVER, 0)
    job = site.submit(after(f"afterok:{first}", array))
    site.do(Restored(int(site.now_s)))
    for server in range(4):
        known = site.state.servers[server].incarnation
        site.report(server, name if server == 1 else None, boot="new", replaces=known)
    assert (site.state_of(first), site.state_of(name)) == ("failed", "held")
    assert desired(site.state, 1).spared == (name,)
    site.report(1, boot="new")
    site.do(Release(job, "admin"))
    assert site.state_of(job) == "cancelled" and "never be met" in site.state.jobs[job].reason


def test_a_singleton_waits_for_every_earlier_job_of_its_name_and_user(site: Driver) -> None:
    def part(name: str = "run", user: str = "alice") -> str:
        return site.submit(JobSpec(("train",), 8, name, dependency="singleton"), user=user)

    first, second, third = part(), part(), part()
    others = part("another"), part(user="bob")
    assert [site.state_of(job) for job in (first, *others)] == ["queued"] * 3
    site.do(Cancel(second, "alice"))
    assert site.state_of(third) == "held"
    site.place(first, 0)
    site.report(0, first, CRASH)
    assert site.state_of(third) == "queued"
