"""One real replica on simulated time, asked through the API's own decoding and handlers."""

import asyncio
import logging
from collections import Counter
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

import msgspec
from msgspec import msgpack

from hocket.model import api, messages, routes
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.messages import Desired, Exit, Status, TaskStatus
from hocket.model.resources import Machine
from hocket.scheduler.api import server
from hocket.scheduler.api.calls import Call, Services
from hocket.scheduler.api.link_views import LinkLoads
from hocket.scheduler.core.state import snapshot
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.planning.planner_host import PlannerHost
from hocket.scheduler.planning.planner_process import PlannerReply, Round
from hocket.scheduler.replica import Replica
from hocket.scheduler.replication.log import Log
from hocket.scheduler.replication.peers import Peers
from hocket.site.identity import Credential, Identity
from tests.scheduler.generated.site import CLUSTERS
from tests.scheduler.invariants import contents, loaded, validate
from tests.scheduler.served import MemoryStore
from tests.scheduler.simulation.disks import SimulatedDisk
from tests.scheduler.simulation.loops import Loop, Timeline

START_S = 1_800_000_000.0
CLUSTER = CLUSTERS[-1]
MACHINE = Machine(64, 512.0, container_runtime="podman")
ADMIN = Identity("operator", "admin")
ENDS = {"succeed": Exit("exited", 0), "fail": Exit("exited", 1)}  # by a job's command
TOLD = Exit("exited", 143, cut_short="told")


class Agent:
    """It obeys. A task ends as its command says, and one whose command is `linger` never does."""

    def __init__(self, replica, number):
        self._sessions, self.number, self._boots = replica.sessions, number, 0
        self.desired, self._session = Desired(0, 0, number, ""), None
        self.never_ready = ""  # a job

    def send(self, message):
        if isinstance(message, Desired):
            self.desired = messages.TO_AGENT.decode(AGENT_PROTOCOL.encode(message))

    def close(self):
        self._session = None

    def reboot(self):
        self._boots += 1

    def status(self):
        launches = self.desired.launches
        waiting = [it for it in launches if it.standby and not it.stop]
        tasks = (
            TaskStatus(it.job, it.attempt, _end_of(it)) for it in launches if it not in waiting
        )
        ready = tuple(
            TaskStatus(it.job, it.attempt) for it in waiting if it.job != self.never_ready
        )
        boots = f"boot{self._boots}", self.desired.incarnation
        return Status(*boots, "host", 9000, tuple(tasks), ready=ready, machine=MACHINE)

    def say(self, status):
        """Returns whether the protocol allows it."""
        try:
            heard = messages.FROM_AGENT.decode(sent := AGENT_PROTOCOL.encode(status))
        except msgspec.DecodeError:
            return False
        if len(sent) > messages.MAX_FROM_AGENT_BYTES:
            return False
        self._session = self._session or self._sessions.open(self.number, self)
        for message in (heard, messages.Ping(1.0)) if self._session else ():
            self._sessions.receive(self._session, message)
        return True


def _end_of(launch):
    if launch.spec.command[0] == "linger":
        return None
    return TOLD if launch.stop else ENDS.get(launch.spec.command[0])


class ApiSite:
    """Anything that is logged as an error fails it, such as a command that the log cannot hold."""

    def __init__(self, seed):
        self.random, self.counts = Random(seed), Counter()
        self._planner, self._keys = PlannerHost("best-fit"), 0
        loop = asyncio.get_running_loop()
        peers, log = Peers(0, 1, lambda *_: None), Log(MemoryStore())
        self.replica = Replica(
            CLUSTER, log, peers, self._play, lambda: START_S + loop.time(), 1, SimulatedDisk()
        )
        self._services = Services(self.replica, "best-fit", None, LinkLoads(self.replica.flows.of))
        self.agents = [Agent(self.replica, number) for number in range(CLUSTER.servers)]

    async def ask(self, route, given, who=ADMIN, **path):
        """None if it is refused."""
        try:
            body = msgspec.json.encode(given, enc_hook=vars)
            given = server._from_json(body, route.takes) if len(body) <= route.most_bytes else None
        except (msgspec.DecodeError, Refused):
            return None
        request = SimpleNamespace(
            match_info=path, headers={}, method=route.method, raw_path=route.path
        )
        call = Call(self._services, Credential(who, 0, 2**40), request, given)
        try:
            answer = given and await server.HANDLERS[route](call)
        except Refused:
            self.counts["refused"] += 1
            return None
        self.counts["answered"] += 1
        return answer and msgspec.json.decode(msgspec.json.encode(answer), type=route.gives)

    async def submit(self, spec, parts=(), who=ADMIN):
        self._keys += 1
        given = SimpleNamespace(key=f"key{self._keys}", spec=spec, parts=parts)
        answer = await self.ask(routes.SUBMIT, given, who)
        return answer and answer.job

    async def cancel(self, job):
        await self.ask(routes.CANCEL, routes.CANCEL.takes(), job=job)

    async def show(self, job):
        for route in routes.STATUS, routes.WHY:
            await self.ask(route, api.Input(), job=job)

    async def let_agents_speak(self, times=3):
        for _ in range(times):
            await asyncio.sleep(0.02)
            for agent in self.agents:
                agent.say(agent.status())
        await asyncio.sleep(0.02)

    def check(self):
        validate(state := self.replica.state)
        assert contents(loaded(snapshot.encode(state))) == contents(state)

    async def _play(self, round_):
        await asyncio.sleep(0.001)
        reply = self._planner.play(msgpack.decode(msgpack.encode(round_), type=Round))
        return msgpack.decode(msgpack.encode(reply), type=PlannerReply)


class _Errors(logging.Handler):
    def __init__(self, timeline):
        super().__init__(logging.ERROR)
        self._timeline = timeline

    def emit(self, record):
        self._timeline.failure = self._timeline.failure or AssertionError(self.format(record))


def on_a_new_site(seed, play):
    """Awaits `play(site)`, and returns the site."""
    loop, sites = Loop(timeline := Timeline(seed)), []

    async def in_this_thread(work, *arguments):
        return work(*arguments)

    async def run():
        sites.append(site := ApiSite(seed))
        serving = loop.watch(loop.create_task(site.replica.run()))
        try:
            await asyncio.sleep(2)
            await site.let_agents_speak()
            await play(site)
            site.check()
        finally:
            serving.cancel()

    logger, errors = logging.getLogger("hocket"), _Errors(timeline)
    level = logger.level
    logger.setLevel(min(logger.getEffectiveLevel(), logging.ERROR))
    logger.addHandler(errors)
    try:
        with patch.object(asyncio, "to_thread", in_this_thread):
            playing = loop.watch(loop.create_task(run()))
            while not playing.done():
                timeline.run_until(timeline.now_s + 10)
            timeline.run_until(timeline.now_s + 10)
    finally:
        logger.removeHandler(errors)
        logger.setLevel(level)
    return sites[0]
