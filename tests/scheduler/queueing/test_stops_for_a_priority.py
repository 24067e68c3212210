"""A higher priority stops a gang of whose servers it can use only some."""

import pytest
from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.scheduler.core.state import commands
from tests.scheduler.queueing.site import HOUR_S, Site
from tests.scheduler.queueing.test_kept_servers import LONG, SAVES, SMALL


@pytest.mark.parametrize("how", ["drained", "excluded", "silent"])
@pytest.mark.parametrize("accelerators", [1, 8, 16])
def test_one_of_two_gangs_is_stopped_unless_it_could_not_answer(how, accelerators):
    site = Site(Cluster.regular(2, 3))
    gangs = [site.submit(replace(SAVES, accelerators=24), LONG) for _ in range(2)]
    site.run(HOUR_S)
    for server in 0, 3:
        if how == "drained":
            site.do(commands.Drain(server, "fan"))
        elif how == "silent":
            site.silence(server)
    exclude = "server[0,3]" if how == "excluded" else None
    spec = replace(SMALL, accelerators=accelerators, priority=1, exclude=exclude)
    urgent = site.submit(spec, LONG, "bob")
    for _ in range(10):
        site.run(5)
    stops = sum(site.state.jobs[job].next_stop - 1 for job in gangs) + len(site.state.asked_to_stop)
    assert (urgent in site.started_s, stops) == ((False, 0) if how == "silent" else (True, 1))


def test_a_gang_is_not_asked_if_its_drained_server_is_silent_too():
    site = Site(Cluster.regular(1, 3))
    gang = site.submit(replace(SAVES, accelerators=24), LONG)
    site.run(HOUR_S)
    assert site.state.jobs[gang].state == "running"
    site.do(commands.Drain(0, "fan"))
    site.silence(0)
    site.submit(replace(SMALL, priority=1), LONG, "bob")
    site.settle()
    assert not site.state.asked_to_stop
