"""Puts a real server's agent together, and runs it until it is told to end."""

import asyncio
import fcntl
import hashlib
import logging
import os
import shutil
import signal
import ssl
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import get_args

from msgspec import structs

from hocket.agent.agent import Agent
from hocket.agent.background import BackgroundHandler
from hocket.agent.checks.health_check import HealthCheck
from hocket.agent.connection import relay_doors
from hocket.agent.core.state import AgentState
from hocket.agent.executor.accounts import Accounts
from hocket.agent.executor.containers import ContainerRuntime
from hocket.agent.executor.devices import find_devices
from hocket.agent.executor.disk import AgentDisk, AuditFile, check_format, mark_format
from hocket.agent.executor.disk_calls import DiskCalls
from hocket.agent.executor.hooks import HookCommands, HookRunner
from hocket.agent.executor.launcher import find_launcher
from hocket.agent.executor.limits import Limits, can_guard_ports, find_limits, vacate
from hocket.agent.executor.orders import Host, agent_tags
from hocket.agent.executor.ports import reserve_ports
from hocket.agent.executor.routes import Routes
from hocket.agent.executor.runner import ProcessRunner
from hocket.agent.executor.shim_code import shim_code
from hocket.agent.executor.shutdown import is_last_report, note_how_to_run
from hocket.agent.executor.use_meter import UseMeter
from hocket.agent.network.counters import received_by_socket
from hocket.agent.network.namespace import Namespace
from hocket.agent.network.own_address import own_interfaces, own_ipv4
from hocket.agent.network.rdma import uncounted_ports
from hocket.agent.network.runner import NetworkRunner
from hocket.agent.shim.cgroups import Cgroup, folder_of, own_cgroup
from hocket.agent.shim.launch_table import LaunchTable
from hocket.agent.shim.shm import new_tmpfs
from hocket.agent.shim.tags import name_of
from hocket.agent.telemetry.stalls import Stalls
from hocket.agent.timeouts import INVENTORY_POLL_S, LAST_REPORT_S
from hocket.gate.nccl.library import LIBRARY
from hocket.model import words
from hocket.model.errors import HocketError
from hocket.model.resources import Limit, Machine
from hocket.model.spec import as_line
from hocket.site.authority import expires_s
from hocket.site.config import Site
from hocket.site.identity import Identity
from hocket.site.tls import client_context

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class AgentSettings:
    site: Site
    server: int
    data_folder: Path
    runtime_folder: Path
    audit_file: Path
    address: str
    first_port: int
    accounts: Mapping[str, str] | None  # by user, where the names differ; none for a single user
    cgroups: bool = False
    cgroup_parent: str = ""  # empty: the agent's own
    limits: bool = False
    devices: Sequence[str] | None = ()  # empty: they are emulated; none: NVIDIA's, if any
    private_shm: bool = False
    launcher: Sequence[str] = ()
    container_runtime: Sequence[str] = ()
    route_hook: Sequence[str] = ()
    enter_network: Sequence[str] = ()
    spine_addresses: Sequence[str] = ()
    health_check: HealthCheck = field(default_factory=HealthCheck)
    ramp_up_s: float = 0.0
    hooks: HookCommands = field(default_factory=HookCommands)


async def serve(settings: AgentSettings) -> None:
    site, identity = settings.site, Identity.server(settings.server)
    shim_code()
    tls, relays = client_context(site, identity), relay_doors(site, settings.server)
    credentials_end_s = int(expires_s(site.credentials_file(identity)))
    check_format(settings.runtime_folder)
    disk_calls = DiskCalls()
    if await disk_calls.answers(opened := disk_calls.quick(AgentDisk(settings.data_folder).open)):
        opened.result()
    host = replace(_host(settings, tls), disk_calls=disk_calls)
    if not is_last_report():
        note_how_to_run(host.table.path)
    ipv4 = await own_ipv4(settings.address, site.replicas[0].host)
    audit = AuditFile(settings.audit_file, settings.server)
    audit.handler = audit_lines = BackgroundHandler([audit.handler])
    async with asyncio.TaskGroup() as group:
        routes = Routes(settings.route_hook)
        group.create_task(routes.run())
        network = Namespace(settings.enter_network)
        interfaces = await own_interfaces(network, ipv4 or settings.address)
        reserve = partial(reserve_ports, settings.first_port)
        processes = ProcessRunner(host, routes, audit_lines.written, group, network.open, reserve)
        runner = NetworkRunner(processes, network, settings.server, settings.spine_addresses, group)
        replicas = [(replica.host, replica.agent_port) for replica in site.replicas]

        def is_idle() -> bool:
            return not (agent.state.launches or host.table.entries())

        use_record = settings.runtime_folder / f"{host.tags.start:x}.use"
        agent: Agent = Agent(
            replicas,
            tls,
            settings.address,
            settings.first_port,
            runner,
            audit.append,
            host.table.id,
            network=runner,
            health_check=_health_check(settings.health_check, host, is_idle),
            ramp_up_s=settings.ramp_up_s,
            stalls=Stalls(processes, runner.progress, time.monotonic(), received_by_socket),
            steps=processes,
            use=UseMeter(processes, runner.progress, host.devices, use_record),
            machine=structs.replace(
                _machine(host),
                hooks_s=_hooks_s(settings, host),
                ipv4=ipv4,
                interfaces=interfaces,
                board=_board(),
                credentials_end_s=credentials_end_s,
            ),
            relays=relays,
            hooks=_hook_runner(settings.hooks, host),
        )
        agent.state.kept_ends.are_unread = True
        noting = group.create_task(_recall_earlier_tasks(host, agent))
        await (host.disk_calls.answers(noting) if host.table.is_complete else noting)
        if is_last_report():
            agent.state.shut_down()
            group.create_task(_leave_last(agent.state))
        await agent.run()


async def _leave_last(state: AgentState) -> None:
    """After its tasks and their epilogs. It then waits only briefly to be heard."""
    give_up_s = time.monotonic() + LAST_REPORT_S
    while True:
        await asyncio.sleep(INVENTORY_POLL_S)
        is_heard = state.registered and not state.launches
        if state.runs_a_task:
            give_up_s = time.monotonic() + LAST_REPORT_S
        elif not state.hooks.owe_an_epilog and (is_heard or time.monotonic() > give_up_s):
            break
    knows = "knows" if is_heard else "may not know"
    log.info("The scheduler %s that this server's jobs have ended for a shutdown.", knows)
    signal.raise_signal(signal.SIGTERM)


async def _recall_earlier_tasks(host: Host, agent: Agent) -> None:
    ends = []
    with suppress(OSError):
        agent.state.note_begun(await host.disk_calls.quick(host.disk.logged_tasks))
        ends = await host.disk_calls.quick(host.disk.kept_ends)
    agent.recall(ends)


async def serve_until_signalled(settings: AgentSettings) -> None:
    root = logging.getLogger()
    lines = BackgroundHandler(root.handlers)
    root.handlers = [lines]
    serving = asyncio.create_task(serve(settings))
    for number in signal.SIGTERM, signal.SIGINT:
        asyncio.get_running_loop().add_signal_handler(number, serving.cancel)
    try:
        await serving
    except asyncio.CancelledError:
        log.info("Ended on a signal. The jobs run on, and the next agent will adopt them.")
    finally:
        await lines.written()


def _host(settings: AgentSettings, tls: ssl.SSLContext) -> Host:
    if not Path("/proc/thread-self/children").exists():
        raise HocketError("the agent needs Linux 5.4 or later, built with CONFIG_PROC_CHILDREN")
    tags = agent_tags(settings.data_folder)
    cgroups = _cgroups_folder(tags, settings.cgroup_parent) if settings.cgroups else None
    table = _launch_table(settings, tags, tls)
    limits = _limits(settings, cgroups / name_of(tags.start)) if cgroups else None
    hides_devices = limits is not None and "devices" not in limits.unenforced
    return Host(
        disk=AgentDisk(settings.data_folder),
        tags=tags,
        table=table,
        cgroups=cgroups,
        limits=limits,
        devices=find_devices(settings.devices, settings.runtime_folder / "gpus", hides_devices),
        guards_ports=_guards_ports(settings, cgroups / name_of(tags.start)) if cgroups else False,
        private_shm=settings.private_shm and _can_mount(),
        accounts=_accounts(settings),
        launcher=find_launcher(settings.launcher),
        enter_network=settings.enter_network,
        container_runtime=_container_runtime(settings),
    )


def _launch_table(settings: AgentSettings, tags: range, tls: ssl.SSLContext) -> LaunchTable:
    folder = settings.runtime_folder
    site_digest = hashlib.sha256(b"".join(tls.get_ca_certs(binary_form=True))).hexdigest()
    try:
        folder.mkdir(0o700, parents=True, exist_ok=True)
        if folder.lstat().st_uid != os.geteuid() or folder.stat().st_mode & 0o022:
            raise HocketError(f"other accounts can write to {folder}; name another with --runtime")
        mark_format(folder)
        _lock_server(folder / f"{site_digest[:16]}-{settings.server}.lock", settings.server)
        return LaunchTable(folder / f"{tags.start:x}.launches", f"{site_digest} {settings.server}")
    except BlockingIOError:
        raise HocketError(f"an agent is already running on {settings.data_folder}") from None
    except OSError as error:
        raise HocketError(f"cannot use {folder}: {error.strerror}; see --runtime") from None


def _lock_server(path: Path, server: int) -> None:
    """Takes this server's lock for as long as the agent runs.

    Until we end. A second agent with another data folder would not know the first one's jobs.
    """
    try:
        fcntl.lockf(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise HocketError(f"an agent of server {server} is already running here") from None


def _cgroups_folder(tags: range, parent: str) -> Path:
    try:
        trial = Cgroup((folder_of(parent) if parent else own_cgroup()) / name_of(tags.start))
        trial.create()
        if parent:
            vacate(trial.parent)
    except OSError as error:
        raise HocketError(
            f"cannot make cgroups for jobs ({error}); to do without them, say --no-cgroups"
        ) from None
    trial.remove()
    return trial.folder.parent


def _limits(settings: AgentSettings, trial: Path) -> Limits | None:
    if not settings.limits:
        return None
    jobs_are_root = settings.accounts is None and os.geteuid() == 0
    return find_limits(Cgroup(trial), jobs_are_root)


def _guards_ports(settings: AgentSettings, trial: Path) -> bool:
    return (settings.limits or settings.accounts is not None) and can_guard_ports(Cgroup(trial))


def _container_runtime(settings: AgentSettings) -> ContainerRuntime | None:
    """None under `--single-user`: it would run as root, or leave files that we cannot remove."""
    if not settings.container_runtime or settings.accounts is None:
        return None
    return ContainerRuntime.find(list(settings.container_runtime))


def _health_check(
    check: HealthCheck, host: Host, is_idle: Callable[[], bool]
) -> HealthCheck | None:
    if host.devices.is_real:
        return replace(check, check_devices=partial(host.devices.check, is_idle=is_idle))
    return check if check.command else None


def _hooks_s(settings: AgentSettings, host: Host) -> float:
    check, hooks = settings.health_check, settings.hooks
    checks_s = check.timeout_s * (bool(check.command) + host.devices.is_real)
    return min(checks_s + hooks.timeout_s * (bool(hooks.prolog) + bool(hooks.epilog)), 1e9)


def _hook_runner(commands: HookCommands, host: Host) -> HookRunner | None:
    folder = host.table.path.with_suffix(".hooks")
    if commands.prolog or commands.epilog:
        return HookRunner(commands, folder, host.accounts, host.devices)
    shutil.rmtree(folder, ignore_errors=True)  # or a later agent would run stale epilogs
    return None


def _machine(host: Host) -> Machine:
    runtime = host.container_runtime.program.name if host.container_runtime else ""
    uncounted = as_line(words.listing(ports)) if (ports := uncounted_ports()) else ""
    found = Machine(
        container_runtime=runtime, uncounted_ports=uncounted, lacks_tap=not LIBRARY.exists()
    )
    if host.limits is None:
        why = "its agent has no cgroups, or was started with --single-user or --no-limits"
        return structs.replace(found, unenforced=dict.fromkeys(get_args(Limit), why))
    gaps = {limit: as_line(why) for limit, why in host.limits.unenforced.items()}
    if not host.devices.is_real:
        gaps["devices"] = "no GPU was found, so accelerators are emulated; see --devices"
    for limit, why in gaps.items():
        log.warning("Jobs are not kept to their %s: %s.", limit, why)
    cores, memory_gib = len(host.limits.cores), host.limits.memory_gib
    return structs.replace(found, cores=cores, memory_gib=memory_gib, unenforced=gaps)


def _board() -> str:
    """Only root can read it. See `scheduler.core.servers.replaced_machines`."""
    with suppress(OSError):
        return hashlib.sha256(Path("/sys/class/dmi/id/product_uuid").read_bytes()).hexdigest()[:16]
    return ""


def _can_mount() -> bool:
    try:
        os.close(new_tmpfs())
    except OSError as error:
        log.warning("Jobs share the machine's /dev/shm, since no other can be made: %s.", error)
        return False
    return True


def _accounts(settings: AgentSettings) -> Accounts | None:
    if settings.accounts is None:
        log.warning("Single-user: every job runs under this agent's account, and can act as it.")
        return None
    credentials = settings.site.credentials_file(Identity.server(settings.server))
    return Accounts(credentials, settings.accounts)
