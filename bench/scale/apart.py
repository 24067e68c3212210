"""The failovers and the storm, with each replica and the load on a machine of its own.

Make the site on the machine that will generate the load, and copy it to the replicas' machines.
Give all the same time for the first fault, about 400 s ahead. Their clocks must agree.

    python -m bench.scale.apart SITE --servers 12000 --make HOST0 HOST1 HOST2
    python -m bench.scale.apart SITE --replica 0 --first-fault UNIX_TIME      # on each host
    python -m bench.scale.apart SITE --load --first-fault UNIX_TIME
"""

import argparse
import asyncio
import gc
import json
import secrets
import tempfile
import time
from pathlib import Path

import uvloop

from bench.scale import failovers, floods
from bench.scale.replicas import Replicas
from bench.scale.rig import Rig, make_site, use_all_files
from bench.scale.users import Users
from bench.scale.verdict import violations
from hocket.lab.reaper import Reaper
from hocket.site.cluster_file import load_cluster
from hocket.site.config import ReplicaAddress, Site, load_site

LINGER_S = 75.0  # for the load to finish and check its answers


async def _replica(site: Site, folder: Path, reaper: Reaper, number: int, first_s: float) -> object:
    replicas = Replicas(site, [number], folder, reaper)
    replicas.start()
    await failovers.inflict(replicas, Users(site), first_s)
    await asyncio.sleep(LINGER_S)
    replicas.note_memory()
    return replicas.peak_mib


async def _load(site: Site, folder: Path, reaper: Reaper, first_s: float) -> object:
    gc.disable()
    servers = load_cluster(site.cluster_file).servers
    rig = Rig(site, servers, folder, reaper, secrets.randbelow(10**6))
    figures = await rig.fill()
    await floods.queue_up(rig, floods.QUEUED)
    figures |= await floods.steady_acks(rig)
    await failovers.settle(rig)
    if time.time() > first_s - failovers.NOTICE_S:
        raise TimeoutError("the site was not ready by the first fault; name a later time")
    figures |= await failovers.observe(rig, first_s)
    return figures | {"violations": await violations(rig)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("site", type=Path)
    role = parser.add_mutually_exclusive_group(required=True)
    role.add_argument("--make", nargs="+", metavar="HOST", help="make the site, for these replicas")
    role.add_argument("--replica", type=int)
    role.add_argument("--load", action="store_true")
    parser.add_argument("--servers", type=int, default=3000)
    parser.add_argument("--first-fault", type=float, default=0.0, help="a Unix time")
    options = parser.parse_args()
    if options.make:
        make_site(options.site, options.servers, [ReplicaAddress(host) for host in options.make])
        return
    use_all_files()
    site, reaper = load_site(options.site), Reaper()
    folder = Path(tempfile.mkdtemp(dir=options.site))
    try:
        if options.load:
            work = _load(site, folder, reaper, options.first_fault)
        else:
            work = _replica(site, folder, reaper, options.replica, options.first_fault)
        print(json.dumps(uvloop.run(work)))
    finally:
        reaper.stop()


main()
