"""Padding that paid beside a neighbour, once the link is idle and no planner says so."""

from hocket.gate import Timing
from hocket.gate.channel import pack_timing
from tests.gate.test_budget import Job
from tests.gate.test_gate import channel, publish  # noqa: F401
from tests.known_bugs import known_bug, the_bug


@known_bug("padding of under an eighth is excused by an old measurement for 2,048 turns")
def test_a_plan_is_set_aside_once_the_neighbour_has_gone_quiet(channel):  # noqa: F811
    publish(channel, pack_timing(Timing(2)))
    job = Job(2)
    job.lost_ms(100, [130, 130], 110)  # its bursts collide
    publish(channel, pack_timing(Timing(3, 222, 20, 15, 200, 70)))
    job.lost_ms(50, [130, 130], 70)
    assert job.turns_taken
    is_within_budget = job.is_within_budget(1000, [130, 130], 70)
    with the_bug():
        assert is_within_budget
