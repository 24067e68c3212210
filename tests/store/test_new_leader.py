import asyncio

import msgspec
import pytest

from hocket.store.client import Put, Range, Store
from hocket.store.gateway import NotTaken, OutcomeUnknown
from tests.waiting import DEADLINE_S


class Member:
    """Gives these terms in turn, None for no leader. Only then does it answer a write."""

    def __init__(self, *terms):
        self.terms, self.writes, self.has_told_all = list(terms), 0, asyncio.Event()
        self.looks, self.has_kept_its_connection = 0, False

    async def call(self, endpoint, path, request, kind, deadline_s):
        term = 2
        if path == "maintenance/status":
            self.looks += 1
            if not self.terms:
                self.has_told_all.set()
                await asyncio.sleep(0.01)
                self.has_kept_its_connection = True
            elif (term := self.terms.pop(0)) is None:
                raise NotTaken("no leader")
        elif "request_put" in request["success"][-1]:
            self.writes += 1
            await self.has_told_all.wait()
        answer = {"responses": [{"response_range": {}}], "succeeded": True}
        return msgspec.convert(answer | {"header": {"raft_term": term}}, kind)


async def others_end():
    async with asyncio.timeout(DEADLINE_S):
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})


async def write(member):
    try:
        return await Store(member, ["one", "two"], is_managed=False).transact([], [Put(b"a", b"")])
    finally:
        await others_end()
        assert member.writes == 1


def test_an_election_ends_the_wait_for_a_write_which_is_not_sent_again():
    with pytest.raises(OutcomeUnknown, match="new leader") as raised:
        asyncio.run(write(Member(2, None, 3)))
    assert not isinstance(raised.value, NotTaken)


def test_a_slow_write_under_the_same_leader_is_waited_for():
    assert asyncio.run(write(Member(2, None, 2))).succeeded


@pytest.mark.parametrize("writes", [5, 50])
def test_slow_writes_share_the_looks_for_a_new_leader_and_break_off_none(writes):
    async def write_all(member):
        store = Store(member, ["one"], is_managed=False)
        await store.transact([], [Range(b"a")])
        await asyncio.gather(*(store.transact([], [Put(b"a", b"")]) for _ in range(writes)))
        await others_end()

    asyncio.run(write_all(member := Member(2, 2)))
    assert member.looks == 3 and member.has_kept_its_connection
