import asyncio
import gc
import time
import weakref
from unittest.mock import Mock

import pytest

from hocket.scheduler import memory


class Cycle:
    def __init__(self) -> None:
        self.itself = self


def test_allocations_set_off_no_collection_but_garbage_is_still_collected(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(memory, "COLLECT_EVERY_S", 0.01)
    monkeypatch.setattr(memory, "HEARTBEAT_S", 0.01)
    monkeypatch.setattr(memory, "BUSY", 60.0)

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


def test_a_state_that_is_being_loaded_is_not_walked(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(memory, "HEARTBEAT_S", 0.01)
    monkeypatch.setattr(memory, "COLLECT_EVERY_S", 1e9)
    own_core = Mock(monotonic=time.thread_time, thread_time=time.thread_time)
    monkeypatch.setattr(memory, "time", own_core)
    monkeypatch.setattr(memory, "collect_young", collect := Mock())

    async def play() -> None:
        pacing = asyncio.create_task(memory.pace_collector(lambda: True))
        await asyncio.sleep(0)
        frozen, kept = gc.get_freeze_count(), [Cycle() for _ in range(2 * memory.MOST_UNFROZEN)]
        async with asyncio.timeout(60):
            while not collect.called and gc.get_freeze_count() < frozen + len(kept) / 2:
                kept.append(await asyncio.sleep(0.01))
        pacing.cancel()

    asyncio.run(play())
    assert not collect.called


@pytest.fixture
def no_collector():
    gc.disable()
    gc.freeze()
    yield
    gc.unfreeze()
    gc.enable()


@pytest.mark.parametrize("held", [30_000, 300_000])
def test_what_a_collection_walks_does_not_grow_with_the_heap(held: int, no_collector) -> None:
    kept = [Cycle() for _ in range(held)]
    memory.collect_young()
    kept.append(Cycle())
    assert len(gc.get_objects()) < 1_000


def test_a_request_that_outlives_a_few_collections_is_not_frozen(no_collector, monkeypatch) -> None:
    monkeypatch.setattr(memory, "COLLECTION_S", 60.0)
    request = Cycle()
    garbage = weakref.ref(request)
    memory.collect_young()
    memory.collect_young()
    del request
    memory.collect_young()
    assert not garbage()


@pytest.mark.parametrize(
    ("times_explained", "is_leading", "happens"),
    [
        (1.2, False, []),
        (2.0, False, ["hand over", "collect"]),
        (2.0, True, []),
        (3.0, True, ["hand over", "collect"]),
    ],
)
def test_frozen_garbage_is_bounded_and_a_leader_hands_over_before_it_collects(
    times_explained: float, is_leading: bool, happens: list[str], no_collector, monkeypatch
) -> None:
    blocks, looks, happened = [0], [], []
    monkeypatch.setattr(memory, "sys", Mock(getallocatedblocks=lambda: blocks[0]))
    monkeypatch.setattr(memory, "TRIM_EVERY_S", 0.0)
    heap, cycle = memory.Heap(), Cycle()
    garbage = weakref.ref(cycle, lambda _: happened.append("collect"))
    gc.freeze()
    del cycle
    blocks[0] = times_explained * memory.BLOCKS_A_RECORD * (100_000 + memory.LEAST_RECORDS)

    async def hand_over() -> None:
        happened.append("hand over")

    def leads() -> bool:
        if len(looks) == 3:  # what was left after a collection brings on no other
            raise EOFError
        looks.append(None)
        return is_leading

    with pytest.raises(EOFError):
        asyncio.run(memory.bound_the_heap(heap, lambda: 100_000, leads, hand_over))
    assert happened == happens and bool(garbage()) == (not happens)


@pytest.mark.parametrize(("garbage", "collections"), [(0, 10), (memory.LITTLE_GARBAGE, 82)])
def test_a_busy_thread_collects_only_samples_unless_they_have_garbage(
    garbage: int, collections: int, no_collector, monkeypatch
) -> None:
    now_s, collect = 0.0, Mock(return_value=garbage)
    monkeypatch.setattr(memory, "time", Mock(monotonic=lambda: now_s, thread_time=lambda: now_s))
    monkeypatch.setattr(memory, "collect_young", collect)
    young = memory.YoungGarbage()
    for _ in range(90):
        now_s += memory.HEARTBEAT_S
        young.look(is_loading=False)
    assert collect.call_count == collections
