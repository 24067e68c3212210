"""A fleet of agents in one process: `fleet SITE RECORDS FIRST LAST`, and its schedule.

They are the real agents on real connections, but their ranks only pretend: each writes that it
started and ended. They write no telemetry.
"""

import asyncio
import math
import resource
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import msgspec
import uvloop

from hocket.agent.agent import Agent
from hocket.agent.connection import Door
from hocket.agent.core.events import Event, StartTask, Survivor, TaskGone, TaskId, TaskInstruction
from hocket.agent.executor.disk import AuditFile
from hocket.model import api, routes
from hocket.model.messages import Exit, Launch, LogChunk, Measurement, ReadLog
from hocket.site.config import Site, load_site
from hocket.site.identity import Identity
from hocket.site.tls import client_context
from tests.faults.clients import PYTHON_PATH
from tests.faults.history import read_verdicts
from tests.faults.records import Exited, Order, RecordFile, Started
from tests.faults.rig import Missed, Rig, expect
from tests.faults.schedules.scene import BRIEF, TIMEOUTS_S, Scene

AGENTS_A_PROCESS = 1000
GATHERING_S = 120.0
HOLD_SIGN = "fleet.held"  # while this is among the records, a third of the fleet does not connect


def reconnection_storm(scene: Scene) -> None:
    """16. Thousands reconnect to a slow store, with bad clocks and no telemetry. A leader dies."""
    rig, faults, lab = scene.rig, scene.faults, scene.rig.lab
    servers = lab.cluster.servers
    with _drained(rig, range(len(rig.servers), rig.expected_servers)):  # from an earlier try
        residents = scene.timed_neighbours()
    if rig.expected_servers < servers:
        for first in range(len(rig.servers), servers, AGENTS_A_PROCESS):
            last = min(first + AGENTS_A_PROCESS, servers)
            command = [sys.executable, "-m", __name__, lab.folder, rig.records, first, last]
            subprocess.Popen(
                list(map(str, command)), env={"PYTHONPATH": PYTHON_PATH}, stderr=subprocess.DEVNULL
            )
        rig.expected_servers = servers
    expect("the fleet", lambda: rig.view().servers.get("up") == servers, GATHERING_S)
    if not scene.take_turns(residents):
        raise Missed("residents that still take turns")
    with faults.window("storm"):
        _storm(scene)
        scene.wait(TIMEOUTS_S)  # for the last planner to have its say


def _storm(scene: Scene) -> None:
    """The whole fleet may be back before a kill can land, so the second time a third waits."""
    rig, faults, lab = scene.rig, scene.faults, scene.rig.lab
    faults.lose_telemetry()
    for node in *lab.replicas, *scene.draws.sample(lab.agents, 3):
        faults.step_clock(node, scene.draws.uniform(-30, 30))
    faults.stutter(rig.replicas, "member", stopped_s=0.15)
    _kill_amid_reconnections(scene)
    (rig.records / HOLD_SIGN).touch()
    try:
        if not _kill_amid_reconnections(scene):
            raise Missed("a reconnection that is still going on")
    finally:
        (rig.records / HOLD_SIGN).unlink(missing_ok=True)


def _kill_amid_reconnections(scene: Scene) -> bool:
    """Returns whether over a tenth of the agents, but not all, were back as the leader died."""
    rig, faults, lab = scene.rig, scene.faults, scene.rig.lab
    servers, epoch = lab.cluster.servers, rig.view().epoch
    faults.drop_every_agent()
    faults.restart(*lab.replicas)

    expect("a new leader", lambda: rig.view().epoch > epoch)
    leader = rig.leader()
    some = range(0, servers, 10)  # all would take too long to count
    expect("a sixth", lambda: _under_later_epoch(rig, some, epoch) > len(some) / 6, GATHERING_S)
    before_s = time.monotonic()
    with faults.window("failover"):
        faults.kill_replica(leader, "scheduler")
    after_s = time.monotonic()
    (rig.records / HOLD_SIGN).unlink(missing_ok=True)
    submitted = scene.helpers.submit(scene.submit, BRIEF)  # the load may be waiting for its jobs
    least, most = (
        _under_later_epoch(rig, range(servers), epoch, by_s) for by_s in (before_s, after_s)
    )
    print(f"{least} to {most} of {servers} agents were back at the kill", flush=True)
    scene.successor(leader)
    expect("the fleet again", lambda: rig.view().servers.get("up") == servers, GATHERING_S)
    submitted.result()  # which ends the failover, before any other fault
    expect(
        "every agent's own word",
        lambda: _under_later_epoch(rig, range(servers), epoch) == servers,
        GATHERING_S,
    )
    return servers / 10 < least <= most < servers


def _under_later_epoch(rig: Rig, servers: range, epoch: int, by_s: float = math.inf) -> int:
    """By the agents' own account. The log's count lags, and is high just after a restart."""
    return sum(
        any(
            each.verdict == "accept" and each.epoch > epoch and each.at_s <= by_s
            for each in read_verdicts(rig.records, server)
        )
        for server in servers
    )


@contextmanager
def _drained(rig: Rig, servers: range) -> Iterator[None]:
    """A resident must not land on servers that only pretend, where it would end at once."""
    call = rig.clients.operator.call

    def for_each(change: Callable[..., object]) -> None:
        with ThreadPoolExecutor(16) as threads:
            changes = (partial(change, server=server) for server in servers)
            list(threads.map(partial(expect, "a drain or its end"), changes))

    try:
        for_each(partial(call, routes.DRAIN, api.Reason("it only pretends")))
        yield
    finally:
        for_each(partial(call, routes.UNDRAIN, api.Input()))


class FakeRunner:
    def __init__(self, server: int, records: Path) -> None:
        self._server = server
        self._file = RecordFile(records / f"processes-{server}.jsonl")

    async def adopt(self, tell: Callable[[Event], None]) -> Sequence[Survivor]:
        self._tell = tell
        return []

    def obey(self, instruction: TaskInstruction) -> None:
        if isinstance(instruction, StartTask):
            asyncio.get_running_loop().call_soon(self._run, instruction.launch)

    def measure(self, name: TaskId) -> Measurement | None:
        return None

    async def read_log(self, request: ReadLog) -> LogChunk:
        return LogChunk(request.request, 0, b"", 0)

    def _run(self, launch: Launch) -> None:
        order = msgspec.json.decode(launch.spec.command[-1], type=Order)
        code, servers = int(launch.attempt <= order.failures), [p.server for p in launch.peers]
        for local in range(order.processes):
            name = f"{self._server}.{local}.{time.monotonic_ns()}"
            rank = launch.key, launch.job, launch.attempt, launch.node_rank + local
            place = self._server, tuple(servers), launch.slots
            self._file.append(Started(name, time.monotonic(), *rank, *place))
            self._file.append(Exited(name, time.monotonic(), code))
        self._tell(TaskGone(TaskId(launch.job, launch.attempt), Exit("exited", code)))


class Straggler(Agent):
    sign: Path

    async def _visit(self, door: Door) -> bool:
        while self.sign.exists():  # noqa: ASYNC110 (another process's)
            await asyncio.sleep(0.1)
        return await super()._visit(door)


async def _serve(site: Site, records: Path, servers: range) -> None:
    replicas = [(replica.host, replica.agent_port) for replica in site.replicas]
    Straggler.sign = records / HOLD_SIGN
    async with asyncio.TaskGroup() as tasks:
        for server in servers:
            tls = client_context(site, Identity.server(server))
            audit = AuditFile(records / f"audit-{server}.jsonl", server)
            kind = Agent if server % 3 else Straggler
            agent = kind(replicas, tls, "nowhere", 1, FakeRunner(server, records), audit.append)
            tasks.create_task(agent.run())


if __name__ == "__main__":
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    site, records, first, last = sys.argv[1:]
    uvloop.run(_serve(load_site(Path(site)), Path(records), range(int(first), int(last))))
