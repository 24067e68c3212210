from unittest.mock import Mock, patch

import pytest

from hocket.model.messages import PING_EVERY_S, Status
from hocket.scheduler.agents import sessions
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import Driver


@pytest.mark.parametrize(("silent_s", "reports"), [(0.1, 1), (PING_EVERY_S, 0)])
def test_a_doubted_server_is_vouched_for_only_if_its_agent_just_spoke(
    silent_s: float, reports: int
) -> None:
    site, proposals = Driver(), Mock()
    follower = Mock(state=site.state, failure="")
    connected = sessions.Sessions(0, follower, proposals, Mock(), Mock(), Mock())
    with patch.object(sessions, "now_s", return_value=0.0) as now_s:
        session = connected.open(0, Mock())
        assert session
        connected.receive(session, Status("boot", "boot", "host0", 9000, ()))
        site.do(commands.Detached(0, (0,)))
        now_s.return_value = silent_s
        connected.changed(site.state.changes)
    assert proposals.propose.call_count == reports
