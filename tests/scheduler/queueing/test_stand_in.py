"""Best-fit stands in after any slow start, so it must undo nothing that the planner keeps to."""

from typing import get_args

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.messages import Exit, Launch
from hocket.model.planning import Policy, Waiting
from hocket.scheduler.core.state import commands
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Site
from tests.scheduler.queueing.test_features_together import (
    FAIR,
    SlowSavers,
    badly_placed,
    servers_of,
    submit,
)


def stand_in(site: Site) -> None:
    site.stands_in = True
    site.elect()


def making_room() -> tuple[Site, str, str]:
    """One of two jobs has left the servers that are kept for an urgent one. A third waits."""
    site = SlowSavers(Cluster.regular(1, 4))
    for limit_s in HOUR_S, 60:
        submit(site, "bob", 16, DAY_S, time_limit_s=DAY_S, stoppable=True, save_limit_s=limit_s)
    site.run(HOUR_S)
    urgent = submit(site, "alice", 32, HOUR_S, priority=5)
    site.run(120)
    low = submit(site, "dave", 16, DAY_S, priority=-5, time_limit_s=DAY_S / 2)
    stand_in(site)
    site.run(60)
    return site, urgent, low


def test_a_room_is_kept_for_its_job() -> None:
    site, urgent, low = making_room()
    assert isinstance(why := site.planner.explain(urgent), Waiting) and why.reason == "stops"
    site.run(HOUR_S)
    assert urgent in site.started_s and low not in site.started_s


def test_a_room_is_given_up_if_one_of_its_servers_fails() -> None:
    site, urgent, _ = making_room()
    site.silence(0)
    site.run(60)
    assert not site.state.jobs[urgent].room


def test_a_job_that_is_moved_gets_its_new_place() -> None:
    site = Site(Cluster.regular(6, 4, oversubscription=16))
    site.do(FAIR)
    job, in_the_way = badly_placed(site, "default")
    submit(site, "alice", 96, HOUR_S, time_limit_s=2 * HOUR_S)
    site.run(HOUR_S)
    site.do(*(commands.Cancel(each, "bob") for each in in_the_way))
    site.run(HOUR_S, until=lambda: site.state.jobs[job].state == "stopping")
    room = site.state.jobs[job].room
    stand_in(site)
    site.run(600)
    assert site.state.jobs[job].attempt == 2 and set(servers_of(site, job)) == set(room)


def test_a_heavy_user_s_backlog_does_not_get_the_whole_cluster() -> None:
    site = Site(Cluster.regular(1, 2))
    site.do(FAIR)
    submit(site, "alice", 16, HOUR_S)
    site.run(60)
    for _ in range(4):
        submit(site, "alice", 8, DAY_S)
    light = submit(site, "bob", 8, DAY_S)
    stand_in(site)
    site.run(HOUR_S)
    assert light in site.started_s


class FirstServerFails(Site):
    """The first that is used fails every job."""

    _bad: int | None = None

    def _by_itself(self, launch: Launch) -> tuple[float, Exit]:
        if self._bad is None:
            self._bad = launch.peers[0].server
        if launch.peers[0].server == self._bad:
            return self.now_s + 1, Exit("exited", 1)
        return super()._by_itself(launch)


@pytest.mark.parametrize("policy", get_args(Policy))
@pytest.mark.parametrize("servers", [1, 2])
def test_a_restart_avoids_the_server_on_which_it_failed_if_it_can(
    policy: Policy, servers: int
) -> None:
    site = FirstServerFails(Cluster.regular(1, servers), policy)
    stand_in(site)
    job = submit(site, "alice", 8, 1, restarts=2)
    site.run(240)
    ended = site.state.jobs[job]
    assert (ended.state, ended.attempt) == (("failed", 3) if servers == 1 else ("succeeded", 2))


@pytest.mark.parametrize("policy", get_args(Policy))
def test_it_waits_for_another_server_and_holds_up_nobody(policy: Policy) -> None:
    site = FirstServerFails(replace(Cluster.regular(1, 2), max_delay_s=0.0), policy)
    stand_in(site)
    job = submit(site, "alice", 8, 1, restarts=1)
    site.settle()
    submit(site, "bob", 8, DAY_S)
    site.run(120)
    assert site.state.jobs[job].state == "queued"
    assert isinstance(why := site.planner.explain(job), Waiting) and why.reason == "slots"
    later = submit(site, "carol", 8, 1)
    site.run(1)
    assert later in site.started_s
