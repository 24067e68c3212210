"""A borrower that cannot start harms nobody, and one that can harm nobody starts."""

import pytest
from msgspec.structs import replace

from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state import commands
from tests.known_bugs import known_bug, the_bug
from tests.scheduler.queueing.site import DAY_S, HOUR_S, Conduct, Site

OWNER = JobSpec(("train",), 8, time_limit_s=HOUR_S, grace_s=0)
BORROWER = JobSpec(("sweep",), 8, borrow=True, grace_s=10)
LONG = Conduct(DAY_S, stubborn=True)


def with_a_promise(busy, max_delay_s=0.0):
    """Of three servers, which the first job needs in an hour."""
    site = Site(replace(Cluster.regular(1, 3), max_delay_s=max_delay_s))
    site.submit(replace(OWNER, accelerators=8 * busy), LONG)
    site.settle()
    first = site.submit(replace(OWNER, accelerators=24), LONG)
    site.run(60)
    return site, first, site.first()[1]


@pytest.mark.parametrize("is_announced", ["before", "after"])
def test_borrowers_that_a_maintenance_bars_hide_no_short_one(is_announced):
    site = Site(Cluster.regular(1, 1))
    site.has_true_clock = True
    site.submit(replace(OWNER, time_limit_s=300), Conduct(200))
    entry = NewReservation("fans", site.now_s + 1200, duration_s=DAY_S, maintenance=True)
    site.do(*[commands.Reserve(entry)] * (is_announced == "before"))
    for _ in range(40):
        site.submit(BORROWER, LONG)
    short = site.submit(replace(BORROWER, time_limit_s=60), LONG, "bob")
    site.settle()
    site.do(*[commands.Reserve(entry)] * (is_announced == "after"))
    site.run(300)
    assert short in site.started_s


def test_borrowers_whose_grace_is_too_long_hide_no_other():
    site, _, _ = with_a_promise(2, max_delay_s=60.0)
    for _ in range(40):
        site.submit(replace(BORROWER, grace_s=600), LONG)
    brief = site.submit(BORROWER, LONG, "bob")
    site.run(60)
    assert brief in site.started_s


def test_a_borrower_that_will_be_gone_in_time_starts_whatever_its_grace():
    site, first, latest_s = with_a_promise(1)
    late, short = (site.submit(replace(BORROWER, time_limit_s=s), LONG) for s in (3535, 3000))
    site.run(60)
    assert short in site.started_s and late not in site.started_s
    assert site.first() == (first, latest_s)
    site.run(HOUR_S)
    assert site.started_s[first] <= latest_s


def test_a_borrower_starts_as_soon_as_the_promise_that_barred_it_is_gone():
    site, first, _ = with_a_promise(2)
    borrower = site.submit(BORROWER, LONG)
    site.settle()
    site.do(commands.Cancel(first, "admin"))
    site.settle()
    assert borrower in site.started_s


def test_a_borrower_that_only_waits_moves_no_latest_start_and_stops_no_backfill():
    site, first, latest_s = with_a_promise(2)
    site.submit(replace(BORROWER, grace_s=600), LONG, "bob")
    short = site.submit(replace(OWNER, time_limit_s=3300), LONG)
    site.run(60)
    assert site.first() == (first, latest_s) and short in site.started_s


@known_bug("servers would stand idle for it, or smaller borrowers lose their work")
def test_a_large_borrower_starts_though_smaller_ones_keep_coming():
    site, small = Site(Cluster.regular(1, 2)), JobSpec(("sweep",), 8, borrow=True)
    site.submit(small, Conduct(HOUR_S / 2), "bob")
    site.submit(small, Conduct(HOUR_S), "bob")
    site.run(60)
    large = site.submit(JobSpec(("sweep",), 16, borrow=True), Conduct(HOUR_S))
    for _ in range(48):
        site.submit(small, Conduct(HOUR_S), "bob")
        site.run(HOUR_S / 2)
    with the_bug():
        assert large in site.started_s
