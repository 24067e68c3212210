from hocket.agent.network.other_traffic import SAMPLE_S, OtherTrafficMeter
from hocket.model.detours import OTHER_TRAFFIC_HOLDS_S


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
