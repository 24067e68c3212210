import asyncio

from hocket.scheduler.telemetry.backlog import ITEMS_A_TURN, MOST_WAITING, Backlog


def after_turns(handle, arrivals):
    async def run():
        asyncio.get_running_loop().set_exception_handler(lambda *_: None)
        backlog = Backlog(handle)
        for items in arrivals:
            backlog.add(items)
            await asyncio.sleep(0)
        handle("end")

    asyncio.run(run())


def test_a_turn_takes_only_a_few():
    after_turns((done := []).append, [range(100), ()])
    assert done.index("end") == 2 * ITEMS_A_TURN


def test_it_keeps_up_with_any_rate():
    after_turns((done := []).append, [range(1000)] * 5)
    assert done.index("end") == 5000 - MOST_WAITING


def test_all_are_handled_in_order_though_one_fails():
    def handle(item):
        done.append(item)
        assert item != 2

    done = []
    after_turns(handle, [range(20), range(20, 30), *[()] * 10])
    assert done == [*range(30), "end"]
