import asyncio

import msgspec
import pytest

from hocket.store.client import Put, Store
from hocket.store.gateway import NotTaken, OutcomeUnknown


class Member:
    """Gives these terms in turn, None for no leader. Only then does it answer a write."""

    def __init__(self, *terms):
        self.terms, self.writes, self.has_told_all = list(terms), 0, asyncio.Event()

    async def call(self, endpoint, path, request, kind, deadline_s):
        term = 2
        if path == "maintenance/status":
            if not self.terms:
                self.has_told_all.set()
                await asyncio.Future()
            if (term := self.terms.pop(0)) is None:
                raise NotTaken("no leader")
        elif "request_put" in request["success"][-1]:
            self.writes += 1
            await self.has_told_all.wait()
        answer = {"responses": [{"response_range": {}}], "succeeded": True}
        return msgspec.convert(answer | {"header": {"raft_term": term}}, kind)


async def write(member):
    try:
        return await Store(member, ["one", "two"], is_managed=False).transact([], [Put(b"a", b"")])
    finally:
        await asyncio.sleep(0)
        assert member.writes == 1 and asyncio.all_tasks() == {asyncio.current_task()}


def test_an_election_ends_the_wait_for_a_write_which_is_not_sent_again():
    with pytest.raises(OutcomeUnknown, match="new leader") as raised:
        asyncio.run(write(Member(2, None, 3)))
    assert not isinstance(raised.value, NotTaken)


def test_a_slow_write_under_the_same_leader_is_waited_for():
    assert asyncio.run(write(Member(2, None, 2))).succeeded
