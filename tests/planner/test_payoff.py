from types import SimpleNamespace

from hocket.model.job import Report
from hocket.planner.timing.payoff import Payoff


def test_one_stall_in_a_burst_does_not_end_a_job_s_turns():
    node = SimpleNamespace(turns=object(), loop_ms=400.0, burst_ms=160.0, rivals={})
    node.planned_loop_ms, node.delay_ms = lambda: 412.0, lambda rivals: 60.0
    payoff = Payoff()
    assert not payoff.observe(Report(5, 240.0, 1.0, 160.0, 160.0, 4e5, hold_ms=12.0), node)
    payoff.observe(Report(5, 240.0, 1.0, 160.0 + 2500 / 5, 160.0, 4e5, hold_ms=12.0), node)
    assert not payoff.is_resting
    assert payoff.observe(Report(5, 240.0, 1.0, 160.0 + 2500 / 5, 160.0, 4e5, hold_ms=12.0), node)
