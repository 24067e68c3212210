"""Wraps the runner of processes, to steer each job before it starts and measure it as it runs.

Nothing here is needed for a job to run. Whatever fails is logged, and costs only speed.
"""

import asyncio
import logging
import socket
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from ipaddress import IPv4Address

from msgspec.structs import replace

from hocket.agent.core.events import (
    ApplyPlan,
    Event,
    StartTask,
    Survivor,
    TaskGone,
    TaskId,
    TaskInstruction,
    TaskPutOff,
)
from hocket.agent.executor.runner import ProcessRunner
from hocket.agent.network import netlink
from hocket.agent.network.counters import Counters, InterfaceCounter, PortCounters, TcpCounters
from hocket.agent.network.link_checks import LinkChecks, is_checker
from hocket.agent.network.meter import Meter
from hocket.agent.network.namespace import Namespace
from hocket.agent.network.nat_anchor import anchor_nat
from hocket.agent.network.other_traffic import OtherTrafficMeter
from hocket.agent.network.owners import OpenFiles
from hocket.agent.network.paths import SpineFinder
from hocket.agent.network.probes import Prober
from hocket.agent.network.reports import TrafficReports
from hocket.agent.network.return_paths import ReturnPaths
from hocket.agent.network.steering import Rules, Steering
from hocket.agent.network.switches import Switches
from hocket.agent.telemetry.loops import Progress
from hocket.agent.timeouts import STEER_WITHIN_S
from hocket.model.job_hosts import for_the_agent
from hocket.model.messages import (
    CheckRack,
    Flows,
    Launch,
    LinksChecked,
    LogChunk,
    Measurement,
    OtherTraffic,
    Peer,
    RackChecked,
    ReadLog,
)
from hocket.model.steps import PORT_OFFSET
from hocket.site.containment import contained, contained_call

ROCE_VARIABLE = "HOCKET_ROCE_PORTS"

_SOCK_DIAG = socket.AF_NETLINK, socket.SOCK_RAW, netlink.SOCK_DIAG
_NETFILTER = socket.AF_NETLINK, socket.SOCK_RAW, netlink.NETFILTER
_ROUTES = socket.AF_NETLINK, socket.SOCK_RAW, netlink.ROUTE

log = logging.getLogger(__name__)


@dataclass
class _Watched:
    launch: Launch
    task: asyncio.Task[None]
    meter: Meter | None = None
    checks: LinkChecks | None = None
    peers: Collection[bytes] = ()


class NetworkRunner:
    def __init__(
        self,
        inner: ProcessRunner,
        namespace: Namespace,
        server: int,
        spine_addresses: Sequence[str],
        group: asyncio.TaskGroup,
    ) -> None:
        self._inner = inner
        self._namespace = namespace
        self._spine_addresses = spine_addresses
        self._group = group
        self._watched: dict[TaskId, _Watched] = {}
        self._rules = Rules(namespace, server)
        self._using_rules: set[TaskId] = set()  # or that may be, if an earlier agent started them
        self._survivors: frozenset[TaskId] = frozenset()  # of an earlier agent
        self._changing_rules = asyncio.Lock()
        self._opening = asyncio.Lock()
        self._switches: Switches | None = None
        self._sock_diag: socket.socket | None = None
        self._steering: Steering | None = None
        self._other = OtherTrafficMeter()

    async def adopt(self, tell: Callable[[Event], None]) -> Sequence[Survivor]:
        def hear(event: Event) -> None:
            with contained("stop watching a task's traffic"):
                if isinstance(event, TaskGone):
                    event = self._with_losses(event)
                if isinstance(event, TaskGone | TaskPutOff):
                    self._drop(event.task)
            tell(event)

        survivors = await self._inner.adopt(hear)
        self._using_rules = {survivor.task for survivor in survivors if not survivor.exit}
        self._survivors = frozenset(self._using_rules)
        self._group.create_task(self._remove_unused_rules())
        strangers = self._inner.cpu_cgroups
        self._group.create_task(
            self._other.run(self._namespace, self._peers, strangers, self._reported_bytes)
        )
        return survivors

    def _peers(self) -> set[bytes]:
        return {peer for watched in self._watched.values() for peer in watched.peers}

    def _reported_bytes(self) -> dict[Meter, float]:
        meters = filter(None, (watched.meter for watched in self._watched.values()))
        return {meter: sum(meter.reports.survey().values()) for meter in meters}

    def obey(self, instruction: TaskInstruction) -> None:
        with contained("watch a task's traffic"):
            match instruction:
                case StartTask(launch) if _is_steered(launch):
                    self._group.create_task(self._start_steered(launch))
                    return
                case StartTask(launch) | ApplyPlan(launch):
                    self._watch(launch)
        self._inner.obey(instruction)

    def measure(self, name: TaskId) -> Measurement | None:
        """The task's loops: from its gate if it has one, and otherwise from its traffic."""
        by_gate, watched = self._inner.measure(name), self._watched.get(name)
        if watched and (meter := watched.meter):
            if by_gate:
                meter.wants_rhythm, meter.gate_loop_s = False, by_gate.report.loop_ms / 1000
            if seen := meter.report():
                return Measurement(name.job, name.attempt, watched.launch.version, *seen)
            if by_gate and (loop_bytes := meter.reports.loop_bytes()):
                return replace(by_gate, report=replace(by_gate.report, sent_bytes=loop_bytes))
        return by_gate

    async def read_log(self, request: ReadLog) -> LogChunk:
        return await self._inner.read_log(request)

    def progress(self, name: TaskId) -> Progress | None:
        """The task's progress as its traffic shows it. None unless that is being measured."""
        watched = self._watched.get(name)
        return (
            watched.meter.progress()
            if watched and watched.meter and not watched.task.done()
            else None
        )

    def flows(self) -> list[Flows]:
        return [
            Flows(name.job, name.attempt, watched.meter.outflows)
            for name, watched in self._watched.items()
            if watched.meter and watched.meter.outflows
        ]

    def take_link_checks(self) -> list[LinksChecked | OtherTraffic]:
        taken: list[LinksChecked | OtherTraffic] = (
            [self._other.unsent] if self._other.unsent else []
        )
        self._other.unsent = None
        for checks in (watched.checks for watched in self._watched.values()):
            if checks and checks.unsent:
                taken.append(checks.unsent)
                checks.unsent = None
        return taken

    async def check_rack(self, request: CheckRack) -> RackChecked:
        if (address := await asyncio.to_thread(_resolve, request.address)) is None:
            return RackChecked(request.server, None)
        prober = (await self._open_switches()).prober
        return RackChecked(request.server, *await prober.crossings(address))

    async def _start_steered(self, launch: Launch) -> None:
        name, variables = TaskId(launch.job, launch.attempt), {}
        try:
            async with asyncio.timeout(STEER_WITHIN_S):
                steering, destinations = await self._steer(launch)
                ports = await steering.roce_ports()
            variables[ROCE_VARIABLE] = ",".join(
                f"{socket.inet_ntoa(address)}={'/'.join(map(str, ports[address]))}"
                for address in ports
            )
            cgroup = await self._inner.make_cgroup(launch)
            anchor = self._inner.keep_open(launch, await self._namespace.open(*_NETFILTER))
            await asyncio.to_thread(anchor_nat, anchor, launch.peers[launch.node_rank].server)
            async with self._changing_rules:
                self._using_rules.add(name)
                shims_ports = (peer.port + PORT_OFFSET for peer in launch.peers)
                await self._rules.install(destinations, cgroup, shims_ports)
            log.info("Steering %s over its planned spines.", name)
        except Exception as error:
            why = str(error) or "it took too long"
            log.warning("Cannot steer %s, so the fabric's hash will route it: %s.", name, why)
        with contained("watch a task's traffic"):
            self._watch(launch, adopted=False)
        spec = replace(launch.spec, env=launch.spec.env | variables)
        self._inner.obey(StartTask(replace(launch, spec=spec)))

    async def _steer(self, launch: Launch) -> tuple[Steering, list[bytes]]:
        planned = launch.planned_paths()
        peers = await asyncio.to_thread(
            _by_address, (p for p in launch.peers if p.server in planned or launch.open_paths(p))
        )
        switches = await self._open_switches()
        if self._steering is None:
            self._steering = await Steering.open(self._namespace, switches)
        spines = {to: planned[peer.server] for to, peer in peers.items() if peer.server in planned}
        self._steering.follow(spines, await self._open_files(launch))
        if not await switches.learn(launch, peers):
            raise ConnectionError("not every spine answers probes")
        self._steering.detour({}, None)
        if allowed := {to: left for to, peer in peers.items() if (left := launch.open_paths(peer))}:
            port = launch.peers[launch.node_rank].port
            returns = await ReturnPaths.open(self._namespace, switches, port, peers)
            self._steering.detour(allowed, returns)
        return self._steering, list(peers)

    async def _open_files(self, launch: Launch) -> OpenFiles | None:
        if self._inner.has_cgroups:
            return None
        self._sock_diag = self._sock_diag or await self._namespace.open(*_SOCK_DIAG)
        pids = partial(self._inner.pids, TaskId(launch.job, launch.attempt))
        return OpenFiles(self._sock_diag, pids)

    def _watch(self, launch: Launch, adopted: bool = True) -> None:
        name = TaskId(launch.job, launch.attempt)
        if (watched := self._watched.get(name)) and _layout(watched.launch) == _layout(launch):
            watched.launch = launch
        elif len(launch.peers) > 1 and launch.slots:
            if watched:  # the site's pods have changed, and with them the numbers of paths
                watched.task.cancel()
            task = self._group.create_task(
                contained_call("measure a task's traffic", self._measure, launch, adopted)
            )
            self._watched[name] = _Watched(launch, task)

    async def _measure(self, launch: Launch, adopted: bool) -> None:
        name, switches = TaskId(launch.job, launch.attempt), None
        others = (
            peer for node_rank, peer in enumerate(launch.peers) if node_rank != launch.node_rank
        )
        peers = await asyncio.to_thread(_by_address, others)
        if launch.steered and launch.plan.pins and not launch.flows_seen:
            log.warning("Not steering %s, because the cluster file has flows_seen = false.", name)
        try:
            if peers and launch.flows_seen and _has_a_choice(launch):
                switches = await self._open_switches()
            if peers and adopted and _is_steered(launch):
                await self._steer(launch)
        except OSError as error:
            log.warning("Cannot find the spines of %s: %s.", name, error)
        conntrack = self._steering.conntrack if self._steering else None
        spines = SpineFinder(launch, peers, switches, conntrack)
        reports = TrafficReports(launch, partial(self._inner.gate_file, name))
        with ExitStack() as sockets:
            counters = await self._open_counters(launch, peers, sockets) if peers else []
            server = launch.peers[launch.node_rank].server
            meter = Meter(server, reports, counters, spines, is_resumed=name in self._survivors)
            self._watched[name].meter, self._watched[name].peers = meter, peers
            async with asyncio.TaskGroup() as group:
                if switches and is_checker(launch):
                    checks = LinkChecks(launch, peers, switches, meter)
                    self._watched[name].checks = checks
                    group.create_task(checks.run())
                await meter.run()

    async def _open_counters(
        self, launch: Launch, peers: Collection[bytes], sockets: ExitStack
    ) -> list[Counters]:
        if not launch.flows_seen:
            routes = sockets.enter_context(await self._namespace.open(*_ROUTES))
            return [InterfaceCounter(routes, min(peers)), PortCounters()]
        sock_diag = sockets.enter_context(await self._namespace.open(*_SOCK_DIAG))
        for_surveys = sockets.enter_context(await self._namespace.open(*_SOCK_DIAG))
        return [TcpCounters(sock_diag, for_surveys, peers, self._inner.cpu_cgroups), PortCounters()]

    async def _open_switches(self) -> Switches:
        async with self._opening:
            if self._switches is None:
                self._switches = Switches(await Prober.open(self._namespace), self._spine_addresses)
            return self._switches

    def _with_losses(self, gone: TaskGone) -> TaskGone:
        if (watched := self._watched.get(gone.task)) and watched.checks:
            return replace(gone, exit=replace(gone.exit, losses=watched.checks.losses()))
        return gone

    def _drop(self, name: TaskId) -> None:
        if watched := self._watched.pop(name, None):
            watched.task.cancel()
        if watched and watched.launch.detours and self._steering:
            self._steering.detour({}, None)
        if name in self._using_rules:
            self._using_rules.remove(name)
            self._group.create_task(self._remove_unused_rules())

    async def _remove_unused_rules(self) -> None:
        async with self._changing_rules:
            if not self._using_rules:
                with suppress(OSError):
                    await self._rules.remove()
                    log.info("Removed the steering rules, which no job uses any more.")


def _layout(launch: Launch) -> tuple[int, list[int]]:
    return launch.core_switches, [peer.pod for peer in launch.peers]


def _has_a_choice(launch: Launch) -> bool:
    """Whether there are paths for probes to tell apart."""
    return max(launch.spines, launch.core_switches) > 1


def _is_steered(launch: Launch) -> bool:
    """Whether there are flows from this server that the agent must steer."""
    if not (launch.steered and launch.flows_seen and _has_a_choice(launch)):
        return False
    return bool(launch.planned_paths()) or any(map(launch.open_paths, launch.peers))


def _by_address(peers: Iterable[Peer]) -> dict[bytes, Peer]:
    return {address: peer for peer in peers if (address := _address_of(peer))}


def _address_of(peer: Peer) -> bytes | None:
    with suppress(ValueError):
        return IPv4Address(peer.ipv4).packed
    return _resolve(peer.address)


def _resolve(host: str) -> bytes | None:
    """The host's address. None for one on loopback, where there is no fabric to see."""
    with suppress(OSError, UnicodeError):
        address = IPv4Address(socket.gethostbyname(for_the_agent(host)))
        return None if address.is_loopback else address.packed
    return None
