"""`hocket up` and `hocket down` for a guest of another scheduler."""

import os
from pathlib import Path

from hocket.cli.output import note
from hocket.model import words
from hocket.model.errors import HocketError


def up(folder: Path, allocation: str | None, landlord: str | None) -> None:
    from hocket.guest.allocation import find_allocation
    from hocket.guest.keeper import keep
    from hocket.guest.landlord import ASK_SLURM
    from hocket.guest.records import Records, split_command

    own, records = find_allocation(allocation, os.environ), Records(folder)
    if allocation is None and os.environ["SLURM_LOCALID"] != "0":
        return  # the node's first task does it all
    if landlord is not None:
        split_command(landlord)
    elif allocation is not None and records.landlord() == list(ASK_SLURM):
        raise HocketError("--allocation needs a --landlord, which can say when that has ended")
    records.open()
    if landlord is not None and own.is_first:
        records.set_landlord(landlord)
    keep(records, own, note)


def down(folder: Path) -> None:
    from hocket.guest.records import Records

    records = Records(folder)
    staying = [name for name in records.allocations() if not records.must_leave(name)]
    for name in staying:
        records.tell_to_leave(name)
    told = f"Told {words.listing(staying)} to leave" if staying else "No allocation is left"
    note(f"{told}. The queue stays in {records.site_folder}, until you delete that folder.")
