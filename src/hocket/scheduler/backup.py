"""A backup: a copy of the store whose log has been replaced by a snapshot of the state at its end.

What a log means depends on the rules of the release that wrote it. A snapshot is only data, which
any later release can migrate. It is made here from the copy, so no replica's memory has a part in
it, and twice, since this one's may be bad. The history follows, from the replicas.
The file is still one that etcd's own tools can restore.
"""

import asyncio
import tempfile
from collections.abc import Iterator
from functools import partial
from itertools import takewhile
from pathlib import Path

from msgspec import msgpack

from hocket.model import words
from hocket.model.errors import HocketError
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import snapshot
from hocket.scheduler.core.state.digest import Digester
from hocket.scheduler.core.state.sealing import PUBLIC_KEYS, Keys
from hocket.scheduler.core.state.state import State
from hocket.scheduler.history import backup_file, copying
from hocket.scheduler.history.records import Span
from hocket.scheduler.replication.log import decode_entry, encode_entry
from hocket.scheduler.replication.voiding import without_the_void
from hocket.scheduler.upgrade import old_release
from hocket.store import layout
from hocket.store.managed import seed
from hocket.store.managed.disk import sync
from hocket.store.operator import Operator


async def back_up(operator: Operator, target: Path) -> list[str]:
    """Writes a backup, which holds all that was acknowledged before this call.

    Returns what it lacks of the history, in words.
    """
    target = target.resolve()  # noqa: ASYNC240 (nothing else runs meanwhile)
    with tempfile.TemporaryDirectory(dir=target.parent) as private:
        copy, draft = Path(private, "copy"), Path(private, "backup")
        await operator.copy_store(copy)
        try:
            with tempfile.TemporaryDirectory() as scratch:
                work = partial(_replace_the_log, draft, keys=Keys(operator.site.read_keys()))
                span = await seed.with_lone_etcd(Path(scratch), copy, work)
                await seed.check_backup(Path(scratch), draft, "the backup")
        except Exception as error:  # such as an entry that has halted the replicas
            _publish(copy, kept := target.with_name(f"{target.name}.with-log"))
            raise HocketError(
                f"{target} was not saved, because the log could not be made into a snapshot "
                f"({error!r}); {kept} is a plain copy of the store, which can be restored too"
            ) from error
        try:
            lost_scripts = await copying.save(operator.site, operator.me, span, draft)
        except HocketError as error:
            _publish(draft, kept := target.with_name(f"{target.name}.partial"))
            raise HocketError(
                f"{target} was not saved, because the history could not be copied ({error}); "
                f"{kept} has the store and any later records, and can be restored too"
            ) from error
        except OSError as error:
            _publish(copy, kept := target.with_name(f"{target.name}.with-log"))
            raise HocketError(
                f"{target} was not saved, because the history could not be copied ({error}); "
                f"{kept} is a plain copy of the store, without the history"
            ) from error
        _publish(draft, target)
    lacks = []
    if any(last > span.expired for last in span.holes):
        lacks.append("the records that were given up; keep any older backup that has them")
    if lost_scripts:
        why = "of which no replica that answered has a sound copy"
        lacks.append(f"{words.count(lost_scripts, 'old script')}, {why}")
    return lacks


async def restore(operator: Operator, backup: Path, without: frozenset[int]) -> None:
    """The history comes second, since only the restored state tells which records are wanted."""
    if (history := backup_file.extent(backup)) is None:
        await operator.restore(backup, without)
        return
    await asyncio.to_thread(backup_file.check, backup)
    with tempfile.TemporaryDirectory() as private:
        backup_file.copy_the_store(backup, history, store := Path(private, backup.name))
        await operator.restore(store, without, whole=backup)
    try:
        await copying.restore(operator.site, operator.me, backup, history)
    except HocketError as error:
        raise HocketError(
            f"the store is restored, but most replicas may lack its history, since {error}; "
            f"run `hocket store restore-history {backup}`"
        ) from None


async def restore_history(operator: Operator, backup: Path) -> None:
    """Adds the records that the replicas lack, and changes nothing else."""
    await asyncio.to_thread(backup_file.check, backup)
    if (history := backup_file.extent(backup)) is None:
        raise HocketError(f"{backup} holds no history")
    lacking = await copying.restore(operator.site, operator.me, backup, history)
    if isinstance(lacking, str):
        raise HocketError("the history still lacks a job's script; try another backup")
    if lacking:
        raise HocketError(
            f"the history still lacks record {lacking.serial:,}; try another backup, or go on "
            "without it by `hocket give-up-history`, unless that has been done"
        )


def _publish(draft: Path, target: Path) -> None:
    draft.chmod(0o600)
    sync(draft)
    draft.rename(target)
    sync(target.parent)


async def _replace_the_log(target: Path, folder: Path, keys: Keys = PUBLIC_KEYS) -> Span:
    etcdctl = partial(seed.etcdctl, folder)
    if (state := await _checked_replay(folder, keys)).ledger.position:
        state.logins.seal_the_rest(keys)
        await etcdctl("alarm", "disarm")  # the store may be full
        for prefix in layout.LOG_PREFIX, layout.CHUNK_PREFIX:
            await etcdctl("del", prefix, "--prefix")
        revision = await seed.write(folder, _values(state))
        await etcdctl("compaction", "--physical", str(revision))
        await etcdctl("defrag")
    await etcdctl("snapshot", "save", target)
    return Span.of(state.ledger.history)


async def _checked_replay(folder: Path, keys: Keys) -> State:
    """No replica has compared this state with its own, so a second replay is its witness."""
    expected = _digest(await _replay(folder, keys))
    if _digest(state := await _replay(folder, keys)) != expected:
        raise HocketError("two replays of it differ, so check this machine's memory")
    return state


def _digest(state: State) -> int:
    for _ in (digester := Digester()).take(snapshot.Image(state)):
        pass
    return digester.digest()


async def _replay(folder: Path, site_keys: Keys = PUBLIC_KEYS) -> State:
    manifest = layout.Manifest()
    for _, value in await seed.read(folder, layout.MANIFEST_KEY):
        manifest = layout.open_manifest(value)
    keys = layout.chunk_key(manifest.position, 0), layout.chunk_key(manifest.position + 1, 0)
    chunks = [layout.open_chunk(*chunk) async for chunk in seed.read_range(folder, *keys)]
    keys = layout.entry_key(manifest.position + 1), layout.LOG_PREFIX + b"~"
    entries = [layout.open_entry(*entry) async for entry in seed.read_range(folder, *keys)]
    earlier = list(takewhile(old_release.is_earlier_entry, entries))
    if earlier or old_release.is_earlier_snapshot(chunks):
        state = await old_release.upgraded(chunks, earlier, site_keys)
    else:
        loader = snapshot.Loader()
        for chunk in chunks:
            loader.feed(chunk)
        state = loader.finish()
    for entry in without_the_void(map(decode_entry, entries[len(earlier) :])):
        apply(state, entry)
    return state


def _values(state: State) -> Iterator[tuple[bytes, bytes]]:
    ledger = state.ledger
    manifest = layout.Manifest(position := ledger.position)
    for number, chunk in enumerate(snapshot.encode(state)):
        yield layout.chunk_key(position, number), layout.seal_chunk(chunk)
        manifest = layout.Manifest(position, number + 1, manifest.size_bytes + len(chunk))
    yield layout.MANIFEST_KEY, msgpack.encode(manifest)
    yield layout.DRAFT_KEY, b"%d" % position
    # The store checks its head against the last entry. This empty one is never applied.
    last = encode_entry(
        ledger.epoch, position, ledger.leader or 0, ledger.at_s, ledger.uptime_s, []
    )
    yield layout.entry_key(position), layout.seal(layout.entry_key(position), last)
