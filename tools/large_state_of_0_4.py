"""For `bench/run upgrade`, which runs it with the packed release, so its imports are those of 0.4.

It writes a snapshot with so many servers and jobs, a log of so many more submissions, and how long
0.4 takes to load both.
"""

import gc
import sys
import time
from itertools import count
from random import Random

from hocket.scheduler.upgrade.entries import decode_entry
from hocket.scheduler.upgrade.snapshots import snapshot_loader
from msgspec import msgpack

from hocket.model.cluster import Cluster
from hocket.model.formats import STATE
from hocket.model.messages import Status, TaskStatus
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Start
from hocket.model.spec import JobSpec
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.state import State

DATE_S = 1_800_000_000.0
servers, jobs, later_jobs = map(int, sys.argv[1:])
state, random, keys = State(), Random(0), count()


def do(*some: commands.Command) -> bytes:
    proposals = tuple(commands.Proposal(0, command) for command in some)
    data = STATE.encode(commands.Entry(1, state.ledger.position + 1, 0, DATE_S, proposals))
    apply(state, decode_entry(data))
    return data


def submissions(number: int) -> list[bytes]:
    def one() -> commands.Submit:
        spec = JobSpec(("python", "train.py", f"--lr={random.random()}"), 8, time_limit_s=3600.0)
        user = f"user{int(random.paretovariate(0.5)) % 200}"
        return commands.Submit(user, f"{int(DATE_S * 1000)}.{next(keys)}", spec)

    return [do(*(one() for _ in range(10))) for _ in range(number // 10)]


def report(server: int, *tasks: TaskStatus) -> None:
    replaces = state.servers[server].incarnation
    do(commands.Reported(server, 0, Status("boot", replaces, f"host{server}", 9000, tasks)))


gc.set_threshold(100_000, 50, 1000)
do(commands.Bootstrap(Cluster.regular(servers // 20, 20)))
submissions(jobs)
for server in range(servers):
    report(server)
    start = Start(job := str(server + 1), Placement((server,), tuple(range(8))), Plan(), None)
    do(commands.Decided(state.ledger.generation, start))
    report(server, TaskStatus(job, 1))
chunks, entries = list(snapshot.encode(state)), submissions(later_jobs)

began_s, loader = time.monotonic(), snapshot_loader()
for chunk in chunks:
    loader.feed(chunk)
loaded = loader.finish()
for entry in entries:
    apply(loaded, decode_entry(entry))
counts = len(state.jobs), len(state.by_state["running"])
sys.stdout.buffer.write(msgpack.encode((chunks, entries, counts, time.monotonic() - began_s)))
