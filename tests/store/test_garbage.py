"""A replica calls the store hundreds of times a second, and waits whenever garbage is collected."""

import asyncio
import gc

import pytest
import uvloop

from hocket.store.client import Store
from hocket.store.patience import own_timeout
from tests.store.test_new_leader import Member


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
def test_a_call_leaves_no_cycle(run):
    async def garbage_of(calls):
        store = Store(Member(), ["one"], is_managed=False)
        gc.collect()
        for _ in range(calls):
            async with own_timeout(60):
                await store.peek()
            await asyncio.sleep(0)
        return gc.collect()

    gc.disable()
    try:
        assert run(garbage_of(1000)) < 1000
    finally:
        gc.enable()
