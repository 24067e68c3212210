"""Real replicas with real TLS sockets and planners, in a thread, over a store in memory."""

import asyncio
import contextlib
import http.client
import secrets
import select
import socket
import ssl
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import TypeVar

import uvloop
from aiohttp import web

from hocket.client import Client
from hocket.model import api, steps
from hocket.model.bulky_specs import BulkySpecReceiver
from hocket.model.cluster import Cluster
from hocket.model.formats import AGENT_PROTOCOL
from hocket.model.frames import FrameReader, frame
from hocket.model.job_control import JobUpdate
from hocket.model.job_signals import SignalJob
from hocket.model.messages import (
    MAX_TO_AGENT_BYTES,
    TO_AGENT,
    Desired,
    FromAgent,
    Ping,
    Pong,
    Status,
    TaskStatus,
    ToAgent,
)
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state.state import State
from hocket.scheduler.replication.log import decode_entry
from hocket.scheduler.service import ReplicaSettings, serve
from hocket.site.create import create_site, local_replicas
from hocket.site.identity import Identity
from hocket.site.tls import client_context
from hocket.store.client import Guard, Operation, Put, Range, TxnResult
from hocket.store.gateway import OutcomeUnknown
from hocket.store.layout import open_entry
from tests.scheduler.invariants import contents
from tests.scheduler.simulation.store import KeyValues, read
from tests.waiting import DEADLINE_S, eventually

CLUSTER = Cluster.regular(2, 2)

Kind = TypeVar("Kind", bound=ToAgent)

OWN_PING_S = -1.0


class MemoryStore:
    restored_s: int | None = 0

    def __init__(self) -> None:
        self.truth = State()
        self.failure: OutcomeUnknown | None = None  # of every write
        self.will_be_voided = lambda proposal: False
        self.lock = threading.Lock()
        self._keys = KeyValues(self._written)

    async def transact(self, guards: Sequence[Guard], operations: Sequence[Operation]) -> TxnResult:
        await asyncio.sleep(0)
        if self.failure and any(isinstance(operation, Put) for operation in operations):
            raise self.failure
        return self._keys.carry_out(guards, operations)

    async def peek(self, *ranges: Range) -> TxnResult:
        return TxnResult(True, [read(self._keys.pasts[-1], keys) for keys in ranges])

    def _written(self, put: Put) -> None:
        if put.key.startswith(b"hocket/log/"):
            with self.lock:
                entry = decode_entry(open_entry(put.key, put.value))
                if not any(map(self.will_be_voided, entry.proposals)):
                    apply(self.truth, entry)


# What a request about a job must say, before it is looked at whose job that is.
LEAST_BODIES: dict[type, bytes] = {
    SignalJob: b'{"attempt": 1, "signal": "SIGCONT", "key": "k"}',
    api.Switch: b'{"on": false}',
    JobUpdate: b'{"name": "x"}',
    steps.StartStep: b'{"attempt": 1, "spec": {"command": ["env"]}}',
    **dict.fromkeys(
        (steps.ToStep, steps.ReadStep, steps.WriteStep, steps.SignalStep), b'{"attempt": 1}'
    ),
}


class Served:
    def __init__(
        self,
        folder: Path,
        replicas: int,
        mount: Callable[[web.Application], None] = lambda _: None,
    ) -> None:
        self._mount = mount
        self.site = create_site(
            folder,
            CLUSTER,
            local_replicas(replicas),
            users=["alice", "bob"],
            store_endpoints=["https://unused"],
        )
        self.store = MemoryStore()
        self.stack = contextlib.ExitStack()
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=lambda: uvloop.run(self._serve()))

    def __enter__(self) -> "Served":
        self._thread.start()
        for replica in range(len(self.site.replicas)):
            eventually(partial(self._is_ready, replica))
        return self

    def __exit__(self, *_: object) -> None:
        self.stack.close()
        self._stopping.set()
        self._thread.join()

    def again(self) -> "Served":
        """New replicas, with the folder and the store of these, which have stopped."""
        self._stopping.clear()
        self._thread = threading.Thread(target=lambda: uvloop.run(self._serve()))
        return self

    def client(self, user: str = "admin", replica: int = 0, within_s: float = 60.0) -> Client:
        context = client_context(self.site, self.site.person(user))
        client = Client([self.site.replicas[replica].api_url], context, within_s)
        return self.stack.enter_context(client)

    def http(self, who: Identity | None, replica: int = 0) -> http.client.HTTPSConnection:
        if who:
            context = client_context(self.site, who)
        else:
            context = ssl.create_default_context(cafile=self.site.ca_file)
            context.check_hostname = False
        address = self.site.replicas[replica]
        connection = http.client.HTTPSConnection(address.host, address.api_port, context=context)
        return self.stack.enter_context(contextlib.closing(connection))

    def connect(self, who: Identity, port: int) -> ssl.SSLSocket:
        plain = socket.create_connection((self.site.replicas[0].host, port), DEADLINE_S)
        return client_context(self.site, who).wrap_socket(plain)

    def agent(
        self,
        server: int,
        replica: int = 0,
        boots_with: Sequence[TaskStatus] = (),
        registers: bool = True,
    ) -> "FakeAgent":
        port = self.site.replicas[replica].agent_port
        connection = self.stack.enter_context(self.connect(Identity.server(server), port))
        return FakeAgent(connection, boots_with, registers)

    def data_folder(self, replica: int) -> Path:
        return self.site.folder / f"data-{replica}"

    def contents(self) -> object:
        with self.store.lock:
            return contents(self.store.truth)

    def _is_ready(self, replica: int) -> bool:
        with contextlib.suppress(OSError):
            return request(self.http(None, replica), "GET", "/readyz")[0] == 200
        return False

    async def _serve(self) -> None:
        stop = asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            for replica in range(len(self.site.replicas)):
                settings = ReplicaSettings(
                    self.site, replica, self.data_folder(replica), "best-fit", False, self._mount
                )
                tasks.create_task(serve(settings, CLUSTER, self.store, stop))
            await asyncio.to_thread(self._stopping.wait)
            stop.set()


def request(
    connection: http.client.HTTPSConnection,
    method: str,
    path: str,
    body: bytes | None = None,
    **headers: str,
) -> tuple[int, bytes]:
    connection.request(method, path, body, headers)
    response = connection.getresponse()
    return response.status, response.read()


class FakeAgent:
    """Speaks the protocol by hand."""

    def __init__(
        self, connection: ssl.SSLSocket, tasks: Sequence[TaskStatus], registers: bool = True
    ) -> None:
        self._connection = connection
        self._reader = FrameReader(TO_AGENT, MAX_TO_AGENT_BYTES)
        self._specs = BulkySpecReceiver()
        self._unread: deque[ToAgent] = deque()
        self._replaces = self.expect(Desired).incarnation
        self._incarnation = secrets.token_hex(4)
        if not registers:
            where = self._incarnation, self._replaces, "127.0.0.1", 9000
            self.send(Status(*where, problem="an unknown job runs here", incomplete=True))
            return
        self.report(*tasks)
        self.expect(Desired, lambda desired: desired.incarnation == self._incarnation)
        self._replaces = self._incarnation

    def send(self, message: FromAgent) -> None:
        self._connection.sendall(frame(message, AGENT_PROTOCOL))

    def hang_up(self) -> None:
        self._connection.close()

    def report(self, *tasks: TaskStatus) -> None:
        self.send(Status(self._incarnation, self._replaces, "127.0.0.1", 9000, tasks))

    def expect(self, kind: type[Kind], wanted: Callable[[Kind], object] = lambda _: True) -> Kind:
        deadline_s = time.monotonic() + DEADLINE_S
        while True:
            assert time.monotonic() < deadline_s, f"no such {kind.__name__} came"
            while self._unread:
                message = self._unread.popleft()
                is_own = isinstance(message, Pong) and message.sent_s == OWN_PING_S
                if isinstance(message, kind) and not is_own and wanted(message):
                    return message
            if kind is not Pong and not self._has_data_within(1.0):
                self.send(Ping(OWN_PING_S))  # or the replica hangs up while its planner loads
                continue
            data = self._connection.recv(1 << 16)
            assert data, "the replica hung up"
            self._unread.extend(self._specs.join(self._reader.feed(data)))

    def _has_data_within(self, wait_s: float) -> bool:
        (poll := select.poll()).register(self._connection, select.POLLIN)
        return bool(self._connection.pending() or poll.poll(1000 * wait_s))
