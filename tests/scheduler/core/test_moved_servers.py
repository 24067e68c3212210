"""A restore forgets that a server was removed, and added again under its name with a new number."""

from functools import partial

import pytest

from hocket.model.api import NewServer
from hocket.model.messages import TaskStatus
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import Driver
from tests.scheduler.core.test_power_orders import order
from tests.scheduler.core.test_restores import ONE, RESTORED_S, register


def restore(site: Driver, *on_server_1: TaskStatus) -> commands.AddServer:
    """Server 0 is not heard. Returns the command that adds it again."""
    site.do(commands.Restored(RESTORED_S))
    site.now_s = RESTORED_S + 60
    register(site, 1, *on_server_1)
    register(site, 2)
    register(site, 3)
    return commands.AddServer(NewServer(site.state.server_name(0), rack=1))


def test_a_name_that_has_not_been_heard_since_is_not_switched_off(site: Driver) -> None:
    job = site.run(ONE, 0)
    restore(site)
    assert "since the restore" in order(site, 0)
    register(site, 0, TaskStatus(job, 1))
    site.do(commands.Detached(0, (0,)))
    assert not order(site, 0)


def marks_of_a_removal() -> commands.Revoke:
    """As the replicas' disks keep them."""
    (later := Driver()).do(commands.RemoveServer(0))
    return commands.Revoke(later.state.ledger.revoked_ms)


@pytest.mark.parametrize("is_mark_first", [False, True])
def test_a_removal_is_void_once_its_server_has_been_heard_again(is_mark_first: bool) -> None:
    restore(site := Driver())
    steps = [partial(site.do, marks_of_a_removal()), partial(register, site, 0)]
    for step in steps if is_mark_first else reversed(steps):
        step()
    add = restore(second := Driver())
    second.do(commands.Revoke(site.state.ledger.revoked_ms))
    assert second.refusal(add) == "conflict"


def test_it_can_be_added_again_if_the_replicas_remember_its_removal(site: Driver) -> None:
    job, waiting = site.run(ONE, 0), site.submit(ONE)
    add = restore(site)
    assert site.refusal(add) == "conflict"
    site.do(marks_of_a_removal())
    assert site.refusal(add) is None
    assert site.state_of(job) == "running", "its new number may yet tell how it ended"
    assert site.refusal(commands.Release(waiting, "admin")) == "conflict"
    register(site, 4, TaskStatus("999", 1))
    assert site.state.servers[0].removed and site.state_of(job) == "failed"
    assert desired(site.state, 4).spared == ("999",)
    assert site.refusal(commands.Release(waiting, "admin")) is None


def test_a_repeated_add_removes_no_server_that_is_only_away(site: Driver) -> None:
    """The agent that calls is another machine's, which was added since the backup."""
    job = site.run(ONE, 0)
    add = restore(site)
    site.do(commands.Unlisted((4,)))
    assert site.refusal(add) == "conflict" and site.state_of(job) == "running"
