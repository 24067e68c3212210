"""What a wide job's start costs the site's name server."""

import asyncio
from unittest.mock import AsyncMock, Mock, patch

import pytest

from hocket.agent.network import runner
from hocket.model.messages import Peer
from tests.agent.launches import launch


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks up every peer")
def test_an_agent_looks_up_few_of_a_wide_job_s_peers():
    wide = launch(peers=tuple(Peer(n, f"gpu{n}", 9000) for n in range(1024)))
    with (
        patch("socket.gethostbyname", return_value="127.0.0.1") as look_up,
        patch.object(runner, "Meter", return_value=AsyncMock()),
    ):
        asyncio.run(runner.NetworkRunner._measure(Mock(), wide, adopted=False))
    assert look_up.call_count <= 256
