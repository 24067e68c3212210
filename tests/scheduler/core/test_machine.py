import pytest

from hocket.scheduler.core import machine
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import Driver


def test_only_the_latest_calls_of_each_role_are_remembered(
    site: Driver, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(machine, "ANSWERS_KEPT", 2)
    calls = [
        commands.Once("operator", bytes([n]), commands.SetQuota("vision", n)) for n in range(3)
    ]
    others = [commands.Once("user", bytes([n]), commands.SwitchTiming(None, True)) for n in (7, 8)]
    site.do(*calls, *others, calls[1])
    assert site.state.ledger.quotas == {"vision": 2}
    site.do(calls[0])
    assert site.state.ledger.quotas == {"vision": 0}


def test_a_refused_call_may_be_tried_again(site: Driver) -> None:
    call = commands.Once("user", b"call", commands.Release("1", "alice"))
    assert site.refusal(call) == site.refusal(call) == "not_found"
