"""Whether a cluster is whole: every replica answers, every member votes, every server is up."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable

from hocket.client import OutcomeUnknown, Refused
from hocket.model.relays import relays_of
from hocket.site.config import Site
from hocket.site.tls import store_context
from hocket.store.gateway import Gateway
from hocket.store.managed.peers import Supervisors
from hocket.store.managed.rules import leading
from tests.faults.checkers.deadlines import RECOVERY_S
from tests.faults.clients import Clients


def ailing(site: Site, clients: Clients, servers: int) -> str:
    """What is wrong with the cluster, if anything."""
    shares = Counter(n for server in range(servers) for n in relays_of(server, site.relays)[:1])
    for replica, client in enumerate(clients.of_replica):
        try:
            view = client.cluster()
        except (Refused, OutcomeUnknown) as error:
            return f"replica {replica} says: {error}"
        if not all(other.reachable for other in view.replicas):
            return f"replica {replica} does not reach all the others"
        if trouble := view.replicas[replica].history_trouble:
            return f"replica {replica} is no copy of the history: {trouble}"
        if view.servers.get("up", 0) < servers:
            return f"the servers are {view.servers}"
        for number, relay in enumerate(view.relays):
            if trouble := view.trouble_of(relay):
                return f"{relay.name} {trouble}"
            if relay.agents < shares[number]:
                return f"{relay.name} has only {relay.agents} agents"
    if missing := set(range(len(site.replicas))) - asyncio.run(voters(site)):
        return f"store members {sorted(missing)} do not vote"
    return ""


def await_recovery(look: Callable[[], str]) -> str:
    """Waits for the cluster to be whole, and returns what is still wrong at the deadline."""
    deadline_s = time.monotonic() + RECOVERY_S
    while (complaint := look()) and time.monotonic() < deadline_s:
        time.sleep(0.2)
    return complaint


async def voters(site: Site) -> set[int]:
    gateway = Gateway(store_context(site, 0))
    async with gateway.session:
        return set(leading(await Supervisors(gateway.session, site).view()))
