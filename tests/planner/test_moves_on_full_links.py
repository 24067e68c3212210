"""A job that its own flows hold back is seen to send at just the rate of its links."""

import pytest
from msgspec.structs import replace

from hocket.model.job import BYTES_PER_GBIT_MS, Outflows, Report, Request
from hocket.model.plan import Placement
from hocket.model.planning import FlowsMeasured, JobMeasured
from tests.planner.driver import Driver, one_spine
from tests.planner.views import adopted

LINK_GBPS = 100.0  # a quarter of a server's


def stops_of_crossed_pairs(used: float, sorted_ranks: bool = False) -> list[str]:
    """Each server sends only to one in the other rack, and they use this share of the link."""
    cluster = one_spine(2, 2)
    driver = Driver(replace(cluster, link_gbps=(LINK_GBPS,) * len(cluster.link_gbps)))
    request = Request("job", 32, time_limit_s=1e6, stoppable=True, sorted_ranks=sorted_ranks)
    driver.tell(adopted(request, Placement((0, 1, 2, 3), tuple(range(8))), 0.0))
    outflows = tuple(Outflows(at, ((at + 2) % 4,), (1.0,), (0,)) for at in range(4))
    driver.tell(FlowsMeasured("job", outflows))
    sent_bytes = used * LINK_GBPS / 2 * 670 * BYTES_PER_GBIT_MS
    for _ in range(10):
        driver.tell(
            JobMeasured("job", Report(12, 330.0, 5.0, 670.0, 670.0, sent_bytes)), after_s=12
        )
    driver.tell(after_s=cluster.min_run_s)
    return [stop.reason for stop in driver.stops]


@pytest.mark.parametrize("used", [0.9, 0.96, 1.0, 1.05])
def test_it_is_moved_though_only_the_order_of_its_servers_would_change(used):
    assert stops_of_crossed_pairs(used) == ["placement"]


def test_but_not_if_its_links_have_room():
    assert not stops_of_crossed_pairs(0.4)


def test_nor_if_its_ranks_cannot_be_put_in_another_order():
    assert not stops_of_crossed_pairs(0.96, sorted_ranks=True)
