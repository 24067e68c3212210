"""A set with a part that keeps crashing is one owner to the borrowers, with the real planner."""

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.messages import Exit
from hocket.model.spec import JobSpec
from tests.scheduler.queueing.site import DAY_S, Conduct
from tests.scheduler.queueing.test_sets import SiteWithSets

PART = JobSpec(("train",), 8, restarts=9, grace_s=0)
BORROWER = JobSpec(("sweep",), 8, borrow=True, grace_s=0)


def crash_if_running(site, name):
    site.run(1)
    if (job := site.state.jobs[name]).state == "running":
        site.end_task(job.placement.servers[0], name, Exit("exited", 1))
        site.settle()


@pytest.mark.parametrize("crashing", [0, 1])
@pytest.mark.parametrize("lent", [1, 2])
def test_no_part_evicts_in_the_pause_of_another(crashing, lent):
    site = SiteWithSets(Cluster.regular(1, 2))
    borrowers = [site.submit(BORROWER, Conduct(DAY_S), "bob") for _ in range(lent)]
    site.run(60)
    parts = site.submit_set(PART, PART, run_s=DAY_S)
    for _ in range(280):  # two starts, one after the first pause, and none in the second
        crash_if_running(site, parts[crashing])
    assert [site.state.jobs[it].totals.evictions for it in borrowers] == [3] * lent


@pytest.mark.parametrize("crashing", [0, 1])
def test_a_latest_start_ends_the_pause_of_every_part(crashing):
    site = SiteWithSets(replace(Cluster.regular(1, 3), max_delay_s=0.0))
    parts = site.submit_set(PART, replace(PART, accelerators=16), run_s=DAY_S)
    while site.state.jobs[parts[crashing]].restarts_used < 5:
        crash_if_running(site, parts[crashing])
    site.run_for(PART, 99)
    for _ in range(2):
        site.submit(BORROWER, Conduct(DAY_S), "bob")
    site.run(60)
    site.run(site.state.jobs[parts[0]].standing.latest_start_s + 10 - site.now_s)
    assert [site.state.jobs[it].state for it in parts] == ["running"] * 2
