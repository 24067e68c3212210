"""A gang that a restore forgot should end with the loss of a server, as any other does."""

import pytest

from hocket.model.messages import Meeting, TaskStatus
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import Driver
from tests.scheduler.core.test_restores import RESTORED_S, register


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no shim would hear of the fence")
@pytest.mark.parametrize("was_heard", [True, False])
def test_it_is_spared_no_longer_once_one_of_its_servers_is_fenced(
    site: Driver, was_heard: bool
) -> None:
    site.do(commands.Restored(RESTORED_S))
    for server in range(1 + was_heard):
        register(site, server, TaskStatus("999", 1), meeting=Meeting(0, 9300))
    register(site, 2, TaskStatus("998", 1))
    site.fence(3)
    assert desired(site.state, 0).spared == ("999",)
    site.fence(1)
    assert [desired(site.state, server).spared for server in (0, 2)] == [(), ("998",)]
    assert 0 in site.state.changes.servers and site.state.why_it_may_run("999")
