"""A request once it is authenticated and decoded, and the table of who handles which route."""

import asyncio
import re
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from hashlib import blake2b
from typing import Any, Generic

from aiohttp import web
from msgspec import json

from hocket.model.api import Done
from hocket.model.arrays import element_id, parse_array
from hocket.model.audit import MOST_LETTERS
from hocket.model.cluster import Cluster
from hocket.model.planning import Policy
from hocket.model.routes import KEY_HEADER, Gives, Route, Takes
from hocket.scheduler.api.indexes import Indexes
from hocket.scheduler.api.link_views import LinkLoads
from hocket.scheduler.core.machine import earlier_answer
from hocket.scheduler.core.state.commands import Command, Once, Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.history import recall
from hocket.scheduler.replica import Replica
from hocket.site.authenticator import Authenticator
from hocket.site.config import ReplicaAddress
from hocket.site.identity import Credential, Identity


@dataclass(frozen=True)
class Services:
    replica: Replica
    policy: Policy
    authenticator: Authenticator
    link_loads: LinkLoads
    addresses: Sequence[ReplicaAddress] = ()

    @cached_property
    def indexes(self) -> Indexes:
        return Indexes(self.replica)

    @cached_property
    def waves(self) -> asyncio.Semaphore:
        """Of `cancelling`, whoever sends them: one is applied while the next is on its way."""
        return asyncio.Semaphore(2)


@dataclass(frozen=True)
class Call(Generic[Takes]):
    services: Services
    credential: Credential
    request: web.Request
    input: Takes

    @property
    def path(self) -> Mapping[str, str]:
        return self.request.match_info

    @property
    def by_token(self) -> bool:
        return "Authorization" in self.request.headers

    @property
    def replica(self) -> Replica:
        return self.services.replica

    @property
    def indexes(self) -> Indexes:
        return self.services.indexes

    @property
    def caller(self) -> Identity:
        return self.credential.identity

    @property
    def is_operator(self) -> bool:
        return self.caller.role == "operator"

    def may_touch(self, job: Job) -> bool:
        if self.caller.role == "server":  # which has only routes that read
            placement = job.latest.placement
            return bool(placement and self.caller.number in placement.servers)
        return job.user == self.caller.name or self.is_operator

    async def job(self, job_id: str | None = None) -> Job:
        """This job or the one that the path names, as of now, if the caller may touch it."""
        await self.replica.read()
        job = await recall.find(self.replica.history, job_id or self.path["job"])
        if not self.may_touch(job):
            why = "another user's" if self.caller.is_person else "not on this server"
            raise Refused("forbidden", f"job {job.id} is {why}")
        return job

    async def single_job(self) -> Job:
        """As `job`, for what makes no sense of a whole array."""
        if (job := await self.job()).array:
            example = element_id(job.id, parse_array(job.spec.array or "").indices.first)
            advice = f"name an element, such as {example}"
            raise Refused("conflict", f"job {job.id} is an array; {advice}")
        return job

    async def server(self) -> int:
        await self.replica.read()
        return self.server_named(self.path["server"])

    def server_named(self, given: str) -> int:
        """By name or number. A removed server's name may be used again."""
        state = self.replica.state
        number = int(given) if _NUMBER.fullmatch(given) else state.server_numbers.get(given)
        if number is None or number >= len(state.servers) or state.servers[number].removed:
            raise Refused("not_found", f"there is no server {given}")
        return number

    def link(self, cluster: Cluster) -> int:
        given, topology = self.path["link"], cluster.topology
        number = int(given) if _NUMBER.fullmatch(given) else topology.named(given)
        if number is None or number >= len(cluster.link_gbps):
            raise Refused("not_found", f"there is no link {self.path['link']}")
        return number

    async def change(self, command: Command) -> Done:
        result = await self.replica.write(self.once(command, audited_as=self.in_words))
        assert isinstance(result, Done)
        return result

    async def change_job(self, job: Job, command: Command) -> Done:
        """Even for a job in the history it asks the log first, which knows of earlier tries."""
        try:
            return await self.change(command)
        except Refused as refusal:
            if refusal.problem.code == "not_found":
                recall.judge(await recall.find(self.replica.history, job.id), command)
            raise

    def once(self, command: Command, *part: str, audited_as: str = "") -> Command:
        """The command, such that retries that carry one idempotency key take effect once."""
        digest = self._digest(*part)
        if not (digest or audited_as):
            return command
        return Once(self.caller.role, digest, command, self.caller.name, audited_as)

    async def done_before(self) -> Done | None:
        """For a change after which its own retry could not be made into a command."""
        state = await self.replica.read()
        return earlier_answer(state, self.caller.role, self.caller.name, self._digest())

    def _digest(self, *part: str) -> bytes | None:
        if not (key := self.request.headers.get(KEY_HEADER)):
            return None
        target = ascii((self.request.method, self.request.raw_path, key, *part))
        call = json.encode((self.caller.name, target, self.input))
        return blake2b(call, digest_size=16).digest()

    @property
    def in_words(self) -> str:
        """For the audit log, which has only operators' requests."""
        if not self.is_operator:
            return ""
        body = json.encode(self.input).decode()
        text = f"{self.request.method} {self.request.raw_path} {body}".removesuffix(" {}")
        text = text.encode(errors="replace").decode()
        return text if len(text) <= MOST_LETTERS else f"{text[: MOST_LETTERS - 3]}..."


_NUMBER = re.compile("[0-9]{1,9}")


Handler = Callable[[Call[Takes]], Awaitable[Gives]]


class Handlers(dict[Route[Any, Any], Handler[Any, Any]]):
    def of(
        self, route: Route[Takes, Gives]
    ) -> Callable[[Handler[Takes, Gives]], Handler[Takes, Gives]]:
        def add(handler: Handler[Takes, Gives]) -> Handler[Takes, Gives]:
            self[route] = handler
            return handler

        return add
