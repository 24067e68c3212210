"""A request waits for few slices of bulk work, however many turns it takes."""

import asyncio
from contextlib import closing

import pytest

from hocket.scheduler.api.shares import ITEMS_A_SLICE, in_slices
from hocket.scheduler.replication.log import Log
from hocket.scheduler.timeouts import LIGHT_TURNS_S
from hocket.scheduler.turns import LIGHT_TURNS
from tests.scheduler.planning.test_warm_followers import Site
from tests.scheduler.simulation.world import World

TURNS_OF_A_REQUEST = 2 * LIGHT_TURNS


@pytest.mark.parametrize(
    ("turn_s", "slices"), [(0.0, range(1, 3)), (2 * LIGHT_TURNS_S, range(3, 5))], ids=["", "flood"]
)
def test_how_many_slices_of_each_kind_a_request_waits_for(turn_s: float, slices: range) -> None:
    now_s, done = 0.0, [0, 0, 0]

    async def bulk(kind: int) -> None:
        async for _ in in_slices(range(100 * ITEMS_A_SLICE)):
            done[kind] += 1

    async def request() -> list[int]:
        nonlocal now_s
        asyncio.get_running_loop().time = lambda: now_s
        work = [asyncio.create_task(bulk(kind)) for kind in range(3)]
        for _ in range(TURNS_OF_A_REQUEST):
            now_s += turn_s
            await asyncio.sleep(0)
        waited_for = list(done)
        await asyncio.gather(*work)
        return waited_for

    assert all(count in slices for count in asyncio.run(request()))
    assert done == [100] * 3


def test_a_read_waits_for_the_leaders_word_and_fetches_no_entry(monkeypatch) -> None:
    fetches, answered, entries = [], [], Log.entries
    with closing(World(seed=0)) as world:
        site = Site(world)
        world.network.delay_s = lambda: 0.05  # so the store has each entry before a follower does
        follower = site.nodes[(site.state.ledger.leader + 1) % 3]
        site.wait(1.0)
        monkeypatch.setattr(Log, "entries", lambda *given: fetches.append(1) or entries(*given))

        async def read() -> None:
            position = site.state.ledger.position
            answered.append((await follower.replica.read()).ledger.position >= position)

        for number in range(50):
            site.submit(f"key{number}", 1)
            follower.loop.watch(follower.loop.create_task(read()))
            site.wait(0.03)
        site.wait(1.0)
    assert answered == [True] * 50 and not fetches
