"""A new agent's core must have the survivors before it hears anything of their tasks."""

import asyncio
from unittest.mock import AsyncMock, MagicMock, Mock

from hocket.agent.core.events import TaskId
from hocket.agent.executor import runner


def test_no_task_is_watched_until_the_survivors_are_returned(monkeypatch):
    found = Mock(exit=None, shim=None)
    watch, inventory = AsyncMock(), AsyncMock(return_value={TaskId("1", 1): found})
    monkeypatch.setattr(runner, "take_inventory", inventory)
    monkeypatch.setattr(runner, "Readiness", Mock(return_value=Mock(run=AsyncMock())))
    for name in "give_whole_share", "remove_channels", "Cgroup":
        monkeypatch.setattr(runner, name, Mock())
    stand_ins = {"_watch": watch, "_live_limits": Mock(return_value={"cgroup": {}})}
    stand_ins |= {name: AsyncMock() for name in ("_account", "_survivor", "_prune_logs")}
    for name, stand_in in stand_ins.items():
        monkeypatch.setattr(runner.ProcessRunner, name, stand_in)

    async def adopt():
        async with asyncio.TaskGroup() as group:
            await runner.ProcessRunner(MagicMock(), Mock(), Mock(), group, Mock()).adopt(Mock())
            return watch.await_count

    assert asyncio.run(adopt()) == 0
    assert watch.await_count == runner.give_whole_share.call_count == 1
