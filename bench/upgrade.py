"""How long a replica takes to open a large state of release 0.4, beside 0.4's own time for it."""

import argparse
import asyncio
import json
import os
import resource
import subprocess
import sys
import time
from pathlib import Path

from msgspec import msgpack

from bench.tiny import add_tiny
from hocket.scheduler.memory import pace_collector
from hocket.scheduler.upgrade import old_release

WRITER = Path(__file__).parents[1] / "tools/large_state_of_0_4.py"


async def upgrade(chunks: list[bytes], entries: list[bytes]) -> tuple[tuple[int, int], float]:
    """Returns the counts of all jobs and of the running, and the event loop's longest turn."""
    pacing = asyncio.create_task(pace_collector())
    work, longest_s = asyncio.create_task(old_release.upgraded(chunks, entries)), 0.0
    while not work.done():
        began_s = time.monotonic()
        await asyncio.sleep(0.01)
        longest_s = max(longest_s, time.monotonic() - began_s)
    pacing.cancel()
    state = work.result()
    return (len(state.jobs), len(state.by_state["running"])), longest_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=12_000, help="each runs a job")
    parser.add_argument("--jobs", type=int, default=100_000, help="in the snapshot")
    parser.add_argument("--later-jobs", type=int, default=20_000, help="in the log")
    add_tiny(parser, servers=20, jobs=100, later_jobs=20)
    given = parser.parse_args()
    sizes = map(str, (given.servers, given.jobs, given.later_jobs))
    env = os.environ | {"PYTHONPATH": str(old_release.RELEASE_0_4.archive)}
    written = subprocess.check_output([sys.executable, WRITER, *sizes], env=env)
    chunks, entries, counts, own_s = msgpack.decode(written)
    began_s = time.monotonic()
    found, longest_turn_s = asyncio.run(upgrade(chunks, entries))
    figures = {
        "jobs": found[0],
        "running": found[1],
        "snapshot_mb": round(sum(map(len, chunks)) / 1e6, 1),
        "own_start_s": round(own_s, 1),
        "upgrade_s": round(time.monotonic() - began_s, 1),
        "longest_turn_s": round(longest_turn_s, 2),
        "peak_mib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024,
    }
    print(json.dumps(figures))
    sys.exit(list(found) != counts)


if __name__ == "__main__":
    main()
