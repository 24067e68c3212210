"""A time limit that changes while its task runs."""

import pytest

from hocket.agent.shim import time_limit
from hocket.agent.shim.stop_orders import StopOrders


def test_the_newest_limit_holds_and_a_restore_cannot_bring_back_an_older(monkeypatch):
    now_s = [0.0]
    monkeypatch.setattr(time_limit.time, "monotonic", lambda: now_s[0])
    limit = time_limit.TimeLimit({"limit_version": 1, "time_limit_s": 60, "batch": None})
    orders = StopOrders("", limit)
    orders.exchange({"serial": 1, "limit": [3, 600]})
    orders.exchange({"serial": 2, "limit": [2, 90]})
    now_s[0] = 100.0
    assert limit.left_s == pytest.approx(500)
    orders.exchange({"serial": 3, "limit": [4, 100]})
    assert limit.is_reached()
    assert orders.exchange({"serial": 4, "limit": [5, 600]})["limit_version"] == 4  # too late


@pytest.mark.parametrize(
    ("at_s", "limit_s", "may_differ"),
    [(10, 600, False), (10, None, False), (10, 30, True), (61, 600, True)],
)
def test_others_may_run_on_if_they_missed_a_cut_or_took_what_came_too_late(
    monkeypatch, at_s, limit_s, may_differ
):
    now_s = [0.0]
    monkeypatch.setattr(time_limit.time, "monotonic", lambda: now_s[0])
    limit = time_limit.TimeLimit({"limit_version": 1, "time_limit_s": 60, "batch": None})
    now_s[0] = at_s
    limit.change(2, limit_s)
    assert limit.may_differ == may_differ
