"""The part `relays`, on separate machines. Run the same command on each, with its own number:

    python -m bench.scale.relays_apart --servers 100000 --hosts HOST0 HOST1 ... --me N

The first machine is the users', the next three are replicas, the next have the relays, and the rest
share the agents. Their clocks must agree. Each prints its own figures.

The first makes the site, and hands it, keys and all, to whoever asks. So use a private network.
"""

import argparse
import asyncio
import gc
import io
import itertools
import json
import tarfile
import tempfile
from contextlib import closing, suppress
from pathlib import Path

import uvloop
from msgspec.structs import replace

from bench.scale import relays, storms
from bench.scale.records import FLUSH_S
from bench.scale.replicas import Replicas
from bench.scale.rig import Rig, make_site, say, use_all_files
from bench.scale.traffic import USERS
from bench.scale.users import Users
from bench.scale.verdict import violations
from hocket.lab.reaper import Reaper
from hocket.model import api, routes
from hocket.model.relays import RelayAddress
from hocket.site.config import ReplicaAddress, Site, load_site

SITE_PORT, RECORDS_PORT, FIRST_RELAY_PORT = 7458, 7459, 7466
REPLICAS = 3
LOOK_S = 2.0
MARK = "site-is-full"


def _relay_machines(options: argparse.Namespace) -> range:
    return range(1 + REPLICAS, 1 + REPLICAS + options.relay_machines)


async def _users(options: argparse.Namespace, folder: Path, reaper: Reaper) -> object:
    """The other machines stay until the connections that brought them the site are closed."""
    hosts, machines = options.hosts, itertools.cycle(_relay_machines(options))
    replicas = [ReplicaAddress(host) for host in hosts[1 : 1 + REPLICAS]]
    ports = range(FIRST_RELAY_PORT, FIRST_RELAY_PORT + options.relays)
    addresses = [RelayAddress(hosts[next(machines)], port) for port in ports]
    site = make_site(folder / "site", options.servers, replicas, addresses)
    with tarfile.open(fileobj=(archive := io.BytesIO()), mode="w:gz", compresslevel=1) as tar:
        tar.add(site.folder, "site")
    numbers, others = itertools.count(), []

    def hand_over(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(len(archive.getvalue()).to_bytes(4) + archive.getvalue())
        others.append(writer)

    async def take_records(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        path = folder / f"{next(numbers)}.records"
        with path.open("wb", buffering=0) as file, suppress(asyncio.CancelledError):
            while data := await reader.read(1 << 20):
                file.write(data)

    await asyncio.start_server(take_records, hosts[0], RECORDS_PORT, limit=1 << 22)
    await asyncio.start_server(hand_over, hosts[0], SITE_PORT)
    while len(others) < len(hosts) - 1:  # noqa: ASYNC110
        await asyncio.sleep(LOOK_S)
    gc.disable()
    rig = Rig(site, options.servers, folder, reaper, options.seed, options.load)
    rig.own_servers, rig.job_size = range(0), options.job_size
    await _view(rig.users)
    figures = await rig.fill()
    say(f"it begins with {figures}")
    await rig.users.submit(USERS[-1], replace(rig.traffic.job(1)[1], name=MARK))
    figures |= await options.part.observe(rig, await _timetable(rig.users, options.load))
    say(json.dumps(figures))
    return figures | {"violations": await violations(rig)}


async def _other(options: argparse.Namespace, folder: Path, reaper: Reaper) -> object:
    while True:
        with suppress(ConnectionRefusedError):
            reader, writer = await asyncio.open_connection(options.hosts[0], SITE_PORT)
            break
        await asyncio.sleep(LOOK_S)
    with closing(writer):
        archive = await reader.readexactly(int.from_bytes(await reader.readexactly(4)))
        with tarfile.open(fileobj=io.BytesIO(archive)) as tar:
            tar.extractall(folder, filter="data")
        role = _nodes if options.me < _relay_machines(options).stop else _agents
        work = asyncio.create_task(role(options, load_site(folder / "site"), folder, reaper))
        await reader.read()
    return work.result() if work.done() else {}


async def _nodes(options: argparse.Namespace, site: Site, folder: Path, reaper: Reaper) -> object:
    own = [
        [number for number, each in enumerate(addresses) if each.host == options.hosts[options.me]]
        for addresses in (site.replicas, site.relays)
    ]
    nodes, users = Replicas(site, own[0], folder, reaper, own[1], options.policy), Users(site)
    nodes.start()
    costs = await options.part.inflict(nodes, users, await _timetable(users, options.load))
    return costs | {f"{name}_mib": mib for name, mib in nodes.peak_mib.items()}


async def _agents(options: argparse.Namespace, site: Site, folder: Path, reaper: Reaper) -> object:
    """The same seed gives the same waves. Each joins once the jobs of the last have all started."""
    first = _relay_machines(options).stop
    rig = Rig(site, options.servers, folder, reaper, options.seed)
    rig.own_servers = range(options.me - first, options.servers, len(options.hosts) - first)
    rig.job_size = options.job_size
    sending, jobs = asyncio.create_task(_send_records(folder, options.hosts[0])), 0
    for wave in rig.waves():
        while True:
            counts = (await _view(rig.users)).jobs
            if counts["running"] + counts["cancelled"] >= jobs:
                break
            await asyncio.sleep(LOOK_S)
        rig.start_agents(wave.servers)
        jobs += len(wave.jobs)
    return await sending


async def _send_records(folder: Path, host: str) -> object:
    async def follow(path: Path) -> None:
        _, writer = await asyncio.open_connection(host, RECORDS_PORT)
        with path.open("rb") as file:
            while not writer.is_closing():
                writer.write(file.read())
                await asyncio.sleep(FLUSH_S)

    followed: set[Path] = set()
    async with asyncio.TaskGroup() as tasks:
        while True:
            for path in set(folder.glob("*.records")) - followed:  # noqa: ASYNC240
                followed.add(path)
                tasks.create_task(follow(path))
            await asyncio.sleep(FLUSH_S)


async def _view(users: Users) -> api.ClusterView:
    while not (call := await users.call(routes.CLUSTER)).succeeded:  # noqa: ASYNC110
        await asyncio.sleep(LOOK_S)
    return call.result


async def _timetable(users: Users, load: float) -> relays.Timetable:
    """It counts from the job named `MARK`."""
    while True:
        call = await users.call(routes.JOBS, USERS[-1], api.JobQuery(name=MARK))
        if call.succeeded and call.result.jobs:
            return relays.timetable(call.result.jobs[0].submitted_s + 2 * LOOK_S, load)
        await asyncio.sleep(LOOK_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", nargs="+", required=True)
    parser.add_argument("--me", type=int, required=True, help="this machine's place among those")
    parser.add_argument("--servers", type=int, default=100_000)
    parser.add_argument("--relays", type=int, default=12)
    parser.add_argument("--relay-machines", type=int, default=6)
    parser.add_argument("--policy", default="hocket", help="best-fit fills a large site sooner")
    parser.add_argument("--job-size", type=int, help="fill it with jobs of so many accelerators")
    parser.add_argument("--seed", type=int, default=0, help="the same on every machine")
    parser.add_argument("--load", type=float, default=1.0, help="times the usual waits")
    parser.add_argument(
        "--storms",
        dest="part",
        action="store_const",
        const=storms,
        default=relays,
        help="kill every replica, twice, in place of that part",
    )
    parser.add_argument("--keep", type=Path, help="a new folder, for the site and the logs")
    options = parser.parse_args()
    if len(options.hosts) <= _relay_machines(options).stop:
        parser.error("no machine is left for the agents")
    folder = options.keep or Path(tempfile.mkdtemp(prefix="hocket-scale"))
    folder.mkdir(parents=True, exist_ok=True)
    use_all_files()
    reaper = Reaper()
    try:
        print(json.dumps(uvloop.run((_other if options.me else _users)(options, folder, reaper))))
    finally:
        reaper.stop()


main()
