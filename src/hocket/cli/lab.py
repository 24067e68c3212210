"""Commands that run a whole cluster on this machine."""

import os
import shlex
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path
from statistics import mean
from typing import TYPE_CHECKING, Annotated

import click

from hocket.cli import guest
from hocket.cli.agent import Epilog, Prolog, hook_words
from hocket.cli.options import SiteFolder
from hocket.cli.output import note, print_table
from hocket.cli.signatures import Option
from hocket.model.cluster import Routing
from hocket.model.planning import Policy
from hocket.site.config import GUEST_FOLDER, site_folder

if TYPE_CHECKING:
    from hocket.lab.lab import Lab

RESTART_AFTER_S = 5.0

# With this a lab needs no namespaces; there is no gain to measure. It is off because no link is
# then ever full, so timing shows nothing. Turn it on where the machine allows no namespaces. See
# journal/lab-without-root.md.
Loopback = Annotated[bool, Option("--loopback", help="Use no namespaces, and so no rate limits.")]


def up(
    site: SiteFolder = None,
    racks: Annotated[int, Option(min=1, max=32)] = 4,
    servers_per_rack: Annotated[int, Option(min=1, max=32)] = 2,
    spines: Annotated[int, Option(min=1, max=16)] = 2,
    link_mbps: Annotated[float, Option(min=1, help="Each spine link, each way.")] = 100,
    racks_per_pod: Annotated[
        int | None, Option(min=1, max=32, help="Makes pods, each with its own spines.")
    ] = None,
    cores: Annotated[
        int | None, Option(min=1, max=32, help="That join pods. By default one a spine.")
    ] = None,
    core_link_mbps: Annotated[
        float | None, Option(min=1, help="By default as a spine link.")
    ] = None,
    routing: Routing = "hashed",
    flows_per_pair: Annotated[
        int, Option(min=1, max=64, help="Connections from one server of a job to another.")
    ] = 1,
    most_flows_per_pair: Annotated[
        int | None, Option(min=1, max=64, help="That the planner may give a job.")
    ] = None,
    flows_seen: Annotated[
        bool, Option(help="Whether agents see sockets. Without, it is as on RoCE.")
    ] = True,
    cluster: Annotated[
        Path | None, Option(help="A cluster file to use in place of the options above.")
    ] = None,
    policy: Policy = "hocket",
    prolog: Prolog = "",
    epilog: Epilog = "",
    loopback: Loopback = False,
    detach: Annotated[bool, Option("--detach", "-d", help="Return once it is up.")] = False,
    only_lab: Annotated[bool, Option("--lab", help="Start a lab even under srun.")] = False,
    landlord: guest.Landlord = None,
    allocation: guest.AllocationName = None,
) -> None:
    """Start a lab on this machine or, under Slurm's `srun`, a site on the allocation's nodes.

    Neither needs root. A lab has three replicas, and emulated servers on a rate-limited network.
    Ctrl-C or `hocket down` ends it and deletes its files.

    Under `srun` Hocket is a guest. It makes a site in the site folder, which all nodes must share,
    or joins the one there. The queue outlasts the allocation. A lab's option gives a lab instead.
    """
    hooks = {"prolog": prolog, "epilog": epilog}
    options = [f"--{hook}={shlex.join(hook_words(it, hook))}" for hook, it in hooks.items() if it]
    if guest.is_meant():
        guest.up(site_folder(site), allocation, landlord, options)
        return

    from hocket.lab.lab import Lab, lab_cluster
    from hocket.lab.power import enable_fencing
    from hocket.site.cluster_file import load_cluster
    from hocket.store.programs import find_or_fetch_programs

    if (cores or core_link_mbps) and not racks_per_pod:
        raise click.BadParameter("--cores and --core-link-mbps need --racks-per-pod")
    if cluster:
        shape = load_cluster(cluster)
    else:
        shape = lab_cluster(
            racks,
            servers_per_rack,
            spines=spines,
            routing=routing,
            link_gbps=link_mbps / 1000,
            flows_per_pair=flows_per_pair,
            most_flows_per_pair=most_flows_per_pair or 0,
            flows_seen=flows_seen,
            racks_per_pod=racks_per_pod or 0,
            cores=cores or 0,
            core_link_gbps=core_link_mbps and core_link_mbps / 1000,
        )
    find_or_fetch_programs(note)
    let_go = _fork() if detach else None
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    note(f"Starting a lab of {shape.servers} servers in {shape.racks} racks...")
    try:
        lab = Lab(shape, site_folder(site), policy=policy, loopback=loopback)
        enable_fencing(lab.site, shape)
        for node in lab.agents:
            node.command += options
        with lab:
            note(_welcome(lab, "" if site is None else f"export HOCKET_SITE={lab.folder}"))
            if let_go:
                let_go()
            _watch(lab)
    except KeyboardInterrupt:
        pass
    note("The lab is down.")


def down(site: SiteFolder = None) -> None:
    """End the lab and every job in it, and delete its own files. A guest's queue stays."""
    from hocket.lab.teardown import take_down

    folder = site_folder(site)
    if (folder / GUEST_FOLDER).is_dir():
        guest.down(folder)
    else:
        note("The lab is down." if take_down(folder) else f"No lab is in {folder}.")


def demo(
    picture: Annotated[Path, Option(help="Where the picture goes.")] = Path("demo.png"),
    seconds: Annotated[float, Option(min=5, help="How long each half lasts.")] = 30,
    loopback: Loopback = False,
) -> None:
    """Run six jobs in a lab of their own, first untimed and then timed, and compare."""
    from hocket.lab.demo import run_demo
    from hocket.lab.picture import draw
    from hocket.lab.trial import Slowdown
    from hocket.planner.warm import warm_up
    from hocket.store.programs import find_or_fetch_programs

    find_or_fetch_programs(note)
    note("Loading the planner. The first time, compiling it takes about a minute.")
    warm_up()  # once, and not in every replica at the same time
    free, timed, neighbours = run_demo(seconds, loopback, note)
    rows = []
    for job in sorted(free):
        free_ms, timed_ms = (mean(loop.loop_ms for loop in each[job]) for each in (free, timed))
        held_ms = mean(loop.hold_ms for loop in timed[job])
        times = (f"{ms:.0f} ms" for ms in (job.profile.iteration_ms, free_ms, timed_ms, held_ms))
        rows.append([job.name, job.servers, *times, f"{free_ms / timed_ms:.2f}"])
    note("")
    print_table(["job", "servers", "loop alone", "free", "timed", "of which held", "gain"], rows)
    before, after = Slowdown.of(free), Slowdown.of(timed)
    click.echo(
        f"\nRunning free, the mean loop took {before.mean / after.mean:.2f} times as long as "
        f"timed, and the 99th percentile {before.p99 / after.p99:.2f} times. Holds are counted."
    )
    draw(free, timed, neighbours, picture)
    click.echo(f"The bursts are pictured in {picture}")


def _welcome(lab: "Lab", first_step: str) -> str:
    cluster = lab.cluster
    gbps = max(cluster.link_gbps)
    network = f"{gbps * 1000:g} Mbit/s links" if lab.fabric else "loopback, with no rate limits"
    in_default_pool = cluster.pool_numbers.count(0) if cluster.pool_numbers else cluster.servers
    accelerators = cluster.accelerators_per_server * min(in_default_pool, 3)
    steps = [
        first_step,
        f"hocket submit --accelerators {accelerators} -- hocket-emulate --gbps {gbps:g}",
        "hocket pools" if len(cluster.pools) > 1 else "",
        "hocket pods" if cluster.pod_of else "",
        "hocket jobs",
        "hocket down",
    ]
    return "\n".join(
        [
            f"The lab is up: {cluster.accelerators} emulated accelerators on {network}.",
            f"It is single-user: every job runs under your account. Logs: {lab.folder}/nodes. Try:",
            *(f"  {step}" for step in steps if step),
        ]
    )


def _watch(lab: "Lab") -> None:
    """Start again any node that dies, as a service manager would, until the lab is taken down."""
    ended_s: dict[str, float] = {}
    while lab.running:
        for node in (node for node in lab.nodes if not node.alive):
            if time.monotonic() - ended_s.setdefault(node.name, time.monotonic()) > RESTART_AFTER_S:
                note(f"Starting {node.name} again, because it ended.")
                del ended_s[node.name]
                node.start()
        time.sleep(0.5)


def _fork() -> Callable[[], None]:
    """Carry on in a child. The parent exits when that fails, or calls the function returned."""
    readable, writable = os.pipe()
    if child := os.fork():
        os.close(writable)
        raise click.exceptions.Exit(0 if os.read(readable, 1) else _exit_code(child))

    def let_go() -> None:
        os.setsid()
        nowhere = os.open(os.devnull, os.O_RDWR)
        for stream in (sys.stdin, sys.stdout, sys.stderr):
            os.dup2(nowhere, stream.fileno())
        os.write(writable, b".")

    return let_go


def _exit_code(child: int) -> int:
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
