"""What a wide job's start costs the site's name server."""

import asyncio
import socket
from unittest.mock import AsyncMock, MagicMock, Mock, patch

import pytest

from hocket.agent.network import own_address, runner
from hocket.model import peer_lists
from hocket.model.cluster import Cluster
from hocket.model.messages import Status
from hocket.model.resources import Machine
from hocket.model.spec import JobSpec
from hocket.scheduler.core.servers.presence import desired
from hocket.scheduler.core.state.commands import Reported
from hocket.scheduler.core.state.server import Server
from tests.agent.launches import launch
from tests.scheduler.core.driver import Driver


def test_an_agent_looks_up_only_the_peers_that_did_not_know_their_addresses():
    site = Driver(Cluster.regular(1, 4))
    for number, ipv4 in enumerate(["10.0.0.1", "10.0.0.2", "", "10.0.0.4"]):
        status = Status("new", "boot", f"gpu{number}", 9000, machine=Machine(ipv4=ipv4))
        site.state.put_server(number, Server(incarnation="boot"))
        site.do(Reported(number, 0, status))
    site.place(site.submit(JobSpec(("train",), 32)), 0, 1, 2, 3)
    peers = peer_lists.unpack(peer_lists.pack(desired(site.state, 0).launches[0].peers))
    with (
        patch("socket.gethostbyname", return_value="10.0.0.3") as look_up,
        patch.object(runner, "Meter", return_value=AsyncMock()),
        patch.object(runner, "SpineFinder") as finder,
    ):
        asyncio.run(
            runner.NetworkRunner._measure(
                AsyncMock(_inner=Mock(), _watched=MagicMock()), launch(peers=peers), adopted=False
            )
        )
    look_up.assert_called_once_with("gpu2")
    found = {socket.inet_ntoa(it): peer.server for it, peer in finder.call_args.args[1].items()}
    assert found == {"10.0.0.2": 1, "10.0.0.3": 2, "10.0.0.4": 3}


@pytest.mark.parametrize(
    ("name", "forward", "backward", "told"),
    [
        ("gpu1", "10.0.0.1", "", "10.0.0.1"),
        ("10.0.0.1", "10.0.0.1", "", ""),
        ("gpu1", "127.0.1.1", "gpu1.example", "10.9.0.1"),
        ("gpu1", "127.0.1.1", "gpu1-management.example", ""),
        ("gpu1", socket.gaierror(), "", ""),
    ],
)
def test_an_agent_tells_only_an_address_that_its_name_stands_for(name, forward, backward, told):
    with (
        patch("socket.gethostbyname", side_effect=[forward]),
        patch("socket.gethostbyaddr", return_value=(backward, [], [])),
        patch.object(own_address, "_source_address", return_value="10.9.0.1"),
        patch.object(own_address, "LOOK_UP_S", 600.0),
    ):
        assert asyncio.run(own_address.own_ipv4(name, "replica0")) == told
