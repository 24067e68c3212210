"""Many seeds of the deterministic fault simulation. `--first SEED --seeds 1 --log` replays one.

With `--stream`, each seed mixes a few features, or those of `--features`; the totals say how often
each pair has met. `--fresh` begins at a random seed, and `--workers` bounds the processes.
With `--commands`, random commands of every kind go to the bare state machine instead.
With `--rest`, nothing comes or goes after a few jobs, and the log must come to rest.
With `--pairs` or `--longest`, pairs of a job's fields or the longest values go through the API.
With `--voids`, commands raise, on all replicas or only on some.
With `--stops`, half of the jobs can save a checkpoint, and planners try to stop any job.
With `--declines`, tasks also decline such stops, and users ask again.
With `--limits`, jobs have time limits, and Hocket's own planner is held to its latest starts.
With `--pools`, servers are of two kinds and jobs exclude some; seeds have stops or limits in turn.
With `--racks`, racks lose their power or their switch, and leaders die as they fence them.
With `--rooms`, jobs loop and restart, and leaders die as they keep their servers.
With `--moves`, jobs leave sick servers, stragglers and bad links.
With `--sweeps`, the load of `--limits` also has arrays, dependencies, holds and updates.
With `--history`, jobs leave for the history at once, and its disks are lost, old, full or slow.
"""

import argparse
import json
import logging
import os
import secrets
import sys
import traceback
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from bench.tiny import add_tiny
from tests import braked_jobs
from tests.scheduler.generated.at_rest import check_rest
from tests.scheduler.generated.checks import check_commands
from tests.scheduler.generated.longest import check_longest
from tests.scheduler.generated.pairs import check_pairs
from tests.scheduler.simulation.checks import Checks
from tests.scheduler.simulation.features import features
from tests.scheduler.simulation.histories import simulate_history
from tests.scheduler.simulation.moves import simulate_moves
from tests.scheduler.simulation.racks import simulate_racks
from tests.scheduler.simulation.stream import simulate_stream
from tests.scheduler.simulation.sweeps import simulate_sweeps
from tests.scheduler.simulation.voids import simulate_voids
from tests.scheduler.simulation.world import (
    simulate,
    simulate_limits,
    simulate_pools,
    simulate_ranges,
    simulate_rooms,
)

KINDS: dict[str, Callable[[int], Checks]] = {
    "stream": simulate_stream,
    "commands": check_commands,
    "rest": check_rest,
    "pairs": check_pairs,
    "longest": check_longest,
    "voids": simulate_voids,
    "stops": partial(simulate, stops=True),
    "declines": partial(simulate, stops=True, decline_chance=0.25),
    "limits": simulate_limits,
    "pools": simulate_pools,
    "sweeps": simulate_sweeps,
    "history": simulate_history,
    "racks": simulate_racks,
    "rooms": simulate_rooms,
    "ranges": simulate_ranges,
    "moves": simulate_moves,
}


def run_seed(run: Callable[[int], Checks], seed: int) -> Counter[str]:
    try:
        braked_jobs.take()
        counts = run(seed).counts
        assert not (braked := braked_jobs.take()), braked[0]
        return counts
    except Exception:
        print(f"Seed {seed} fails:\n{traceback.format_exc(limit=-3)}", file=sys.stderr)
        return Counter(violations=1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=5000)
    first = parser.add_mutually_exclusive_group()
    first.add_argument("--first", type=int, default=0)
    first.add_argument(
        "--fresh", dest="first", action="store_const", const=secrets.randbelow(10**9)
    )
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    kind = parser.add_mutually_exclusive_group()
    for name in KINDS:
        kind.add_argument(f"--{name}", dest="kind", action="store_const", const=name)
    kind.add_argument("--features", nargs="+", choices=features(), metavar="FEATURE")
    parser.add_argument("--log", action="store_true")
    add_tiny(parser, seeds=2)
    options = parser.parse_args()
    logging.basicConfig(
        level=logging.INFO if options.log else logging.CRITICAL, format="%(message)s"
    )
    seeds = range(options.first, options.first + options.seeds)
    totals = Counter(first=options.first, seeds=len(seeds), violations=0)
    run = KINDS.get(options.kind, simulate)
    if options.features:
        run = partial(simulate_stream, names=options.features)
    with ProcessPoolExecutor(min(len(seeds), options.workers)) as pool:
        for counts in pool.map(partial(run_seed, run), seeds):
            totals.update(counts)
    print(json.dumps(totals, sort_keys=True))
    sys.exit(1 if totals["violations"] else 0)


if __name__ == "__main__":
    main()
