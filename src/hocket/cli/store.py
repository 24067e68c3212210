"""`hocket store`: looking after the store, from a replica's machine."""

import asyncio
import sys
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import click

from hocket.cli.options import SiteFolder
from hocket.cli.output import AsJson, after_a_change, print_json, print_table
from hocket.cli.signatures import Group, Option
from hocket.model.errors import HocketError
from hocket.site.config import GUEST_FOLDER, find_site, site_folder

if TYPE_CHECKING:
    from hocket.store.operator import Operator

T = TypeVar("T")

Yes = Annotated[bool, Option("--yes", "-y", help="Do not ask first.")]
HELD = "Jobs that may already have run are held: see `hocket jobs --state held`."
VOUCHING = (
    "You vouch that no running replica's disk has been put back from a snapshot or a copy, or has "
    "lost synced writes. If one has, acknowledged jobs may be lost or run twice."
)

store = Group(help="Create, back up, restore and recover the store, on a replica's machine.")


@store.subcommand()
def status(site: SiteFolder = None, as_json: AsJson = False) -> None:
    """Show what each member is doing, or waiting for."""
    members = _run(site, lambda operator: operator.members())
    if as_json:
        print_json(members)
        return
    rows = (
        (m.replica, m.state, m.generation, m.index, m.size_bytes and m.size_bytes // 2**20, m.note)
        for m in members
    )
    print_table(["replica", "state", "generation", "index", "MiB", "note"], rows)


@store.subcommand()
def create(site: SiteFolder = None) -> None:
    """Make a new site's empty store, once every replica is running."""
    _run(site, lambda operator: operator.create())
    with after_a_change():
        click.echo("The store is running.")


@store.subcommand()
def backup(file: Path, site: SiteFolder = None) -> None:
    """Save every job and setting, and the history, to a file, while the cluster runs."""
    from hocket.scheduler.backup import back_up

    if not file.parent.is_dir():
        raise HocketError(f"there is no folder {file.parent}; make it first")
    if file.is_dir():
        raise HocketError(f"{file} is a folder; name a file")
    lacks = _run(site, lambda operator: back_up(operator, file))
    with after_a_change():
        click.echo(
            f"Saved and checked {file}. It holds users' commands. Their environments are sealed "
            f"with {find_site(site).token_key_file}, which is in no backup. Keep a copy of that "
            "file in another safe place, since restored jobs are held without it."
        )
        for what in lacks:
            click.echo(f"It lacks {what}.", err=True)


@store.subcommand()
def restore(
    file: Path,
    replica: Annotated[
        int | None, Option(help="This machine's. By default the one with credentials here.")
    ] = None,
    yes: Yes = False,
    site: SiteFolder = None,
) -> None:
    """Go back to a backup. All that has happened since is forgotten."""
    from hocket.scheduler import backup

    _refuse_for_a_guest(site, "restored")
    absent = _run(site, lambda operator: operator.absent(), replica)
    _confirm("Jobs submitted since the backup will be forgotten.", absent, yes)
    _run(site, lambda operator: backup.restore(operator, file, absent), replica)
    with after_a_change():
        click.echo(f"The store is restored. {HELD}")


@store.subcommand()
def restore_history(file: Path, site: SiteFolder = None) -> None:
    """Give the replicas what they lack of a backup's history. Nothing is forgotten."""
    from hocket.scheduler import backup

    _run(site, lambda operator: backup.restore_history(operator, file))
    with after_a_change():
        click.echo("The history is whole.")


@store.subcommand()
def vouch(yes: Yes = False, site: SiteFolder = None) -> None:
    """Declare that the running replicas' disks are intact, and go on without the missing ones."""
    _run(site, lambda operator: operator.check_vouching())
    _confirm(VOUCHING, frozenset(), yes)
    _run(site, lambda operator: operator.vouch())
    with after_a_change():
        click.echo(
            "The store is running, and no job is held. Missing replicas rejoin when they start."
        )


@store.subcommand()
def recover(yes: Yes = False, site: SiteFolder = None) -> None:
    """Go on from the best disk that is left, when you cannot vouch for the disks."""
    _refuse_for_a_guest(site, "recovered")
    absent = _run(site, lambda operator: operator.absent())
    _confirm("The last few acknowledged jobs may be lost.", absent, yes)
    _run(site, lambda operator: operator.recover(absent))
    with after_a_change():
        click.echo(f"The store is running. {HELD}")


@store.subcommand()
def stop(
    data: Annotated[Path, Option(help="The replica's data folder.")],
) -> None:
    """End a member that a stopped replica has left running."""
    from hocket.store.opening import stop_member
    from hocket.store.timeouts import ETCD_GRACE_S

    if not asyncio.run(stop_member(data, ETCD_GRACE_S)):
        raise HocketError(f"nothing was stopped, since no member of this account runs in {data}")


def _refuse_for_a_guest(site: Path | None, done: str) -> None:
    if (site_folder(site) / GUEST_FOLDER).is_dir():
        why = "it would forget servers that have joined, and their jobs"
        raise HocketError(f"a guest's site cannot be {done}, since {why}; begin a new one")


def _confirm(warning: str, absent: frozenset[int], yes: bool) -> None:
    if absent:
        warning += f" Replica {' and '.join(map(str, sorted(absent)))} must be switched off."
    if not yes and not sys.stdin.isatty():
        raise HocketError(f"nothing was done. {warning} Add --yes to go on.")
    if not yes:
        click.confirm(f"{warning} Go on?", abort=True)


def _run(
    site: Path | None, action: Callable[["Operator"], Awaitable[T]], replica: int | None = None
) -> T:
    from hocket.store.operator import operate

    async def act() -> T:
        async with operate(find_site(site), replica) as operator:
            return await action(operator)

    return asyncio.run(act())
