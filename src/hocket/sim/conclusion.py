"""A comparison in words and as a table, for the terminal and the HTML report alike."""

from collections.abc import Iterator

from hocket.sim import SimulatedPolicy
from hocket.sim.comparison import Comparison, Standing

HOUR_S = 3600
RIVALS: tuple[SimulatedPolicy, ...] = ("best-fit", "switches")
BUSY = 0.9  # below this limit, a cluster mostly lacks work
COLUMNS = ["goodput", "seeds", "loss won back", "occupancy", "mean wait", "wait guard", "stops"]
TERMS = {
    "goodput": "the share of all accelerator time that became training; the median of the seeds",
    "seeds": "the worst and the best run. They differ only in each loop's jitter",
    "limit": "the goodput if the network had no limits and jobs could be split and moved for free",
    "loss won back": "how much of the gap from best-fit to the limit is closed",
    "occupancy": "the share of accelerator time that jobs held, training or not",
    "wait": "the time from its submission in which a job does not train",
    "wait guard": "kept if no kind of job waits much longer than under best-fit: a quarter more"
    " plus 5 minutes on average, and half more plus 30 minutes at the 99th percentile",
    "stops": "how often a job was told to save a checkpoint and start again, per day that it ran",
}
POLICIES: dict[SimulatedPolicy, str] = {
    "hocket": "places jobs, times their bursts, and stops those that can checkpoint when it pays",
    "hocket-no-stops": "Hocket, if no job could checkpoint",
    "hocket-untimed": "Hocket, if it could place jobs but never time their bursts",
    "cassini": "the paper that Hocket starts from",
    "switches": "a tuned Slurm: a job waits up to 4 hours for the fewest racks that can hold it",
    "best-fit": "first come, first served with backfill, each job in the tightest rack that fits",
    "first-fit": "the same queue, each job on the lowest free servers",
    "ideal": "best-fit on a network without limits",
}


def conclusion(comparison: Comparison) -> str:
    """What Hocket is worth against the better baseline. Empty if it was not among the policies."""
    return " ".join(_sentences(comparison)) if "hocket" in comparison.standings else ""


def rows(comparison: Comparison) -> list[list[str]]:
    """Each policy's name and its cells under `COLUMNS`, and then the limit's."""
    limit = ["limit", f"{comparison.limit:.1%}", *"-" * (len(COLUMNS) - 1)]
    return [*([policy, *_cells(each)] for policy, each in comparison.standings.items()), limit]


def terms(comparison: Comparison) -> dict[str, str]:
    return TERMS | {policy: POLICIES[policy] for policy in comparison.standings}


def _sentences(comparison: Comparison) -> Iterator[str]:
    workload, standings = comparison.workload, comparison.standings
    accelerators, hours = workload.cluster.accelerators, (workload.to_s - workload.from_s) / HOUR_S
    name = max(filter(standings.__contains__, RIVALS), key=lambda r: standings[r].median.goodput)
    ours, rival = standings["hocket"], standings[name]
    gained = (ours.median.goodput - rival.median.goodput) * accelerators
    yield (
        f"Against {name}, the best baseline here, Hocket {_verb(gained)} the"
        f" work of {abs(gained):,.0f} of the {accelerators:,} accelerators:"
        f" {abs(gained) * hours:,.0f} accelerator-hours in the {hours:,.4g} hours measured."
    )
    if len(ours.goodputs) == 1:
        yield "That is one run of each, and another seed can move it by several points."
    elif min(ours.goodputs) <= max(rival.goodputs) and min(rival.goodputs) <= max(ours.goodputs):
        yield "Their runs overlap, so the difference may be chance."
    if unstopped := standings.get("hocket-no-stops"):
        gained = (unstopped.median.goodput - rival.median.goodput) * accelerators
        yield f"If no job may be stopped, it {_verb(gained)} {abs(gained):,.0f}."
    yield f"Jobs wait {_wait(ours)} on average, against {_wait(rival)}."
    if ours.guard_breaches:
        yield f"It breaks the wait guard, so no gain should be counted ({ours.guard_breaches[0]})."
    if comparison.limit < BUSY:
        yield f"There is work for only {comparison.limit:.0%} of the cluster, which caps any gain."


def _verb(gained: float) -> str:
    return "gains" if gained >= 0 else "loses"


def _cells(standing: Standing) -> list[str]:
    median, won = standing.median, standing.loss_won_back
    return [
        f"{median.goodput:.1%}",
        f"{100 * min(standing.goodputs):.1f} to {100 * max(standing.goodputs):.1f}",
        "-" if won is None else f"{won:z.0%}",
        f"{median.occupancy:.1%}",
        _wait(standing),
        "broken" if standing.guard_breaches else "kept",
        f"{median.stops.per_job_day:.2f}",
    ]


def _wait(standing: Standing) -> str:
    mean_s = standing.median.wait.mean_s
    return f"{mean_s / 60:.0f} min" if mean_s < 2 * HOUR_S else f"{mean_s / HOUR_S:.1f} h"
