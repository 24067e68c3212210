"""An operator who drains servers, sets quotas and revokes credentials, and writes each down.

Changes go through the production client's retries, so one that is done is done as a person sees it.
"""

import re
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from hocket.client import OutcomeUnknown, Refused
from hocket.client.caller import Caller
from hocket.client.endpoint import Endpoint
from hocket.model import api, routes
from hocket.model.audit import AuditQuery
from hocket.model.calendar_api import NewReservation
from hocket.model.routes import Gives, Route, Takes
from hocket.site import authenticator, authority
from hocket.site.cluster_file import load_cluster
from hocket.site.config import Site
from hocket.site.identity import Identity
from hocket.site.tls import client_context
from tests.faults.records import RecordFile, Setting, SettingKind

WITHIN_S = 30.0
RESERVATION = "paper"


class Settings:
    """A change that names a replica tries that one first."""

    def __init__(self, site: Site, records: Path) -> None:
        self._site = site
        self._file = RecordFile(records / "settings.jsonl")
        tls = client_context(site, site.person())
        self._replicas = [Endpoint(one.api_url, tls) for one in site.replicas]

    def drain(self, server: int, drained: bool, first: int | None = None) -> Setting:
        if drained:
            ask = partial(self._call, routes.DRAIN, api.Reason(), first, server=server)
        else:
            ask = partial(self._call, routes.UNDRAIN, api.Input(), first, server=server)
        return self._change("drained", server, int(drained), ask)

    def set_quota(self, tenant: str, accelerators: int, first: int | None = None) -> Setting:
        ask = partial(self._call, routes.SET_QUOTA, api.Quota(accelerators), first, tenant=tenant)
        return self._change("quota", tenant, accelerators, ask)

    def set_borrow_limit(self, tenant: str, accelerators: int) -> Setting:
        route, limit = routes.SET_BORROW_LIMIT, api.Quota(accelerators)
        ask = partial(self._call, route, limit, None, tenant=tenant)
        return self._change("borrow limit", tenant, accelerators, ask)

    def reserve(self, servers: range, tenant: str | None) -> Setting:
        """With no tenant, it removes the reservation."""

        def ask() -> object:
            if tenant is None:
                return self._call(routes.UNRESERVE, api.Input(), None, reservation=RESERVATION)
            names = ",".join(map(load_cluster(self._site.cluster_file).server_name, servers))
            new = NewReservation(RESERVATION, 1.0, 1e10, servers=names, tenants=(tenant,))
            return self._call(routes.RESERVE, new, None)

        setting = self._change("reserved", servers[0], int(bool(tenant)), ask)
        for server in servers[1:]:
            self._file.append(replace(setting, owner=server))
        return setting

    def revoke(self, server: int, revoked: bool) -> Setting:
        """Revokes a server's credentials, or else issues new ones."""
        act = authenticator.revoke if revoked else authority.issue
        ask = partial(act, self._site, [Identity.server(server)])
        return self._change("revoked", server, int(revoked), ask)

    def look(self, first: int) -> bool:
        sent_s = time.monotonic()
        servers = self._call(routes.SERVERS, api.Input(), first).servers
        quotas = self._call(routes.USAGE, api.Input(), first).quotas
        audited = self._audited(first, {one.name: one.server for one in servers})
        span_s = sent_s, time.monotonic()
        for one in servers:
            value = audited.get(("drained", one.server), 0)
            self._file.append(Setting("drained", one.server, value, *span_s, "shown"))
        for tenant in quotas:
            value = audited.get(("quota", tenant), -1)
            self._file.append(Setting("quota", tenant, value, *span_s, "shown"))
        for one in servers:
            self._file.append(Setting("drained", one.server, int(one.drained), *span_s, "shown"))
        for tenant, accelerators in quotas.items():
            self._file.append(Setting("quota", tenant, accelerators, *span_s, "shown"))
        return True

    def _audited(self, first: int, numbers: dict[str, int]) -> dict[tuple[str, int | str], int]:
        """The settings as the audit log has them last, which must be as right as those shown."""
        found, query = dict[tuple[str, int | str], int](), AuditQuery()
        while True:
            for change in (page := self._call(routes.AUDIT, query, first)).changes:
                if it := re.match(r"POST /v1/servers/(\S+)/(un)?drain", change.request):
                    server = int(it[1]) if it[1].isdecimal() else numbers.get(it[1], -1)
                    found.setdefault(("drained", server), int(not it[2]))
                elif it := re.match(r"PUT /v1/quotas/(\S+) \D*(\d+)", change.request):
                    found.setdefault(("quota", it[1]), int(it[2]))
            if page.before is None:
                return found
            query = AuditQuery(before=page.before)

    def _call(
        self, route: Route[Takes, Gives], given: Takes, first: int | None, **parts: object
    ) -> Gives:
        caller = Caller(self._replicas)
        while first is not None and caller.preferred is not self._replicas[first]:
            caller = Caller(self._replicas)
        return caller.call(route, given, WITHIN_S, **parts)

    def _change(
        self, kind: SettingKind, owner: int | str, value: int, ask: Callable[[], object]
    ) -> Setting:
        outcome: Literal["done", "refused", "unknown"] = "done"
        sent_s = time.monotonic()
        try:
            ask()
        except Refused:
            outcome = "refused"
        except OutcomeUnknown:
            outcome = "unknown"
        setting = Setting(kind, owner, value, sent_s, time.monotonic(), outcome)
        self._file.append(setting)
        return setting
