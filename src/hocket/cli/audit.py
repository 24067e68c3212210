"""`hocket audit`: what operators have changed."""

import time
from typing import Annotated

from msgspec.structs import replace

from hocket.cli.options import SiteFolder
from hocket.cli.output import AsJson, note, print_json, print_table
from hocket.cli.signatures import Option
from hocket.client import Client
from hocket.model import routes
from hocket.model.audit import AuditQuery, Change
from hocket.model.dates import parse_period


def audit(
    since: Annotated[
        str | None, Option(metavar="DATE", help="From this on, such as 2026-03-01.")
    ] = None,
    until: Annotated[
        str | None, Option(metavar="DATE", help="Up to this. A day stands for its beginning.")
    ] = None,
    by: Annotated[str | None, Option(metavar="NAME", help="Only this operator's.")] = None,
    limit: Annotated[int, Option(min=1, help="Show only the latest so many.")] = 100,
    site: SiteFolder = None,
    as_json: AsJson = False,
) -> None:
    """Show who changed what, and when: operators' commands of the last year."""
    query, changes = AuditQuery(*parse_period(since, until), by), list[Change]()
    with Client.for_site(site) as client:
        while True:
            changes += (page := client.call(routes.AUDIT, query)).changes
            if page.before is None or len(changes) > limit:
                break
            query = replace(query, before=page.before)
    shown = changes[:limit][::-1]
    if as_json:
        print_json(shown)
    else:
        print_table(["date", "by", "change"], map(_row, shown))
    if len(changes) > limit:
        note("There are earlier changes: raise --limit, or give --until.")
    elif page.is_cut:
        note("Earlier changes were in records that the history has given up.")


def _row(change: Change) -> list[object]:
    date = time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(change.at_s))
    return [date, change.by or "-", "  ".join(filter(None, [change.request, change.answer]))]
