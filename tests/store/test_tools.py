"""Running etcdctl from a replica's event loop."""

import asyncio
from pathlib import Path

import uvloop

from hocket.store.managed.process import run_tool


def test_a_tool_may_end_before_a_busy_replica_turns_to_it(tmp_path, monkeypatch):
    start = asyncio.create_subprocess_exec

    async def start_and_be_late(*words, **options):
        tool = await start(*words, **options)
        await tool.wait()
        return tool

    monkeypatch.setattr(asyncio, "create_subprocess_exec", start_and_be_late)
    assert uvloop.run(run_tool(Path("/bin/echo"), "done", cwd=tmp_path)) == b"done\n"
