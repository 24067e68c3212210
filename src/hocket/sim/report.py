"""A comparison of policies as one HTML page that needs no other file."""

import base64
import io
from collections.abc import Callable, Iterable
from html import escape
from typing import Any

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import PercentFormatter

from hocket.sim.comparison import Comparison
from hocket.sim.conclusion import COLUMNS, HOUR_S, conclusion, fault_rows, rows, terms
from hocket.sim.policies import EXPEDITE
from hocket.sim.score import GUARDED, OWNERS_GUARDED

POLICY_COLOURS = {
    "hocket": "#0072b2",
    "hocket-no-stops": "#332288",
    "hocket-untimed": "#56b4e9",
    "cassini": "#cc79a7",
    "switches-1h": "#8fbc5a",
    "switches": "#009e73",
    "switches-8h": "#117733",
    "switches-16h": "#44aa99",
    "tidy": "#999933",
    "tidy-8h": "#666633",
    "best-fit": "#e69f00",
    "first-fit": "#d55e00",
    "ideal": "#777777",
}
LOSS_COLOURS = {
    "idle": "#bbbbbb",
    "own links": "#aa3377",
    "collisions": "#ee6677",
    "padding": "#66ccee",
    "skips": "#4477aa",
    "stops": "#228833",
    "other": "#ccbb44",
    "broken": "#222222",
    "detection": "#882255",
    "reloading": "#44aa99",
    "lost work": "#d55e00",
    "checkpoints": "#332288",
    "slow servers": "#e69f00",
    "evictions": "#117733",
    "evicted work": "#cc6677",
}
STYLE = """
body { font: 16px/1.5 system-ui, sans-serif; color: #222; max-width: 56rem; margin: 2rem auto;
       padding: 0 1rem; }
h2 { margin: 2.2rem 0 0; font-size: 1.2rem; }
p, li { color: #555; margin: .3rem 0; }
.conclusion { color: #222; font-size: 1.2rem; margin: 1rem 0; }
img { width: 100%; }
table { border-collapse: collapse; width: 100%; margin: 1rem 0;
        font-variant-numeric: tabular-nums; }
th, td { padding: .35rem .6rem; text-align: right; border-bottom: 1px solid #ddd; }
td { white-space: nowrap; }
th:first-child, td:first-child { text-align: left; }
"""


def report_html(name: str, comparison: Comparison, assumptions: str) -> str:
    workload, standings = comparison.workload, comparison.standings
    cluster, seeds = workload.cluster, len(standings["best-fit"].goodputs)
    assumed = f"<h2>What the import assumed</h2>{_list(assumptions.splitlines())}"
    base = "Slurm's with no borrowers" if workload.quotas else "best-fit's"
    breaches = (
        f"{policy} breaks the guard for {breach}."
        for policy, standing in standings.items()
        for breach in standing.guard_breaches
    )
    return f"""<!doctype html>
<html lang="en"><head><meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Hocket: {escape(name)}</title><style>{STYLE}</style></head><body>
<h1>Policies compared on {escape(name)}</h1>
<p class="conclusion">{escape(conclusion(comparison))}</p>
<p>{cluster.servers:,} servers in {cluster.racks} racks, with {cluster.routing} routing.
{len(workload.jobs):,} jobs, measured from hour {workload.from_s / HOUR_S:g} to hour
{workload.to_s / HOUR_S:g}. Simulated runs of each policy: {seeds}.</p>
{_table(["policy", *COLUMNS], rows(comparison))}
{_list(f"{term}: {meaning}." for term, meaning in terms(comparison).items())}
{assumed if assumptions else ""}
<h2>Where the rest of the time went</h2>
<p>Goodput is the share of accelerator time that became training. These bars are the remainder.</p>
{_picture(_plot_losses, comparison, "Lost time by cause, for each policy")}
{_faults(comparison)}
<h2>How much jobs were slowed</h2>
<p>A job's mean loop over its unhindered loop, for the jobs that span servers, in the first run.</p>
{_picture(_plot_slowdowns, comparison, "The share of jobs slowed by more than each factor")}
<h2>The queue</h2>
{_picture(_plot_queue, comparison, "Jobs waiting, over time")}
<h2>Waits</h2>
<p>Mean / 99th percentile, in minutes. Goodput that is won by starving someone does not count, so
the guard holds each of these close to {base}.</p>
{_table(["jobs", *standings], _wait_rows(comparison))}
{_list(breaches)}
</body></html>
"""


def _faults(comparison: Comparison) -> str:
    if not (body := fault_rows(comparison)):
        return ""
    return f"""<h2>What faults cost</h2>
<p>An outage lasts from a fault until the job loops again. Time training is the share of jobs' time,
from their first start, that became loops which they kept.</p>
{_table(["faults", *comparison.standings], body)}"""


def _plot_losses(axes: Axes, comparison: Comparison) -> None:
    left = np.zeros(len(comparison.standings))
    losses = [standing.median.losses.by_cause() for standing in comparison.standings.values()]
    for cause, colour in LOSS_COLOURS.items():
        if not any(cause in each for each in losses):
            continue
        lost = [max(0, each.get(cause, 0)) for each in losses]
        axes.barh(list(comparison.standings), lost, left=left, color=colour, label=cause)
        left += lost
    axes.invert_yaxis()
    axes.set(xlabel="share of accelerator time", xlim=(0, 1.05 * max(0.01, *left)))
    axes.xaxis.set_major_formatter(PercentFormatter(1))


def _plot_slowdowns(axes: Axes, comparison: Comparison) -> None:
    for policy, curves in comparison.curves.items():
        shares = np.linspace(1, 0, len(curves.slowdowns), endpoint=False)
        axes.step(curves.slowdowns, shares, **_line(policy))
    axes.set(xlabel="slowdown", ylabel="jobs slowed this much or more", yscale="log")
    axes.yaxis.set_major_formatter(lambda share, _: f"{100 * share:g}%")


def _plot_queue(axes: Axes, comparison: Comparison) -> None:
    for policy, curves in comparison.curves.items():
        hours = [moment_s / HOUR_S for moment_s in curves.queued]
        axes.plot(hours, list(curves.queued.values()), **_line(policy))
    axes.set(xlabel="hour", ylabel="jobs waiting")


def _line(policy: str) -> dict[str, Any]:
    plain = policy.removesuffix(EXPEDITE)
    style = "solid" if policy == plain else "dashed"
    return {
        "label": policy,
        "color": POLICY_COLOURS.get(plain, POLICY_COLOURS["switches"]),
        "linestyle": style,
    }


def _picture(plot: Callable[[Axes, Comparison], None], comparison: Comparison, alt: str) -> str:
    figure = Figure(figsize=(9, 3.2), layout="constrained")
    axes = figure.subplots()
    plot(axes, comparison)
    axes.spines[["top", "right"]].set_visible(False)
    figure.legend(loc="outside right upper", frameon=False)
    svg = io.BytesIO()
    figure.savefig(svg, format="svg", metadata={"Date": None})
    encoded = base64.b64encode(svg.getvalue()).decode()
    return f'<img alt="{alt}" src="data:image/svg+xml;base64,{encoded}">'


def _wait_rows(comparison: Comparison) -> Iterable[list[str]]:
    medians = {policy: each.median for policy, each in comparison.standings.items()}
    for kind in OWNERS_GUARDED if comparison.workload.quotas else GUARDED:
        for group in medians["best-fit"].waits.get(kind, {}):
            waits = (each.waits.get(kind, {}).get(group) for each in medians.values())
            cells = (f"{w.mean_s / 60:.0f} / {w.p99_s / 60:.0f}" if w else "-" for w in waits)
            yield [f"{kind}: {group}", *cells]


def _list(items: Iterable[str]) -> str:
    return f"<ul>{''.join(f'<li>{escape(item)}</li>' for item in items)}</ul>"


def _table(header: list[str], body: Iterable[list[str]]) -> str:
    def row(tag: str, cells: list[str]) -> str:
        return f"<tr>{''.join(f'<{tag}>{escape(cell)}</{tag}>' for cell in cells)}</tr>"

    return f"<table>{row('th', header)}{''.join(row('td', cells) for cells in body)}</table>"
