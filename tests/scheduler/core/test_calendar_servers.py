"""Entries follow the servers that are added, removed or moved, and know what runs on them."""

import pytest
from msgspec.structs import replace

from hocket.model.api import NewServer, PodSettings, PoolSettings
from hocket.model.calendar_api import ReservationChange
from hocket.model.cluster import Cluster
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import Driver
from tests.scheduler.core.test_calendar import ENDLESS, OURS, keep_up, maintenance, paper, starts
from tests.scheduler.core.test_calendar_loans import named

NEW_POOL = commands.SetPool("new", PoolSettings(accelerators_per_server=8))


def test_a_removed_server_does_not_count(site):
    site.do(paper(servers="server[0-1]"), commands.RemoveServer(1))
    wide = commands.Submit("alice", "key", replace(OURS, accelerators=16))
    assert site.refusal(wide) == "impossible"


def test_a_count_replaces_even_its_only_server(site):
    site.do(paper(count=1), commands.RemoveServer(0))
    keep_up(site, 5)
    assert site.state.ledger.calendar[0].servers == "1"


def test_a_server_that_is_added_again_is_back_in_its_entries(site):
    site.do(maintenance(0, servers="server1"), commands.RemoveServer(1))
    site.do(commands.AddServer(NewServer("server1", 1)))
    site.report(4)
    assert not starts(site, ENDLESS, 4)


def test_unless_another_reservation_has_its_new_pool(site):
    site.do(NEW_POOL, paper(servers="server[0-1]"), paper("whole", pool="new"))
    site.do(commands.RemoveServer(1), commands.AddServer(NewServer("server1", 1, pool="new")))
    assert site.state.ledger.calendar[0].sizes == {"default": 1}


def test_a_pods_entry_takes_in_the_servers_that_join_the_pod():
    site = Driver(Cluster.regular(3, 1).with_pods([0, 0, 1], cores=1, gbps=400))
    site.do(maintenance(0, pod=1), commands.AddServer(NewServer("new", 2)))
    site.do(commands.SetPods(PodSettings((0, 1, 1))))
    site.report(3)
    assert [starts(site, ENDLESS, server) for server in range(4)] == [True, False, False, False]


def test_a_count_keeps_a_pods_entry_within_the_pod():
    def change(count):
        return site.refusal(commands.ChangeReservation("paper", ReservationChange(count=count)))

    site = Driver(Cluster.regular(4, 1).with_pods([0, 0, 1, 1], cores=1, gbps=400))
    site.do(paper(pod=1))
    assert [change(3), change(1), change(2)] == ["impossible", None, None]
    assert site.state.ledger.calendar[0].servers == "2-3"


@pytest.mark.parametrize("pool", ["new", None])
def test_two_reservations_cannot_both_have_a_pools_future_servers(site, pool):
    site.do(NEW_POOL, paper(pool="new"))
    assert site.refusal(paper("other", pool=pool)) == "conflict"


def test_a_job_that_a_restore_forgot_is_named(site):
    site.do(commands.Restored(int(site.now_s)))
    assert "Any job may still run on server0" in site.do(maintenance(servers="server0")).message
    for server, job in enumerate(["91", "92"]):
        site.report(server, job, replaces=desired(site.state, server).incarnation)
    assert named(site) == ["91"]
