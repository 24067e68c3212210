"""`hocket flows`: who in a job sends to whom, and over which spine or core."""

from typing import Annotated

from hocket.cli.options import SiteFolder
from hocket.cli.output import AsJson, note, print_json, print_table
from hocket.cli.signatures import Argument
from hocket.client import Client
from hocket.model.api import JobFlows


def flows(
    job: Annotated[str, Argument(help="A running job that spans servers.")],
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
            [names.get(one.source), names.get(to), f"{share:.1%}", *_path(seen, one.source, to, n)]
            for one in seen.outflows
            for to, share, n in zip(one.destinations, one.shares, one.spines, strict=True)
        )
        print_table(["from", "to", "share", "spine", *["core"] * bool(seen.pods)], rows)
        if seen.traffic:
            note(f"\nIts traffic: {seen.traffic}.")


def _path(seen: JobFlows, source: int, destination: int, path: int) -> list[int | None]:
    """The cells for the spine, and for the core if the job spans pods."""
    known = None if path < 0 else path
    if not seen.pods:
        return [known]
    return [known, None] if seen.pods[source] == seen.pods[destination] else [None, known]
