import asyncio
from itertools import accumulate

import pytest

from hocket.agent.network.other_traffic import SAMPLE_S, OtherRdma, OtherTrafficMeter
from hocket.model.detours import OTHER_TRAFFIC_HOLDS_S
from tests.agent.network.test_rdma import OWN, make_card


def told(rates):
    """By the time of each report."""
    meter, reports = OtherTrafficMeter(), {}
    for sample, gbps in enumerate(rates):
        meter.note(gbps, 0.0, now_s := sample * SAMPLE_S)
        reports |= {now_s: meter.unsent.sent_gbps} if meter.unsent else {}
        meter.unsent = None
    return reports


def test_a_trickle_is_not_told():
    assert not told([0.0005] * 100)


def test_the_scheduler_always_has_a_bound_and_is_seldom_told():
    rates = [0.0] * 10 + [10.0, 11.0] * 30 + [40.0] + [0.0] * 40 + [5.0] * 30
    reports = told(rates)
    for sample, gbps in enumerate(rates):
        fresh = [at for at in reports if 0 <= sample * SAMPLE_S - at < OTHER_TRAFFIC_HOLDS_S]
        assert gbps <= (reports[max(fresh)] if fresh else 0)
    assert len(reports) < len(rates) / 8


def other_rdma(folder, sent, received, reported, by_tcp=0):
    """Each has the bytes of a few samples. Gives those of the last that are no job's."""
    make_card(folder / "card", {OWN + "tx_bytes": 0, OWN + "rx_bytes": 0})
    rdma, counts = OtherRdma(folder), [accumulate([0, *it]) for it in (sent, received, reported)]
    for tx, rx, told in zip(*counts, strict=True):
        make_card(folder / "card", {OWN + "tx_bytes": tx, OWN + "rx_bytes": rx})
        found = asyncio.run(rdma.since_last_asked({"job": told}, by_tcp))
    return found


def test_rdma_that_a_server_receives_is_counted(tmp_path):
    assert other_rdma(tmp_path, [0], [500], [0]) == [0, 500]


def test_so_is_rdma_beside_a_job_that_reports_its_own(tmp_path):
    found = other_rdma(tmp_path, [100] * 50 + [900] * 2, [100] * 52, [100] * 52)
    assert found == pytest.approx([790, 0])


def test_a_job_whose_reports_are_of_its_sockets_explains_no_rdma(tmp_path):
    assert other_rdma(tmp_path, [500], [0], [500], by_tcp=500) == [500, 0]


def test_a_collective_that_a_sample_cuts_in_two_is_still_the_job_s(tmp_path):
    assert other_rdma(tmp_path, [50, 150], [50, 150], [100, 100]) == [0, 0]
