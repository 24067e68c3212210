"""A seed is an etcd snapshot that every member of a new generation starts from.

It is taken from a lone etcd that runs for a moment on a copy of the data, and listens only on a
socket in a private folder, so that no client can see it or write to it. Since it replaces every
disk, it is then read back by another, as a member would read it, and all of it is checked.
"""

import asyncio
import contextlib
import hashlib
import os
import shutil
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Mapping
from functools import partial
from io import BufferedReader
from itertools import islice
from pathlib import Path
from typing import TypeVar

import aiohttp
from msgspec import json

from hocket.model.errors import HocketError
from hocket.model.formats import FormatMismatch
from hocket.store.layout import HEAD_KEY, MARK_KEY, RESTORED_KEY, SOURCE_KEY, Damaged
from hocket.store.managed import contents, protobuf, wal
from hocket.store.managed.disk import DATA, DATABASE, SEED, Life, last_words
from hocket.store.managed.examination import examine_database, examine_member
from hocket.store.managed.process import Etcd, run_tool
from hocket.store.programs import find_programs
from hocket.store.timeouts import DYING_S, LONE_START_S

T = TypeVar("T")
Values = dict[bytes, bytes]

VALUES_A_WRITE = 7  # etcd takes at most 1.5 MiB in one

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
_FIRST_KEYS_A_READ, _MOST_KEYS_A_READ, _BYTES_A_READ = 512, 4096, 2**25


async def seed_from_nothing(scratch: Path, generation: int) -> None:
    await with_lone_etcd(scratch, None, partial(_save, generation, None, False))
    _add_digest(scratch / SEED)


async def seed_from_backup(scratch: Path, backup: Path, generation: int) -> None:
    with backup.open("rb") as file:
        source = await asyncio.to_thread(digest_of, file)
    await with_lone_etcd(scratch, backup, partial(_save, generation, None, True, source=source))
    await _finish_seed(scratch, generation)


def digest_of(backup: BufferedReader) -> bytes:
    """Leaves the file at its beginning."""
    digest = hashlib.file_digest(backup, "sha256")
    backup.seek(0)
    return digest.hexdigest().encode()


async def seed_from_member(
    scratch: Path, member: Path, life: Life, generation: int, is_restore: bool
) -> None:
    """Raises `Damaged` only if the member's files show damage."""
    logged = await asyncio.to_thread(_copy_member, member, scratch / "lone")
    save = partial(_save, generation, life.mark, is_restore)
    async with _if_it_fails(partial(examine_member, member, life.mark)):
        before, was_full = await with_lone_etcd(scratch, member, save)
        values = await _finish_seed(scratch, generation)
    values.pop(RESTORED_KEY, None)
    appends = wal.guards_with(values.get(HEAD_KEY, b""), [] if was_full else logged)
    contents.check_applied(values | before, appends)


async def seed_from_remains(scratch: Path, member: Path, generation: int) -> None:
    """From a damaged member's database alone, which is a moment behind its log."""
    save = partial(_save, generation, None, True)
    await with_lone_etcd(scratch, member / DATABASE, save, bare=True)
    if HEAD_KEY not in await _finish_seed(scratch, generation):
        raise Damaged("its database is empty")


async def check_learner(scratch: Path, member: Path, life: Life, etcd: Etcd) -> None:
    """Reads all that a learner was sent, which is the leader's database as it lay on its disk."""
    copy = scratch / "copy"
    async with etcd.paused():
        await asyncio.to_thread(shutil.copyfile, member / DATABASE, copy)
    async with _if_it_fails(partial(examine_database, copy, life.mark)):
        values = await check_backup(scratch, copy, "the store's log", bare=True)
        contents.check_mark(values, life.mark)


@contextlib.asynccontextmanager
async def _if_it_fails(examine: Callable[[], None]) -> AsyncIterator[None]:
    """Lets only `examine` raise `Damaged`, since all else has passed through other programs."""
    try:
        yield
    except (HocketError, IndexError) as error:  # the latter for an answer that makes no sense
        await asyncio.to_thread(examine)
        raise HocketError(f"its data shows no damage, so check its etcd: {error}") from None


async def check_backup(scratch: Path, backup: Path, what: str, *, bare: bool = False) -> Values:
    """Reads all of a backup or a seed, and returns its small values. `what` names it."""
    values = await with_lone_etcd(scratch, backup, partial(_inspect, what), bare=bare)
    contents.check_mark(values, None)
    return values


async def unpack(snapshot: Path, folder: Path, options: Mapping[str, object]) -> None:
    """Turn a seed or a backup into a member's data. Its checksum is verified on the way."""
    settings = (f"--{name}={value}" for name, value in {"data-dir": DATA, **options}.items())
    await run_tool(find_programs().etcdctl, "snapshot", "restore", snapshot, *settings, cwd=folder)


async def _finish_seed(scratch: Path, generation: int) -> Values:
    await asyncio.to_thread(_add_digest, scratch / SEED)
    values = await check_backup(scratch, scratch / SEED, "the store's log")
    contents.check_mark(values, generation)
    return values


async def with_lone_etcd(
    scratch: Path,
    source: Path | None,
    work: Callable[[Path], Coroutine[None, None, T]],
    *,
    bare: bool = False,
) -> T:
    """The source is a snapshot, nothing, or a member whose data has been copied already.

    A `bare` snapshot is a member's database file, which ends in no checksum.
    """
    folder = scratch / "lone"
    from_member = folder.exists()
    folder.mkdir(exist_ok=True)
    made = folder.stat()
    if source and not from_member:
        await unpack(source, folder, {"skip-hash-check": bare})
    lone = Etcd.start(folder, _LONE | {"force-new-cluster": from_member})
    working = asyncio.create_task(work(folder))
    try:
        while lone.is_alive() and not working.done():
            if not os.path.samestat(made, folder.stat()):  # then its socket would never appear
                raise FileNotFoundError(f"{folder} has been replaced")
            await asyncio.wait([working], timeout=0.1)
        if not working.done() or await _died_under(working, lone):
            words = last_words(folder) if lone.has_failed() else "it was ended by a signal"
            raise HocketError(f"etcd could not read {source}: {words}")
        result = working.result()
    finally:
        working.cancel()
        await lone.stop()
    await asyncio.to_thread(shutil.rmtree, folder)
    return result


async def _died_under(working: asyncio.Task[T], lone: Etcd) -> bool:
    """Whether the work failed because etcd ended, which drops its connections a moment before."""
    if isinstance(working.exception(), Damaged | FormatMismatch | None):
        return False
    deadline_s = time.monotonic() + DYING_S
    while lone.is_alive() and time.monotonic() < deadline_s:  # noqa: ASYNC110
        await asyncio.sleep(0.02)
    return not lone.is_alive()


def _copy_member(member: Path, target: Path) -> list[bytes]:
    source, target = member / DATA / "member", target / DATA / "member"
    (target / "snap").mkdir(parents=True)
    for file in (source / "snap").glob("*"):
        with wal.reading(), file.open("rb") as original:
            while original.read(2**20):  # so that a bad sector is not taken for a full disk
                pass
        shutil.copyfile(file, target / "snap" / file.name)
    return wal.copy_committed(source / "wal", target / "wal")


async def _save(
    generation: int,
    former_generation: int | None,
    is_restore: bool,
    folder: Path,
    source: bytes = b"none",
) -> tuple[Values, bool]:
    """Returns the mark and the restore's time as they were, and whether the store was full."""
    before = dict(await read(folder, contents.PREFIX + b"-", "--prefix"))
    contents.check_mark(before, former_generation)
    was_full = bool((await etcdctl(folder, "alarm", "disarm")).strip())
    restored = b"%d" % time.time() if is_restore else before.get(RESTORED_KEY)
    if restored and is_restore:
        await etcdctl(folder, "put", SOURCE_KEY, source)
        await etcdctl(folder, "put", RESTORED_KEY, restored)
        await asyncio.sleep(1)  # so that the stamp is earlier than all that follows
    await etcdctl(folder, "put", MARK_KEY, contents.mark(generation, restored))
    await etcdctl(folder, "defrag")  # which builds the database's tree anew, from its keys alone
    (folder / DATABASE).rename(folder.parent / SEED)
    return before, was_full


def _add_digest(database: Path) -> None:
    """Makes a stopped etcd's database into a snapshot, much faster than `snapshot save` would."""
    with database.open("r+b") as file:
        file.write(hashlib.file_digest(file, "sha256").digest())


async def _inspect(what: str, folder: Path) -> Values:
    inspection = contents.Inspection(what)
    async for key, value in read_range(folder, contents.PREFIX, contents.PREFIX + b"~"):
        inspection.feed(key, value)
        await asyncio.sleep(0)
    inspection.finish()
    return inspection.values


async def read_range(folder: Path, first: bytes, end: bytes) -> AsyncIterator[tuple[bytes, bytes]]:
    count = _FIRST_KEYS_A_READ
    while first:
        items = await read(folder, first, end, f"--limit={count + 1}")
        for item in items[:count]:
            yield item
        first = items[-1][0] if len(items) > count else b""
        size_bytes = 1 + sum(len(value) for _, value in items)
        count = min(1 + count * _BYTES_A_READ // size_bytes, _MOST_KEYS_A_READ)


async def read(folder: Path, *keys: bytes | str) -> list[tuple[bytes, bytes]]:
    answer = await etcdctl(folder, "get", *keys, "--write-out=protobuf")
    items = (protobuf.decode(item) for item in protobuf.repeated(answer, 2))
    return [(protobuf.text(item, 1), protobuf.text(item, 5)) for item in items]


async def write(folder: Path, values: Iterator[tuple[bytes, bytes]]) -> int:
    """Returns the revision. It goes by HTTP, since etcdctl takes a second to read a megabyte."""
    handle, revision = os.open(folder, os.O_RDONLY), 0
    connector = aiohttp.UnixConnector(f"/proc/self/fd/{handle}/{_SOCKET}")  # a short path
    try:
        async with aiohttp.ClientSession(connector=connector, raise_for_status=True) as session:
            while some := list(islice(values, VALUES_A_WRITE)):
                puts = [{"request_put": {"key": key, "value": value}} for key, value in some]
                body = json.encode({"success": puts})
                async with session.post("http://localhost/v3/kv/txn", data=body) as answer:
                    revision = int(json.decode(await answer.read())["header"]["revision"])
    finally:
        os.close(handle)
    return revision


async def etcdctl(folder: Path, *arguments: str | bytes | Path) -> bytes:
    """Runs etcdctl against the lone etcd, which answers only once it has applied its whole log."""
    if any(isinstance(word, bytes) and b"\0" in word for word in arguments):
        raise Damaged("one of its keys cannot be read")
    deadline_s = time.monotonic() + LONE_START_S
    while not (folder / _SOCKET).exists():
        if time.monotonic() > deadline_s:
            raise FileNotFoundError(f"etcd has no socket in {folder}")
        await asyncio.sleep(0.01)
    patience = f"--dial-timeout={_DEADLINE}", f"--command-timeout={_DEADLINE}"
    words = f"--endpoints=unix://{_SOCKET}", *patience, *arguments
    return await run_tool(find_programs().etcdctl, *words, cwd=folder)
