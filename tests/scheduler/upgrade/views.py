"""What users and agents see of a state and its history. `recorder` ran this under 0.5 too."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from msgspec import json

from hocket.model import api, routes
from hocket.scheduler.api.calls import Call, Services
from hocket.scheduler.api.server import HANDLERS
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.history.records import Record, envelope_of
from hocket.scheduler.replica import Replica
from hocket.scheduler.replication.peers import Peers
from hocket.site.identity import Identity
from tests.scheduler.simulation.disks import Platter, SimulatedDisk

OPERATOR = SimpleNamespace(identity=Identity("operator", "admin"), issued_ms=0)


def views(state, history):
    """As JSON has them. `history` is its sealed records."""
    return json.decode(json.encode(asyncio.run(_views(state, history))))


async def _views(state, history):
    records = [Record(it := envelope_of(sealed), sealed, it.content()) for sealed in history]
    (platter := Platter()).database.put(records, {})
    ledger, disk = state.ledger, SimulatedDisk(platter)
    log, peers = Mock(restored_s=ledger.restored_s), Peers(0, 1, Mock())
    replica = Replica(ledger.cluster, log, peers, AsyncMock(), lambda: ledger.at_s, 1, disk)
    replica.log_follower.state, replica.log_follower.barrier = state, AsyncMock()
    services = Services(replica, "hocket", Mock(), Mock())

    async def get(route, query=None, **path):
        call = Call(services, OPERATOR, Mock(match_info=path, headers={}), query or route.takes())
        try:
            return await HANDLERS[route](call)
        except Refused as refusal:
            return refusal.problem.code

    async def listed(**query):
        found = await get(routes.JOBS, api.JobQuery(limit=1000, **query))
        return {job.job: job for job in found.jobs}

    jobs = [*state.jobs, *(it.content.id for it in records if it.envelope.is_job)]
    return {
        "status": {job: await get(routes.STATUS, job=job) for job in jobs},
        "jobs": await listed(forgotten=True),
        "jobs of alice": await listed(user="alice", nodes=False),
        "failed jobs": sorted(await listed(state="failed")),
        "servers": await get(routes.SERVERS),
        "cluster": await get(routes.CLUSTER),
        "usage": await get(routes.USAGE),
        "recent usage": await get(routes.USAGE, api.Period(ledger.at_s - 3000)),
        "shares": await get(routes.SHARES),
        "calendar": await get(routes.CALENDAR),
        "launches": [_launches(state, number) for number in range(len(state.servers))],
    }


def _launches(state, number):
    return {
        it.job: {
            "attempt": it.attempt,
            "slots": it.slots,
            "stop": it.stop,
            "command": it.spec.command,
            "variables": it.spec.whole_env,
            "script": it.spec.batch and it.spec.batch.script,
        }
        for it in desired(state, number).launches
    }
