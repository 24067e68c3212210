"""What is wrong under or beside a running member."""

import asyncio
import shutil
from contextlib import suppress
from itertools import product
from pathlib import Path
from typing import Any
from unittest.mock import patch

import pytest

from hocket.scheduler.replication.log import Log
from hocket.store.client import Item, Store
from hocket.store.gateway import Gateway, OutcomeUnknown
from hocket.store.layout import HEAD_KEY
from hocket.store.managed.process import Etcd
from tests.store.members import DEADLINE_S, running_members
from tests.store.wreck import append

A, B, C = range(3)


def change_head(answer: Any, head: bytes) -> None:
    for items in (it.response_range.kvs for it in answer.responses if it.response_range):
        items[:] = (Item(HEAD_KEY, head) if it.key == HEAD_KEY else it for it in items)


@pytest.mark.parametrize("head", [b"3 5", b"1 4", b"1 7", b"1!5"])
def test_a_member_with_a_wrong_bit_in_its_head_is_replaced(tmp_path: Path, head: bytes) -> None:
    """It would fail every append's guard, and so answer from the past for ever."""
    call = Gateway.call

    async def story() -> None:
        async def with_a_wrong_bit(self: Gateway, endpoint: str, path: str, *rest: Any) -> Any:
            answer = await call(self, endpoint, path, *rest)
            if path == "kv/txn" and endpoint == members.site.store_urls[C] and pid_of_c() == first:
                change_head(answer, head)
            return answer

        def pid_of_c() -> int:
            return next((etcd.pid for etcd in Etcd.find(members.disk(C))), 0)

        async with running_members(tmp_path) as members:
            await append(members, range(1, 6))
            first, others = pid_of_c(), (members.pid(A), members.pid(B))
            with patch.object(Gateway, "call", with_a_wrong_bit):
                await members.until(lambda _: pid_of_c() not in (0, first))
            await members.until_voting(A, B, C)
            assert (members.pid(A), members.pid(B)) == others

    asyncio.run(story())


def test_an_operator_s_copy_is_neither_taken_for_the_member_nor_deleted(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path, count=1) as members:
            await members.write(1)
            await members.kill(A)
            (own,) = members.disk(A).rglob("member-*")
            copy = shutil.copytree(own, own.with_suffix(".bak"))
            await members.start(A)
            assert await members.written() == [1]
            assert copy.exists()

    asyncio.run(story())


def test_no_read_is_stale_before_such_a_member_is_replaced(tmp_path: Path) -> None:
    call = Gateway.call

    async def story() -> None:
        async def with_a_wrong_bit(self: Gateway, endpoint: str, path: str, *rest: Any) -> Any:
            answer = await call(self, endpoint, path, *rest)
            if self is members.gateway and endpoint == members.site.store_urls[C]:
                change_head(answer, head)
            return answer

        async with running_members(tmp_path) as members:
            await append(members, range(1, 6))
            with patch.object(Gateway, "call", with_a_wrong_bit):
                for head, near in product([b"3 5", b"1 4", b"1 7", b"1!5"], [0, 4, 5, 7]):
                    store = Store(members.gateway, members.site.store_urls[::-1])
                    assert await insist(Log(store), near) == 5, head
                    assert store._endpoints[0] != members.site.store_urls[C]

    async def insist(log: Log, near: int) -> int:
        async with asyncio.timeout(DEADLINE_S):
            while True:
                with suppress(OutcomeUnknown):
                    return await log.head(near)

    asyncio.run(story())
