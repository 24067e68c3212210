"""A script that goes on without a server never stalls for it, so that is not waited for."""

from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import Driver
from tests.scheduler.core.test_no_kill import SCRIPT
from tests.scheduler.core.test_power_orders import order, silence_racks


def beside_a_silent_rack(rack, spec=SCRIPT):
    site = Driver(Cluster.regular(2, 3))
    site.run(replace(spec, accelerators=48), *range(6))
    silence_racks(site, rack)
    return site


def test_a_rack_that_it_can_do_without_is_switched_off():
    site = beside_a_silent_rack(1)
    for server in 3, 4, 5:
        assert not order(site, server, ground="stalled")
        site.fence(server)
    assert site.state_of("1") == "running"


def test_not_that_of_its_first_server():
    assert order(beside_a_silent_rack(0), 1, ground="stalled")


def test_nor_if_it_needs_all_its_servers():
    assert order(beside_a_silent_rack(1, replace(SCRIPT, after_save="copy")), 3, ground="stalled")


def test_nor_a_drained_server_whose_agent_may_only_have_been_stopped():
    site = beside_a_silent_rack(1)
    site.fence(4)
    site.do(commands.Drain(3, "upgrade"))
    assert "drained" in order(site, 3, ground="stalled")
