"""A real agent on the kernel's ECMP, and a job that is told nothing of spines."""

import shlex
import signal
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from msgspec.structs import replace

from bench.ecmp.switches import SpineCounters
from bench.fabric import bare_fabric
from hocket.lab import wiring
from hocket.lab.fabric import Fabric, tool
from hocket.lab.lab import lab_cluster
from hocket.model.messages import Peer
from hocket.model.plan import Pin, Plan
from tests.agent.launches import launch
from tests.agent.rig import AgentProcess, Scheduler
from tests.waiting import eventually

CLUSTER = lab_cluster(2, 1, spines=8, routing="probed", link_gbps=1)
PEERS = tuple(Peer(server, wiring.address(server), 29_500, rack=server) for server in (0, 1))
SPINE = 5

RECEIVER = """
import socket, threading
def drain(connection):
    while data := connection.recv(1 << 16):
        if data == b"?": connection.sendall(b"%d" % connection.getpeername()[1])
def serve(listener):
    while True: threading.Thread(target=drain, args=[listener.accept()[0]]).start()
for listener in [socket.create_server(("", port)) for port in (7000, 7001)]:
    threading.Thread(target=serve, args=[listener]).start()
print(flush=True)
threading.Event().wait()  # Python 3.12.1 starts no thread once the main one has ended
"""
SENDER = f"""
import os, pathlib, socket, sys, time
print(os.environ.get("HOCKET_ROCE_PORTS", "none"))
folder, connections = pathlib.Path(sys.argv[1]), []
while not (folder / "end").exists():
    if len(connections) < int((folder / "connections").read_text() or 0):
        port = 7000 + len(connections) % 2
        connections.append(socket.create_connection(({PEERS[1].address!r}, port)))
        print("connected")
    for connection in connections:
        connection.sendall(bytes(20_000))
    time.sleep(0.02)
"""
BYSTANDER = f"""
import socket, sys
connection = socket.create_connection(({PEERS[1].address!r}, 7000), 20, ("", 700))
for _ in sys.stdin:
    connection.sendall(b"?")
    print(connection.recv(10).decode(), flush=True)
"""


@dataclass
class Scene:
    fabric: Fabric
    agent: AgentProcess
    scheduler: Scheduler
    folder: Path

    def start_agent(self) -> None:
        enter = shlex.join(self.fabric.enter("server0"))
        self.agent.start(self.scheduler, f"--launcher={enter}", f"--enter-network={enter}")

    def start_job(self, spines: tuple[int, ...] = (SPINE,), flows_seen: bool = True) -> None:
        self.want_connections(0)
        command = sys.executable, "-c", SENDER, str(self.folder)
        plan = Plan(pins=(Pin(0, 1, spines),))
        steered = launch(command=command, peers=PEERS, plan=plan, spines=8, steered=True)
        self.scheduler.desire(replace(steered, flows_seen=flows_seen))

    def want_connections(self, count: int) -> None:
        (self.folder / "connections").write_text(str(count))

    def await_connections(self, count: int) -> None:
        self.want_connections(count)
        log = self.agent.data / "logs"
        eventually(lambda: _text_under(log).count("connected") == count)

    def busy_spines(self) -> set[int]:
        before = self.fabric.sent_bytes()

        def carried() -> list[int]:
            now = self.fabric.sent_bytes()
            links = [CLUSTER.uplink(0, spine) for spine in range(CLUSTER.spines)]
            return [now[link] - before[link] for link in links]

        eventually(lambda: sum(carried()) > 500_000)
        return {spine for spine, sent_bytes in enumerate(carried()) if sent_bytes > 15_000}

    def run(self, namespace: str, *command: str) -> str:
        return subprocess.check_output([*self.fabric.enter(namespace), *command], text=True)

    def spine_of_roce(self, address: str, port: str) -> int:
        counters = SpineCounters(CLUSTER, self.fabric, "udp")
        send = f"s.bind(('', {port})); s.sendto(bytes(2000), ({address!r}, 4791))"
        self.run("server0", sys.executable, "-c", f"import socket; s=socket.socket(type=2); {send}")
        return eventually(counters.spines)[0, 1]

    def rules(self) -> str:
        return self.run("server0", tool("nft"), "list", "ruleset")


def _text_under(folder: Path) -> str:
    return "".join(file.read_text() for file in folder.rglob("*") if file.is_file())


@pytest.fixture
def scene(
    nftables: None, unstarted: AgentProcess, scheduler: Scheduler, tmp_path: Path
) -> Iterator[Scene]:
    with bare_fabric(CLUSTER) as bare:
        command = [*bare.fabric.enter("server1"), sys.executable, "-c", RECEIVER]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as receiver:
            try:
                assert receiver.stdout
                receiver.stdout.readline()
                scene = Scene(bare.fabric, unstarted, scheduler, tmp_path)
                scene.start_agent()
                yield scene
            finally:
                receiver.kill()


def test_connections_take_the_planned_spine_through_a_crash_and_no_rule_is_left(
    scene: Scene,
) -> None:
    scene.start_job()
    scene.await_connections(4)
    assert scene.busy_spines() == {SPINE}

    scene.agent.kill()
    assert scene.busy_spines() == {SPINE}
    scene.scheduler.flows = None
    scene.start_agent()
    assert eventually(lambda: scene.scheduler.flows).outflows.spines == (SPINE,)
    scene.await_connections(8)
    assert scene.busy_spines() == {SPINE}

    scene.agent.kill()
    (scene.folder / "end").touch()
    assert scene.rules()
    scene.start_agent()
    assert scene.scheduler.exit_of("1").code == 0
    eventually(lambda: not scene.rules())


def test_steered_connections_outlive_a_reload_of_the_firewall_with_no_agent(scene: Scene) -> None:
    scene.start_job()
    scene.await_connections(2)
    scene.agent.kill()
    scene.run("server0", tool("nft"), "flush", "ruleset")
    assert "type nat" in scene.rules()
    assert scene.busy_spines() == {SPINE}
    (scene.folder / "end").touch()
    eventually(lambda: not scene.rules())
    scene.start_agent()
    assert scene.scheduler.exit_of("1").code == 0


def test_the_roce_port_takes_the_planned_spine_and_a_hung_agent_blocks_nothing(
    scene: Scene,
) -> None:
    scene.start_job()
    address, port = eventually(lambda: scene.scheduler.log("1")).strip().split("=")
    assert scene.spine_of_roce(address, port) == SPINE

    assert scene.agent.process
    scene.agent.process.send_signal(signal.SIGSTOP)
    scene.await_connections(1)
    scene.agent.process.send_signal(signal.SIGCONT)
    (scene.folder / "end").touch()
    assert scene.scheduler.exit_of("1").code == 0
    eventually(lambda: not scene.rules())


def test_a_pairs_connections_take_its_spines_in_turn_and_are_seen_so(scene: Scene) -> None:
    scene.start_job(spines=(6, 1, 6, 3))
    scene.await_connections(8)
    assert scene.busy_spines() == {1, 3, 6}

    def seen() -> dict[int, float]:
        one = eventually(lambda: scene.scheduler.flows).outflows
        return dict(zip(one.spines, one.shares, strict=True))

    eventually(lambda: seen() == pytest.approx({1: 0.25, 3: 0.25, 6: 0.5}, abs=0.1))
    address, ports = scene.scheduler.log("1").split()[0].split("=")
    assert [scene.spine_of_roce(address, port) for port in ports.split("/")] == [6, 1, 6, 3]


def test_where_flows_are_not_seen_nothing_is_steered_or_probed(scene: Scene) -> None:
    scene.start_job(flows_seen=False)
    scene.await_connections(2)
    assert scene.scheduler.log("1").startswith("none")
    assert not scene.rules()
    assert not scene.run("server0", "cat", "/proc/net/raw").splitlines()[1:]


def test_another_programs_connection_keeps_its_port_and_outlives_the_job(
    either_way: None, scene: Scene
) -> None:
    scene.start_job()
    scene.await_connections(4)
    command, pipe = (
        [*scene.fabric.enter("server0"), sys.executable, "-c", BYSTANDER],
        subprocess.PIPE,
    )
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True, bufsize=1) as bystander:

        def port_seen_by_peer() -> str:
            assert bystander.stdin
            assert bystander.stdout
            bystander.stdin.write("\n")
            return bystander.stdout.readline().strip()

        assert port_seen_by_peer() == "700"
        assert scene.busy_spines() == {SPINE}
        if scene.agent.cgroups:
            assert ". 700 . 7000" not in scene.rules(), "its SYN was held"
        (scene.folder / "end").touch()
        eventually(lambda: not scene.rules())
        assert port_seen_by_peer() == "700"


def test_a_fabric_that_answers_no_probe_is_left_to_its_hash(scene: Scene) -> None:
    silence = "table ip quiet { chain out { type filter hook output priority 0; policy drop; }; }"
    for spine in range(CLUSTER.spines):
        scene.run(f"spine{spine}", tool("nft"), silence)
    scene.start_job()
    scene.await_connections(2)
    assert eventually(lambda: scene.scheduler.flows).outflows.spines == (-1,)
    assert scene.scheduler.log("1").startswith("none")
    assert not scene.rules()
