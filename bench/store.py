"""How long the store takes to come back, by its size. Every run checks that nothing was lost."""

import argparse
import asyncio
import json
import os
import signal
import tempfile
import time
from collections.abc import Awaitable
from pathlib import Path

from bench.tiny import add_tiny
from hocket.store.client import Put
from tests.store.members import Members, running_members


async def seconds(action: Awaitable[None]) -> float:
    began_s = time.monotonic()
    await action
    return round(time.monotonic() - began_s, 2)


async def come_back(members: Members, *victims: int) -> None:
    await members.start(*victims)
    await members.until_voting(*members.all)


async def measure(size_mb: int, runs: int) -> dict[str, list[float]]:
    times_s: dict[str, list[float]] = {"pause_s": [], "rejoin_s": [], "cold_start_s": []}
    with tempfile.TemporaryDirectory() as folder:
        async with running_members(Path(folder)) as members:
            for chunk in range(size_mb):
                await members.insist(Put(b"filler/%d" % chunk, os.urandom(10**6)))
            for run in range(runs):
                stalls_s = []
                for paused in members.all:  # one of them leads, and one is the client's
                    members.signal(paused, signal.SIGSTOP)
                    stalls_s.append(await seconds(members.write(run)))
                    members.signal(paused, signal.SIGCONT)
                    await asyncio.sleep(2)
                times_s["pause_s"].append(max(stalls_s))
                for name, victims in (("rejoin_s", [run]), ("cold_start_s", members.all)):
                    await members.kill(*victims)
                    await asyncio.sleep(2)
                    times_s[name].append(await seconds(come_back(members, *victims)))
                    assert await members.written() == list(range(run + 1))
    return times_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sizes", nargs="+", type=int, default=(1, 100, 400), help="in MB")
    parser.add_argument("--runs", type=int, choices=(1, 2, 3), default=3)
    add_tiny(parser, sizes=[1], runs=1)
    options = parser.parse_args()
    times_s = {f"{size}_mb": asyncio.run(measure(size, options.runs)) for size in options.sizes}
    print(json.dumps(times_s))


if __name__ == "__main__":
    main()
