"""The commands that look at the cluster as a whole."""

import tempfile
import webbrowser
from collections.abc import Mapping
from typing import Annotated, Any

import click

from hocket.cli.options import SiteFolder, duration_s
from hocket.cli.output import AsJson, coloured, note, print_fields, print_json, print_table
from hocket.cli.pools import print_pools
from hocket.cli.signatures import Option
from hocket.client import Client
from hocket.model import routes, words
from hocket.model.api import ClusterView, ReplicaView, ServerState, ServerView, TokenRequest, Usage
from hocket.model.cluster import EARLY_STOP_S
from hocket.model.dates import parse_period
from hocket.model.listings import ServerQuery
from hocket.model.pool import DEFAULT_POOL
from hocket.site.config import find_site


def cluster(site: SiteFolder = None, as_json: AsJson = False) -> None:
    """Show goodput, servers, jobs and replicas at a glance."""
    with Client.for_site(site) as client:
        view = client.cluster()
    if as_json:
        print_json(view)
        return
    print_fields(_summary(view))
    if len(view.pools) > 1:
        click.echo()
        print_pools(view.pools)
    click.echo()
    print_table(
        ["replica", "role", "position", "agents"],
        [[each.name, _role(each), each.position, each.agents] for each in view.replicas],
    )
    if view.relays:
        click.echo()
        rows = [[each.name, each.home or "unreachable", each.agents] for each in view.relays]
        print_table(["relay", "at", "agents"], rows)


def servers(
    state: Annotated[ServerState | None, Option(help="Only servers in this state.")] = None,
    rack: Annotated[int | None, Option(help="Only this rack's.")] = None,
    pod: Annotated[int | None, Option(help="Only this pod's.")] = None,
    pool: Annotated[str | None, Option(help="Only this pool's.")] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """List servers, with their state and their jobs."""
    with Client.for_site(site) as client:
        found = client.servers(ServerQuery(state, pool=pool, rack=rack, pod=pod))
    if as_json:
        print_json(found)
    else:
        header = ["server", "pool", "pod", "rack", "state", "busy", "jobs", "note"]
        print_table(header, map(_server_row, found), usual={"pool": DEFAULT_POOL, "pod": "-"})


def usage(
    since: Annotated[
        str | None, Option(metavar="DATE", help="From this on, such as 2026-03-01.")
    ] = None,
    until: Annotated[
        str | None, Option(metavar="DATE", help="Up to this. A day stands for its beginning.")
    ] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Show accelerator-hours used and borrowed, those lost, and tenants' limits."""
    with Client.for_site(site) as client:
        used = client.usage(*parse_period(since, until))
    if as_json:
        print_json(used)
        return
    has_cpu_jobs = any(row.core_hours for row in used.rows)
    print_table(
        ["tenant", "user", "accelerator-hours", "lost-to-network", "stops", "saving", "in-use"]
        + ["core-hours"] * has_cpu_jobs,
        [
            [
                row.tenant,
                row.user,
                f"{row.accelerator_hours:,.2f}",
                f"{row.lost_accelerator_hours:,.2f} "
                f"({words.percent(row.lost_accelerator_hours / (row.accelerator_hours or 1))})",
                row.stops,
                f"{row.stop_accelerator_hours:,.2f}",
                row.held_accelerators,
                *[f"{row.core_hours:,.2f}"] * has_cpu_jobs,
            ]
            for row in used.rows
        ],
    )
    note("Time lost to the network is counted only for jobs whose loops were measured.")
    _print_loans(used)
    if used.quotas:
        click.echo()
        print_table(["tenant", "quota"], sorted(used.quotas.items()))
    if used.priority_limits:
        click.echo()
        print_table(["tenant", "priority-limit"], sorted(used.priority_limits.items()))
    if used.members:
        click.echo()
        print_table(["tenant", "members"], [(t, " ".join(u)) for t, u in used.members.items()])


def _print_loans(used: Usage) -> None:
    if rows := [
        it for it in used.rows if it.borrowed_accelerator_hours or it.borrowed_accelerators
    ]:
        click.echo()
        print_table(
            ["tenant", "user", "borrowed-hours", "evictions", "lost-to-evictions", "borrowed-now"],
            [
                [
                    row.tenant,
                    row.user,
                    f"{row.borrowed_accelerator_hours:,.2f}",
                    row.evictions,
                    f"{row.evicted_accelerator_hours:,.2f}",
                    row.borrowed_accelerators,
                ]
                for row in rows
            ],
        )
        note("What is borrowed is part of the first table, but counts against no quota.")
    if used.borrow_limits:
        click.echo()
        print_table(["tenant", "borrow-limit"], sorted(used.borrow_limits.items()))
    if used.borrow_qos:
        note(f"A batch script borrows with --qos={' or '.join(used.borrow_qos)}.")


def dashboard(
    browser: Annotated[bool, Option("--open", help="Open it in a browser too.")] = False,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Print a link to the dashboard, which signs you in for 12 hours."""
    with Client.for_site(site) as client:
        token = client.call(routes.TOKEN, TokenRequest()).token
        url = f"https://{client.replica}/#token={token}"
    if as_json:
        print_json({"url": url})
    else:
        click.echo(url)
        note("Keep this link to yourself: it signs you in.")
        authority = find_site(site).browser_ca_file
        note(f"A browser will warn of the certificate until you import {authority}.")
    if browser:
        # Any account can read a browser's arguments, so the token goes by way of a private file.
        with tempfile.NamedTemporaryFile("w", suffix=".html", delete=False) as page:
            page.write(f'<meta http-equiv="refresh" content="0;url={url}">')
        webbrowser.open(f"file://{page.name}")


def token(
    lifetime: Annotated[
        float | None, Option(parser=duration_s, metavar="DURATION", help="By default 12h.")
    ] = None,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Print a token that acts as you, for `Authorization: Bearer` in curl or Prometheus."""
    request = TokenRequest() if lifetime is None else TokenRequest(lifetime)
    with Client.for_site(site) as client:
        answer = client.call(routes.TOKEN, request)
    if as_json:
        print_json(answer)
    else:
        click.echo(answer.token)


def _summary(view: ClusterView) -> dict[str, object]:
    goodput = view.goodput
    losses = {
        "held but unused": goodput.held_unused,
        "not measured": goodput.not_measured,
        "idle": goodput.idle,
        "collisions": goodput.collisions,
        "held for turns": goodput.holds,
        "unavailable": goodput.unavailable,
    }
    return {
        "Goodput": f"{words.percent(goodput.training)} seen to train",
        "The rest": ", ".join(f"{words.percent(share)} {name}" for name, share in losses.items()),
        "Accelerators": f"{view.busy_accelerators:,} held by jobs, of {view.accelerators:,}",
        "Lent": view.lent_accelerators and f"{view.lent_accelerators:,} of those, to borrowers",
        "Servers": _counts(view.servers),
        "Jobs": _counts(view.jobs),
        "Hung": view.hung_jobs and words.count(view.hung_jobs, "running job"),
        "Idle jobs": view.idle_jobs and f"{view.idle_jobs:,}; see `hocket jobs --idle`",
        "Use unknown": view.unread_accelerators
        and words.count(view.unread_accelerators, "held accelerator"),
        "Network": f"{_switches(view)}, {view.routing} routing",
        "Flows": view.most_flows_per_pair > view.flows_per_pair
        and f"{view.flows_per_pair} to {view.most_flows_per_pair} between two servers of a job",
        "Policy": f"{view.policy}, with timing {'on' if view.timing else 'off'}",
        "Stops": _stops(view),
        "Max delay": f"{words.duration(view.max_delay_s)}, for the first job in the queue",
        "Epoch": str(view.epoch),
    }


def _stops(view: ClusterView) -> str:
    early = f", or after {words.duration(EARLY_STOP_S)} to move a first attempt" * view.early_stop
    return f"allowed after {words.duration(view.min_run_s)}{early}" if view.stops else "off"


def _switches(view: ClusterView) -> str:
    racks, spines = words.count(len(view.racks), "rack"), words.count(view.spines, "spine")
    if not view.pods:
        return f"{racks}, {spines}"
    pods, cores = words.count(len(view.pods), "pod"), words.count(view.cores, "core")
    return f"{racks} in {pods}, {spines} in each, {cores}"


def _counts(by_state: Mapping[Any, int]) -> str:
    counts = [f"{number:,} {coloured(state)}" for state, number in by_state.items() if number]
    return ", ".join(counts) or "none"


def _role(replica: ReplicaView) -> str:
    role = "leader" if replica.leader else "follower"
    return coloured(role if replica.reachable else "unreachable")


def _server_row(server: ServerView) -> list[object]:
    orphans = "takes no jobs while a forgotten one runs" if server.orphans else ""
    state, jobs = coloured(server.state), ",".join(server.jobs)
    state += ", maintenance" * bool(server.maintenance)
    maintenance = server.maintenance and f"in the maintenance {server.maintenance}"
    remark = "; ".join(filter(None, [server.reason, maintenance, orphans]))
    place = server.pool, server.pod, server.rack
    return [server.name, *place, state, server.busy_slots, jobs, remark]
