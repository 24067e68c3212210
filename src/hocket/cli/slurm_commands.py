"""`hocket slurm-commands`, which puts `sbatch` and its kin on the PATH."""

from pathlib import Path
from typing import Annotated

import click

from hocket.cli.signatures import Argument
from hocket.model import words
from hocket.model.errors import HocketError
from hocket.site.slurm_commands import command_links


def slurm_commands(
    folder: Annotated[
        Path | None, Argument(help="A folder on your PATH. By default, that of `hocket`.")
    ] = None,
) -> None:
    """Add sbatch, srun, sacct, scancel and scontrol, as submitit and Hydra need."""
    links = {
        (folder or Path(target).parent) / name: target for name, target in command_links().items()
    }
    for link in links:
        is_ours = link.is_symlink() and link.readlink().name == "hocket"
        if (link.exists() or link.is_symlink()) and not is_ours:
            raise HocketError(f"{link} is another program; name another folder")
    for link, target in links.items():
        link.parent.mkdir(parents=True, exist_ok=True)
        link.unlink(missing_ok=True)
        link.symlink_to(target)
    click.echo(
        f"{words.listing([each.name for each in links], most=len(links))} are in {link.parent}."
    )
