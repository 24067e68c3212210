"""What earlier releases stored, with what 0.4 itself showed of it. See `recorder`."""

import lzma
from functools import cache
from pathlib import Path
from typing import NamedTuple

import pytest
from msgspec import msgpack

from hocket.scheduler.upgrade import migration
from tests.scheduler.invariants import loaded

FOLDER = Path(__file__).parent

# What today's release shows otherwise on purpose: a name or the end of a path in `views`, and why.
CHANGED_VIEWS = {
    "shares/rows/held_accelerators": "a task that is gone is no longer counted",
}


class Recording(NamedTuple):
    name: str  # its format, its seed and the position of its snapshot
    snapshot: bytes
    entries: list[bytes]
    history: list[bytes]
    views: dict


@cache
def _read(name):
    data = lzma.decompress((FOLDER / name).read_bytes())
    return msgpack.decode(data, type=list[Recording])


def states():
    """Snapshots of format 7, with no entries."""
    return _read("format-7.states.xz")


def logs():
    """Two of each earlier format, of which the first has no snapshot."""
    return _read("earlier.logs.xz")


def migrated(recording):
    return loaded(migration.snapshot(recording.snapshot))


def differences(found, shown, path=""):
    """From what 0.4 showed. Today's release may show more fields."""
    if path.endswith(tuple(f"/{end}" for end in CHANGED_VIEWS)):
        return
    if (found, shown) == ("under_way", "finished"):  # 0.4 had no word for such a stop
        return
    if path.endswith("/unheard_server"):  # one that the backup lacks need not have called
        shown = shown.replace("whose agent calls, but ", "")
    if isinstance(shown, dict) and isinstance(found, dict):
        is_by_job = any(name[:1].isdigit() for name in (*found, *shown))
        for name in found | shown if is_by_job else shown:
            yield from differences(found.get(name), shown.get(name), f"{path}/{name}")
    elif isinstance(shown, list) and isinstance(found, list) and len(found) == len(shown):
        for one, other in zip(found, shown, strict=True):
            yield from differences(one, other, path)
    elif found != (pytest.approx(shown, rel=0, abs=1e-3) if isinstance(shown, float) else shown):
        yield f"{path}: {found!r:.200}, where 0.4 showed {shown!r:.200}"
