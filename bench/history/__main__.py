"""One user's long queue of batch scripts, and a year of finished jobs, on real replicas."""

import argparse
import json
import secrets
import tempfile
from pathlib import Path

import uvloop

from bench.history.queue import queue
from bench.history.year import year
from bench.tiny import add_tiny
from hocket.lab.teardown import claim_folder


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=["queue", "year"], default=["queue", "year"])
    parser.add_argument("--queued", type=int, default=150_000)
    parser.add_argument("--finished", type=int, default=20_000_000)
    parser.add_argument("--users", type=int, default=1000, help="of the finished jobs")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    add_tiny(parser, queued=300, finished=3000, users=10, seed=0)
    options = parser.parse_args()
    figures: dict[str, float] = {"seed": options.seed}
    for part in options.parts:
        reaper = claim_folder(
            folder := Path(tempfile.mkdtemp(prefix="hocket-history")), keep_folder=False
        )
        try:
            if part == "queue":
                figures |= uvloop.run(queue(folder, reaper, options.queued))
            else:
                figures |= year(folder, reaper, options.finished, options.users, options.seed)
        finally:
            reaper.stop()
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
