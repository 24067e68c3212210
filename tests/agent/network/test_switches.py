"""Probes on a real fabric with pods, checked against what its links carry."""

import asyncio
import socket
import subprocess
import sys

import pytest

from bench.fabric import bare_fabric
from hocket.agent.network.namespace import Namespace
from hocket.agent.network.packets import Ends
from hocket.agent.network.probes import Prober
from hocket.agent.network.switches import Switches
from hocket.lab import wiring
from hocket.lab.fabric import tool
from hocket.lab.lab import lab_cluster
from hocket.model.messages import Peer
from hocket.model.plan import Pin, Plan
from hocket.model.topology import UP, Link
from tests.agent.launches import launch
from tests.known_bugs import known_bug, the_bug

pytestmark = pytest.mark.usefixtures("namespaces")

CLUSTER = lab_cluster(4, 2, spines=2, racks_per_pod=2, cores=6, link_gbps=1)
PEERS = tuple(Peer(n, wiring.address(n), 29_500, *CLUSTER.place_of(n)) for n in range(8))
ADDRESSES = [socket.inet_aton(peer.address) for peer in PEERS]
SENT_BYTES = 8000
UDP = socket.IPPROTO_UDP


@pytest.fixture(autouse=True)
def patient_probes(monkeypatch):
    wait_for_answers(monkeypatch, 60.0)


def wait_for_answers(monkeypatch, within_s):
    monkeypatch.setattr(Prober.probe, "__defaults__", (2, within_s))
    for method in Switches.path_of, Switches._trace:
        monkeypatch.setattr(method, "__defaults__", (within_s,))


@pytest.fixture
def fabric():
    with bare_fabric(CLUSTER) as bare:
        yield bare.fabric


async def switches_of_server_0(fabric):
    switches = Switches(await Prober.open(Namespace(fabric.enter("server0"))))
    job = launch(peers=PEERS, spines=2, core_switches=6)
    assert await switches.learn(job, dict(zip(ADDRESSES[1:], PEERS[1:], strict=True)))
    return switches


def ends_to(server, port=0):
    return Ends(ADDRESSES[0], port, ADDRESSES[server], 4791)


def links_taken(fabric, server, port):
    send = f"s.bind(('', {port})); s.sendto(bytes({SENT_BYTES}), ({PEERS[server].address!r}, 4791))"
    command = [sys.executable, "-c", f"import socket; s=socket.socket(type=2); {send}"]
    before = fabric.sent_bytes()
    subprocess.run([*fabric.enter("server0"), *command], check=True)
    return {n for n, now in enumerate(fabric.sent_bytes()) if now - before[n] >= SENT_BYTES}


def test_a_port_is_found_for_every_path_and_packets_take_it(fabric):
    wanted = [(2, spine) for spine in range(2)] + [(6, core) for core in range(6)]

    async def find():
        switches = await switches_of_server_0(fabric)
        ports = range(61_000, 62_000)
        return [await switches.port_for(n, UDP, ends_to(to), ports) for to, n in wanted]

    for (server, path), port in zip(wanted, asyncio.run(find()), strict=True):
        links = CLUSTER.topology.links_on(0, CLUSTER.rack_of[server], path)
        assert links_taken(fabric, server, port) == set(links)


def test_with_several_ways_down_only_a_flow_that_fits_the_model_has_a_path(fabric):
    fabric.add_ways_down()

    async def find():
        switches, ports = await switches_of_server_0(fabric), range(61_000, 61_200)
        return {port: await switches.path_of(UDP, ends_to(6, port)) for port in ports}

    paths = asyncio.run(find())
    assert set(paths.values()) == {None, *range(6)}
    for port in list(paths)[-10:]:
        taken = {CLUSTER.topology.link(n) for n in links_taken(fabric, 6, port)}
        (core,) = (link.upper for link in taken if link.is_core)
        spines = {link.upper for link in taken if not link.is_core}
        assert paths[port] == (core if len(spines) == 1 else None)


def test_probes_tell_a_rack_from_a_pod_from_the_rest(fabric):
    async def find():
        prober = await Prober.open(Namespace(fabric.enter("server0")))
        return [await prober.crossings(ADDRESSES[server]) for server in (1, 2, 4)]

    assert asyncio.run(find()) == [(False, False), (True, False), (True, True)]


def test_spines_are_numbered_though_every_peer_is_pinned_to_one(fabric):
    subprocess.run(fabric.route_hook(0), input=f"2 {PEERS[2].address} 1\n".encode(), check=True)

    async def find():
        switches = Switches(await Prober.open(Namespace(fabric.enter("server0"))))
        job = launch(peers=PEERS[:4], spines=2, plan=Plan(pins=(Pin(0, 2, (1,)),)))
        assert await switches.learn(job, {ADDRESSES[2]: PEERS[2]})
        return await switches.path_of(UDP, ends_to(2, 61_000))

    assert asyncio.run(find()) == 1


@pytest.mark.parametrize(
    "is_known",
    [True, pytest.param(False, marks=known_bug("no number for a silent spine"))],
)
def test_a_new_agent_numbers_its_spines_beside_a_dead_link(fabric, monkeypatch, is_known):
    wait_for_answers(monkeypatch, 1.0)
    queue = [tool("tc"), "qdisc", "replace", "dev", "spine0", "root", "pfifo", "limit", "0"]
    subprocess.run([*fabric.enter("rack0"), *queue], check=True)

    async def find():
        switches = Switches(await Prober.open(Namespace(fabric.enter("server0"))))
        job = launch(peers=PEERS[:4], spines=2, detours=(Link(0, 0, UP),) * is_known)
        with the_bug():
            assert await switches.learn(job, {ADDRESSES[2]: PEERS[2]})
        ports = range(61_000, 61_040)
        paths = await asyncio.gather(*(switches.path_of(UDP, ends_to(2, n)) for n in ports))
        return ports[paths.index(1)]

    port = asyncio.run(find())
    assert links_taken(fabric, 2, port) == set(CLUSTER.topology.links_on(0, 1, 1))
