"""`hocket shares`: what each tenant and user is due under fair share, and has had."""

from hocket.cli.options import SiteFolder
from hocket.cli.output import AsJson, note, print_json, print_table
from hocket.client import Client
from hocket.model import words
from hocket.model.sharing import ShareRow
from hocket.model.usage import is_of_cores, loans_of


def shares(site: SiteFolder = None, as_json: AsJson = False) -> None:
    """Show each tenant's and user's share and decayed usage, like `sshare`.

    Under fair share, whoever has the lowest `usage/share` goes first.
    """
    with Client.for_site(site) as client:
        found = client.shares()
    if as_json:
        print_json(found)
        return
    header = ["pool", "tenant", "user", "shares", "share", "accelerator-hours", "usage"]
    print_table([*header, "usage/share", "in-use"], map(_row, found.rows))
    if any(is_of_cores(row.pool) for row in found.rows):
        note("Rows of POOL/cores are for jobs without accelerators, in cores and core-hours.")
    if any(row.pool.endswith(loans_of("")) for row in found.rows):
        note("Rows of POOL/loans are for jobs that borrow, which put no other job behind.")
    state = "on" if found.on else "off, so none of this orders the queue"
    note(f"Fair share is {state}. Usage halves every {words.duration(found.half_life_s)}.")


def _row(row: ShareRow) -> list[object]:
    return [
        row.pool,
        row.tenant,
        row.user,
        row.shares,
        words.percent(row.share),
        f"{row.accelerator_hours:,.2f}",
        words.percent(row.usage),
        f"{row.usage / row.share:.2f}",
        row.held_accelerators,
    ]
