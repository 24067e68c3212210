"""`hocket flows`: who in a job sends to whom, and over which spine."""

from typing import Annotated

import typer

from hocket.cli.options import SiteFolder
from hocket.cli.output import AsJson, note, print_json, print_table
from hocket.client import Client


def flows(
    job: Annotated[str, typer.Argument(help="A running job that spans servers.")],
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Show a job's traffic between servers, as measured or as the job reports it."""
    with Client.for_site(site) as client:
        seen = client.flows(job)
        names = {task.server: task.server_name for task in client.status(job).tasks}
    if as_json:
        print_json(seen)
    elif not seen.outflows:
        note(f"No traffic between the servers of job {job} has been seen.")
    else:
        rows = (
            [names.get(one.source), names.get(peer), f"{share:.1%}", None if spine < 0 else spine]
            for one in seen.outflows
            for peer, share, spine in zip(one.destinations, one.shares, one.spines, strict=True)
        )
        print_table(["from", "to", "share", "spine"], rows)
        if seen.traffic:
            note(f"\nIts traffic: {seen.traffic}.")
