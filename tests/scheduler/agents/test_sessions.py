import asyncio
from unittest.mock import Mock, patch

import pytest
from msgspec.structs import replace

from hocket.model.messages import PING_EVERY_S, Ping, Status, TaskStatus
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Start
from hocket.model.spec import JobSpec
from hocket.scheduler.agents import reporter, sessions
from hocket.scheduler.core.state import commands
from tests.scheduler.core.driver import Driver


@pytest.fixture
def now_s():
    clock = Mock(return_value=0.0)
    with patch.object(sessions, "now_s", clock), patch.object(reporter, "now_s", clock):
        yield clock


def in_a_loop(action, *given) -> None:
    """With the turn in which reports are gathered."""

    async def act() -> None:
        action(*given)
        await asyncio.sleep(0)

    asyncio.run(act())


@pytest.mark.parametrize(("silent_s", "reports"), [(0.1, 1), (PING_EVERY_S, 0)])
def test_a_doubted_server_is_vouched_for_only_if_its_agent_just_spoke(
    now_s: Mock, silent_s: float, reports: int
) -> None:
    site, proposals = Driver(), Mock()
    follower = Mock(state=site.state, failure="")
    connected = sessions.Sessions(0, follower, proposals, Mock(), Mock(), Mock())
    session = connected.open(0, Mock())
    assert session
    connected.receive(session, Status("boot", "boot", "host0", 9000, ()))
    site.do(commands.Detached(0, (0,)))
    now_s.return_value = silent_s
    in_a_loop(connected.changed, site.state.changes)
    assert proposals.propose.call_count == reports


def test_a_late_report_that_undoes_a_servers_readiness_is_corrected_at_its_next_ping(now_s) -> None:
    site, proposals = Driver(), Mock()
    job = site.submit(JobSpec(("true",), accelerators=16))
    site.decide(Start(job, Placement((0, 1), tuple(range(8))), Plan(), None))
    ready = Status("boot", "boot", "host0", 9000, (), ready=(TaskStatus(job, 1),))
    site.do(commands.Reported(0, 0, ready))
    follower = Mock(state=site.state, failure="")
    connected = sessions.Sessions(0, follower, proposals, Mock(), Mock(), Mock())
    connected.receive(session := connected.open(0, Mock()), ready)
    site.do(commands.Reported(0, 0, replace(ready, ready=())))
    now_s.return_value = PING_EVERY_S
    in_a_loop(connected.changed, site.state.changes)
    proposals.propose.assert_not_called()
    in_a_loop(connected.receive, session, Ping(0.0))
    site.do(proposals.propose.call_args.args[0])
    assert site.state.jobs[job].latest.rows[0].phase == "ready"


def test_the_worst_clocks_are_named_until_they_are_mended_or_leave() -> None:
    follower = Mock(state=Driver().state, failure="")
    connected = sessions.Sessions(0, follower, Mock(), Mock(), Mock(), Mock())

    def after_pings(errors_ms):
        for server, error_ms in errors_ms.items():
            connected.receive(opened[server], Ping(0.0, error_ms))
        connected.sweep()
        return connected.clock_errors_ms

    with patch.multiple(sessions, now_s=float, CLOCKS_NAMED=2):
        opened = [connected.open(server, Mock()) for server in range(4)]
        assert after_pings({0: 1.0, 1: -9.0, 2: 5.0, 3: 3.0}) == {1: -9.0, 2: 5.0}
        assert after_pings({0: 2.0}) == {1: -9.0, 2: 5.0}
        assert after_pings({1: 0.5, 3: 3.0}) == {2: 5.0, 3: 3.0}
        connected.send_away(opened[2])
        assert after_pings({0: 2.0}) == {3: 3.0, 0: 2.0}
