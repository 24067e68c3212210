"""Neither a renaming nor a restore lets a singleton run beside a namesake."""

import pytest
from msgspec.structs import replace

from hocket.model.job_control import JobUpdate
from hocket.model.messages import Status, TaskStatus
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.scheduler.core.test_restores import RESTORED_S, register


@pytest.mark.parametrize(
    ("names", "renamed", "to", "code"),
    [
        ("aB", "2", "a", "conflict"),
        ("aB", "1", "b", "conflict"),
        ("aA", "2", "b", "conflict"),
        ("aA", "1", "b", "conflict"),
        ("aA", "2", "a", None),
        ("aB", "2", "c", None),
        ("Ab", "2", "a", None),
        ("ab", "2", "a", None),
    ],
)
def test_it_is_refused_if_it_changes_what_a_singleton_waits_for(site, names, renamed, to, code):
    """A capital letter is a singleton."""
    for name in names:
        dependency = "singleton" if name.isupper() else None
        site.submit(JobSpec(("train",), 8, name=name.lower(), dependency=dependency))
    assert site.refusal(commands.Update(renamed, "alice", JobUpdate(name=to))) == code


def test_a_singleton_is_held_while_a_job_with_no_ticket_may_run(site):
    def singleton(user):
        site.state.ledger.recovery.keys_in_doubt = False  # as for the client's own keys
        return site.submit(JobSpec(("train",), 8, dependency="singleton"), user=user)

    site.do(commands.Restored(5))
    assert site.state_of(singleton("carol")) == "held"
    for number, server in enumerate(list(site.state.servers)):
        status = Status("new", server.incarnation, server.address, 9000, (TaskStatus("91", 1),))
        site.do(commands.Reported(number, 0, status))
    assert site.state_of(hers := singleton("alice")) == "held"
    assert site.refusal(commands.Release(hers, "root")) == "conflict"


def test_an_element_that_has_a_name_of_its_own_is_a_namesake(site):
    def rename(element, name):
        return site.refusal(commands.Update(element, "alice", JobUpdate(name=name)))

    site.submit(JobSpec(("train",), 8, name="sweep", array="0-2"))
    assert rename("1_0", "a") is None
    job = site.submit(JobSpec(("train",), 8, name="a", dependency="singleton"))
    assert site.state_of(job) == "held"
    assert [rename("1_1", "a"), rename("1_0", "b"), rename("1_1", "b")] == ["conflict"] * 2 + [None]
    site.do(commands.Cancel("1_0", "alice"))
    assert site.state_of(job) == "queued"
    site.submit(JobSpec(("train",), 8, name="sweep", dependency="singleton"))
    assert rename("1_2", "c") is None  # its array is awaited all the same


@pytest.mark.parametrize("running", ["2", "2_0", "999"])
def test_none_is_released_while_a_later_namesake_may_run(site, running):
    spec = JobSpec(("train",), 8, dependency="singleton")
    first, _ = (
        site.submit(spec),
        site.submit(replace(spec, array="0-1" if "_" in running else None)),
    )
    his = site.submit(spec, user="bob")
    site.do(commands.Restored(RESTORED_S))
    register(site, 0, TaskStatus(running, 1))
    for server in 1, 2, 3:
        register(site, server)
    assert bool(site.refusal(commands.Release(his, "root"))) == (running == "999")  # anybody's
    assert site.refusal(commands.Release(first, "root")) == "conflict"
    register(site, 0)
    assert site.refusal(commands.Release(first, "root")) is None
