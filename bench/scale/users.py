"""Many users in one event loop, each with a certificate and connections of their own.

They retry as `hocket.client` does. That client needs a thread for each request, and aiohttp's costs
as much as the server that it would measure, so these speak just enough HTTP themselves.
"""

import asyncio
import itertools
import random
import re
import ssl
import time
from collections import defaultdict
from dataclasses import dataclass
from functools import cache
from typing import Any, Generic
from urllib.parse import urlencode

from msgspec import json, to_builtins

from hocket.client.caller import WORTH_ANOTHER_TRY
from hocket.client.timeouts import FIRST_PAUSE_S, FIRST_TRY_S
from hocket.model import api, routes
from hocket.model.routes import Gives, Route
from hocket.model.spec import JobSpec, new_key
from hocket.site.config import Site
from hocket.site.identity import Identity
from hocket.site.tls import client_context

OPERATOR = "admin"
WITHIN_S = 30.0
CONNECTIONS_OF_A_USER = 128

_LENGTH = re.compile(rb"content-length: (\d+)", re.IGNORECASE)
_Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


@dataclass(slots=True)
class Call(Generic[Gives]):
    route: Route[Any, Gives]
    user: str
    given: api.Input
    job: str
    intended_s: float  # latency counts from here, however late it was sent
    sent_s: float = 0.0
    answered_s: float = 0.0
    answer: Gives | api.Problem = api.Problem("unknown", "not answered yet")  # noqa: RUF009

    @property
    def latency_ms(self) -> float:
        return (self.answered_s - self.intended_s) * 1000

    @property
    def succeeded(self) -> bool:
        return not isinstance(self.answer, api.Problem)

    @property
    def result(self) -> Gives:
        if isinstance(self.answer, api.Problem):
            raise RuntimeError(f"{self.route.summary}: {self.answer.message}")
        return self.answer


class Users:
    def __init__(self, site: Site, first_replica: int | None = None) -> None:
        self.calls: list[Call[Any]] = []  # every one about a job
        self.jobs: list[tuple[str, str]] = []  # acknowledged, with their users
        self.within_s = WITHIN_S  # for a call's tries
        self._site = site
        self._idle: defaultdict[tuple[str, int], list[_Connection]] = defaultdict(list)
        self._first_replica = first_replica
        self._preferred: dict[str, int] = {}  # the replica that last served each user
        self._room: defaultdict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(CONNECTIONS_OF_A_USER)
        )
        self.context = cache(self._make_context)

    async def submit(
        self, user: str, spec: JobSpec, intended_s: float | None = None
    ) -> Call[api.Acknowledgement]:
        call = await self.call(routes.SUBMIT, user, api.Submission(new_key(), spec), "", intended_s)
        if call.succeeded:
            self.jobs.append((call.result.job, user))
        return call

    async def call(
        self,
        route: Route[Any, Gives],
        user: str = OPERATOR,
        given: api.Input = api.Input(),  # noqa: B008 (it is frozen)
        job: str = "",
        intended_s: float | None = None,
    ) -> Call[Gives]:
        call = Call(route, user, given, job, intended_s or time.time())
        if job or isinstance(given, api.Submission):
            self.calls.append(call)
        async with self._room[user]:
            call.sent_s = time.time()
            call.answer = await self._insist(call)
            call.answered_s = time.time()
        return call

    async def _insist(self, call: Call[Gives]) -> Gives | api.Problem:
        replicas, in_doubt = len(self._site.replicas), False
        first = self._preferred.get(call.user, self._first_for(call.user))
        for tries, replica in enumerate(itertools.count(first), 1):
            patience_s = FIRST_TRY_S * 2 ** min(2, (tries - 1) // replicas)
            left_s = call.sent_s + self.within_s + routes.ANSWER_WITHIN_S - time.time()
            answer = await self.try_once(call, replica % replicas, min(patience_s, left_s))
            if not isinstance(answer, api.Problem):
                self._preferred[call.user] = replica % replicas
                return answer
            problem = answer
            in_doubt |= answer.code == "unknown"
            if answer.code not in WORTH_ANOTHER_TRY or time.time() > call.sent_s + self.within_s:
                break
            if tries % replicas == 0:
                await asyncio.sleep(random.uniform(0.5, 1) * FIRST_PAUSE_S * min(8, 2**tries // 8))
        return api.Problem("unknown", problem.message) if in_doubt else problem

    def _first_for(self, user: str) -> int:
        """The same in every run, since a few users are far busier than the rest."""
        return sum(user.encode()) if self._first_replica is None else self._first_replica

    async def try_once(
        self, call: Call[Gives], replica: int, patience_s: float
    ) -> Gives | api.Problem:
        idle, connection = self._idle[call.user, replica], None
        while idle and idle[-1][0].at_eof():
            idle.pop()[1].close()
        try:
            async with asyncio.timeout(patience_s):
                connection = idle.pop() if idle else await self.connect(call.user, replica)
                is_served, body = await exchange(connection, request(call))
        except (OSError, EOFError, RuntimeError) as error:
            if connection is None:
                return api.Problem("unavailable", repr(error))
            connection[1].transport.abort()
            return api.Problem("unknown", repr(error))
        idle.append(connection)
        return json.decode(body, type=call.route.gives if is_served else api.Problem)

    async def connect(self, user: str, replica: int) -> _Connection:
        address = self._site.replicas[replica]
        return await asyncio.open_connection(address.host, address.api_port, ssl=self.context(user))

    def close(self) -> None:
        for _, writer in itertools.chain(*self._idle.values()):
            writer.transport.abort()

    def _make_context(self, user: str) -> ssl.SSLContext:
        identity = Identity("operator" if user == OPERATOR else "user", user)
        return client_context(self._site, identity)


async def exchange(connection: _Connection, asked: bytes) -> tuple[bool, bytes]:
    """Whether the request was served, and the answer's body."""
    reader, writer = connection
    writer.write(asked)
    head = await reader.readuntil(b"\r\n\r\n")
    body = await reader.readexactly(int(_LENGTH.findall(head)[0]))
    return head.startswith(b"HTTP/1.1 200"), body


def request(call: Call[Any]) -> bytes:
    method, path = call.route.method, call.route.path.format(job=call.job)
    body = b"" if method == "GET" else json.encode(call.given)
    if method == "GET":
        path += "?" + urlencode(to_builtins(call.given))
    return http(method, path, body)


def http(method: str, path: str, body: bytes = b"") -> bytes:
    head = f"{method} {path} HTTP/1.1\r\nHost: hocket\r\nContent-Length: {len(body)}\r\n\r\n"
    return head.encode() + body
