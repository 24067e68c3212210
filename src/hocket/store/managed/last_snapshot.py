"""The snapshot that a stopped member's database names. It may be stale, or of another past."""

from pathlib import Path

from hocket.store import layout
from hocket.store.client import Item
from hocket.store.layout import Damaged, Manifest
from hocket.store.managed import database, protobuf
from hocket.store.managed.disk import DATABASE, MemberDisk
from hocket.store.managed.process import Etcd


def last_snapshot(folder: Path) -> tuple[Manifest, list[Item]] | None:
    """None if the member runs, or if there is none that can be read. It may wait for the disk."""
    try:
        if Etcd.find(folder) or not (member := MemberDisk(folder).current()):
            return None
        with database.opened(member / DATABASE) as opened:
            values = {}  # the records are in the order of their writing
            for item in opened.items(b"key"):
                key = protobuf.text(record := protobuf.decode(item.value), 1)
                if key == layout.MANIFEST_KEY or key.startswith(layout.CHUNK_PREFIX):
                    values[key] = protobuf.text(record, 5)
        manifest = layout.open_manifest(values[layout.MANIFEST_KEY])
        keys = (layout.chunk_key(manifest.position, n) for n in range(manifest.chunks))
        return manifest, [Item(key, values[key]) for key in keys]
    except (Damaged, LookupError, OSError):
        return None
