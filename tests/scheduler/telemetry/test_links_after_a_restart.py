"""Collectors that have only just started do not know that there is no other traffic."""

from hocket.model.messages import OtherTraffic
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.telemetry.test_links import GBPS, Site, no_event_loop  # noqa: F401


def found_beside_an_upload(are_restarted):
    site = Site(relays=3)
    job = site.pair(0)
    site.pass_time(60)
    for server in 1, 3:
        site.tell(server, OtherTraffic(GBPS / 2, 0))
    site.beat()
    for relay in list(site.collectors)[1:] if are_restarted else ():
        site.restart(relay)
    site.beat()
    site.loop(job, 4000)
    site.check(0.9)
    return site.found


def test_an_upload_marks_no_link():
    assert not found_beside_an_upload(are_restarted=False)


@known_bug("its report is lost with its collectors, and no report is taken for no traffic")
def test_an_upload_marks_no_link_though_its_collectors_have_restarted():
    found = found_beside_an_upload(are_restarted=True)
    with the_bug():
        assert not found
