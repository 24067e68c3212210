from msgspec import msgpack

from hocket.model.plan import Pin, Placement, Plan, Turns
from hocket.model.planning import Replan, Start
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.planning.driver import _bounded
from hocket.scheduler.replication.leadership import ENTRY_BYTES
from tests.scheduler.core.driver import WHOLE, Driver


def test_a_plan_with_long_lists_of_spines_still_fits_in_an_entry() -> None:
    pins = tuple(Pin(1000 + n, 11_000 - n, tuple(range(16))) for n in range(10_000)) * 2
    bounded = _bounded(Replan("1", Plan(pins=pins), None))
    assert 0.9 * ENTRY_BYTES < len(msgpack.encode(bounded)) < ENTRY_BYTES


def test_every_server_gets_the_same_turns_but_only_its_own_pins() -> None:
    site = Driver()
    job = site.submit(JobSpec(("train",), 32))
    site.decide(Start(job, Placement((3, 1, 0, 2), WHOLE), Plan(), None))
    for shift_ms in 10, 20:
        turns = Turns(400, shift_ms, 40)
        up, down = Pin(0, 2, (0,) * shift_ms), Pin(3, 1, (0,) * shift_ms)
        site.decide(Replan(job, Plan(turns, (up, down)), None))
        plans = [desired(site.state, server).launches[0].plan for server in range(4)]
        assert plans == [Plan(turns, (pin,)) for pin in (up, down, up, down)]
