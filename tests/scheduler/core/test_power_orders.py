import pytest

from hocket.model.api import NewServer, Problem
from hocket.model.messages import Status
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers import power_orders
from hocket.scheduler.core.state import commands, snapshot
from tests.scheduler.core.driver import Driver
from tests.scheduler.invariants import loaded


def order(site: Driver, number: int, replica: int = 0, at_once: int = 2, an_hour: int = 6) -> str:
    """Why it is refused, if it is."""
    it = site.state.servers[number]
    limits = replica, at_once, an_hour
    result = site.do(commands.OrderPowerOff(number, it.incarnation, it.silent_since_s, *limits))
    return result.message if isinstance(result, Problem) else ""


def wait(site: Driver, seconds: float) -> None:
    for _ in range(int(seconds // 60) + 1):
        site.now_s += 60
        site.do()


def test_an_order_needs_a_silence_and_frees_nothing(site: Driver) -> None:
    site.run(JobSpec(("train",), 8), 0)
    assert "has just been heard" in order(site, 0)
    site.do(commands.Detached(0, (0,)))
    assert not order(site, 0)
    assert site.busy_slots[0] == 8


def test_many_that_fall_silent_at_once_are_left_alone(site: Driver) -> None:
    site.do(commands.Detached(0, (0, 2)))
    assert "more than 1 fell silent at once" in order(site, 0, at_once=1)
    assert not order(site, 0, at_once=2)


@pytest.mark.parametrize("is_drained_later", [False, True])
def test_those_that_were_switched_off_still_count_as_having_fallen_silent(
    site: Driver, is_drained_later: bool
) -> None:
    site.do(commands.Detached(0, (0,)))
    assert not order(site, 0, at_once=1)
    site.fence(0)
    if is_drained_later:
        site.do(commands.Drain(0, "to be repaired"))
    site.wait(40)
    site.do(commands.Detached(0, (2,)))
    assert "more than 1 fell silent at once" in order(site, 2, at_once=1)


def test_a_server_that_died_long_before_does_not_count_as_one_of_them(site: Driver) -> None:
    site.do(commands.Detached(0, (2,)))
    wait(site, power_orders.AT_ONCE_S)
    site.do(commands.Detached(0, (0,)))
    assert not order(site, 0, at_once=1)


def test_those_that_do_not_come_back_from_a_restore_fell_silent_at_once(site: Driver) -> None:
    wait(site, power_orders.AT_ONCE_S)
    site.do(commands.Detached(0, (0,)))
    site.report(0)
    site.do(commands.Restored(int(site.now_s)))
    assert "fell silent at once" in order(site, 0)


def test_a_rack_is_never_switched_off_even_one_server_at_a_time(site: Driver) -> None:
    site.fence(1)
    site.do(commands.Detached(0, (0,)))
    assert "no server of its rack" in order(site, 0, at_once=100)
    site.do(commands.AddServer(NewServer("alone", rack=2)))
    site.report(4)
    site.do(commands.Detached(0, (4,)))
    assert not order(site, 4, at_once=100)


def test_a_drained_server_is_left_to_its_operator(site: Driver) -> None:
    site.do(commands.Drain(0, "upgrade"), commands.Detached(0, (0,)))
    assert "drained" in order(site, 0)


def test_so_is_one_whose_agent_cannot_register_for_unknown_processes(site: Driver) -> None:
    site.do(commands.Detached(0, (0,)))
    status = Status("next", "boot", "host0", 9000, problem="process 7 is unknown", incomplete=True)
    site.do(commands.Reported(0, 0, status))
    assert "process 7" in order(site, 0)
    site.report(0, boot="next", replaces="boot")
    site.do(commands.Detached(0, (0,)))
    assert not order(site, 0)


def test_the_rate_holds_across_leaders_and_counts_a_silence_once(site: Driver) -> None:
    site.do(commands.Detached(0, (0, 2)))
    assert not order(site, 0, an_hour=1)
    site.epoch, site.state = 2, loaded(snapshot.encode(site.state))
    assert not order(site, 0, replica=1, an_hour=1)
    assert "limit of 1 an hour" in order(site, 2, replica=1, an_hour=1)
    wait(site, power_orders.HOUR_S)
    assert not order(site, 2, replica=1, an_hour=1)


@pytest.mark.parametrize("first_closed", [0, 1])
def test_a_mended_server_takes_no_job_while_any_order_is_open(
    site: Driver, first_closed: int
) -> None:
    site.do(commands.Detached(0, (0,)))
    assert not order(site, 0, replica=0)
    (replaced,) = site.state.servers[0].power_orders
    assert not order(site, 0, replica=0) and not order(site, 0, replica=1)
    site.fence(0)
    site.report(0, boot="mended", replaces=site.state.servers[0].incarnation)
    orders = site.state.servers[0].power_orders
    for closed in replaced, orders[first_closed], orders[1 - first_closed]:
        assert (site.state.servers[0].state, site.state.servers[0].usable) == ("unready", False)
        site.do(commands.ClosePowerOrder(0, closed))
    assert site.state.servers[0].usable


def test_a_server_cannot_escape_an_order_by_being_removed_and_added_again(site: Driver) -> None:
    site.do(commands.Detached(0, (0,)))
    assert not order(site, 0)
    removal = commands.RemoveServer(0)
    assert site.refusal(removal) == "conflict"
    site.do(commands.ClosePowerOrder(0, site.state.servers[0].power_orders[0]))
    assert site.refusal(removal) is None
