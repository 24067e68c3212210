"""The extremes of every field of the API and the agent protocol, and all that follows from them.

One real replica runs on simulated time, with its real planner. Whatever it accepts is applied,
planned, shown by every route, and put into a snapshot. A seed replays its run.
"""

import asyncio
import logging
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from random import Random
from types import SimpleNamespace
from typing import Any, cast

import msgspec
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from hocket.model import api, messages, routes, sharing
from hocket.model.cluster import Cluster
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.job import Outflows, Profile, Report
from hocket.model.job_control import JobUpdate
from hocket.model.messages import Desired, Exit, FromAgent, Launch, Status, TaskStatus
from hocket.model.resources import Machine
from hocket.model.spec import JobSpec
from hocket.scheduler.api.calls import Call, Services
from hocket.scheduler.api.link_views import LinkLoads
from hocket.scheduler.api.metrics import Metrics
from hocket.scheduler.api.server import HANDLERS
from hocket.scheduler.core.state import snapshot
from hocket.scheduler.core.state.commands import Cancel, Refused
from hocket.scheduler.planning.planner_host import PlannerHost
from hocket.scheduler.planning.planner_process import PlannerReply, Round
from hocket.scheduler.replica import Replica
from hocket.scheduler.replication.log import Log
from hocket.scheduler.replication.peers import Peers
from hocket.site.identity import Credential, Identity
from tests.scheduler.extremes import stretched
from tests.scheduler.invariants import contents, loaded, validate
from tests.scheduler.served import MemoryStore
from tests.scheduler.simulation.disks import SimulatedDisk
from tests.scheduler.simulation.loops import Loop, Timeline

START_S = 1_800_000_000.0
CLUSTER = Cluster.regular(4, 3, spines=2)
STEPS = 120
LOOP = Profile(500, 0.5, 400)
MACHINE = Machine(64, 512.0, container_runtime="podman")
SPECS = [
    JobSpec(("train",), memory_gib=4.0, cores=2),
    JobSpec(("prepare",), 0),
    JobSpec(("prepare",), 0, servers=2, cores=40, memory_gib=300.0, restarts=1),
    JobSpec(("train",), 16, declared=LOOP, time_limit_s=600.0),
    JobSpec(("train",), 32, declared=LOOP, pattern="ring", restarts=1),
    JobSpec(("train",), 32, stoppable=True, checkpoint="/saved", time_limit_s=60.0),
]
CHANGES: dict[routes.Route[Any, Any], api.Input] = {
    routes.UPDATE: JobUpdate(),
    routes.CANCEL: routes.CANCEL.takes(),
    routes.REQUEUE: api.Input(),
    routes.SET_POOL: api.PoolSettings(),
    routes.ADD_SERVER: api.NewServer("new", 4),
    routes.SET_LINK: api.LinkCapacity(None),
    routes.SET_QUOTA: api.Quota(None),
    routes.SET_BORROW_LIMIT: api.Quota(None),
    routes.SET_PRIORITY_LIMIT: api.PriorityLimit(0),
    routes.SET_SHARES: sharing.TenantShares(None),
    routes.FAIR_SHARE: sharing.FairShareSettings(True),
    routes.STOPS: api.StopSettings(),
    routes.MAX_DELAY: api.MaxDelay(0),
    routes.MAX_FLOWS: api.MaxFlows(1),
}
SANE: dict[routes.Route[Any, Any], api.Input] = {  # so that no extreme ends the run's jobs for good
    routes.STOPS: api.StopSettings(True, 0.0, 3600.0, 3600.0),
    routes.SET_POOL: api.PoolSettings(server_gbps=400.0, cores_per_server=0, memory_gib=0.0),
    routes.SET_QUOTA: api.Quota(None),
}
VIEWS = [route for route in HANDLERS if route.method == "GET" and route is not routes.LOG]


class Agent:
    """It runs what it is told to, and now and then says something extreme about that."""

    def __init__(self, site: "Site", server: int) -> None:
        self._site, self._server, self._boots = site, server, 0
        self._desired = Desired(0, 0, server, "")
        self._session = site.replica.sessions.open(server, self)

    def send(self, message: messages.ToAgent) -> None:
        if isinstance(message, Desired):
            self._desired = messages.TO_AGENT.decode(AGENT_PROTOCOL.encode(message))  # type: ignore[assignment]

    def close(self) -> None:
        pass

    def speak(self) -> None:
        draws, launches = self._site.draws, self._desired.launches
        self._boots += draws.random() < 0.03
        tasks = tuple(self._task(launch) for launch in launches if not launch.standby)
        ready = tuple(TaskStatus(one.job, one.attempt) for one in launches if one.standby)
        status = Status(f"boot{self._boots}", self._desired.incarnation, "host", 9000, tasks)
        self._say(replace(status, ready=ready, machine=self._stretched(MACHINE, 0.5)), 0.05)
        self._say(messages.Ping(1.0, 2.0), 0.1)
        for launch in launches:
            self._say(messages.Telemetry((self._measurement(launch),)), 0.1)
            others = tuple(peer.server for peer in launch.peers if peer.server != self._server)[:1]
            flows = Outflows(self._server, others, (1.0,) * len(others), (0,) * len(others))
            self._say(messages.Flows(launch.job, launch.attempt, self._stretched(flows, 0.3)), 0.05)

    def _task(self, launch: Launch) -> TaskStatus:
        if not (launch.stop or self._site.draws.random() < 0.03):
            return TaskStatus(launch.job, launch.attempt)
        end = Exit("exited", 0, save="in_time" if launch.save else None)
        return TaskStatus(launch.job, launch.attempt, self._stretched(end, 0.7))

    def _measurement(self, launch: Launch) -> messages.Measurement:
        report = self._stretched(Report(4, 250.0, 1.0, 250.0, 240.0, 1e10), 0.4)
        at_s = self._site.clock()
        return messages.Measurement(launch.job, launch.attempt, launch.version, report, at_s)

    def _stretched(self, part: Any, chance: float) -> Any:
        draws = self._site.draws
        return stretched(part, draws, draws.randint(1, 3)) if draws.random() < chance else part

    def _say(self, message: FromAgent, chance: float) -> None:
        sent = AGENT_PROTOCOL.encode(self._stretched(message, chance))
        try:
            heard = messages.FROM_AGENT.decode(sent)
        except msgspec.DecodeError:
            return
        if self._session and len(sent) <= messages.MAX_FROM_AGENT_BYTES:
            self._site.replica.sessions.receive(self._session, heard)


class Site:
    def __init__(self, seed: int, clock: Callable[[], float]) -> None:
        self.draws, self.clock, self.taken = Random(seed), clock, Counter[str]()
        self._planner, self._store = PlannerHost("hocket"), MemoryStore()
        peers = Peers(0, 1, lambda *_: None)
        self.replica = Replica(
            CLUSTER, Log(self._store), peers, self._play, clock, 1, SimulatedDisk()
        )
        loads = LinkLoads(self.replica.flows.of)
        self._services = Services(self.replica, "hocket", cast(Any, None), loads)
        self._metrics = Metrics(self._services)

    async def attack(self) -> None:
        await asyncio.sleep(2)
        agents = [Agent(self, server) for server in range(CLUSTER.servers)]
        for step in range(STEPS):
            if self.draws.random() < 0.6:
                spec = stretched(self.draws.choice(SPECS), self.draws, self.draws.randint(0, 3))
                await self._ask(routes.SUBMIT, SimpleNamespace(key=f"key{step}", spec=spec))
            else:
                route, given = self.draws.choice(list(CHANGES.items()))
                await self._ask(route, stretched(given, self.draws, self.draws.randint(1, 2)))
            for agent in agents:
                agent.speak()
            await asyncio.sleep(2)
            for route in self.draws.sample(VIEWS, 4):
                query = sharing.WaitsQuery("1,2,3") if route is routes.WAITS else route.takes()
                await self._ask(route, stretched(query, self.draws))
            if step % 20 == 19:
                await self._look_at_all()

    async def _look_at_all(self) -> None:
        state = self.replica.state
        validate(state)
        assert contents(loaded(snapshot.encode(state))) == contents(state)
        await self._metrics.render()
        await self._ask(routes.MAX_DELAY, api.MaxDelay(self.draws.random()))  # for a new briefing
        for route, given in SANE.items():
            await self._ask(route, given)
        for job in [job.id for job in state.queued() if not job.is_element]:
            await self.replica.write(Cancel(job, "admin"))

    async def _ask(self, route: routes.Route[Any, Any], given: object) -> None:
        try:
            body = msgspec.json.encode(given, enc_hook=vars)
            given = msgspec.json.decode(body, type=route.takes)
        except msgspec.DecodeError:
            return
        state, draws = self.replica.state, self.draws
        jobs = [job.id for job in state.placed()] if draws.random() < 0.5 else list(state.jobs)
        path = {"job": draws.choice(jobs or ["1"]), "tenant": "default", "pool": "default"}
        path["link"] = str(draws.randrange(len(CLUSTER.link_gbps)))
        request: Any = SimpleNamespace(
            match_info=path, headers={}, method=route.method, raw_path=route.path
        )
        caller = Credential(Identity("operator", "admin"), 0, 2**40)
        with suppress(Refused):
            if len(body) <= api.MAX_BODY_BYTES:
                answer = await HANDLERS[route](Call(self._services, caller, request, given))
                msgspec.json.decode(msgspec.json.encode(answer), type=route.gives)
                self.taken[route.method] += 1

    async def _play(self, round_: Round) -> PlannerReply:
        await asyncio.sleep(0.05)
        reply = self._planner.play(msgpack.decode(msgpack.encode(round_), type=Round))
        self.taken.update(type(decision).__name__ for decision in reply.decisions)
        return msgpack.decode(msgpack.encode(reply), type=PlannerReply)


@pytest.mark.parametrize("seed", range(16))
def test_whatever_is_accepted_can_be_applied_planned_shown_and_stored(
    seed: int, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    async def in_this_thread(work: Callable[..., object], *arguments: object) -> object:
        return work(*arguments)

    monkeypatch.setattr(asyncio, "to_thread", in_this_thread)
    loop = Loop(timeline := Timeline(seed))
    sites: list[Site] = []

    async def run() -> None:
        sites.append(site := Site(seed, lambda: START_S + loop.time()))
        serving = loop.watch(loop.create_task(site.replica.run()))
        try:
            await site.attack()
        finally:
            serving.cancel()

    attack = loop.watch(loop.create_task(run()))
    while not attack.done():
        timeline.run_until(timeline.now_s + 10)
    timeline.run_until(timeline.now_s + 10)
    assert not [record for record in caplog.records if record.levelno >= logging.ERROR]
    assert sites[0].taken["Start"], "nothing was placed, so little was tried"
