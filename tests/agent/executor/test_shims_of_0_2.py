import asyncio
from unittest.mock import AsyncMock, Mock, call

from hocket.agent.executor.runner import ProcessRunner, _Task
from hocket.agent.shim.signals import SAVE


def test_an_old_shim_is_told_to_save_only_once_all_are_held():
    async def scene():
        shim = Mock(read_record=lambda: ({}, None))
        runner, task = (
            ProcessRunner(Mock(), Mock(), AsyncMock(), Mock(), Mock()),
            _Task(Mock(), Mock(), shim),
        )
        stopping = asyncio.create_task(runner._stop(task, SAVE))
        await asyncio.sleep(0)
        assert shim.send.called and call(SAVE) not in shim.send.mock_calls
        task.all_held.set()
        await stopping
        assert call(SAVE) in shim.send.mock_calls

    asyncio.run(scene())
