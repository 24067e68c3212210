import asyncio
import contextlib
import signal
import ssl
from pathlib import Path
from typing import Any

import aiohttp
import pytest

from hocket.site.config import Site
from hocket.site.identity import Identity
from hocket.store.client import Absent, Delete, Equals, Item, Put, Range
from hocket.store.gateway import Gateway, NotTaken, OutcomeUnknown, StoreFull
from hocket.store.opening import open_store
from tests.store.members import DEADLINE_S, running_members


def test_guards_and_ranges(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    call: Any = Gateway.call  # a busy machine may need more than a first deadline for a megabyte
    monkeypatch.setattr(Gateway, "call", lambda *given: call(*given[:5], DEADLINE_S))

    async def story() -> None:
        async with running_members(tmp_path, count=1) as members:
            store = members.store
            await members.insist(Put(b"a/1", b"\xff\x00"))
            refused = await store.transact([Absent(b"a/1")], [Put(b"a/2", b"")])
            assert not refused.succeeded
            assert (await store.peek(Range(b"a/", b"a0"))).ranges == [[Item(b"a/1", b"\xff\x00")]]
            assert not (await store.transact([Equals(b"a/9", b"")], [])).succeeded

            large = Item(b"a/2", bytes(1_000_000))
            guard = Equals(b"a/1", b"\xff\x00")
            assert (
                await store.transact([guard], [Delete(b"a/1"), Put(b"a/2", large.value)])
            ).succeeded
            assert (await store.peek(Range(b"a/", b"a0"))).ranges == [[large]]

            own_etcd = Site(members.site.folder, members.site.replicas, members.site.store_urls)
            async with open_store(own_etcd, 0, tmp_path / "unused") as given:
                assert (await given.peek(Range(b"a/2"))).ranges == [[large]]
            assert not (tmp_path / "unused").exists()

    asyncio.run(story())


def test_a_paused_member_is_left_and_a_lone_one_gives_no_read(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path) as members:
            await members.write(1)
            for paused in members.all:
                members.signal(paused, signal.SIGSTOP)
                assert await members.written() == [1]
                members.signal(paused, signal.SIGCONT)
            await members.kill(1, 2)
            for _ in members.all:
                with pytest.raises(OutcomeUnknown):
                    await members.store.transact([], [Range(b"n/", b"n0")])
            await members.until_saying(0, "no leader")
            with pytest.raises(NotTaken, match="no leader"):
                await members.store.transact([], [Put(b"n/2", b"")])

    asyncio.run(story())


def test_a_full_store_refuses_writes_until_keys_are_deleted(tmp_path: Path) -> None:
    async def story() -> None:
        async with running_members(tmp_path, count=1, quota_bytes=4_000_000) as members:
            await members.write(1)
            with pytest.raises(StoreFull):
                for number in range(1000):
                    try:
                        await members.store.transact([], [Put(b"big/%d" % number, bytes(100_000))])
                    except StoreFull:
                        raise
                    except OutcomeUnknown:
                        continue
            assert await members.written() == [1]
            await members.insist(Delete(b"big/", b"big0"))
            await members.write(2)
            assert await members.written() == [1, 2]

    asyncio.run(story())


def test_only_replicas_reach_the_store_or_its_supervisor(tmp_path: Path) -> None:
    async def answers(url: str, credentials: Path | None) -> bool:
        context = ssl.create_default_context(cafile=tmp_path / "site" / "store-ca.pem")
        if credentials:
            context.load_cert_chain(credentials)
        with contextlib.suppress(aiohttp.ClientError):
            async with aiohttp.ClientSession() as session, session.get(url, ssl=context):
                return True
        return False

    async def story() -> None:
        async with running_members(tmp_path, count=1) as members:
            site, (replica,) = members.site, members.site.replicas
            others = Identity.server(0), Identity("operator", "admin"), Identity.replica(0)
            for port in (replica.store_port, replica.store_peer_port, replica.supervisor_port):
                url = f"https://{replica.host}:{port}/version"
                assert await answers(url, site.store_credentials_file(0))
                for credentials in (None, *map(site.credentials_file, others)):
                    assert not await answers(url, credentials)
                assert not await answers(url.replace("https", "http"), None)

    asyncio.run(story())
