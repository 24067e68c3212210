"""Every fault that can be done to a rig. Each lasts until `heal`, which also writes it down."""

import shutil
import signal
import threading
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Literal

import psutil
from msgspec.structs import replace

from hocket.lab import processes
from hocket.lab.node import Node
from hocket.model import api, routes
from hocket.model.messages import Desired
from hocket.scheduler.planning import planner_process
from hocket.scheduler.transport import proxy
from tests.faults import filler, hostile
from tests.faults.clock import SteppedClock
from tests.faults.history import read_verdicts
from tests.faults.network import both_ways, mute
from tests.faults.node import hang_sign
from tests.faults.power import Defect, RackDefect
from tests.faults.records import Fault, FaultKind, Fenced, Started, Window, WindowKind
from tests.faults.rig import Missed, Rig, expect
from tests.faults.tap import Hold
from tests.faults.tripwires import Point

RUNNING_S = 0.05  # between the stops of a stutter
SHUTDOWN_S = 20.0  # from the system's SIGTERM until it switches off
PLANNER = planner_process.HOST
PROXY = proxy.__name__

# Of a replica. Its machine is the first two, and the proxies.
Part = Literal["scheduler", "member", "planner", "machine"]
Amnesia = Literal["old disk", "empty disk"]


class Saboteur:
    def __init__(self, rig: Rig) -> None:
        self._rig, self._lab = rig, rig.lab
        self._faults: list[Fault] = []
        self._undos: list[Callable[[], object]] = []
        self._killed: set[Node] = set()

    def heal(self, began_s: float) -> tuple[str, ...]:
        """Returns the nodes that had ended by themselves."""
        rig = self._rig
        rig.wires.disarm()
        rig.network.heal()
        rig.tap.heal()
        while self._undos:
            self._undos.pop()()
        self._killed.update(self._lab.agents[n] for n in rig.power.switched_off(began_s))
        crashed = [node for node in self._lab.nodes if not (node.alive or node in self._killed)]
        last_words = tuple(f"{node.name} ({node.last_words()})" for node in crashed)
        self.restart(*self._lab.nodes)
        return last_words

    def write_down(self) -> None:
        """Records the faults. Call it once the cluster is whole, and every agent is back."""
        for fault in self._faults:
            self._rig.journal.append(replace(fault, ended_s=time.monotonic()))
        self._faults.clear()

    @contextmanager
    def window(self, kind: WindowKind) -> Iterator[None]:
        began_s = time.monotonic()
        yield
        self._rig.journal.append(Window(kind, began_s, time.monotonic()))

    def restart(self, *nodes: Node) -> None:
        for node in nodes:
            node.start()
            self._killed.discard(node)

    def stop(self, nodes: Collection[Node]) -> None:
        """Stops nodes in good order, as a service manager would."""
        self._faults.append(self._fault_of(nodes, "kill", "SIGTERM"))
        self._killed.update(nodes)
        for node in nodes:
            processes.send_signal(self._process_of(node), signal.SIGTERM)
        expect("the nodes to stop", lambda: not any(node.alive for node in nodes))

    def kill_agent(self, server: int) -> None:
        self.note("kill", servers=[server])
        self._kill(self._lab.agents[server])

    def pause_agent(self, server: int) -> None:
        self.note("pause", servers=[server])
        self._pause(self._process_of(self._lab.agents[server]))

    def kill_replica(self, replica: int, part: Part = "machine") -> None:
        self.note("kill", replicas=[replica], detail=part)
        if part != "member":
            self._kill(self._lab.replicas[replica])
        if part != "scheduler":
            processes.kill(self._rig.member(replica))

    def kill_relay(self, relay: int) -> None:
        """Like every fault of a relay, it names no server, and so excuses no job's failure."""
        self.note("kill", detail=f"relay {relay}")
        self._kill(self._lab.relays[relay])

    def pause_relay(self, relay: int) -> None:
        self.note("pause", detail=f"relay {relay}")
        self._pause(self._process_of(self._lab.relays[relay]))

    def mute_relay(self, relay: int) -> None:
        """Its agents no longer hear it, though the replicas do."""
        self.note("partition", detail=f"relay {relay} from its agents")
        mute(place := len(self._lab.replicas) + relay, True)
        self._undos.append(partial(mute, place, False))

    def drop_every_agent(self) -> None:
        """Disconnects all agents by killing the replicas, but not the store.

        No job may fail for it.
        """
        self.note("kill", replicas=self._rig.replicas, detail="scheduler")
        for replica in self._lab.replicas:
            self._kill(replica)

    def pause_replica(self, replica: int, part: Part = "machine") -> None:
        self.note("pause", replicas=[replica], detail=part)
        self._pause(self._parts(replica, part))

    def resume(self, node: Node) -> None:
        processes.send_signal(self._process_of(node) + self._children(node, PROXY), signal.SIGCONT)

    def resume_member(self, replica: int) -> None:
        processes.send_signal(self._rig.member(replica), signal.SIGCONT)

    def kill_planner(self, replica: int) -> None:
        self.note("kill", replicas=[replica], detail="planner")
        processes.kill(self._children(self._lab.replicas[replica], PLANNER))

    def proxies(self, replica: int) -> list[psutil.Process]:
        return self._children(self._lab.replicas[replica], PROXY)

    def kill_proxy(self, replica: int) -> None:
        self.note("kill", replicas=[replica], detail="proxy")
        processes.kill(self.proxies(replica)[:1])

    def pause_proxy(self, replica: int) -> None:
        self.note("pause", replicas=[replica], detail="proxy")
        self._pause(self.proxies(replica)[:1])

    def stutter(self, replicas: Collection[int], part: Part, stopped_s: float) -> None:
        """Lets replicas run only now and then, as on a slow disk or a starved machine."""
        self.note("stutter", replicas=replicas, detail=f"{part}, {stopped_s:g} s at a time")
        targets = [each for replica in replicas for each in self._parts(replica, part)]
        healed = threading.Event()

        def stutter() -> None:
            while not healed.wait(RUNNING_S):
                processes.send_signal(targets, signal.SIGSTOP)
                time.sleep(stopped_s)
                processes.send_signal(targets, signal.SIGCONT)

        threading.Thread(target=stutter).start()
        self._undos.append(healed.set)

    def cut_power(self, servers: Collection[int] = (), replicas: Collection[int] = ()) -> None:
        """Cuts the power. Everything is frozen first, so that no process sees another die."""
        self.note("power cut", servers, replicas)
        nodes = [self._lab.replicas[n] for n in replicas] + [self._lab.agents[n] for n in servers]
        self._killed.update(nodes)
        running = {each for node in nodes for each in self._process_of(node)}
        running.update(each for replica in replicas for each in self._rig.member(replica))
        frozen = self._freeze(running, servers)
        for node in nodes:
            self._rig.disks[node].lose_power()
        processes.power_off(list(frozen))
        for node in nodes:
            self._rig.disks[node].regain_power()
            shutil.rmtree(node.runtime, ignore_errors=True)

    def shut_down(
        self, servers: Collection[int], shims_late_s: float, meanwhile: Callable[[], object]
    ) -> None:
        """As systemd does: it stops the agent, and pauses, signals and resumes all that is left.

        `meanwhile` is called between the two. A busy server may be late to run its shims again.
        """
        self.note("shutdown", servers)
        self.stop([self._lab.agents[server] for server in servers])
        meanwhile()
        left = self._freeze(set(self._on_servers(servers)), servers)
        shims = {each for each in left if _is_shim(each)}
        processes.send_signal(left, signal.SIGTERM)
        processes.send_signal(left - shims, signal.SIGCONT)
        time.sleep(shims_late_s)
        processes.send_signal(shims, signal.SIGCONT)
        with suppress(Missed):
            expect("all to leave", lambda: not any(map(processes.is_alive, left)), SHUTDOWN_S)
        self.cut_power(servers)

    def stop_jobs_unit(self, servers: Collection[int]) -> None:
        """What `hocket-jobs.service` does in a shutdown, once the agent has stopped."""
        shims = [each for each in self._on_servers(servers) if _is_shim(each)]
        processes.send_signal(shims, signal.SIGTERM)
        with suppress(Missed):
            expect("the shims", lambda: not any(map(processes.is_alive, shims)), SHUTDOWN_S)

    def kill_shims(self, server: int) -> None:
        self.note("kill job", servers=[server], detail="shims")
        processes.kill([each for each in self._on_servers([server]) if _is_shim(each)])

    def fence(self, server: int) -> None:
        call = self._rig.clients.operator.call
        self._rig.journal.append(Fenced(server, time.monotonic()))
        expect("a fence", lambda: call(routes.FENCE, api.Reason("it is off"), server=server))

    def trip(self, point: Point, key: str, action: signal.Signals) -> Callable[[], Node]:
        """Arms a tripwire. The result waits until a node has died or stopped there."""
        self._rig.wires.arm(point, key, action)
        began_s = time.monotonic()
        kind: FaultKind = "kill" if action == signal.SIGKILL else "pause"

        def victim() -> Node:
            name = expect(f"a node {point}", partial(self._rig.wires.tripped_by, point))
            node = next(node for node in self._lab.nodes if node.name == name)
            expect(f"{name} to halt", lambda: not node.alive or _is_stopped(node))
            self._faults.append(replace(self._fault_of([node], kind, point), began_s=began_s))
            self._killed.add(node)
            self._undos.append(partial(self.resume, node))
            return node

        return victim

    def signal_job(self, started: Started, action: signal.Signals, shim: bool = False) -> None:
        try:
            process = psutil.Process(started.pid)
            target = (shim and process.parent()) or process
        except psutil.NoSuchProcess:
            raise Missed("a job that still runs") from None
        kind: FaultKind = "kill job" if action == signal.SIGKILL else "pause job"
        self.note(kind, servers=[started.server], detail="shim" if shim else "", key=started.key)
        processes.send_signal([target], action)
        self._undos.append(partial(processes.send_signal, [target], signal.SIGCONT))

    def part(self, pairs: Collection[tuple[int, int]], ports: Collection[int] = ()) -> None:
        """Drops packets from the first replica of each pair to the second."""
        self.note("partition", detail=f"replicas {sorted(pairs)}, ports {sorted(ports) or 'all'}")
        self._rig.network.drop(pairs, ports)

    def isolate(self, replica: int) -> None:
        """Cuts a replica off from the others. Its agents and clients still reach it."""
        self.part(both_ways([replica], self._rig.others(replica)))

    def hold(self, hold: Hold, servers: Iterable[int] | None = None) -> None:
        """Holds back the agents' messages that match, and all that follows on their connections."""
        among = set(self._rig.servers if servers is None else servers)
        self.note("partition", servers=among)
        self._rig.tap.holds.append(lambda passage: passage.server in among and hold(passage))

    def release(self) -> None:
        self._rig.tap.holds = []

    def replay(self, *messages: Desired) -> None:
        """Plays old messages again, and returns once the agent has judged each."""
        server, since_s = messages[0].server, time.monotonic()
        self.note("replay", servers=[server])
        for message in messages:
            self._rig.tap.replay(message)
        wanted = {(message.epoch, message.position) for message in messages}

        def judged() -> bool:
            verdicts = read_verdicts(self._rig.records, server)
            return wanted <= {(v.epoch, v.position) for v in verdicts if v.at_s > since_s}

        expect("the agent to judge what was replayed", judged)

    def attack(self, attack: hostile.Attack, job: str = "") -> None:
        self.note("hostile user", detail=attack)
        attacker = hostile.start(self._lab.site, attack, job)
        self._undos += attacker.wait, attacker.kill

    def break_power(self, defect: Defect | RackDefect) -> None:
        self.note("broken power command", detail=defect)
        self._rig.power.set_defect(defect)
        self._undos.append(partial(self._rig.power.set_defect, None))

    def lose_telemetry(self) -> None:
        self.note("no telemetry")
        self._rig.tap.loses_telemetry = True

    def remember_disk(self, node: Node) -> None:
        writers = self._process_of(node)
        if node in self._lab.replicas:
            writers += self._rig.member(self._lab.replicas.index(node))
        processes.send_signal(writers, signal.SIGSTOP)
        self._rig.disks[node].remember()
        processes.send_signal(writers, signal.SIGCONT)

    def swap_disks(self, nodes: Collection[Node], how: Amnesia) -> None:
        """Swaps the nodes' disks for empty ones, or for those that were last remembered."""
        self._faults.append(self._fault_of(nodes, how))
        for node in nodes:
            self._rig.disks[node].swap(for_old=how == "old disk")

    def fill_disks(self, nodes: Collection[Node]) -> None:
        self._faults.append(self._fault_of(nodes, "full disk"))
        for disk in (self._rig.disks[node] for node in nodes):
            disk.fill()
            self._undos.append(disk.make_room)

    def flip_a_bit(self, replica: int, files: Iterable[Path], word: str) -> bool:
        """In each copy of the word that the files hold. False if there is none."""
        self.note("damaged disk", replicas=[replica])
        right = word.encode()
        holding = [file for file in files if right in file.read_bytes()]
        for file in holding:
            file.write_bytes(file.read_bytes().replace(right, right[:-1] + bytes([right[-1] ^ 1])))
        return bool(holding)

    def make_read_only(self, replica: int) -> None:
        self.note("read-only disk", replicas=[replica])
        disk = self._rig.disks[self._lab.replicas[replica]]
        disk.set_writable(False)
        self._undos.append(partial(disk.set_writable, True))

    def hang_disk(self, replica: int) -> None:
        """Its etcd stands still and cannot be ended, and its supervisor's syncs do not return."""
        self.note("hung disk", replicas=[replica])
        sign = hang_sign(self._rig.records, self._lab.replicas[replica].name)
        sign.touch()
        self._undos.append(sign.unlink)
        self._pause(self._rig.member(replica))

    def fill_store(self) -> None:
        self.note("full store")
        self._undos.append(partial(filler.remove, self._lab.site))
        if not filler.fill_store(self._lab.site):
            raise Missed("a full store")

    def step_clock(self, node: Node, by_s: float) -> None:
        """Steps a node's clock, until the healing steps it back."""
        self._faults.append(self._fault_of([node], "clock step", f"{by_s:+.2f} s"))
        clock = SteppedClock(self._rig.records, node.name)
        clock.set_ahead(by_s)
        self._undos.append(partial(clock.set_ahead, 0.0))

    def _freeze(self, running: set[psutil.Process], servers: Iterable[int]) -> set[psutil.Process]:
        """Pauses these, all that runs on the servers, and whatever they start meanwhile."""
        frozen: set[psutil.Process] = set()
        while running:
            processes.send_signal(running, signal.SIGSTOP)
            frozen |= running
            jobs = self._on_servers(servers)
            running = set(processes.with_descendants([*frozen, *jobs])) - frozen
        return frozen

    def _on_servers(self, servers: Iterable[int]) -> list[psutil.Process]:
        names, everyone = {str(server) for server in servers}, self._lab.processes()
        return [p for p in everyone if processes.variable_of(p, "HOCKET_SERVER") in names]

    def _kill(self, node: Node) -> None:
        self._killed.add(node)
        node.kill()

    def _pause(self, targets: list[psutil.Process]) -> None:
        processes.send_signal(targets, signal.SIGSTOP)
        self._undos.append(partial(processes.send_signal, targets, signal.SIGCONT))

    def _parts(self, replica: int, part: Part) -> list[psutil.Process]:
        """A scheduler that is halted alone still has proxies, which shake hands for it."""
        node = self._lab.replicas[replica]
        if part == "planner":
            return self._children(node, PLANNER)
        scheduler = [] if part == "member" else self._process_of(node)
        proxies = self.proxies(replica) if part == "machine" else []
        return scheduler + proxies + ([] if part == "scheduler" else self._rig.member(replica))

    def _children(self, node: Node, module: str) -> list[psutil.Process]:
        family = processes.with_descendants(self._process_of(node))
        return [each for each in family if _runs(each, module)]

    def _process_of(self, node: Node) -> list[psutil.Process]:
        return [node.process] if node.process else []

    def note(
        self,
        kind: FaultKind,
        servers: Iterable[int] = (),
        replicas: Iterable[int] = (),
        detail: str = "",
        key: str = "",
        ago_s: float = 0.0,
    ) -> None:
        began_s = time.monotonic() - ago_s
        self._faults.append(Fault(kind, began_s, 0, (*servers,), (*replicas,), detail, key))

    def _fault_of(self, nodes: Collection[Node], kind: FaultKind, detail: str = "") -> Fault:
        servers = tuple(n for n, agent in enumerate(self._lab.agents) if agent in nodes)
        replicas = tuple(n for n, replica in enumerate(self._lab.replicas) if replica in nodes)
        return Fault(kind, time.monotonic(), 0, servers, replicas, detail)


def _runs(process: psutil.Process, module: str) -> bool:
    with suppress(psutil.Error):
        return module in process.cmdline()
    return False


def _is_shim(process: psutil.Process) -> bool:
    with suppress(psutil.Error):
        return any("hocket.agent.shim" in word for word in process.cmdline())
    return False


def _is_stopped(node: Node) -> bool:
    with suppress(psutil.NoSuchProcess):
        return node.process is not None and node.process.status() == psutil.STATUS_STOPPED
    return False
