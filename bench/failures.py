"""Dead servers, bad servers and hung jobs, on running clusters with nobody watching.

bench/README.md defines the figures. Every setting is the default, but that the limit on
power-offs in an hour is lifted. It exits with 1 if a figure misses its target.
"""

import argparse
import itertools
import json
import random
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from bench import faults
from bench.hangs import measure_hangs
from bench.tiny import add_tiny
from hocket.client import JobSpec
from hocket.lab.lab import Lab, lab_cluster
from hocket.site.power import Power
from tests.faults.campaign import Campaign
from tests.faults.checkers import CHECKERS
from tests.faults.history import read_history

TARGETS = {"dead_server_s": 60, "hang_s": 90, "jobs_lost_to_bad_server": 3, "wrong_fences": 0}
SCHEDULES = [
    ["dead-server", "dead-server", "dead-server", "dead-server-and-leader", "brief-silences"],
    ["cut-off-rack", "many-cut-off", "many-paused", "paused-agent", "cut-off-server"],
    ["late-power-off", "back-before-fence", "silent-in-outage", "dead-agent"],
]
USERS = "alice", "bob", "carol"
STREAM_S = 90.0
STREAMS = {  # who submits in turn, the accelerators of a job, and how many jobs come at once
    "three_users": (USERS, 8, 1),
    "one_user": (USERS[:1], 8, 1),
    "bursts": (USERS, 8, 10),
    "bursts_of_small_jobs": (USERS, 1, 10),
}


def jobs_lost(folder: Path, users: Sequence[str], accelerators: int, at_once: int) -> int:
    """The jobs that fail on a bad server, which kills whatever starts there. None may restart."""
    with Lab(lab_cluster(3, 2), folder, loopback=True, users=USERS) as lab, ExitStack() as stack:
        clients = {user: stack.enter_context(lab.client(user)) for user in USERS}
        first = clients[users[0]]
        trial = first.wait(first.submit(JobSpec(("true",), accelerators)).job).job
        bad = first.status(trial).tasks[0].server
        command = "sh", "-c", f"[ $HOCKET_SERVER != {bad} ] && sleep 1"
        spec = JobSpec(command, accelerators, process_per="server")
        turns = itertools.cycle(clients[user] for user in users)
        jobs, end_s = [], time.monotonic() + STREAM_S
        while time.monotonic() < end_s:
            jobs += [(user, user.submit(spec).job) for user in itertools.islice(turns, at_once)]
            time.sleep(at_once / 2)
        return sum(user.wait(job).state != "succeeded" for user, job in jobs)


def fencing(folder: Path, seed: int, tiny: bool) -> dict[str, object]:
    silent_s = Power(("any",)).silent_s
    campaigns = [
        Campaign(names, seed + n, jobs_per_s=3.0, gangs=2, fence_after_s=silent_s)
        for n, names in enumerate([["dead-server"]] if tiny else SCHEDULES)
    ]
    result = faults.run([campaigns], folder, faults.room())
    histories = [read_history(folder / str(n) / "records") for n in range(len(campaigns))]
    deaths_s = [
        round(window.ended_s - window.began_s, 1)
        for history in histories
        for window in history.windows("dead server")
    ]
    wrong = [
        what
        for history in histories
        for name in ("power", "P2", "P9")
        for what in CHECKERS[name](history)
    ]
    return {
        **({"dead_server_s": max(deaths_s)} if deaths_s else {}),
        "wrong_fences": len(wrong),
        "each_dead_server_s": deaths_s,
        **{name: result[name] for name in ("power_offs", "faults", "violations", "unfinished")},
    }


def bad_server(folder: Path, _: int, tiny: bool) -> dict[str, object]:
    streams = ["three_users"] if tiny else list(STREAMS)
    with ThreadPoolExecutor(len(STREAMS)) as threads:
        counts = list(threads.map(lambda name: jobs_lost(folder / name, *STREAMS[name]), streams))
    return {
        "jobs_lost_to_bad_server": max(counts),
        "jobs_lost_by_stream": dict(zip(streams, counts, strict=True)),
    }


PARTS: dict[str, Callable[[Path, int, bool], dict[str, Any]]] = {
    "fencing": fencing,
    "bad-server": bad_server,
    "hang": lambda folder, _, tiny: measure_hangs(folder, tiny),
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.SystemRandom().randrange(10**6))
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS)
    add_tiny(parser, seed=0)
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="hocket-failures-"))
    print(f"Seed {options.seed}. Follow it in {folder}", file=sys.stderr)
    with ThreadPoolExecutor(2) as threads:
        parts = threads.map(
            lambda name: PARTS[name](folder / name, options.seed, options.tiny), options.parts
        )
        result = {name: figure for part in parts for name, figure in part.items()}
    targets = {"wrong_fences": 0} if options.tiny else TARGETS
    missed = [name for name, most in targets.items() if result.get(name, 0) > most]
    failed = bool(missed or result.get("violations") or result.get("unfinished"))
    if not failed:
        shutil.rmtree(folder)
    print(json.dumps(result | {"missed": missed, "seed": options.seed}))
    return failed


if __name__ == "__main__":
    sys.exit(main())
