import asyncio

from hocket.model.spec import JobSpec
from hocket.scheduler.api.link_views import LinkLoads
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import OK, Driver


def test_a_partly_released_gang_loads_no_link() -> None:
    site = Driver()
    gang = site.run(JobSpec(("train",), 16), 0, 2)
    assert asyncio.run(LinkLoads(lambda _: ()).survey(site.state)).loads
    site.report(0, gang, OK)
    site.do(commands.PartialRelease(gang, 1))
    assert not asyncio.run(LinkLoads(lambda _: ()).survey(site.state)).loads
