"""A shim of release 0.2 that has missed a peer's farewell hears of its end from the scheduler."""

import asyncio
import json
from unittest.mock import AsyncMock, patch

import pytest

from hocket.agent.core.events import PassOverPeers, Survivor, TaskId
from hocket.agent.core.state import AgentState
from hocket.agent.executor import steps
from hocket.model.messages import Desired
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired, lacks_a_gone_peer
from tests.scheduler.core.driver import OK, WHOLE, Driver


def told_to_the_shim(launch):
    agent = AgentState("boot", "here", 29_500)
    agent.adopt([Survivor(TaskId(launch.job, 1), WHOLE)])
    orders = agent.handle(Desired(1, 1, 0, agent.incarnation, (launch,)))
    with patch.object(steps, "_send", AsyncMock()) as send:
        for order in orders:
            if isinstance(order, PassOverPeers):
                asyncio.run(steps.tell_of_lost_peers(None, order.launch))
    return [json.loads(bytes(call.args[1].body))["finished"] for call in send.call_args_list]


@pytest.mark.parametrize("is_old", [True, False])
def test_only_an_old_shim_is_told_which_peers_have_finished(is_old):
    site = Driver()
    job = site.run(JobSpec(("train",), accelerators=24), 0, 1, 2)
    site.state.put_job(site.state.jobs[job].with_attempt(limit_version=int(not is_old)))
    site.report(1, job, OK)
    assert (0 in site.state.changes.servers) == is_old
    [launch] = desired(site.state, 0).launches
    assert told_to_the_shim(launch) == [[1]] * is_old
    assert not lacks_a_gone_peer(site.state, launch)
    site.report(2, job, OK)
    assert lacks_a_gone_peer(site.state, launch) == is_old
