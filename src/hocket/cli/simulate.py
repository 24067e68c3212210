"""Commands that run the planner against a modelled cluster."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hocket.cli.output import AsJson, note, print_fields, print_json, print_table
from hocket.sim import DEFAULT_STRIDE, SimulatedPolicy

if TYPE_CHECKING:
    from hocket.sim.score import Score

WorkloadFolder = Annotated[
    Path, typer.Argument(metavar="WORKLOAD", help="A folder with cluster.toml and jobs.jsonl.")
]
Seed = Annotated[int, typer.Option(min=0, help="The same seed gives the same result.")]
Stride = Annotated[
    int, typer.Option(min=1, help="Real loops that each simulated loop stands for. 1 is exact.")
]


def simulate(
    folder: WorkloadFolder,
    out: Annotated[
        Path | None, typer.Option(help="A folder for events.jsonl and summary.json.")
    ] = None,
    policy: Annotated[SimulatedPolicy, typer.Option(help="Who decides.")] = "hocket",
    seed: Seed = 0,
    stride: Stride = DEFAULT_STRIDE,
    as_json: AsJson = False,
) -> None:
    """Simulate a workload under one policy, burst by burst."""
    from hocket.sim import simulation
    from hocket.sim.workload import load_workload

    loaded = load_workload(folder)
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


@contextmanager
def _progress(title: str) -> Iterator[Callable[[float], None]]:
    from rich.console import Console
    from rich.progress import Progress

    console = Console(stderr=True)
    with Progress(console=console, transient=True, disable=not console.is_terminal) as progress:
        task = progress.add_task(title, total=1)
        yield lambda share: progress.update(task, completed=share)


def _print_score(score: "Score", **more: str) -> None:
    from hocket.sim.score import GUARDED

    lost = score.losses.by_cause().items()
    print_fields(
        {
            "goodput": f"{score.goodput:.2%}",
            "occupancy": f"{score.occupancy:.2%}",
            "efficiency": f"{score.efficiency:.2%}",
            "slowdown": f"mean {score.slowdown_mean:.3f}, p99 {score.slowdown_p99:.3f}",
            "lost to": ", ".join(f"{cause} {share:z.2%}" for cause, share in lost),
            **more,
        }
    )
    waits = {"all jobs": score.wait} | {
        f"{kind}: {group}": wait
        for kind in GUARDED
        for group, wait in score.waits.get(kind, {}).items()
    }
    typer.echo()
    print_table(
        ["wait", "jobs", "mean", "p99"],
        [
            [group, wait.jobs, f"{wait.mean_s / 60:.1f} min", f"{wait.p99_s / 60:.1f} min"]
            for group, wait in waits.items()
        ],
    )
