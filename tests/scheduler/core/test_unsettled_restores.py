"""All that waits for the servers after a restore waits for the same ones."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from hocket.scheduler.api import steps
from hocket.scheduler.core.state.commands import Refused
from tests.scheduler.core.driver import Driver

DOUBTS = [("superseded", (0,)), ("machines_in_doubt_since_s", 0)]


@pytest.mark.parametrize(("doubt", "value"), DOUBTS)
def test_quotas_allow_for_a_machine_that_may_have_taken_over(doubt, value):
    state = Driver().state
    state.ledger.recovery.quotas_in_doubt = True
    assert not state.quotas_in_doubt
    setattr(state.ledger.recovery, doubt, value)
    assert state.quotas_in_doubt


def test_a_forgotten_shell_waits_for_a_server_that_the_backup_lacks():
    state = Driver().state
    replica = Mock(
        read=AsyncMock(return_value=state), restored_s=0, history=Mock(state=state), state=state
    )

    def refusal():
        with pytest.raises(Refused) as raised:
            asyncio.run(steps._find_afresh(Mock(replica=replica, path={"job": "9"})))
        return raised.value.problem.code

    assert refusal() == "not_found"
    state.ledger.recovery.unlisted = (99,)
    assert refusal() == "unavailable"
    state.ledger.recovery.unlisted, state.ledger.recovery.uptime_s = (), state.ledger.uptime_s
    replica.restored_s = state.ledger.recovery.at_s = 1
    assert refusal() == "unavailable"
