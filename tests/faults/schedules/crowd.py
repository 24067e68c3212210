"""A crowd of agents in one process: `crowd SITE RECORDS FIRST LAST`, and its schedule.

They are the real agents on real connections, but their ranks only pretend: each writes that it
started and ended. They write no telemetry.
"""

import asyncio
import resource
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
import uvloop

from hocket.agent.agent import Agent
from hocket.agent.disk import AuditFile
from hocket.agent.events import (
    Event,
    RankGone,
    RankId,
    RankInstruction,
    StartRank,
    Survivor,
)
from hocket.model.messages import Exit, Launch, LogChunk, Measurement, ReadLog
from hocket.site.config import Site, load_site
from hocket.site.identity import Identity
from hocket.site.tls import client_context
from tests.faults.clients import PYTHON_PATH
from tests.faults.records import Exited, Order, RecordFile, Started
from tests.faults.rig import Missed, expect
from tests.faults.schedules.scene import Scene

AGENTS_A_PROCESS = 1000
GATHERING_S = 120.0


def reconnection_storm(scene: Scene) -> None:
    """16. Thousands reconnect to a slow store, with bad clocks and no telemetry. A leader dies."""
    rig, faults, lab = scene.rig, scene.faults, scene.rig.lab
    servers = lab.cluster.servers
    scene.timed_gang()
    if rig.expected_servers < servers:
        for first in range(len(rig.servers), servers, AGENTS_A_PROCESS):
            last = min(first + AGENTS_A_PROCESS, servers)
            command = [sys.executable, "-m", __name__, lab.folder, rig.records, first, last]
            subprocess.Popen(
                list(map(str, command)), env={"PYTHONPATH": PYTHON_PATH}, stderr=subprocess.DEVNULL
            )
        rig.expected_servers = servers
    expect("the crowd", lambda: rig.view().servers.get("up") == servers, GATHERING_S)
    epoch = rig.view().epoch
    faults.lose_telemetry()
    for node in *lab.replicas, *scene.draws.sample(lab.agents, 3):
        faults.step_clock(node, scene.draws.uniform(-30, 30))
    faults.stutter(rig.replicas, "member", stopped_s=0.15)
    faults.drop_every_agent()
    faults.restart(*lab.replicas)

    expect("a new leader", lambda: rig.view().epoch > epoch)
    leader = rig.leader()
    expect("a tenth of the crowd", lambda: _sessions(scene) > servers / 10, GATHERING_S)
    midway = _sessions(scene) < servers
    faults.kill_replica(leader, "scheduler")
    if not midway:
        raise Missed("a reconnection that is still going on")
    scene.successor(leader)
    expect("the crowd again", lambda: rig.view().servers.get("up") == servers, GATHERING_S)


def _sessions(scene: Scene) -> int:
    """The agents' open connections. The log's count lags, and is high just after a restart."""
    port = f":{scene.rig.lab.site.replicas[0].agent_port:04X} 01 "
    return Path("/proc/net/tcp").read_text().count(port)


class Pretender:
    def __init__(self, server: int, records: Path) -> None:
        self._server = server
        self._file = RecordFile(records / f"processes-{server}.jsonl")

    async def adopt(self, tell: Callable[[Event], None]) -> Sequence[Survivor]:
        self._tell = tell
        return []

    def obey(self, instruction: RankInstruction) -> None:
        if isinstance(instruction, StartRank):
            asyncio.get_running_loop().call_soon(self._run, instruction.launch)

    def measure(self, name: RankId) -> Measurement | None:
        return None

    async def read_log(self, request: ReadLog) -> LogChunk:
        return LogChunk(request.request, 0, b"", 0)

    def _run(self, launch: Launch) -> None:
        order = msgspec.json.decode(launch.spec.command[-1], type=Order)
        code, servers = int(launch.attempt <= order.failures), [p.server for p in launch.peers]
        for local in range(order.processes):
            name = f"{self._server}.{local}.{time.monotonic_ns()}"
            rank = launch.key, launch.job, launch.attempt, launch.rank + local
            place = self._server, tuple(servers), launch.slots
            self._file.append(Started(name, time.monotonic(), *rank, *place))
            self._file.append(Exited(name, time.monotonic(), code))
        self._tell(RankGone(RankId(launch.job, launch.attempt), Exit("exited", code)))


async def _serve(site: Site, records: Path, servers: range) -> None:
    replicas = [(replica.host, replica.agent_port) for replica in site.replicas]
    async with asyncio.TaskGroup() as tasks:
        for server in servers:
            tls = client_context(site, Identity.server(server))
            audit = AuditFile(records / f"audit-{server}.jsonl", server)
            agent = Agent(replicas, tls, "nowhere", 1, Pretender(server, records), audit.append)
            tasks.create_task(agent.run())


if __name__ == "__main__":
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    site, records, first, last = sys.argv[1:]
    uvloop.run(_serve(load_site(Path(site)), Path(records), range(int(first), int(last))))
