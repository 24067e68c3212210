"""`hocket check-nvidia`: an agent's check of its GPUs, to run by hand."""

import asyncio
from typing import Annotated

import click

from hocket.agent.checks import nvidia
from hocket.agent.checks.health_check import ACCELERATORS_VARIABLE, HealthCheck
from hocket.cli.signatures import Option
from hocket.model.errors import HocketError


def check_nvidia(
    accelerators: Annotated[
        int | None,
        Option(
            envvar=ACCELERATORS_VARIABLE,
            help="How many there should be. An agent sets this from the cluster file.",
        ),
    ] = None,
) -> None:
    """Check this server's NVIDIA GPUs: their number, memory, fabric, modes and clocks."""
    try:
        gpus = asyncio.run(nvidia.survey(HealthCheck.timeout_s))
        problems = list(filter(None, gpus.values()))
        if accelerators not in (None, len(gpus)):
            problems.insert(0, nvidia.wrong_count(len(gpus), accelerators or 0))
    except HocketError as error:
        problems = [str(error)]
    click.echo("; ".join(problems) or "No GPU reports a fault.")
    raise click.exceptions.Exit(bool(problems))
