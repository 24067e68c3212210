"""For a job that it can no longer hold, a server that has shrunk is like one that is drained."""

from typing import Any, get_args

import pytest
from msgspec.structs import replace

from hocket.model.api import PoolSettings
from hocket.model.cluster import Cluster
from hocket.model.messages import Status, TaskStatus
from hocket.model.planning import Policy, Waiting
from hocket.model.resources import Machine
from hocket.scheduler.core.state import commands
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Site
from tests.scheduler.queueing.test_features_together import TWINS, servers_of, submit

WHOLE, SHRUNK = Machine(64, 800), Machine(32, 400)


class Shrinking(Site):
    def __init__(self, cluster: Cluster, policy: Policy = "hocket") -> None:
        super().__init__(cluster, policy)
        self.resize(WHOLE, *range(cluster.servers))

    def resize(self, machine: Machine, *servers: int) -> None:
        """Their agents restart, and keep their tasks."""
        for server in servers:
            tasks = tuple(TaskStatus(t.job, t.attempt) for t in self.state.servers[server].tasks)
            for new, old in ("between", "boot"), ("boot", "between"):
                status = Status(new, old, "host", 9000, tasks, machine=machine)
                self.do(commands.Reported(server, 0, status))

    def why(self, job: str) -> Waiting:
        why = self.planner.explain(job)
        assert isinstance(why, Waiting)
        return why


@pytest.mark.parametrize("policy", get_args(Policy))
@pytest.mark.parametrize("needs", [{"memory_gib": 600}, {"cores": 48}])
@pytest.mark.parametrize("elects", [False, True])
def test_a_job_waits_for_the_repair_and_holds_up_nobody(
    policy: Policy, needs: dict[str, Any], elects: bool
) -> None:
    site = Shrinking(Cluster.regular(2, 2), policy)
    job = submit(site, "alice", 32, 60, **needs)
    site.resize(SHRUNK, 0)
    if elects:
        site.elect()
    later = submit(site, "bob", 32, HOUR_S)
    site.run(2 * HOUR_S)
    assert set(site.started_s) == {later}
    assert site.why(job) == Waiting("slots", too_small=1)
    site.resize(WHOLE, 0)
    site.run(1)
    assert job in site.started_s


@pytest.mark.parametrize("policy", get_args(Policy))
def test_it_runs_on_the_servers_of_its_pool_that_are_large_enough(policy: Policy) -> None:
    site = Shrinking(Cluster.regular(2, 4).with_pools(TWINS, [0] * 4 + [1] * 4), policy)
    job = submit(site, "alice", 16, 60, memory_gib=600, pool="other")
    site.resize(SHRUNK, 4, 6)
    site.run(1)
    assert set(servers_of(site, job)) == {5, 7}


def test_no_job_is_stopped_for_it() -> None:
    site = Shrinking(replace(Cluster.regular(1, 2), min_run_s=60.0))
    running = submit(site, "bob", 8, DAY_S, stoppable=True)
    site.run(600)
    submit(site, "alice", 16, 60, memory_gib=600, priority=1)
    site.resize(SHRUNK, 0, 1)
    site.run(HOUR_S)
    assert not site.state.jobs[running].stops


@pytest.mark.parametrize("elects", [False, True])
def test_a_room_that_has_become_too_small_is_given_up(elects: bool) -> None:
    site = Shrinking(replace(Cluster.regular(1, 2), min_run_s=60.0))
    running = submit(site, "bob", 8, DAY_S, stoppable=True)
    site.run(600)
    job = submit(site, "alice", 16, 60, memory_gib=600, priority=1)
    site.settle()
    assert site.state.jobs[job].room
    site.resize(SHRUNK, 1 - servers_of(site, running)[0])
    if elects:
        site.elect()
    site.settle()
    assert not site.state.jobs[job].room


def test_it_has_a_latest_start_however_few_servers_are_left_for_it() -> None:
    site = Shrinking(Cluster.regular(1, 4))
    submit(site, "bob", 32, HOUR_S, time_limit_s=HOUR_S)
    site.run(60)
    job = submit(site, "alice", 8, 60, memory_gib=600)
    site.resize(SHRUNK, 0, 1, 2)
    site.run(60)
    assert site.why(job).latest_start_s


def test_such_jobs_hide_none_of_their_users_others() -> None:
    site = Shrinking(Cluster.regular(1, 2))
    for _ in range(40):
        submit(site, "alice", 8, 60, memory_gib=700)
    job = submit(site, "alice", 8, 60, memory_gib=500)
    site.resize(SHRUNK, 0)
    site.resize(Machine(64, 600), 1)
    site.run(1)
    assert set(site.started_s) == {job}


@pytest.mark.parametrize("policy", get_args(Policy))
def test_nor_one_that_needs_fewer_servers(policy: Policy) -> None:
    site = Shrinking(Cluster.regular(1, 3), policy)
    for _ in range(40):
        submit(site, "alice", 24, 60, memory_gib=600)
    job = submit(site, "alice", 16, 60, memory_gib=600)
    site.resize(SHRUNK, 0)
    site.run(1)
    assert set(site.started_s) == {job}


def test_it_waits_too_if_less_is_declared_for_its_pool() -> None:
    site = Shrinking(Cluster.regular(1, 2))
    job = submit(site, "alice", 8, 60, memory_gib=600)
    site.do(commands.SetPool("default", PoolSettings(memory_gib=400)))
    site.run(HOUR_S)
    assert site.why(job).too_small == 2
    site.do(commands.SetPool("default", PoolSettings(memory_gib=800)))
    site.run(1)
    assert job in site.started_s


@pytest.mark.parametrize("is_first_to_shrink", [False, True])
@pytest.mark.parametrize("by_settings", [False, True])
def test_a_job_gives_back_the_slots_that_it_needed_only_before_the_repair(
    is_first_to_shrink: bool, by_settings: bool
) -> None:
    def give(machine: Machine) -> None:
        if by_settings:
            site.do(commands.SetPool("default", PoolSettings(memory_gib=machine.memory_gib)))
        else:
            site.resize(machine, 0)

    site = Shrinking(Cluster.regular(1, 1))
    site.do(commands.SetQuota("default", 2))
    give(SHRUNK if is_first_to_shrink else WHOLE)
    job = submit(site, "alice", 1, 60, memory_gib=200)
    give(SHRUNK)
    site.run(HOUR_S)
    assert site.state.jobs[job].accelerators == 4 and not site.started_s
    give(WHOLE)
    site.run(1)
    assert job in site.started_s and len(site.state.jobs[job].placement.slots) == 2


@pytest.mark.parametrize("fields", [{"hold": True}, {"hold": True, "array": "0-1"}])
def test_so_does_one_that_was_not_queued_then(fields: dict[str, Any]) -> None:
    site = Shrinking(Cluster.regular(1, 1))
    site.resize(SHRUNK, 0)
    job = submit(site, "alice", 1, 60, memory_gib=200, **fields)
    site.resize(WHOLE, 0)
    site.do(commands.Release(job, "alice"))
    assert {each.accelerators for each in site.state.by_state["queued"].values()} == {2}


def test_it_keeps_them_for_a_small_server_that_may_come_back() -> None:
    """Or it would lose its latest start when it had to ask for them again."""
    site = Shrinking(Cluster.regular(1, 2))
    site.resize(SHRUNK, 0)
    job = submit(site, "alice", 1, 60, memory_gib=200)
    site.do(commands.Drain(0, "fan"))
    site.resize(Machine(64, 900), 1)
    assert site.state.jobs[job].accelerators == 4
    site.do(commands.RemoveServer(0))
    assert site.state.jobs[job].accelerators == 2
