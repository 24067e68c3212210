"""`hocket agent`."""

import os
import shlex
import socket
from ipaddress import IPv4Address
from pathlib import Path
from typing import Annotated

import msgspec

from hocket.cli.options import SiteFolder
from hocket.cli.signatures import Option
from hocket.model.errors import HocketError
from hocket.model.spec import Name
from hocket.site.config import find_site
from hocket.site.files import read_toml
from hocket.site.identity import Identity
from hocket.site.node_logs import start_logging

Prolog = Annotated[
    str, Option(help="A command to run before each job. If it fails, the server is drained.")
]
Epilog = Annotated[
    str, Option(help="A command to run after each job. If it fails, the server is drained.")
]


def agent(
    site: SiteFolder = None,
    server: Annotated[
        int | None,
        Option(min=0, help="This server's number. By default the one with credentials here."),
    ] = None,
    data: Annotated[Path, Option(help="The folder for jobs' logs and records.")] = Path(
        "/var/lib/hocket/agent"
    ),
    runtime: Annotated[
        Path | None,
        Option(help="A folder that is never restored from a copy. For root, /run/hocket."),
    ] = None,
    address: Annotated[
        str, Option(help="Where other servers' jobs reach this one. By default its name.")
    ] = "",
    first_port: Annotated[
        int, Option(min=1, max=65_000, help="Jobs get one port a slot, from this one up.")
    ] = 29_500,
    accounts: Annotated[
        Path | None,
        Option(help='A file of lines such as `alice = "asmith"`: a user and her account.'),
    ] = None,
    # With this the agent needs no root, and users no accounts; there is no gain to measure. It is
    # off because any job could then act as the agent. Turn it on for a lab or a machine of one's
    # own. See journal/lab-without-root.md.
    single_user: Annotated[
        bool, Option("--single-user", help="Run every job under the agent's own account.")
    ] = False,
    cgroups: Annotated[
        bool | None, Option(help="Hold each job in a cgroup. By default, if run by root.")
    ] = None,
    cgroup_parent: Annotated[
        str,
        Option(help="The cgroup in which those are made, such as /hocket. By default its own."),
    ] = "",
    limits: Annotated[
        bool | None,
        Option(
            help="Keep each job to its cores, memory and devices. By default, unless --single-user."
        ),
    ] = None,
    devices: Annotated[
        str | None,
        Option(
            help="The slots' device files, in order. Separate several lists by spaces. "
            "By default NVIDIA's GPUs, if there are any. With '', accelerators are emulated."
        ),
    ] = None,
    private_shm: Annotated[
        bool, Option(help="Give each job a /dev/shm of its own, unless --single-user.")
    ] = True,
    # A launcher puts every job into a sandbox, a network or a memory policy. No gain was measured.
    # It is off because the command is the site's own. Name one if all jobs need such a wrapper. See
    # journal/holding-jobs-by-cgroups.md.
    launcher: Annotated[
        str, Option(help="A command to put before every job's, such as `numactl -l`.")
    ] = "",
    # With a hook, flows take the spines that were planned: the simulated `tallow-pinned` made a
    # goodput of 98.4%. No gain was measured on real switches. It is off because the command depends
    # on the fabric. Name one under `pinned` routing. See journal/goodput.md.
    route_hook: Annotated[
        str, Option(help="A command that pins spines. It reads `SERVER ADDRESS SPINE` lines.")
    ] = "",
    spine_addresses: Annotated[
        str,
        Option(
            help="From which this pod's spines answer probes, in order, with commas; or learned."
        ),
    ] = "",
    enter_network: Annotated[
        str,
        Option(help="A command that enters the jobs' network namespace, if they have one."),
    ] = "",
    # NVIDIA's GPUs are always checked. A further check takes out a server with another fault before
    # jobs fail on it. That gain was not measured. It is off because the command is the site's own.
    # Name one for file systems, the network or other accelerators. See journal/bad-servers.md.
    health_check: Annotated[
        str,
        Option(help="A command to run after jobs and at intervals. While it fails, none starts."),
    ] = "",
    health_every: Annotated[float, Option(min=1, help="That interval, in seconds.")] = 60,
    health_timeout: Annotated[
        float, Option(min=1, help="After this many seconds, the check has failed.")
    ] = 30,
    # They set a server up for each job, as NVIDIA's IMEX needs; there is no gain to measure. They
    # are off because the commands are the site's own. See journal/a-prolog-and-an-epilog.md.
    prolog: Prolog = "",
    epilog: Epilog = "",
    hook_timeout: Annotated[
        float, Option(min=1, help="After this many seconds, a prolog or epilog has failed.")
    ] = 300,
    ramp_up: Annotated[
        float,
        Option(
            min=0,
            help="Seconds that one of a burst's first three jobs must last before the rest start.",
        ),
    ] = 3,
    audit: Annotated[
        Path | None,
        Option(help="The file of accepts and rejects. By default in the data folder."),
    ] = None,
) -> None:
    """Run this server's agent. Its jobs outlive it, and the next agent adopts them."""
    import uvloop

    from hocket.agent.checks.health_check import HealthCheck
    from hocket.agent.checks.jobs_unit import require_jobs_unit
    from hocket.agent.executor.devices import LAB_VARIABLE
    from hocket.agent.executor.hooks import HookCommands
    from hocket.agent.service import AgentSettings, serve_until_signalled

    require_jobs_unit()
    found, uid = find_site(site), os.geteuid()
    # A lab's servers share one machine, so its GPUs belong to none of them.
    usual_devices = () if single_user and LAB_VARIABLE in os.environ else None
    settings = AgentSettings(
        site=found,
        server=found.only("server") if server is None else server,
        data_folder=data,
        runtime_folder=runtime or Path(f"/dev/shm/hocket.{uid}" if uid else "/run/hocket"),
        audit_file=audit or data / "audit.jsonl",
        address=_checked_address(address or socket.gethostname()),
        first_port=first_port,
        accounts=None if single_user else _account_map(accounts),
        cgroups=uid == 0 if cgroups is None else cgroups,
        cgroup_parent=cgroup_parent and str(Path("/", cgroup_parent)),
        limits=not single_user if limits is None else limits,
        devices=usual_devices if devices is None else _words(devices),
        private_shm=private_shm and not single_user,
        launcher=_words(launcher),
        container_runtime=_words(found.container_runtime),
        route_hook=_words(route_hook),
        enter_network=_words(enter_network),
        spine_addresses=_ipv4_addresses(spine_addresses),
        health_check=HealthCheck(_words(health_check), health_every, health_timeout),
        ramp_up_s=ramp_up,
        hooks=HookCommands(
            hook_words(prolog, "prolog"), hook_words(epilog, "epilog"), hook_timeout, found.folder
        ),
    )
    start_logging(Identity.server(settings.server))
    uvloop.run(serve_until_signalled(settings))


def hook_words(command: str, hook: str) -> list[str]:
    """With its program looked up now, so that a mistake drains no server."""
    from hocket.agent.executor.launcher import find_program

    words = _words(command)
    return [str(find_program(words[0], f"the {hook}")), *words[1:]] if words else []


def _checked_address(address: str) -> str:
    try:
        return str(msgspec.convert(address, Name))
    except msgspec.ValidationError:
        raise HocketError(f"{address!r} is not a host name or an IP address") from None


def _ipv4_addresses(text: str) -> list[str]:
    try:
        return [str(IPv4Address(address)) for address in text.replace(",", " ").split()]
    except ValueError as error:
        raise HocketError(f"--spine-addresses takes IPv4 addresses: {error}") from None


def _account_map(path: Path | None) -> dict[str, str]:
    if os.geteuid() != 0:
        raise HocketError(
            "only root can run jobs under their submitters' accounts; "
            "to run them all under yours, say --single-user"
        )
    return read_toml(path, dict[str, str]) if path else {}


def _words(command: str) -> list[str]:
    try:
        return shlex.split(command)
    except ValueError as error:
        raise HocketError(f"cannot read the command {command!r}: {error}") from None
