"""Many seeds of the deterministic fault simulation. `--first SEED --seeds 1 --log` replays one.

With `--stops`, half of the jobs can save a checkpoint, and planners try to stop any job.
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
from tests.scheduler.simulation.world import simulate


def run_seed(seed: int, stops: bool) -> Counter[str]:
    try:
        return simulate(seed, stops).counts
    except Exception:
        print(f"Seed {seed} fails:\n{traceback.format_exc(limit=-3)}", file=sys.stderr)
        return Counter(violations=1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=5000)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--stops", action="store_true")
    parser.add_argument("--log", action="store_true")
    add_tiny(parser, seeds=2)
    options = parser.parse_args()
    logging.basicConfig(
        level=logging.INFO if options.log else logging.CRITICAL, format="%(message)s"
    )
    seeds = range(options.first, options.first + options.seeds)
    totals = Counter(seeds=len(seeds), violations=0)
    with ProcessPoolExecutor(min(len(seeds), len(os.sched_getaffinity(0)))) as pool:
        for counts in pool.map(partial(run_seed, stops=options.stops), seeds):
            totals.update(counts)
    print(json.dumps(totals))
    sys.exit(1 if totals["violations"] else 0)


if __name__ == "__main__":
    main()
