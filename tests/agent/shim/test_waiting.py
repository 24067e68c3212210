"""A task's grace counts once, from its first order, and without the shim's own work."""

from unittest.mock import Mock

import pytest

from hocket.agent.shim import waiting
from hocket.agent.shim.signals import SAVE, STOP


@pytest.fixture
def world(monkeypatch):
    world = Mock(now_s=0.0, orders=set())
    monkeypatch.setattr(waiting, "_unpaused_s", lambda: world.now_s)
    monkeypatch.setattr(waiting, "orders_so_far", lambda: world.orders)
    return world


def with_a_grace_of_20_s(is_lent):
    return waiting.Waiting({"grace_s": 20, "is_lent": is_lent, "container": None}, Mock(), Mock())


@pytest.mark.parametrize(("is_lent", "order"), [(True, SAVE), (True, STOP), (False, STOP)])
def test_an_order_during_the_last_copy_gives_one_grace(world, is_lent, order):
    task = with_a_grace_of_20_s(is_lent)
    with task.aside(300, Mock()):
        world.orders = {order}
        task.heed_orders()
        world.now_s += 17
    task.end_within(20)
    assert task.left_s == 3


def test_the_shim_s_own_work_before_the_warning_costs_no_grace(world):
    task, world.orders = with_a_grace_of_20_s(is_lent=False), {STOP}
    with task.uncounted():
        world.now_s += 25
    assert task.left_s == 20
