"""The full site: its shape, how it is filled and saved, and how a saved one is set up again."""

import asyncio
import dataclasses
import math
import pickle
import shutil
import signal
import sys
import time
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import psutil
from msgspec import json

from bench.peak import fleet, trunks
from bench.scale.fleet import Orders
from bench.scale.replicas import Replicas
from bench.scale.rig import ACCELERATORS, PATIENCE_S, SERVERS_PER_RACK, Rig, say
from bench.scale.users import Call
from bench.scale.wide import MOST_SERVERS, VICTIM, submit_wide
from hocket.lab.processes import kill, send_signal
from hocket.lab.reaper import Reaper
from hocket.model import api, routes
from hocket.model.cluster import Cluster
from hocket.site.cluster_file import format_cluster
from hocket.site.config import Site
from hocket.site.create import create_site, local_relays, local_replicas

FULL_SIZE = 100_000
PEOPLE = [f"user{number:03}" for number in range(2000)]  # the first are those who submit
REPLICAS = 3
SERVERS_A_RELAY = 8000
SERVERS_A_POD = 512
CORES, CORE_OVERSUBSCRIPTION, NIC_GBPS = 32, 7, 400
HALL = 8000  # servers that lose power together
USUAL_MIX = 0.72  # of all accelerators, beside the wide job
MOST_IN_A_FLEET = 4200
AT_ONCE = 20_000  # jobs in the queue, while it fills
EARLY_REPORTS_S = 35.0  # a new job of one server reports more often for so long
SHORT_JOB_S = 5.0
LOOK_S = 0.5


class Shape(NamedTuple):
    """A site under the full size has a wide job and a hall in proportion."""

    servers: int

    @property
    def relays(self) -> int:
        return max(3, self.servers // SERVERS_A_RELAY)

    @property
    def wide(self) -> int:
        return MOST_SERVERS * min(self.servers, FULL_SIZE) // FULL_SIZE

    @property
    def hall(self) -> range:
        first = self.servers * 2 // 5
        return range(first, first + HALL * min(self.servers, FULL_SIZE) // FULL_SIZE)

    def cluster(self) -> Cluster:
        in_a_rack = 32 if self.servers % SERVERS_PER_RACK else SERVERS_PER_RACK
        racks, in_a_pod = self.servers // in_a_rack, SERVERS_A_POD // in_a_rack
        cluster = Cluster.regular(racks, in_a_rack, spines=8, hash_known=False, oversubscription=1)
        if racks <= in_a_pod:
            return cluster
        gbps = in_a_pod * in_a_rack * NIC_GBPS / CORE_OVERSUBSCRIPTION / CORES
        return cluster.with_pods([rack // in_a_pod for rack in range(racks)], CORES, gbps)

    def fleets(self, servers: Iterable[int]) -> list[list[int]]:
        """Where they can, a fleet's agents prefer the same relay, which makes for long batches."""
        count = math.ceil(len(servers := list(servers)) / MOST_IN_A_FLEET)
        count = count if count < self.relays else math.ceil(count / self.relays) * self.relays
        return [[server for server in servers if server % count == n] for n in range(count)]

    def create(self, folder: Path) -> Site:
        """The fleets issue their own servers' credentials, side by side."""
        replicas, relays = local_replicas(REPLICAS), local_relays(self.relays)
        site = create_site(folder, Cluster.regular(1, 1), replicas, users=PEOPLE, relays=relays)
        site.cluster_file.write_text(format_cluster(self.cluster()))
        return site


class Stream:
    """Short jobs of the usual mix, submitted at random moments."""

    def __init__(self, rig: "PeakRig") -> None:
        self._rig, self._first = rig, len(rig.users.calls)

    @property
    def calls(self) -> list[Call[api.Acknowledgement]]:
        return [it for it in self._rig.users.calls[self._first :] if it.route is routes.SUBMIT]

    def acks_ms(self) -> list[float]:
        """One that has not come counts with its wait so far."""
        now_s = time.time()
        return [1000 * ((it.answered_s or now_s) - it.intended_s) for it in self.calls]

    def starts(self) -> list[tuple[float, float]]:
        """Of the jobs that have started: when each was submitted, and when it did."""
        started_s = self._rig.observer.started_s
        jobs = ((call.intended_s, call.result.job) for call in self.calls if call.succeeded)
        return [(sent_s, started_s[job]) for sent_s, job in jobs if job in started_s]

    def has_caught_up(self, since_s: float) -> bool:
        return any(sent_s > since_s for sent_s, _ in self.starts())


class PeakRig(Rig):
    def __init__(
        self, site: Site, shape: Shape, folder: Path, reaper: Reaper, seed: int, load: float
    ) -> None:
        super().__init__(site, shape.servers, folder, reaper, seed, load)
        self.shape, self.folder = shape, folder
        self.present = shape.servers
        self.wide_job, self.epoch = "", 0
        self.replicas = Replicas(site, range(REPLICAS), folder, reaper, range(shape.relays))
        for relay in self.replicas.relays.values():
            relay.command[2] = trunks.__name__
        self.cap_s = PATIENCE_S  # for a cold start or a storm
        self.is_paused = False
        self.hall: list[psutil.Process] = []
        self.pending: list[asyncio.Task[Call[api.Acknowledgement]]] = []

    async def prepare(self, name: str, groups: Sequence[list[int]]) -> list[psutil.Process]:
        """Fleets that are ready to `boot`."""
        addresses = [(replica.host, replica.agent_port) for replica in self.site.replicas]
        files = [self.folder / f"{name}{some[0]}.records" for some in groups]
        fleets = []
        for some, records in zip(groups, files, strict=True):
            orders = json.encode(Orders(str(self.site.folder), str(records), some, addresses))
            command = [sys.executable, "-m", fleet.__name__, orders.decode()]
            fleets.append(self._reaper.spawn(command, records.with_suffix(".log")))
        if not await self.observer.until(
            lambda: all(it.with_suffix(fleet.READY).exists() for it in files), PATIENCE_S
        ):
            raise TimeoutError(f"a fleet did not get ready; see its log in {self.folder}")
        return fleets

    async def prepare_all(self) -> None:
        shape, hall = self.shape, self.shape.hall
        others = (n for n in range(shape.servers) if n != VICTIM and n not in hall)
        in_hall = shape.fleets(hall)
        self.fleets = await self.prepare("fleet", [[VICTIM], *in_hall, *shape.fleets(others)])
        self.hall = self.fleets[1 : 1 + len(in_hall)]

    async def fill_quickly(self) -> None:
        for node in self.replicas.nodes.values():
            node.command[2], node.environment = "bench.peak.quick_fill", {"PYTHONPATH": _ROOT}
            node.command[node.command.index("--policy=hocket")] = "--policy=best-fit"
        self.replicas.start()
        await self.prepare_all()
        boot(self.fleets)
        await self.until_up(self.servers)
        held = sum(relay.agents for relay in (await self.view()).relays)
        say(f"{self.servers} servers are up, and relays hold {held}")
        wide = await submit_wide(self, self.shape.wide)
        await self.until_started([wide])
        jobs, held = [], 0
        while held < USUAL_MIX * self.servers * ACCELERATORS:
            jobs.append(self.traffic.job())
            held += jobs[-1][1].accelerators
        jobs.sort(key=lambda job: job[1].accelerators <= ACCELERATORS)  # these settle sooner
        for first in range(0, len(jobs), AT_ONCE):
            await self.run_all(jobs[first : first + AT_ONCE])
            say(f"{len(self.observer.running)} jobs run")
        await asyncio.sleep(self.load * EARLY_REPORTS_S)
        self.wide_job, self.epoch = wide.result.job, (await self.view()).epoch

    async def view(self) -> api.ClusterView:
        async with asyncio.timeout(PATIENCE_S):
            while not (call := await self.users.call(routes.CLUSTER)).succeeded:  # noqa: ASYNC110
                await asyncio.sleep(1)
        return call.result

    async def until_view(self, holds: Callable[[api.ClusterView], bool], limit_s: float) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(limit_s):
                while not holds(await self.view()):  # noqa: ASYNC110
                    await asyncio.sleep(LOOK_S)
                return True
        return False

    async def all_up_within(self, limit_s: float) -> bool:
        return await self.until_view(lambda it: it.servers.get("up", 0) >= self.present, limit_s)

    def pause_agents(self) -> None:
        """So that replicas which they overwhelm can answer."""
        self.is_paused = True
        send_signal(self.fleets, signal.SIGSTOP)

    def save(self, saved: Path) -> None:
        """It ends the site as a power cut of the replicas' machines would."""
        kill(self.replicas.processes(self.replicas.nodes, store=True))
        send_signal(self.fleets, signal.SIGTERM)
        psutil.wait_procs(self.fleets)
        for file in *self.folder.glob("*.records"), *self.folder.glob(f"*{fleet.SAVED}"):
            shutil.move(file, saved)
        for node in self.replicas.nodes.values():
            (saved / node.name).mkdir()
            shutil.move(node.data, saved / node.name)
        calls = [dataclasses.replace(call, route=None) for call in self.users.calls]  # type: ignore[arg-type]
        (saved / _NOTES).write_bytes(pickle.dumps((self.wide_job, self.epoch, calls)))

    async def restore(self, saved: Path) -> None:
        """All is then ready for a cold start."""
        left_out = shutil.ignore_patterns("site", _NOTES, "*.pid")
        shutil.copytree(saved, self.folder, ignore=left_out, dirs_exist_ok=True)
        await self.prepare_all()
        self.wide_job, self.epoch, self.users.calls = pickle.loads((saved / _NOTES).read_bytes())
        for call in self.users.calls:
            call.route = routes.SUBMIT

    @asynccontextmanager
    async def stream(self, per_s: float) -> AsyncIterator[Stream]:
        async def submit() -> None:
            at_s = time.time()
            while True:
                at_s += self.traffic.random.expovariate(per_s)
                await asyncio.sleep(at_s - time.time())
                job = self.traffic.job(1 if self.load < 1 else None, lasts_s=SHORT_JOB_S)
                call = self.users.submit(*job, min(at_s, time.time()))
                self.pending.append(asyncio.create_task(call))

        submitting = asyncio.create_task(submit())
        try:
            yield Stream(self)
        finally:
            submitting.cancel()


_NOTES = "notes.pickle"
_ROOT = str(Path(__file__).parents[2])


def is_saved(saved: Path) -> bool:
    return (saved / _NOTES).exists()


def boot(fleets: Iterable[psutil.Process]) -> None:
    send_signal(fleets, signal.SIGUSR1)


def leader_in(view: api.ClusterView) -> int:
    """The first replica, if none leads."""
    return next((n for n, replica in enumerate(view.replicas) if replica.leader), 0)
