import asyncio
import socket
from pathlib import Path

import uvloop

from hocket.model.cluster import Cluster
from hocket.scheduler.listening import ACCEPTS_A_TURN, listen
from hocket.scheduler.timeouts import until
from hocket.site.create import create_site, local_replicas
from hocket.site.identity import Identity
from hocket.site.tls import client_context, server_context

PATIENCE_S = 30.0


def test_callers_that_gave_up_get_no_handshake_and_the_others_are_served(tmp_path: Path) -> None:
    site = create_site(tmp_path / "site", Cluster.regular(1, 1), local_replicas(1))
    address = site.replicas[0].host, site.replicas[0].agent_port
    tls = client_context(site, Identity.server(0))
    patient, taken = 2 * ACCEPTS_A_TURN + 1, list[asyncio.Protocol]()

    def protocol() -> asyncio.Protocol:
        taken.append(asyncio.Protocol())
        return taken[-1]

    def hangs_up() -> bool:
        with socket.socket() as caller:
            return caller.connect_ex(address) == 0

    async def call() -> None:
        listening = asyncio.create_task(listen(*address, server_context(site, 0), protocol))
        assert await until(hangs_up, PATIENCE_S)
        callers = []
        for _ in range(patient):  # all queue up before the listener has its next turn
            callers.append(socket.create_connection(address))
            assert hangs_up()
        for caller in [*callers, socket.create_connection(address)]:
            opening = asyncio.open_connection(sock=caller, ssl=tls, server_hostname="replica")
            _, writer = await asyncio.wait_for(opening, PATIENCE_S)
            writer.transport.abort()
        listening.cancel()

    uvloop.run(call())
    assert len(taken) == patient + 1
