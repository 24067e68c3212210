"""What comparing the replicas' states costs one of them, with 140,000 jobs and 100,000 servers."""

import argparse
import gc
import json
import time
from itertools import pairwise
from random import Random

from msgspec.structs import replace

from bench.tiny import add_tiny
from hocket.model.cluster import Cluster
from hocket.model.messages import Status
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Start
from hocket.model.spec import JobSpec
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import commands
from hocket.scheduler.core.state.digest import Digester
from hocket.scheduler.core.state.index_check import IndexCheck
from hocket.scheduler.core.state.snapshot import Image
from hocket.scheduler.core.state.state import State

NOW_S = 1_800_000_000.0


def do(state: State, command: commands.Command) -> None:
    apply(
        state,
        commands.Entry(1, state.ledger.position + 1, 0, NOW_S, (commands.Proposal(1, command),)),
    )


def large_state(random: Random, share: float) -> State:
    sizes = 3_125, 140_000, 20_000, 40_000, 16_384
    racks, jobs, running, finished, widest = (int(share * size) for size in sizes)
    do(state := State(), commands.Bootstrap(Cluster.regular(racks, 32)))
    for number in range(32 * racks):
        do(state, commands.Reported(number, 0, Status(f"boot{number}", "", f"host{number}", 9000)))
    for number in range(jobs):
        servers = range(32 * racks - widest, 32 * racks) if number == 0 else [number]
        env = {f"NAME_{n}": str(random.random()) for n in range(random.choice([0, 2, 8]))}
        spec = JobSpec(("python", "train.py", f"--seed={number}"), 8 * len(servers), env=env)
        key = f"{int(1000 * NOW_S)}.{number}" if number % 10 else f"undated{number}"
        do(state, commands.Submit(f"user{number % 200}", key, spec))
        if number < running:
            start = Start(str(number + 1), Placement(tuple(servers), tuple(range(8))), Plan(), None)
            do(state, commands.Decided(state.ledger.generation, start))
        elif number < running + finished:
            do(state, commands.Cancel(str(number + 1), "admin"))
    return state


def measure(what: str, state: State, digester: Digester) -> float:
    times_s = [time.thread_time()]
    image = Image(state)
    times_s.append(time.thread_time())
    times_s += (time.thread_time() for _ in digester.take(image))
    digester.digest()
    times_s.append(time.thread_time())
    image_ms, *steps_ms, last_ms = (1000 * (b - a) for a, b in pairwise(times_s))
    print(
        f"{what}: {1000 * (times_s[-1] - times_s[0]):.0f} ms of a core; "
        f"the image {image_ms:.0f} ms, the longest step {max(steps_ms):.0f} ms, "
        f"the ledger {last_ms:.0f} ms"
    )
    return max(image_ms, *steps_ms, last_ms)


def measure_indexes(state: State) -> None:
    times_s = [time.thread_time()]
    check = IndexCheck(state)
    times_s.append(time.thread_time())
    times_s += (time.thread_time() for _ in check.steps())
    times_s.append(time.thread_time())
    copy_ms, *steps_ms = (1000 * (b - a) for a, b in pairwise(times_s))
    print(
        f"the indexes: {1000 * (times_s[-1] - times_s[0]):.0f} ms of a core; "
        f"the copy {copy_ms:.0f} ms, the longest step {max(steps_ms):.0f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--share", type=float, default=1.0, help="of those sizes")
    add_tiny(parser, share=0.01)
    share = parser.parse_args().share
    gc.disable()  # as a replica does, but for one turn in every few seconds
    state = large_state(random := Random(), share)
    print(
        len(state.servers), "servers;", {name: len(jobs) for name, jobs in state.by_state.items()}
    )
    pauses_ms = []
    for _ in range(3):
        pauses_ms.append(measure("every record", state, digester := Digester()))
        for changed in 0, int(1_000 * share), int(20_000 * share):
            for job in random.sample(list(state.by_state["queued"].values()), changed):
                state.put_job(replace(job, revised=job.revised + 1))
            pauses_ms.append(measure(f"{changed} changed jobs", state, digester))
        measure_indexes(state)
    print(json.dumps({"longest_pause_ms": round(max(pauses_ms))}))


if __name__ == "__main__":
    main()
