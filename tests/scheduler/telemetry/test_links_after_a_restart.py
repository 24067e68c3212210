"""Collectors that have only just started do not know that there is no other traffic."""

import pytest

from hocket.model.messages import OtherTraffic
from hocket.scheduler.core.state import commands
from hocket.scheduler.telemetry.links import NEW_S, RESTARTED_S
from hocket.scheduler.timeouts import ALL_HEARD_S
from tests.scheduler.telemetry.test_links import GBPS, PAIR, Site, no_event_loop  # noqa: F401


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


def test_an_upload_marks_no_link_though_its_collectors_have_restarted():
    found = found_beside_an_upload(are_restarted=True)
    assert not found


def test_a_slow_link_is_found_once_every_agent_has_had_time_to_report():
    site = Site(relays=3)
    job = site.pair(0)
    for holder in list(site.collectors)[1:]:
        site.restart(holder)
    site.pass_time(ALL_HEARD_S + 1)
    site.loop(job, 4000)
    site.check(0.9)
    assert site.found


def test_nor_is_a_link_marked_while_one_keeper_is_new_and_the_other_is_gone():
    site = Site(relays=3)
    job, (_, new, gone, _) = site.pair(0), site.collectors
    site.restart(new)
    site.cut_off.add(gone)
    site.pass_time(5)
    site.loop(job, 4000)
    site.check(0.9)
    assert not site.found


@pytest.mark.parametrize("why", ["", "the replica is new", "its agent is away"])
def test_an_old_job_that_has_told_nothing_sends_nothing_unless(why):
    site = Site()
    job = site.pair(0)
    site.run(PAIR, 1, 5)
    if why != "the replica is new":
        site.sweep()
    site.wait(max(NEW_S, RESTARTED_S))
    if why == "its agent is away":
        site.do(commands.Detached(0, (5,)))
    site.loop(job, 2000)
    site.check(0.7)
    assert bool(site.found) == (not why)
