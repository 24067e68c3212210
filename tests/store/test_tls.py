"""Some of the etcds that Hocket accepts have no TLS 1.3."""

import asyncio
import ssl
from pathlib import Path

from hocket.model.cluster import Cluster
from hocket.site.create import create_site, local_replicas
from hocket.site.tls import store_context


def test_a_store_that_speaks_only_tls_1_2_is_reached(tmp_path: Path) -> None:
    site = create_site(tmp_path, Cluster.regular(1, 1), local_replicas(1))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(site.store_credentials_file(0))
    context.maximum_version = ssl.TLSVersion.TLSv1_2

    async def story() -> None:
        serving = asyncio.start_server(lambda _, w: w.close(), "127.0.0.1", 0, ssl=context)
        async with await serving as server:
            address = server.sockets[0].getsockname()
            _, writer = await asyncio.open_connection(*address, ssl=store_context(site, 0))
            writer.close()

    asyncio.run(story())
