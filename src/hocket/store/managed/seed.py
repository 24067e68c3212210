"""A seed is an etcd snapshot that every member of a new generation starts from.

It is taken from a lone etcd that runs for a moment on a copy of the data, and listens only on a
socket in a private folder, so that no client can see it or write to it.
"""

import asyncio
import shutil
import time
from collections.abc import Callable, Coroutine, Mapping
from pathlib import Path
from typing import TypeVar

from hocket.model.errors import HocketError
from hocket.store.layout import RESTORED_KEY
from hocket.store.managed import wal
from hocket.store.managed.disk import DATA, SEED, last_words
from hocket.store.managed.process import Etcd, run_tool
from hocket.store.programs import find_programs

T = TypeVar("T")

_SOCKET = "client:0"
_LONE = {
    "listen-client-urls": f"unix://{_SOCKET}",
    "advertise-client-urls": f"unix://{_SOCKET}",
    "listen-peer-urls": "unix://peer:0",
    "heartbeat-interval": 5,
    "election-timeout": 50,
    "quota-backend-bytes": 2**33,
}
_DEADLINE = "300s"


async def make_seed(scratch: Path, source: Path | None, is_restore: bool) -> None:
    """From a member's folder, a backup file or nothing."""
    await _with_lone_etcd(scratch, source, lambda folder: _save(folder, scratch / SEED, is_restore))


async def read_first(scratch: Path, backup: Path, prefix: bytes) -> bytes:
    """The value of a backup's first key with this prefix; empty if it has none."""
    get = "get", prefix.decode(), "--prefix", "--limit=1", "--print-value-only"
    return await _with_lone_etcd(scratch, backup, lambda folder: _etcdctl(folder, *get))


async def _with_lone_etcd(
    scratch: Path, source: Path | None, work: Callable[[Path], Coroutine[None, None, T]]
) -> T:
    folder = scratch / "lone"
    folder.mkdir()
    from_member = source is not None and await asyncio.to_thread(source.is_dir)
    if source and from_member:
        await asyncio.to_thread(_copy_member, source / DATA / "member", folder / DATA / "member")
    elif source:
        await unpack(source, folder, {})
    lone = Etcd.start(folder, _LONE | {"force-new-cluster": from_member})
    working = asyncio.create_task(work(folder))
    try:
        while not working.done():
            if not lone.is_alive():
                raise HocketError(f"etcd could not read {source}: {last_words(folder)}")
            await asyncio.wait([working], timeout=0.1)
        result = working.result()
    finally:
        working.cancel()
        await lone.stop()
    await asyncio.to_thread(shutil.rmtree, folder)
    return result


async def unpack(snapshot: Path, folder: Path, membership: Mapping[str, object]) -> None:
    """Turn a seed or a backup into a member's data. Its checksum is verified on the way."""
    settings = (f"--{name}={value}" for name, value in {"data-dir": DATA, **membership}.items())
    await run_tool(find_programs().restorer, "snapshot", "restore", snapshot, *settings, cwd=folder)


def _copy_member(source: Path, target: Path) -> None:
    shutil.copytree(source / "snap", target / "snap")
    wal.copy_committed(source / "wal", target / "wal")


async def _save(folder: Path, seed: Path, is_restore: bool) -> None:
    if is_restore:
        await _etcdctl(folder, "alarm", "disarm")
        await _etcdctl(folder, "put", RESTORED_KEY.decode(), int(time.time()))
        await asyncio.sleep(1)  # so that the stamp is earlier than all that follows
    await _etcdctl(folder, "snapshot", "save", seed)


async def _etcdctl(folder: Path, *arguments: object) -> bytes:
    """Runs etcdctl against the lone etcd, which answers only once it has applied its whole log."""
    while not (folder / _SOCKET).exists():  # noqa: ASYNC110 (nothing else tells us)
        await asyncio.sleep(0.01)
    patience = f"--dial-timeout={_DEADLINE}", f"--command-timeout={_DEADLINE}"
    endpoint = f"--endpoints=unix://{_SOCKET}"
    return await run_tool(find_programs().etcdctl, endpoint, *patience, *arguments, cwd=folder)
