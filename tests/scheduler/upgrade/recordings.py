"""What earlier releases stored, with what 0.4 or 0.5 itself showed of it. See `recorder`."""

import lzma
import math
import os
import subprocess
import sys
from functools import cache
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import pytest
from msgspec import msgpack

from hocket.scheduler.core.state import costs
from hocket.scheduler.upgrade import migration, old_release
from tests.scheduler.invariants import loaded
from tests.scheduler.upgrade.views import views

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

    @property
    def is_of_0_5(self):
        return self.name.startswith("8")


@cache
def _read(name):
    data = lzma.decompress((FOLDER / name).read_bytes())
    return msgpack.decode(data, type=list[Recording])


def under(release, request, kind):
    """What the script for that packed release answers."""
    output = subprocess.check_output(
        [sys.executable, FOLDER / f"under_{release.name.replace('.', '_')}.py"],
        input=msgpack.encode(request),
        env=os.environ | {"PYTHONPATH": str(release.archive)},
    )
    return msgpack.decode(output, type=kind)


def in_format_8(snapshots):
    return under(old_release.RELEASE_0_5, snapshots, list[bytes])


@cache
def states(share=0, shares=1):
    """Snapshots of format 8, with no entries. Those that 0.4 wrote are as 0.5 has opened them."""
    older = _read("format-7.states.xz")[share::shares]
    opened = zip(older, in_format_8([it.snapshot for it in older]), strict=True)
    older = [it._replace(snapshot=data) for it, data in opened]
    return older + _read("format-8.states.xz")[share::shares]


def logs():
    """Two of each earlier format, of which the first has no snapshot."""
    return _read("earlier.logs.xz") + _read("format-8.logs.xz")


def migrated(recording):
    return loaded(migration.snapshot(recording.snapshot))


def changes(state, recording):
    """In what users see. A silent server's tasks are estimated as that release did."""

    def until_now_s(uptime_s, job, times, server):
        return times.ran_s if times.has_ended else times.ran_by_s(uptime_s)

    def with_the_outage_s(job, times, server):
        ran_s = times.ran_by_s(server.silent_since_s) + server.found_silent_after.missed_s
        return min(ran_s, (job.time_left_s or math.inf) + job.leaving_s)

    rule = ("unheard_run_s", with_the_outage_s) if recording.is_of_0_5 else ("run_s", until_now_s)
    with patch.object(costs, *rule):
        return [*differences(views(state, recording.history), recording.views)]


def differences(found, shown, path=""):
    """From what the earlier release showed. Today's release may show more fields."""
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
        yield f"{path}: {found!r:.200}, where it showed {shown!r:.200}"
