"""bench/run scale --servers N: docs/scale.md explains every figure."""

import argparse
import asyncio
import gc
import json
import operator
import secrets
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import uvloop

from bench.scale import failovers, floods, starts
from bench.scale.dashboard import dashboard
from bench.scale.placing import placing
from bench.scale.relays import relays
from bench.scale.replicas import Replicas
from bench.scale.rig import Rig, make_site, say, use_all_files
from bench.scale.soak import soak
from bench.scale.verdict import violations
from bench.scale.wide import wide
from bench.tiny import add_tiny
from hocket.lab.teardown import claim_folder
from hocket.site.create import local_relays, local_replicas

Figures = dict[str, float]

SERVERS_A_RELAY = 8000


async def _starts(rig: Rig, replicas: Replicas) -> Figures:
    return await starts.steady_starts(rig) | await starts.burst(rig)


async def _acks(rig: Rig, replicas: Replicas) -> Figures:
    await floods.queue_up(rig, floods.QUEUED)
    began_s, before_s = time.time(), replicas.cpu_s()
    figures = await floods.steady_acks(rig)
    busiest_s = max(map(operator.sub, replicas.cpu_s(), before_s))
    figures["busiest_replica_cores"] = round(busiest_s / (time.time() - began_s), 2)
    figures |= await floods.most_acks(rig)
    await floods.queue_up(rig, floods.MOST_QUEUED)
    return figures | {"most_queued": (await rig.view()).jobs["queued"]}


async def _overload(rig: Rig, replicas: Replicas) -> Figures:
    await floods.queue_up(rig, floods.QUEUED)
    return await floods.overload(rig)


async def _failovers(rig: Rig, replicas: Replicas) -> Figures:
    await floods.queue_up(rig, floods.QUEUED)
    await failovers.settle(rig)
    first_s = time.time() + 2 * failovers.NOTICE_S
    figures, _ = await asyncio.gather(
        failovers.observe(rig, first_s), failovers.inflict(replicas, rig.users, first_s)
    )
    return figures


PARTS: dict[str, Callable[[Rig, Replicas], Awaitable[Figures]]] = {
    "starts": _starts,
    "acks": _acks,
    "failovers": _failovers,
    "overload": _overload,
    "wide": wide,
    "placing": placing,
    "relays": relays,
    "soak": soak,
    "dashboard": dashboard,
}


async def measure(part: str, options: argparse.Namespace) -> Figures:
    """Measures one part, on a new site."""
    folder = options.keep / part if options.keep else Path(tempfile.mkdtemp(prefix="hocket-scale"))
    reaper = claim_folder(folder, keep_folder=bool(options.keep))
    try:
        usual = max(3, options.servers // SERVERS_A_RELAY) if part == "relays" else 0
        count = usual if options.relays is None else options.relays
        addresses = local_replicas(options.replicas), local_relays(count)
        site = make_site(folder, options.servers, *addresses)
        replicas = Replicas(
            site, range(options.replicas), folder, reaper, range(count), options.policy
        )
        replicas.start()
        rig = Rig(site, options.servers, folder, reaper, options.seed, options.load)
        rig.job_size = options.job_size
        figures = {} if part == "wide" else await rig.fill()
        say(f"{part} begins with {figures}")
        figures |= await PARTS[part](rig, replicas)
        figures["violations"] = await violations(rig)
        replicas.note_memory()
        rig.users.close()
        return figures | {f"{name}_mib": mib for name, mib in replicas.peak_mib.items()}
    finally:
        reaper.stop()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=3000)
    parser.add_argument("--replicas", type=int, choices=(3, 5), default=3)
    parser.add_argument("--relays", type=int, help="by default, only the part `relays` has any")
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS)[:-2])
    parser.add_argument("--policy", default="hocket", help="best-fit fills a large site sooner")
    parser.add_argument("--job-size", type=int, help="fill it with jobs of so many accelerators")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    parser.add_argument("--load", type=float, default=1.0, help="times the usual rates and queues")
    parser.add_argument("--keep", type=Path, help="a new folder, to keep the sites and logs in")
    add_tiny(parser, servers=100, load=0.02, seed=0)
    options = parser.parse_args()
    use_all_files()
    gc.disable()  # a pause here would be counted against the scheduler
    figures: Figures = {"servers": options.servers, "seed": options.seed}
    for part in options.parts:
        found = uvloop.run(measure(part, options))
        say(json.dumps(found))
        figures |= {name: max(value, figures.get(name, value)) for name, value in found.items()}
    print(json.dumps(figures))
    sys.exit(1 if figures["violations"] else 0)


main()
