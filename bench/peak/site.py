"""The running site: its processes, and the requests that scenes make of it."""

import asyncio
import dataclasses
import math
import signal
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Container, Iterable, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Any

import psutil
from msgspec import json

from bench.peak import fleet, planner_host, replica, trunks
from bench.peak.load import Load
from bench.peak.promises import Due, Entry
from bench.peak.shape import REPLICAS, Shape
from bench.peak.tasks import Tasks
from bench.scale.fleet import Orders
from bench.scale.replicas import Replicas
from bench.scale.rig import PATIENCE_S, Rig
from bench.scale.users import OPERATOR, Call
from bench.scale.wide import VICTIM
from hocket.client.caller import WORTH_ANOTHER_TRY
from hocket.lab.processes import send_signal
from hocket.lab.reaper import Reaper
from hocket.model import api, routes
from hocket.model.calendar_api import NewReservation
from hocket.model.routes import Gives, Route
from hocket.model.spec import JobSpec, new_key
from hocket.site.config import Site

SHORT_JOB_S = 5.0
LOOK_S, GLANCE_S = 0.5, 10.0
ROOT = str(Path(__file__).parents[2])


class Stream:
    """Short jobs of the usual mix, submitted at random moments."""

    def __init__(self, rig: "PeakRig") -> None:
        self._rig, self.began_s = rig, time.time()
        self.sent: list[tuple[float, asyncio.Task[Call[api.Acknowledgement]]]] = []

    @property
    def acknowledged(self) -> list[Call[api.Acknowledgement]]:
        return [it.result() for _, it in self.sent if it.done() and it.result().succeeded]

    def acks_ms(self) -> list[float]:
        """One that has not come counts with its wait so far."""
        now_s = time.time()
        return [
            it.result().latency_ms if it.done() else 1000 * (now_s - at_s) for at_s, it in self.sent
        ]

    def starts(self) -> list[tuple[float, float]]:
        """Of the jobs that have started: when each was submitted, and when it did."""
        started_s = self._rig.observer.started_s
        jobs = ((call.intended_s, call.result.job) for call in self.acknowledged)
        return [(sent_s, started_s[job]) for sent_s, job in jobs if job in started_s]

    def has_caught_up(self, since_s: float) -> bool:
        return any(sent_s > since_s for sent_s, _ in self.starts())


class PeakRig(Rig):
    def __init__(
        self, site: Site, shape: Shape, folder: Path, reaper: Reaper, seed: int, load: float
    ) -> None:
        super().__init__(site, shape.servers, folder, reaper, seed, load)
        self.shape, self.folder = shape, folder
        self.work, self.tasks = Load(shape, self.traffic, load), Tasks(self.observer)
        self.present = shape.servers
        self.wide_job = self.held_job = ""
        self.replicas = Replicas(site, range(REPLICAS), folder, reaper, range(shape.relays))
        for node in self.replicas.nodes.values():
            node.command[2] = replica.__name__
            node.environment = {"PYTHONPATH": ROOT, planner_host.FOLDER: str(folder)}
        for relay in self.replicas.relays.values():
            relay.command[2] = trunks.__name__
        self.cap_s = PATIENCE_S  # for which a scene awaits its outcome
        self.pauses_s: list[tuple[float, float]] = []  # of all agents: from when, and until when
        self.hall: list[psutil.Process] = []
        self.pending: list[asyncio.Task[Call[api.Acknowledgement]]] = []
        self.undo: list[Callable[[], Awaitable[object]]] = []  # what scenes have left behind
        self.last_view: api.ClusterView | None = None
        self.epoch = 0  # the newest that a view has shown
        self.leaders_killed_s: list[float] = []
        self.entries: list[Entry] = []
        self.dues: list[Due] = []
        self.lost_servers: set[int] = set()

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

    async def insist(
        self,
        route: Route[Any, Gives],
        given: api.Input = api.Input(),  # noqa: B008 (it is frozen)
        user: str = OPERATOR,
        job: str = "",
        or_done: Container[api.ProblemCode] = (),
        **path: str,
    ) -> Call[Gives]:
        """Asks until it is served, or refused with a code that says an earlier try was."""
        route = dataclasses.replace(route, path=route.path.format(**path)) if path else route
        async with asyncio.timeout(max(self.cap_s, PATIENCE_S)):
            while True:
                call = await self.users.call(route, user, given, job)
                if not isinstance(call.answer, api.Problem) or call.answer.code in or_done:
                    return call
                if call.answer.code not in WORTH_ANOTHER_TRY:
                    raise RuntimeError(f"{route.summary}: {call.answer.message}")
                await asyncio.sleep(LOOK_S)

    async def submit(self, user: str, *parts: JobSpec) -> Call[api.Acknowledgement]:
        given = api.Submission(new_key(), parts[0], parts[1:])
        return await self.insist(routes.SUBMIT, given, user)

    async def reserve(self, wanted: NewReservation) -> Entry:
        call = await self.insist(routes.RESERVE, wanted, or_done={"conflict"})
        self.entries.append(entry := Entry(wanted, call.answered_s))
        return entry

    async def tidy(self) -> None:
        while self.undo:
            await self.undo[-1]()
            self.undo.pop()

    async def view(self) -> api.ClusterView:
        self.last_view = view = (await self.insist(routes.CLUSTER)).result
        self.epoch = max(self.epoch, view.epoch)
        return view

    async def glance(self, within_s: float = GLANCE_S) -> api.ClusterView | None:
        """The last view that there was, if the site does not answer in time."""
        with suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                await self.view()
        return self.last_view

    async def until_view(self, holds: Callable[[api.ClusterView], bool], limit_s: float) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(limit_s if limit_s < math.inf else None):
                while not holds(await self.view()):  # noqa: ASYNC110
                    await asyncio.sleep(LOOK_S)
                return True
        return False

    async def all_up_within(self, limit_s: float) -> bool:
        return await self.until_view(lambda it: it.servers.get("up", 0) >= self.present, limit_s)

    def spare_elections(self) -> int:
        """The epoch, less one for each fault that has taken a leader."""
        self.observer.catch_up()
        return max(self.epoch, *self.observer.epochs, 0) - len(self.leaders_killed_s)

    @property
    def is_paused(self) -> bool:
        return bool(self.pauses_s) and self.pauses_s[-1][1] == math.inf

    def pause_agents(self) -> None:
        """So that replicas which they overwhelm can answer."""
        if not self.is_paused:
            self.pauses_s.append((time.time(), math.inf))
        send_signal(self.fleets, signal.SIGSTOP)

    def resume_agents(self) -> None:
        send_signal(self.fleets, signal.SIGCONT)
        self.pauses_s[-1] = self.pauses_s[-1][0], time.time()

    @asynccontextmanager
    async def stream(
        self, per_s: float, accelerators: int | None = None, **fields: Any
    ) -> AsyncIterator[Stream]:
        stream, size = Stream(self), 1 if self.load < 1 else accelerators

        async def submit() -> None:
            at_s = time.time()
            while True:
                at_s += self.traffic.random.expovariate(per_s)
                await asyncio.sleep(at_s - time.time())
                job, sent_s = self.work.visit(size, SHORT_JOB_S, **fields), min(at_s, time.time())
                self.pending.append(asyncio.create_task(self.users.submit(*job, sent_s)))
                stream.sent.append((sent_s, self.pending[-1]))

        submitting = asyncio.create_task(submit())
        try:
            yield stream
        finally:
            submitting.cancel()


def boot(fleets: Iterable[psutil.Process]) -> None:
    send_signal(fleets, signal.SIGUSR1)


def leader_in(view: api.ClusterView | None) -> int:
    """The first replica, if none is known to lead."""
    return next((n for n, it in enumerate(view.replicas if view else ()) if it.leader), 0)
