"""A real agent process, and replicas whose every word is the test's."""

import itertools
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil
from msgspec.structs import replace

from hocket.agent.executor.orders import agent_tags
from hocket.agent.shim.cgroups import Cgroup, own_cgroup
from hocket.agent.shim.tags import kill_tagged, name_glob, remove_channels
from hocket.model.cluster import Cluster
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import FrameReader, frame
from hocket.model.messages import (
    FROM_AGENT,
    MAX_FROM_AGENT_BYTES,
    MAX_LOG_CHUNK_BYTES,
    AskStep,
    Desired,
    Exit,
    Flows,
    FromAgent,
    Launch,
    LogChunk,
    Measurement,
    Ping,
    Pong,
    ReadLog,
    Status,
    StepReply,
    TaskStatus,
    Telemetry,
    ToAgent,
    Uses,
)
from hocket.model.resources import UNMEASURED
from hocket.model.use import UseReport
from hocket.site.config import Site
from hocket.site.create import create_site, local_replicas
from hocket.site.tls import server_context
from tests.waiting import eventually

POLL_S = 0.002
WITH_SMALL_SHM = [
    *("unshare", "--mount", "sh", "-c"),
    *('mount -t tmpfs -o size=8m shm /dev/shm && exec "$@"', "agent"),
]


def has_cgroups() -> bool:
    with suppress(OSError):
        return os.geteuid() == 0 and os.access(own_cgroup(), os.W_OK)
    return False


def make_site(folder: Path) -> Site:
    return create_site(folder, Cluster.regular(1, 2), local_replicas(3))


class Scheduler:
    """Stands in for all the replicas of a site, towards one agent."""

    def __init__(self, site: Site, server: int = 0) -> None:
        self.desired = Desired(epoch=1, position=1, server=server, incarnation="")
        self.status: Status | None = None
        self.registration: Status | None = None  # the latest
        self.machine = UNMEASURED  # as of that
        self.ended: tuple[TaskStatus, ...] = ()  # likewise
        self.ping: Ping | None = None
        self.measurements: list[Measurement] = []
        self.flows: Flows | None = None
        self.uses: list[UseReport] = []
        self.clock_ahead_s = 0.0
        self.pongs = True
        self.pong_after_s = 0.0
        self.pinged: list[int | None] = []  # the replica, for each ping
        self.replica: int | None = None  # the one that the agent spoke to last
        self.paused: set[int | None] = set()
        self._chunks: dict[int, LogChunk] = {}
        self._step_replies: dict[int, StepReply] = {}
        self._requests = itertools.count()
        self._outbox: list[ToAgent] = []
        self._closed = False
        self._acceptors: list[threading.Thread] = []
        self._tls = server_context(site, 0)
        self._listeners = [socket.create_server((r.host, r.agent_port)) for r in site.replicas]
        for replica in range(len(site.replicas)):
            self._acceptors.append(threading.Thread(target=self._accept, args=(replica,)))
            self._acceptors[-1].start()

    def close(self) -> None:
        self._closed = True
        for listener in self._listeners:
            with suppress(OSError):
                listener.shutdown(socket.SHUT_RDWR)
            listener.close()
        for acceptor in self._acceptors:
            acceptor.join()

    def send(self, message: ToAgent) -> None:
        self._outbox.append(message)

    def desire(self, *launches: Launch) -> None:
        self._commit(self.desired.incarnation, launches)

    def task(self, job: str) -> TaskStatus | None:
        tasks = self.status.tasks if self.status else ()
        return next((task for task in tasks if task.job == job), None)

    def exit_of(self, job: str) -> Exit:
        return eventually(lambda: task.exit if (task := self.task(job)) else None)

    def log(self, job: str, **whose: Any) -> str:
        return self.chunk(job, **whose).data.decode()

    def chunk(self, job: str, **whose: Any) -> LogChunk:
        request = next(self._requests)
        self.send(ReadLog(request, job, 1, 0, MAX_LOG_CHUNK_BYTES, **whose))
        return eventually(lambda: self._chunks.get(request))

    def ask_step(self, ask: AskStep) -> bytes:
        request = next(self._requests)
        self.send(replace(ask, request=request))
        return eventually(lambda: self._step_replies.get(request)).line

    def _commit(self, incarnation: str, launches: tuple[Launch, ...]) -> None:
        last = self.desired
        self.desired = Desired(
            last.epoch,
            last.position + 1,
            last.server,
            incarnation,
            launches,
            accelerators=last.accelerators,
            since=(0, 0, "", 0) if incarnation == "void" else None,
        )

    def _accept(self, replica: int) -> None:
        with suppress(OSError):
            while True:
                arguments = replica, self._listeners[replica].accept()[0]
                threading.Thread(target=self._serve, args=arguments, daemon=True).start()

    def _serve(self, replica: int, plain: socket.socket) -> None:
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        reader, told = FrameReader(FROM_AGENT, MAX_FROM_AGENT_BYTES), None
        with suppress(OSError), self._tls.wrap_socket(plain, server_side=True) as connection:
            connection.settimeout(POLL_S)
            while not self._closed:
                if replica in self.paused:
                    time.sleep(POLL_S)
                    continue
                if told != self.desired:
                    connection.sendall(frame(told := self.desired, AGENT_PROTOCOL))
                while self._outbox:
                    connection.sendall(frame(self._outbox.pop(0), AGENT_PROTOCOL))
                with suppress(TimeoutError):
                    if not (data := connection.recv(1 << 16)):
                        return
                    self.replica = replica
                    for message in reader.feed(data):
                        self._hear(message)

    def _hear(self, message: FromAgent) -> None:
        match message:
            case Status():
                is_new = message.replaces == self.desired.incarnation != message.incarnation
                if is_new and not message.incomplete:
                    self.registration = message
                    self.machine, self.ended = message.machine, message.ended
                    listed = {task.job for task in message.tasks}
                    adopted = (each for each in self.desired.launches if each.job in listed)
                    self._commit(message.incarnation, tuple(adopted))
                self.status = message
            case Ping() if self.pongs:
                self.ping = message
                self.pinged.append(self.replica)
                time.sleep(self.pong_after_s)
                self.send(
                    Pong(message.sent_s, time.time() + self.clock_ahead_s, self.desired.epoch)
                )
            case Telemetry():
                self.measurements += message.measurements
            case Flows():
                self.flows = message
            case Uses():
                self.uses += message.reports
            case LogChunk():
                self._chunks[message.request] = message
            case StepReply():
                self._step_replies[message.request] = message


class AgentProcess:
    def __init__(self, site: Site, data: Path, server: int = 0) -> None:
        self.data = data
        self.site = site
        self.server = server
        self.runtime = data.with_name("run")
        self.cgroups = has_cgroups()
        self.devices: str | None = ""  # emulated, even on a machine that has a GPU
        self.prefix: list[str] = []
        self.program = "from hocket.cli.main import main; main()"
        self.tags = agent_tags(data)
        self.process: subprocess.Popen[bytes] | None = None

    @property
    def command(self) -> list[str]:
        hocket = [*self.prefix, sys.executable, "-c", self.program]
        options = [f"--site={self.site.folder}", f"--server={self.server}", f"--data={self.data}"]
        options += [f"--runtime={self.runtime}", *["--no-cgroups"] * (not self.cgroups)]
        options.append("--ramp-up=0")  # for which `Scheduler` would have to take note of exits
        options += [] if self.devices is None else [f"--devices={self.devices}"]
        return [*hocket, "agent", *options]

    def spawn(self, *options: str, single_user: bool = True) -> None:
        self.process = subprocess.Popen([*self.command, *options, *["--single-user"] * single_user])

    def start(self, scheduler: Scheduler, *options: str, single_user: bool = True) -> None:
        """Returns once it is registered, and knows it."""
        before = scheduler.desired.incarnation
        self.spawn(*options, single_user=single_user)
        eventually(lambda: scheduler.status and before != scheduler.status.replaces)

    def job_cgroups(self) -> list[Cgroup]:
        folders = own_cgroup().glob(f"{name_glob(self.tags)}-*") if has_cgroups() else []
        return list(map(Cgroup, folders))

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()

    def lose_power(self) -> None:
        """Shims are frozen first, or one could outlive its job and write down how that ended."""
        assert self.process
        shims = psutil.Process(self.process.pid).children()
        assert shims
        for shim in shims:
            shim.suspend()
        eventually(lambda: all(shim.status() == psutil.STATUS_STOPPED for shim in shims))
        self.close()

    def close(self) -> None:
        self.kill()
        eventually(lambda: kill_tagged(self.tags))
        for cgroup in self.job_cgroups():
            eventually(cgroup.kill)
            cgroup.remove()
        remove_channels(self.tags)
        shutil.rmtree(self.runtime, ignore_errors=True)
