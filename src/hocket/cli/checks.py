"""Health checks that ship with Hocket, for an agent's `--health-check`."""

from typing import Annotated

import typer

from hocket.agent.checks import nvidia
from hocket.agent.checks.health_check import ACCELERATORS_VARIABLE


def check_nvidia(
    accelerators: Annotated[
        int | None,
        typer.Option(
            envvar=ACCELERATORS_VARIABLE,
            help="How many there should be. An agent sets this from the cluster file.",
        ),
    ] = None,
) -> None:
    """Check this server's NVIDIA GPUs: their number, memory errors, pending resets and heat."""
    problems = nvidia.check(accelerators)
    typer.echo("; ".join(problems) or "No GPU reports a fault.")
    raise typer.Exit(bool(problems))
