"""A site with its servers and users, and the loads that the rows are made of."""

import asyncio
import math
import resource
import sys
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import psutil
from msgspec import json

from bench.scale import fleet
from bench.scale.abusive_clients import FLOODER, SLEEPER
from bench.scale.records import Observer
from bench.scale.stale_leader import StaleLeader
from bench.scale.traffic import USERS, Traffic
from bench.scale.users import Call, Users
from hocket.lab.reaper import Reaper
from hocket.model import api, routes
from hocket.model.cluster import Cluster
from hocket.model.planning import Waiting
from hocket.model.relays import RelayAddress
from hocket.model.spec import JobSpec
from hocket.site.config import ReplicaAddress, Site
from hocket.site.create import create_site

T = TypeVar("T")

SERVERS_PER_RACK = 25
ACCELERATORS = 8
FULL = 0.9
WAVES = 9
FLEETS = 12  # at the least. A fleet does its agents' handshakes one by one, as no real site would
MOST_IN_A_FLEET = 2500
READS_PER_S = 50
OVERVIEWS_PER_S = 0.5
PATIENCE_S = 180.0
WAVE_S = 10.0
MOST_ASKED = 50
MOST_AT_ONCE = 20_000  # jobs in the queue, while it fills


def make_site(
    folder: Path,
    servers: int,
    replicas: Sequence[ReplicaAddress],
    relays: Sequence[RelayAddress] = (),
) -> Site:
    cluster = Cluster.regular(
        servers // SERVERS_PER_RACK, SERVERS_PER_RACK, spines=8, hash_known=False
    )
    return create_site(folder, cluster, replicas, users=[*USERS, FLOODER, SLEEPER], relays=relays)


def use_all_files() -> None:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))


def say(words: str) -> None:
    print(f"{time.strftime('%T')} {words}", file=sys.stderr)


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return round(ordered[math.ceil(share * len(ordered)) - 1], 1)


class Wave(NamedTuple):
    servers: list[int]
    jobs: list[tuple[str, JobSpec]]


class Rig:
    def __init__(
        self, site: Site, servers: int, folder: Path, reaper: Reaper, seed: int, load: float = 1.0
    ) -> None:
        self.site = site
        self.servers = servers
        self.job_size: int | None = None  # in accelerators, of those that fill it; none for a mix
        self.own_servers = range(sys.maxsize)  # whose agents run on this machine, added ones too
        self.load = load  # times the usual rate of submissions, and length of the queue
        self.traffic = Traffic(seed)
        self.users = Users(site)
        self.observer = Observer(folder)
        self._folder = folder
        self._reaper = reaper
        self.stale_leader = StaleLeader(site, folder / "stale", reaper)
        self.fleets: list[psutil.Process] = []

    def waves(self) -> list[Wave]:
        """Servers join in thin waves, each with just enough wide jobs to fill it.

        Those jobs then lie across racks and share links, as they would after weeks of churn.
        """
        absent = self.traffic.random.sample(range(self.servers), self.servers)
        jobs, held = [], 0
        while held < FULL * self.servers * ACCELERATORS:
            jobs.append(self.traffic.job(self.job_size))
            held += jobs[-1][1].accelerators
        wide = [job for job in jobs if job[1].accelerators > ACCELERATORS]
        waves = [
            Wave(
                [absent.pop() for _, it in some for _ in range(it.accelerators // ACCELERATORS)],
                some,
            )
            for some in (wide[number::WAVES] for number in range(WAVES))
        ]
        return [*waves, Wave(absent, [job for job in jobs if job[1].accelerators <= ACCELERATORS])]

    async def fill(self) -> dict[str, float]:
        (*waves, last), present = self.waves(), 0
        await self.view()
        await in_bulk(lambda user: self.users.call(routes.WHOAMI, user), USERS)
        for wave in waves:
            self.start_agents(wave.servers)
            await self.until_up(present := present + len(wave.servers))
            await self._run_wave(wave.jobs)
            say(f"{present} servers are full")
        self.start_agents(last.servers)
        await self.until_up(self.servers)
        for first in range(0, len(last.jobs), MOST_AT_ONCE):
            await self.run_all(last.jobs[first : first + MOST_AT_ONCE])
            say(f"{len(self.observer.running)} jobs run")
        await self.until_quiet()
        running = self.observer.running
        racks = ({server // SERVERS_PER_RACK for server in job.servers} for job in running.values())
        return {
            "running_jobs": len(running),
            "cross_rack_jobs": sum(len(some) > 1 for some in racks),
            "timed_jobs": sum(bool(self.observer.plans[job].turns) for job in running),
        }

    def short_job(self) -> tuple[str, JobSpec]:
        """A short job. A stream of these leaves the cluster about as full as it was."""
        return self.traffic.job(lasts_s=self.servers / 1200)

    async def run_all(self, jobs: Sequence[tuple[str, JobSpec]]) -> None:
        calls = await in_bulk(lambda job: self.users.submit(*job), jobs)
        started = len(self.observer.started_s)
        while not await self.until_started(calls):
            if started == (started := len(self.observer.started_s)):
                raise TimeoutError("jobs for which there was room did not start")

    async def _run_wave(self, jobs: Sequence[tuple[str, JobSpec]]) -> None:
        """The last few are no flood to the planner, and may choose to wait for a better place."""
        calls = await in_bulk(lambda job: self.users.submit(*job), jobs)
        left, started = {call.result.job for call in calls}, self.observer.started_s
        deadline_s, waiting = time.time() + PATIENCE_S, len(left)
        while not await self.observer.until(lambda: left <= started.keys(), WAVE_S):
            if waiting > (waiting := len(left - started.keys())):
                deadline_s = time.time() + PATIENCE_S
            if time.time() > deadline_s:
                raise TimeoutError("jobs for which there was room did not start")
            for job in sorted(left - started.keys())[:MOST_ASKED]:
                why = (await self.users.call(routes.WHY, job=job)).result.explanation
                if isinstance(why, Waiting) and why.reason == "fit":
                    say(f"job {job} waits for a better place, and is cancelled")
                    await self.users.call(routes.CANCEL, job=job)
                    left.remove(job)

    async def until_started(self, calls: Iterable[Call[api.Acknowledgement]]) -> bool:
        jobs = {call.result.job for call in calls}
        return await self.observer.until(lambda: jobs <= self.observer.started_s.keys(), PATIENCE_S)

    async def until_quiet(self, quiet_s: float = 5.0, limit_s: float = 60.0) -> None:
        """Waits until no job has been started or replanned for a while."""
        deadline_s = time.time() + limit_s
        self.observer.catch_up()
        while time.time() < deadline_s:
            seen = len(self.observer.records)
            await asyncio.sleep(quiet_s)
            self.observer.catch_up()
            if len(self.observer.records) == seen:
                return

    async def view(self) -> api.ClusterView:
        return (await self.users.call(routes.CLUSTER)).result

    async def until_up(self, servers: int) -> None:
        async with asyncio.timeout(PATIENCE_S):
            while (await self.view()).servers.get("up", 0) < servers:  # noqa: ASYNC110
                await asyncio.sleep(0.2)

    async def submissions(
        self, per_s: float, for_s: float, job: Callable[[], tuple[str, JobSpec]] | None = None
    ) -> list[Call[api.Acknowledgement]]:
        """Submits jobs at a rate, while users look at their jobs and operators at the cluster."""
        users, draw = self.users, job or self.traffic.job

        def look(at_s: float) -> Awaitable[Call[Any]]:
            job, user = self.traffic.popular(users.jobs)
            return users.call(routes.STATUS, user, job=job, intended_s=at_s)

        def submit(at_s: float) -> Awaitable[Call[api.Acknowledgement]]:
            return users.submit(*draw(), at_s)

        looking = asyncio.gather(
            self.paced(READS_PER_S, for_s, look),
            self.paced(OVERVIEWS_PER_S, for_s, lambda at_s: users.call(routes.CLUSTER)),
        )
        calls = await self.paced(self.load * per_s, for_s, submit)
        await looking
        return calls

    async def paced(
        self, per_s: float, for_s: float, act: Callable[[float], Awaitable[T]]
    ) -> list[T]:
        """Each act begins at its own moment, whether or not earlier ones have ended."""
        arrivals_s, began_s, acts = self.traffic.arrivals_s(per_s, for_s), time.time(), []
        for after_s in arrivals_s:
            await asyncio.sleep(max(0.0, began_s + after_s - time.time()))
            acts.append(asyncio.ensure_future(act(min(time.time(), began_s + after_s))))
        return [await each for each in acts]

    def start_agents(self, servers: list[int]) -> None:
        addresses = [(replica.host, replica.agent_port) for replica in self.site.replicas]
        addresses.append(self.stale_leader.address)
        most = min(MOST_IN_A_FLEET, self.servers // FLEETS)
        servers = [server for server in servers if server in self.own_servers]
        for first in range(0, len(servers), most):
            some = servers[first : first + most]
            records = self._folder / f"fleet{some[0]}.records"
            orders = fleet.Orders(str(self.site.folder), str(records), some, addresses)
            command = [sys.executable, "-m", fleet.__name__, json.encode(orders).decode()]
            self.fleets.append(self._reaper.spawn(command, records.with_suffix(".log")))


async def in_bulk(
    act: Callable[[T], Awaitable[Call[Any]]], items: Iterable[T], at_once: int = 128
) -> list[Call[Any]]:
    remaining, calls = iter(items), []

    async def work() -> None:
        for item in remaining:
            calls.append(await act(item))

    await asyncio.gather(*(work() for _ in range(at_once)))
    return calls
