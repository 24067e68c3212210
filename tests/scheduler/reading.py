"""The API's handlers on a bare state, and a client for the commands that calls them."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

from msgspec import json

from hocket.client import Client
from hocket.model import api
from hocket.scheduler.api.calls import Call, Services
from hocket.scheduler.api.link_views import LinkLoads
from hocket.scheduler.api.server import HANDLERS
from hocket.scheduler.core.state import elements
from hocket.site.identity import Identity


class Reading:
    """It stands in for a replica, which has no history and no telemetry."""

    fencing = SimpleNamespace(outlook=lambda state, number: "")
    uses = SimpleNamespace(unused=lambda job: 0, of=lambda job: None, idle={})
    restored_s = 0

    def __init__(self, state, run):
        self.state, self.listeners, self._run = state, [], run
        self.history = MagicMock(ask=AsyncMock(return_value=[]), state=state)
        self.services = Services(self, "hocket", None, LinkLoads(lambda job: ()))

    async def read(self):
        return self.state

    def follow(self, state):
        """Call it after each entry."""
        self.state = self.history.state = state
        for listener in self.listeners:
            listener(state.changes)

    def get(self, route, given=None, user=None):
        identity = Identity("user", user) if user else Identity("operator", "admin")
        call = _Call(
            self.services, SimpleNamespace(identity=identity), None, given or route.takes()
        )
        return json.decode(json.encode(self._run(HANDLERS[route](call))), type=route.gives)

    def client(self, user=None):
        client = Client.__new__(Client)
        client.call = lambda route, given: self.get(route, given, user)
        client.whoami = lambda: api.Caller(user or "admin", not user)
        client.close = lambda: None
        return client


class _Call(Call):
    async def job(self, job_id=None):
        return elements.shown(self.replica.state, job_id)
