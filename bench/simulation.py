"""Many seeds of the deterministic fault simulation. `--first SEED --seeds 1 --log` replays one.

With `--stops`, half of the jobs can save a checkpoint, and planners try to stop any job.
"""

import json
import logging
import os
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import typer

from tests.scheduler.simulation.world import simulate


def run_seed(seed: int, stops: bool) -> Counter[str]:
    try:
        return simulate(seed, stops).counts
    except Exception:
        print(f"Seed {seed} fails:\n{traceback.format_exc(limit=-3)}", file=sys.stderr)
        return Counter(violations=1)


def main(seeds: int = 5000, first: int = 0, stops: bool = False, log: bool = False) -> None:
    logging.basicConfig(level=logging.INFO if log else logging.CRITICAL, format="%(message)s")
    totals = Counter(seeds=seeds, violations=0)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for counts in pool.map(partial(run_seed, stops=stops), range(first, first + seeds)):
            totals.update(counts)
    print(json.dumps(totals))
    sys.exit(1 if totals["violations"] else 0)


if __name__ == "__main__":
    typer.run(main)
