"""A restore forgets that a server's machine was replaced, and the old one registers first."""

import pytest

from hocket.model.messages import TaskStatus
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import START_S, Driver
from tests.scheduler.core.test_rivals import boot

OLD_MS, REPLACED_MS, LATER_MS = (1000 * (int(START_S) + s) for s in (0, 30, 90))


def restore(site: Driver) -> None:
    assert boot(site, "old", "host0", OLD_MS)
    site.do(commands.Restored(int(START_S) + 60))
    assert boot(site, "old", "host0", OLD_MS)


@pytest.mark.parametrize(("issued_ms", "spared"), [(REPLACED_MS, ("999",)), (LATER_MS, ())])
def test_the_new_machine_s_jobs_may_finish(
    site: Driver, issued_ms: int, spared: tuple[str, ...]
) -> None:
    restore(site)
    assert boot(site, "new", "elsewhere", issued_ms, TaskStatus("999", 1))
    assert desired(site.state, 0).spared == spared


def test_but_not_one_that_has_been_released_meanwhile(site: Driver) -> None:
    job = site.submit(JobSpec(("train",), 8))
    restore(site)
    for number in 1, 2, 3:
        site.fence(number)
    assert site.refusal(commands.Release(job, "admin", False)) is None
    assert boot(site, "new", "elsewhere", REPLACED_MS, TaskStatus(job, 1), TaskStatus("999", 1))
    assert desired(site.state, 0).spared == ("999",)
