import asyncio
import gc
import weakref

import pytest

from hocket.scheduler import memory


class Cycle:
    def __init__(self) -> None:
        self.itself = self


def test_allocations_set_off_no_collection_but_garbage_is_still_collected(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(memory, "COLLECT_EVERY_S", 0.01)

    async def play() -> None:
        pacing = asyncio.create_task(memory.pace_collector())
        await asyncio.sleep(0)
        garbage = weakref.ref(Cycle())
        kept = [Cycle() for _ in range(4 * memory.ALLOCATIONS_A_COLLECTION)]
        assert garbage()
        async with asyncio.timeout(60):
            while garbage():
                kept.append(Cycle())
                await asyncio.sleep(0)
        pacing.cancel()

    asyncio.run(play())
    assert gc.isenabled()
