"""Many seeds of the deterministic fault simulation. `--first SEED --seeds 1 --log` replays one.

With `--stops`, half of the jobs can save a checkpoint, and planners try to stop any job.
With `--limits`, jobs have time limits, and Hocket's own planner is held to its latest starts.
With `--pools`, servers are of two kinds and jobs exclude some; seeds take turns at the two above.
"""

import argparse
import json
import logging
import os
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from bench.tiny import add_tiny
from tests.scheduler.simulation.world import simulate, simulate_limits, simulate_pools


def run_seed(seed: int, stops: bool, limits: bool, pools: bool) -> Counter[str]:
    try:
        if pools:
            return simulate_pools(seed).counts
        return (simulate_limits(seed) if limits else simulate(seed, stops)).counts
    except Exception:
        print(f"Seed {seed} fails:\n{traceback.format_exc(limit=-3)}", file=sys.stderr)
        return Counter(violations=1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=5000)
    parser.add_argument("--first", type=int, default=0)
    kind = parser.add_mutually_exclusive_group()
    kind.add_argument("--stops", action="store_true")
    kind.add_argument("--limits", action="store_true")
    kind.add_argument("--pools", action="store_true")
    parser.add_argument("--log", action="store_true")
    add_tiny(parser, seeds=2)
    options = parser.parse_args()
    logging.basicConfig(
        level=logging.INFO if options.log else logging.CRITICAL, format="%(message)s"
    )
    seeds = range(options.first, options.first + options.seeds)
    totals = Counter(seeds=len(seeds), violations=0)
    run = partial(run_seed, stops=options.stops, limits=options.limits, pools=options.pools)
    with ProcessPoolExecutor(min(len(seeds), len(os.sched_getaffinity(0)))) as pool:
        for counts in pool.map(run, seeds):
            totals.update(counts)
    print(json.dumps(totals))
    sys.exit(1 if totals["violations"] else 0)


if __name__ == "__main__":
    main()
