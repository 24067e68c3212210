"""A comparison in words and as a table, for the terminal and the HTML report alike."""

from collections.abc import Callable, Iterator
from operator import attrgetter
from statistics import median

from hocket.sim import SimulatedPolicy
from hocket.sim.comparison import BUSY, Comparison, Standing
from hocket.sim.policies import BY_RACKS, EXPEDITE, FLOWS, RANGES, plain_of
from hocket.sim.scavengers import SETTINGS
from hocket.sim.score import Score, Wait

HOUR_S = 3600
SAME_WORK = 0.005  # goodputs that are closer than this are not worth a sentence
COLUMNS = [
    "goodput",
    "seeds",
    "loss won back",
    "occupancy",
    "mean wait",
    "p99 wait",
    "wait guard",
    "stops",
]
TERMS = {
    "goodput": "the share of all accelerator time that became training; the median of the seeds",
    "seeds": "the worst and the best run. They differ only in each loop's jitter",
    "limit": "the goodput if the network had no limits and jobs could be split and moved for free",
    "loss won back": "how much of the gap from best-fit to the limit is closed",
    "occupancy": "the share of accelerator time that jobs held, training or not",
    "wait": "the time from its submission in which a job does not train",
    "wait guard": "kept if no kind of job waits much longer than under best-fit: a quarter more"
    " plus 5 minutes on average, and half more plus 30 minutes at the 99th percentile",
    "tuned Slurm": "the best of Slurm's settings for this workload, with hindsight, among those"
    " that keep the wait guard",
    "stops": "how often a job was told to save a checkpoint and start again, per day that it ran",
}
TEAM_TERMS = {
    "wait guard": "kept if no team or size of job that does not borrow waits much longer than under"
    " Slurm with quotas and no borrowers: a quarter more plus 5 minutes on average, and half more"
    " plus 30 minutes at the 99th percentile. So too for the time in which its quota has room",
}
_SCAVENGING = (
    {
        "reserve": "with backfill in each quota",
        "skip": "where any job starts that its quota allows",
    },
    {"any": "", "racks": ", evicts borrowers until a job has the fewest racks"},
    {
        "any": "",
        "racks": ", and has borrowers wait for the fewest racks",
        "1h": ", and has borrowers wait an hour for the fewest racks",
    },
)
LOG_TERM = (
    "the waits that your log records. They may include holds, dependencies and quotas, which are"
    " not simulated"
)
_SWITCHES = (
    "Slurm's --switches: a job waits up to {} for the fewest pods, or else racks, that can hold it"
)
_TIDY = _SWITCHES + ", and the first in the queue may stop younger jobs to get them"
POLICIES: dict[SimulatedPolicy, str] = {
    "hocket": "places jobs, times their bursts, and stops those that can checkpoint when it pays",
    "hocket-no-stops": "Hocket, if no job could checkpoint",
    "hocket-untimed": "Hocket, if it could place jobs but never time their bursts",
    "cassini": "the paper that Hocket starts from",
    "switches-1h": _SWITCHES.format("an hour"),
    "switches": _SWITCHES.format("4 hours"),
    "switches-8h": _SWITCHES.format("8 hours"),
    "switches-16h": _SWITCHES.format("16 hours"),
    "tidy": _TIDY.format("4 hours"),
    "tidy-8h": _TIDY.format("8 hours"),
    "nested": "best-fit's queue, each job in the tightest pod that fits",
    "block": "Slurm's topology/block: a job waits for the fewest pods that can hold it",
    "best-fit": "first come, first served with backfill, each job in the tightest rack that fits",
    "first-fit": "the same queue, each job on the lowest free servers",
    "ideal": "best-fit on a network without limits",
}


def conclusion(comparison: Comparison) -> str:
    """What Hocket is worth against tuned Slurm. Empty if it was not among the policies."""
    return " ".join(_sentences(comparison)) if "hocket" in comparison.standings else ""


def rows(comparison: Comparison) -> list[list[str]]:
    """Each policy's name and its cells under `COLUMNS`, and then the limit's and the log's."""
    table: dict[str, dict[str, str]] = {
        policy: _cells(standing) for policy, standing in comparison.standings.items()
    }
    table["limit"] = {"goodput": f"{comparison.limit:.1%}"}
    if comparison.logged_wait:
        table["log"] = _wait_cells(comparison.logged_wait)
    return [[name, *(row.get(column, "-") for column in COLUMNS)] for name, row in table.items()]


def fault_rows(comparison: Comparison) -> list[list[str]]:
    """What faults cost, with a column for each policy. Empty for a workload without faults."""
    columns = [
        {f"lost to {cause}": f"{share:z.2%}" for cause, share in run.losses.by_cause().items()}
        | run.faults.in_words()
        for run in (standing.median for standing in comparison.standings.values())
        if run.faults
    ]
    names = dict.fromkeys(name for column in columns for name in column)
    return [[name, *(column.get(name, "-") for column in columns)] for name in names]


def terms(comparison: Comparison) -> dict[str, str]:
    policies: dict[str, str] = {policy: _meaning(policy) for policy in comparison.standings}
    terms = TERMS | TEAM_TERMS if comparison.workload.quotas else TERMS
    return terms | policies | ({"log": LOG_TERM} if comparison.logged_wait else {})


def _meaning(policy: SimulatedPolicy) -> str:
    if policy in SETTINGS:
        words = (said[word] for said, word in zip(_SCAVENGING, policy.split("-"), strict=True))
        return f"Slurm with quotas and a scavenger QOS, {''.join(words)}"
    further = {
        BY_RACKS: "In one pod it also seeks the fewest racks",
        EXPEDITE: "A failed job keeps its sound servers",
        FLOWS: "Every job that leaves a rack has the most flows",
        RANGES: "A job with a range of sizes takes as many servers as are idle",
    }
    return ". ".join([POLICIES[plain_of(policy)], *(further[k] for k in further if k in policy)])


def _sentences(comparison: Comparison) -> Iterator[str]:
    """A full cluster is judged by the work that it does, and any other by what the work costs."""
    full, standings = comparison.limit >= BUSY, comparison.standings
    by_seed: Callable[[Standing], list[float]] = attrgetter("goodputs" if full else "efficiencies")
    name = comparison.slurm
    ours, rival = standings["hocket"], standings[name]
    yield from _work_done(comparison, name) if full else _time_held(comparison, name)
    if len(by_seed(ours)) == 1:
        yield "That is one run of each, and another seed can move it by several points."
    elif _overlap(by_seed(ours), by_seed(rival)):
        yield "Their runs overlap, so the difference may be chance."
    if untimed := standings.get("hocket-untimed"):
        yield _by_lever("goodput" if full else "efficiency", *map(by_seed, (rival, untimed, ours)))
    ours_s, rival_s = ours.median.wait.mean_s, rival.median.wait.mean_s
    yield f"Jobs wait {_time(ours_s)} on average, against {_time(rival_s)}."
    if (loans := ours.median.loans) and (theirs := rival.median.loans):
        losses = ours.median.losses, rival.median.losses
        our_loss, their_loss = (it.evictions + it.evicted_work for it in losses)
        yield (
            f"Borrowers turn {loans.borrowed:.1%} of the cluster's time into training and lose"
            f" {our_loss:.1%} to evictions, against {theirs.borrowed:.1%}"
            f" and {their_loss:.1%}."
        )
    if logged := comparison.logged_wait:
        yield f"In your log they waited {_time(logged.mean_s)}."
    yield from _guard("It", ours)


def _by_lever(measure: str, rival: list[float], untimed: list[float], ours: list[float]) -> str:
    placing = 100 * (median(untimed) - median(rival))
    timing = 100 * (median(ours) - median(untimed))
    doubt = ", which may be chance" * (len(ours) == 1 or _overlap(ours, untimed))
    return (
        f"In points of {measure}, queueing and placement give {placing:+z.1f},"
        f" and timing {timing:+z.1f} more{doubt}."
    )


def _overlap(some: list[float], others: list[float]) -> bool:
    return min(some) <= max(others) and min(others) <= max(some)


def _work_done(comparison: Comparison, name: SimulatedPolicy) -> Iterator[str]:
    standings, accelerators = comparison.standings, comparison.workload.cluster.accelerators
    rival, hours = standings[name].median, _hours(comparison)
    gained = (standings["hocket"].median.goodput - rival.goodput) * accelerators
    yield (
        f"Against tuned Slurm ({name}), Hocket {_verb(gained)} the"
        f" work of {abs(gained):,.0f} of the {accelerators:,} accelerators:"
        f" {abs(gained) * hours:,.0f} accelerator-hours in the {hours:,.4g} hours measured."
    )
    if unstopped := standings.get("hocket-no-stops"):
        name, rival = comparison.slurm_without_stops
        gained = (unstopped.median.goodput - rival.goodput) * accelerators
        yield f"If no job may be stopped, it {_verb(gained)} {abs(gained):,.0f} against {name}."
        yield from _guard("Then it", unstopped)


def _time_held(comparison: Comparison, name: SimulatedPolicy) -> Iterator[str]:
    """For the work that the rival did, since a policy that does less would seem to hold less."""
    standings, hours = comparison.standings, _hours(comparison)
    ours, rival = standings["hocket"].median, standings[name].median
    capacity_h = comparison.workload.cluster.accelerators * hours

    def held_h(score: Score, work_of: Score = rival) -> float:
        return capacity_h * work_of.goodput / score.efficiency if score.efficiency else 0.0

    yield f"The cluster is not full: there is work for {comparison.limit:.0%} of it."
    more_h = held_h(ours) - held_h(rival)
    yield (
        f"For the same work, Hocket uses {abs(more_h):,.0f} accelerator-hours {_more(more_h)} than"
        f" tuned Slurm ({name}): {held_h(ours):,.0f} against {held_h(rival):,.0f} in the"
        f" {hours:,.4g} hours measured."
    )
    if abs(gained := ours.goodput - rival.goodput) >= SAME_WORK:
        gained_h = abs(gained) * capacity_h
        yield f"It also gets {gained_h:,.0f} accelerator-hours {_more(gained)} work done in time."
    if unstopped := standings.get("hocket-no-stops"):
        name, other = comparison.slurm_without_stops
        more_h = held_h(unstopped.median, other) - held_h(other, other)
        yield f"If no job may be stopped, it uses {abs(more_h):,.0f} {_more(more_h)} than {name}."
        yield from _guard("Then it", unstopped)


def _guard(subject: str, standing: Standing) -> Iterator[str]:
    for breach in standing.guard_breaches[:1]:
        yield f"{subject} breaks the wait guard, so no gain should be counted ({breach})."


def _hours(comparison: Comparison) -> float:
    return (comparison.workload.to_s - comparison.workload.from_s) / HOUR_S


def _verb(gained: float) -> str:
    return "gains" if gained >= 0 else "loses"


def _more(difference: float) -> str:
    return "more" if difference > 0 else "less"


def _cells(standing: Standing) -> dict[str, str]:
    score, won = standing.median, standing.loss_won_back
    return {
        "goodput": f"{score.goodput:.1%}",
        "seeds": f"{100 * min(standing.goodputs):.1f} to {100 * max(standing.goodputs):.1f}",
        "loss won back": "-" if won is None else f"{won:z.0%}",
        "occupancy": f"{score.occupancy:.1%}",
        **_wait_cells(score.wait),
        "wait guard": "broken" if standing.guard_breaches else "kept",
        "stops": f"{score.stops.per_job_day:.2f}",
    }


def _wait_cells(wait: Wait) -> dict[str, str]:
    return {"mean wait": _time(wait.mean_s), "p99 wait": _time(wait.p99_s)}


def _time(seconds: float) -> str:
    return f"{seconds / 60:.0f} min" if seconds < 2 * HOUR_S else f"{seconds / HOUR_S:.1f} h"
