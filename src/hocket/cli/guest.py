"""`hocket up` and `hocket down` for a guest of another scheduler."""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import click
from click.core import ParameterSource

from hocket.cli.output import note
from hocket.cli.signatures import Option
from hocket.model import words
from hocket.model.errors import HocketError

Landlord = Annotated[
    str | None,
    Option(help="A command that says whether an allocation has ended.", panel="Guest"),
]
AllocationName = Annotated[
    str | None,
    Option(help="Without Slurm: what the landlord calls this machine's lease.", panel="Guest"),
]

_ONLY_A_GUESTS, _EITHERS = {"landlord", "allocation"}, {"site", "prolog", "epilog"}


def is_meant() -> bool:
    """By the options that `hocket up` was given, or else by where it runs."""
    from hocket.guest.allocation import is_under_srun

    context = click.get_current_context()
    given = {
        each.name: each.opts[0]
        for each in context.command.params
        if context.get_parameter_source(each.name or "") is ParameterSource.COMMANDLINE
    }
    labs = [option for name, option in given.items() if name not in _ONLY_A_GUESTS | _EITHERS]
    if (is_asked := not _ONLY_A_GUESTS.isdisjoint(given)) and labs:
        raise HocketError(f"{labs[0]} is for a lab, and not for a guest")
    return is_asked or (is_under_srun(os.environ) and not labs)


def up(
    folder: Path, allocation: str | None, landlord: str | None, agent_options: Sequence[str]
) -> None:
    from hocket.guest.allocation import find_allocation
    from hocket.guest.joining import join
    from hocket.guest.landlord import ASK_SLURM
    from hocket.guest.records import Records, split_command

    own, records = find_allocation(allocation, os.environ), Records(folder)
    if landlord is not None:
        split_command(landlord)
    elif allocation is not None and records.landlord() == list(ASK_SLURM):
        raise HocketError("--allocation needs a --landlord, which can say when that has ended")
    records.open()
    join(records, own, landlord, agent_options, note)


def down(folder: Path) -> None:
    from hocket.guest.records import Records

    records = Records(folder)
    staying = [name for name in records.allocations() if not records.must_leave(name)]
    for name in staying:
        records.tell_to_leave(name)
    told = f"Told {words.listing(staying)} to leave" if staying else "No allocation is left"
    note(f"{told}. The queue stays in {records.site_folder}, until you delete that folder.")
