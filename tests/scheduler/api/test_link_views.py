import asyncio

from hocket.model.spec import JobSpec
from hocket.scheduler.api import link_views
from hocket.scheduler.api.link_views import LinkLoads
from hocket.scheduler.core.state import commands
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.core.driver import OK, Driver


def test_a_partly_released_gang_loads_no_link() -> None:
    site = Driver()
    gang = site.run(JobSpec(("train",), 16), 0, 2)
    assert asyncio.run(LinkLoads(lambda _: ()).survey(site.state)).loads
    site.report(0, gang, OK)
    site.do(commands.PartialRelease(gang, 1))
    assert not asyncio.run(LinkLoads(lambda _: ()).survey(site.state)).loads


@known_bug("a survey of a large site takes so long that it is shared for up to a minute")
def test_a_large_site_shows_no_load_of_a_job_that_ended_ten_seconds_ago(monkeypatch) -> None:
    site, loads = Driver(), LinkLoads(lambda _: ())
    gang = site.run(JobSpec(("train",), 16), 0, 2)
    monkeypatch.setattr(
        link_views, "LINK_LOADS_REST_S", 30 / len(site.state.ledger.cluster.link_gbps)
    )
    monkeypatch.setattr(link_views, "now_s", lambda: 0.0)
    assert asyncio.run(loads.survey(site.state)).loads
    for server in 0, 2:
        site.report(server, gang, OK)
    monkeypatch.setattr(link_views, "now_s", lambda: 10.0)
    with the_bug():
        assert not asyncio.run(loads.survey(site.state)).loads
