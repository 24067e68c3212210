"""A job that comes back after a restore has its totals of use, each task's once."""

import pytest

from hocket.agent.core.events import KeptEnd, TaskId
from hocket.agent.executor import end_records
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from hocket.model.use import Consumed
from tests.scheduler.core.real_agents import Site

USED = Consumed(cpu_s=10.0, peak_memory_mib=500)


@pytest.mark.parametrize("order", [(0, 1, 2, 3), (3, 2, 1, 0), (2, 0, 3, 1)])
@pytest.mark.parametrize("moment", ["absent", "first", "between", "second"])
def test_a_gang_of_two_attempts_keeps_its_totals(moment, order):
    site = Site()
    site.each_consumes, backups = USED, {"absent": site.back_up()}
    job = site.start(JobSpec(("train",), 16, restarts=1), 0, 1)
    backups["first"] = site.back_up()
    site.end(job, Exit("exited", 1, rank=0))
    site.wait(100)
    backups["between"] = site.back_up()
    site.launch(job, 2, 3)
    backups["second"] = site.back_up()
    site.end(job)
    site.restore(backups[moment], away=order)
    for number in order:
        site.hear(number)
    assert site.state_of(job) == "succeeded"
    assert site.state.jobs[job].totals.consumed == Consumed(cpu_s=40.0, peak_memory_mib=500)


def test_they_are_kept_on_the_servers_disk(tmp_path):
    end_records.write(tmp_path / "end", KeptEnd(TaskId("1", 1), Exit("exited", 0), consumed=USED))
    assert end_records.read(tmp_path / "end").consumed == USED


@pytest.mark.parametrize("order", [(0, 1, 2, 3), (3, 2, 1, 0)])
@pytest.mark.parametrize("moment", ["absent", "running"])
def test_a_borrower_keeps_its_evictions(moment, order):
    def counts():
        totals, spent = site.state.jobs[job].totals, site.state.ledger.accounts["alice"].spent
        return [(it.evictions, it.evicted_s) for it in (totals, spent["default"])]

    site = Site()
    backups = {"absent": site.back_up()}
    job = site.start(JobSpec(("train",), 8, borrow=True), 0)
    backups["running"] = site.back_up()
    for server in 0, 1:
        site.wait(100)
        site.start(JobSpec(("owner",), 8), server)
        site.launch(job, server + 1)
    assert counts() == [(2, 1600)] * 2
    site.restore(backups[moment], away=order)
    for number in order:
        site.hear(number)
    assert counts() == [(2, 1600)] * 2
