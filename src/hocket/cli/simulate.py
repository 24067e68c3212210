"""Commands that run the planner against a modelled cluster."""

import textwrap
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar, cast, get_args

import click
from msgspec import Struct, structs

from hocket.cli.output import AsJson, note, print_fields, print_json, print_table
from hocket.cli.signatures import Argument, Option
from hocket.model.cluster import Routing
from hocket.sim import DEFAULT_STRIDE, SimulatedPolicy
from hocket.sim.presets import PRESETS

if TYPE_CHECKING:
    from hocket.sim.comparison import Comparison
    from hocket.sim.score import Score
    from hocket.sim.workload import Workload

Settings = TypeVar("Settings", bound=Struct)

COMPARED: list[SimulatedPolicy] = ["hocket", "hocket-no-stops", "hocket-untimed"]

WorkloadFolder = Annotated[
    Path, Argument(metavar="WORKLOAD", help="A folder with cluster.toml and jobs.jsonl.")
]
Seed = Annotated[int, Option(min=0, help="The same seed gives the same result.")]
Stride = Annotated[
    int, Option(min=1, help="Real loops that each simulated loop stands for. 1 is exact.")
]
Stops = Annotated[bool, Option(help="Whether jobs that can checkpoint may be stopped.")]
CheckpointS = Annotated[
    float | None, Option(min=0, help="Seconds to save, and to load, in place of each job's.")
]
DrawFaults = Annotated[
    bool,
    Option("--draw-faults", help="Draw hardware faults from --seed, in place of faults.jsonl."),
]


def simulate(
    folder: WorkloadFolder,
    out: Annotated[Path | None, Option(help="A folder for events.jsonl and summary.json.")] = None,
    name: Annotated[
        str, Option("--policy", help="Who decides: hocket, best-fit, tidy+flows+ranges, ...")
    ] = "hocket",
    seed: Seed = 0,
    stride: Stride = DEFAULT_STRIDE,
    stops: Stops = True,
    checkpoint_s: CheckpointS = None,
    draw_faults: DrawFaults = False,
    as_json: AsJson = False,
) -> None:
    """Simulate a workload under one policy, burst by burst."""
    from hocket.sim import simulation

    policy = _policy(name)
    loaded = _load(folder, stops, checkpoint_s, seed if draw_faults else None)
    if out:
        out.mkdir(parents=True, exist_ok=True)
    with _progress(policy) as show:
        result = simulation.simulate(loaded, policy, seed=seed, stride=stride, on_progress=show)
    summary = result.summary
    if out:
        result.save(out)
        note(f"Wrote events.jsonl and summary.json to {out}.")
    if as_json:
        print_json(summary)
        return
    decision, replanned = summary.decision_ms, summary.replanned
    _print_score(
        summary,
        decision=f"{decision.p50:.2f} ms a job, p99 {decision.p99:.2f}, most {decision.max:.2f}",
        replanned=f"p99 {replanned.p99:.0f} other jobs, most {replanned.max:.0f}",
        took=f"{summary.wall_s:.1f} s, {summary.planner_s:.1f} of them in the planner",
    )


def compare(
    folder: WorkloadFolder,
    out: Annotated[Path, Option(help="The HTML report.")] = Path("comparison.html"),
    policies: Annotated[
        list[str] | None,
        Option("--policy", help="Repeat it for each.", show_default=", ".join(COMPARED)),
    ] = None,
    seeds: Annotated[int, Option(min=1, max=100, help="Runs of each policy.")] = 5,
    seed: Annotated[int, Option(min=0, help="The first run's.")] = 0,
    stride: Stride = DEFAULT_STRIDE,
    stops: Stops = True,
    checkpoint_s: CheckpointS = None,
    draw_faults: DrawFaults = False,
    as_json: AsJson = False,
) -> None:
    """Say what Hocket would gain over a tuned Slurm on a workload, and write a report."""
    from hocket.sim import comparison
    from hocket.sim.importing.logged_wait import load_logged_wait
    from hocket.sim.report import report_html
    from hocket.sim.workload import ASSUMPTIONS_FILE

    named = sorted(map(_policy, policies or ()), key=_place_of)
    loaded = _load(folder, stops, checkpoint_s, seed if draw_faults else None)
    usual = [policy for policy in COMPARED if loaded.has_stops or policy != "hocket-no-stops"]
    chosen = list(dict.fromkeys(named)) or usual
    notes = folder / ASSUMPTIONS_FILE
    assumptions = notes.read_text(encoding="utf-8") if notes.exists() else ""
    logged_wait = load_logged_wait(folder)
    out.parent.mkdir(parents=True, exist_ok=True)
    with _progress("policies") as show:
        compared = comparison.compare(
            loaded,
            chosen,
            seeds=range(seed, seed + seeds),
            stride=stride,
            logged_wait=logged_wait,
            on_progress=show,
        )
    out.write_text(report_html(folder.resolve().name, compared, assumptions), encoding="utf-8")
    if as_json:
        figures = {"limit": compared.limit, "tuned_slurm": compared.slurm}
        print_json(figures | {"policies": compared.standings, "logged_wait": logged_wait})
    else:
        _print_comparison(
            compared, f"This rests on the assumptions in {notes}." * bool(assumptions)
        )
    note(f"Wrote the report to {out}.")


def score(
    folder: WorkloadFolder,
    log: Annotated[Path, Argument(metavar="EVENTS", help="A run's events.jsonl.")],
    from_s: Annotated[float | None, Option(min=0, help="Measure from then.")] = None,
    to_s: Annotated[float | None, Option(min=0, help="Measure until then.")] = None,
    seed: Seed = 0,
    checkpoint_s: CheckpointS = None,
    draw_faults: DrawFaults = False,
    as_json: AsJson = False,
) -> None:
    """Score a decision log again, loop by loop, with no planner and no short cut."""
    from hocket.sim.replay import read_events, replay

    loaded = _load(folder, True, checkpoint_s, seed if draw_faults else None)
    loaded = _with(loaded, from_s=from_s, to_s=to_s)
    if loaded.to_s <= loaded.from_s:
        raise click.BadParameter("the window must end after it begins")
    with _progress("replay") as show:
        result = replay(loaded, read_events(log), seed=seed, on_progress=show)
    if as_json:
        print_json(structs.asdict(result.score) | {"finish_error": result.finish_error})
        return
    error = result.finish_error
    off = f"off by {error.p50:.2%} at the median, p99 {error.p99:.2%}, most {error.max:.2%}"
    _print_score(result.score, finishes=off)


def workload(
    preset: Annotated[str, Argument(help=f"`random`, `teams`, or one of {', '.join(PRESETS)}.")],
    out: Annotated[Path, Option(help="A folder for cluster.toml and jobs.jsonl.")],
    seed: Seed = 0,
    racks: Annotated[int | None, Option(min=1, max=10_000)] = None,
    servers_per_rack: Annotated[int | None, Option(min=1, max=1000)] = None,
    spines: Annotated[int | None, Option(min=1, max=256)] = None,
    oversubscription: Annotated[float | None, Option(min=0.01)] = None,
    routing: Routing | None = None,
    flows_per_pair: Annotated[int | None, Option(min=1, max=64)] = None,
    load: Annotated[
        float | None, Option(min=0.01, max=100, help="Work offered, over capacity.")
    ] = None,
    hours: Annotated[
        float | None, Option(min=0.01, max=10_000, help="The measured window's length.")
    ] = None,
) -> None:
    """Make a workload from a preset. The options override it."""
    from hocket.sim.generator import generate
    from hocket.sim.sites import random_preset
    from hocket.sim.team_sites import team_preset, with_teams
    from hocket.sim.workload import save_workload

    if preset not in (*PRESETS, "random", "teams"):
        raise click.BadParameter(f"{preset} is not a preset; there are {', '.join(PRESETS)}")
    chosen = _with(
        PRESETS.get(preset) or (team_preset if preset == "teams" else random_preset)(seed),
        racks=racks,
        servers_per_rack=servers_per_rack,
        spines=spines,
        oversubscription=oversubscription,
        routing=routing,
        flows_per_pair=flows_per_pair,
        load=load,
        measured_h=hours,
    )
    made = (with_teams if preset == "teams" else generate)(chosen, seed)
    save_workload(made, out)
    note(f"Wrote {len(made.jobs):,} jobs for {made.cluster.servers:,} servers to {out}.")


def faults(
    folder: WorkloadFolder,
    seed: Seed = 0,
    rate: Annotated[
        float, Option(min=0.01, max=1000, help="Times the usual 4 in 1,000 server-days.")
    ] = 1.0,
) -> None:
    """Draw hardware faults for a workload, and write them to its faults.jsonl."""
    from hocket.sim.fault_generator import draw_faults
    from hocket.sim.faults import FAULTS_FILE
    from hocket.sim.json_lines import plain_or_gzipped, write_lines
    from hocket.sim.workload import load_workload

    if (path := plain_or_gzipped(folder / FAULTS_FILE)).exists():
        raise click.BadParameter(f"{path} exists; remove it to draw new faults")
    loaded = load_workload(folder, gets_faults=True)
    write_lines(path, drawn := draw_faults(loaded.cluster, loaded.to_s, seed, rate))
    note(f"Wrote {len(drawn):,} faults to {path}.")


def _policy(name: str) -> SimulatedPolicy:
    from hocket.sim.policies import without_levers

    if without_levers(name) not in (known := get_args(SimulatedPolicy)):
        raise click.BadParameter(f"{name} is not a policy; there are {', '.join(known)}")
    return cast(SimulatedPolicy, name)


def _place_of(policy: SimulatedPolicy) -> int:
    from hocket.sim.policies import without_levers

    return get_args(SimulatedPolicy).index(without_levers(policy))


def _load(
    folder: Path, stops: bool, checkpoint_s: float | None, fault_seed: int | None
) -> "Workload":
    from hocket.sim.fault_generator import draw_faults
    from hocket.sim.workload import load_workload

    loaded = load_workload(folder, gets_faults=fault_seed is not None)
    if fault_seed is not None:
        loaded = _with(loaded, faults=draw_faults(loaded.cluster, loaded.to_s, fault_seed))
    if not stops:
        return loaded.without_stops()
    return loaded if checkpoint_s is None else loaded.with_checkpoint_s(checkpoint_s)


def _with(settings: Settings, **overrides: object) -> Settings:
    given = {name: value for name, value in overrides.items() if value is not None}
    return structs.replace(settings, **given)


@contextmanager
def _progress(title: str) -> Iterator[Callable[[float], None]]:
    from rich.console import Console
    from rich.progress import Progress

    console = Console(stderr=True)
    with Progress(console=console, transient=True, disable=not console.is_terminal) as progress:
        task = progress.add_task(title, total=1)
        yield lambda share: progress.update(task, completed=share)


def _print_comparison(compared: "Comparison", caveat: str) -> None:
    from hocket.sim.conclusion import COLUMNS, conclusion, fault_rows, rows, terms

    if opening := f"{conclusion(compared)} {caveat}".strip():
        click.echo(textwrap.fill(opening, 100, break_on_hyphens=False) + "\n")
    print_table(["policy", *COLUMNS], rows(compared))
    click.echo()
    print_fields(terms(compared))
    if costs := fault_rows(compared):
        click.echo()
        print_table(["faults", *compared.standings], costs)


def _print_score(score: "Score", **more: str) -> None:
    from hocket.sim.score import GUARDED, OWNERS_GUARDED

    lost, stops = score.losses.by_cause().items(), score.stops
    print_fields(
        {
            "goodput": f"{score.goodput:.2%}",
            "occupancy": f"{score.occupancy:.2%}",
            "efficiency": f"{score.efficiency:.2%}",
            "slowdown": f"mean {score.slowdown_mean:.3f}, p99 {score.slowdown_p99:.3f}",
            "lost to": ", ".join(f"{cause} {share:z.2%}" for cause, share in lost),
            "stops": f"{stops.count:,}, or {stops.per_job_day:.2f} a job-day, which cost"
            f" {stops.accelerator_h:,.0f} accelerator-hours",
            **more,
        }
    )
    if loans := score.loans:
        print_fields({"borrowed": f"{loans.borrowed:.2%}, with {loans.evictions:,} evictions"})
    if score.faults:
        click.echo()
        print_fields(score.faults.in_words())
    waits = {"all jobs": score.wait} | {
        f"{kind}: {group}": wait
        for kind in (*GUARDED, *OWNERS_GUARDED)
        for group, wait in score.waits.get(kind, {}).items()
    }
    click.echo()
    print_table(
        ["wait", "jobs", "mean", "p99"],
        [
            [group, wait.jobs, f"{wait.mean_s / 60:.1f} min", f"{wait.p99_s / 60:.1f} min"]
            for group, wait in waits.items()
        ],
    )
