"""`hocket links`: which links are shared by several jobs, and who takes turns on one."""

from collections.abc import Sequence
from typing import Annotated

import click

from hocket.cli.options import SiteFolder, link_name
from hocket.cli.output import AsJson, coloured, note, print_json, print_table
from hocket.cli.signatures import Argument, Option
from hocket.client import Client
from hocket.model import words
from hocket.model.api import Arc, Circle, LinkView

STRIP_CELLS = 40


def links(
    link: Annotated[
        str | None, Argument(help="Show the jobs on this link, such as rack3:spine0.")
    ] = None,
    shared: Annotated[bool, Option("--shared", help="Only links that carry several jobs.")] = False,
    pod: Annotated[int | None, Option(help="Only this pod's, and its racks'.")] = None,
    core: Annotated[bool, Option("--core", help="Only links between pods and cores.")] = False,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """List the links between switches, or show who takes turns on one."""
    with Client.for_site(site) as client:
        if link is None:
            found = [
                each
                for each in client.links()
                if (len(each.jobs) > 1 or not shared) and pod in (None, each.pod)
                if each.core is not None or not core
            ]
            _show_links(found, as_json)
        else:
            _show_circle(client.circle(link_name(link)), as_json)


def _show_links(links: Sequence[LinkView], as_json: bool) -> None:
    if as_json:
        print_json(links)
    else:
        header = ["link", "pod", "state", "capacity", "jobs", "take-turns", "est-mean", "est-peak"]
        print_table([*header, "fault"], map(_row, links), usual={"pod": "-", "fault": "-"})
        note(
            "State and capacity are as configured, unless probes have found a fault. Loads are "
            "estimated from jobs' loops. A ? stands for jobs whose rate is not known."
        )


def _show_circle(circle: Circle, as_json: bool) -> None:
    if as_json:
        print_json(circle)
        return
    _show_links([circle.link], as_json)
    if not circle.arcs:
        return
    span_ms = max((arc.turns.period_ms for arc in circle.arcs if arc.turns), default=0)
    click.echo()
    print_table(
        ["job", "name", "est-rate", "planned-loop", "planned-burst", "period", "turns"],
        [[arc.job, arc.name, *_arc_cells(arc), _strip(arc, span_ms)] for arc in circle.arcs],
    )
    if span_ms:
        note(f"\nEach strip is the same {words.ms(span_ms)}, with the job's planned bursts in it.")


def _row(link: LinkView) -> list[object]:
    state = "down" if not link.gbps else "degraded" if link.gbps < link.built_gbps else "up"
    load = [
        f"{gbps / link.gbps:.0%}{'+?' if link.unknown_jobs else ''}" if link.gbps else None
        for gbps in (link.mean_gbps, link.peak_gbps)
    ]
    return [
        link.name,
        link.pod,
        coloured(state),
        words.rate(link.gbps),
        ",".join(link.jobs),
        link.take_turns if len(link.jobs) > 1 else None,
        *load,
        link.fault or None,
    ]


def _arc_cells(arc: Arc) -> list[str | None]:
    if not arc.profile:
        return [None] * 4
    return [
        words.rate(arc.gbps),
        words.ms(arc.profile.iteration_ms),
        words.ms(arc.profile.burst_ms),
        words.ms(arc.turns.period_ms) if arc.turns else None,
    ]


def _strip(arc: Arc, span_ms: float) -> str:
    if not (arc.turns and arc.profile):
        return "runs free"
    moments_ms = ((cell + 0.5) * span_ms / STRIP_CELLS for cell in range(STRIP_CELLS))
    phases_ms = ((moment_ms - arc.turns.shift_ms) % arc.turns.period_ms for moment_ms in moments_ms)
    return "".join("█" if phase_ms < arc.profile.burst_ms else "·" for phase_ms in phases_ms)
