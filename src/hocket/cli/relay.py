"""`hocket relay`."""

import resource
from typing import Annotated

from hocket.cli.options import SiteFolder
from hocket.cli.signatures import Option
from hocket.model.errors import HocketError
from hocket.site.config import find_site
from hocket.site.identity import Identity
from hocket.site.node_logs import start_logging


def relay(
    site: SiteFolder = None,
    relay: Annotated[
        int | None,
        Option(min=0, help="Its place in site.toml. By default the one with credentials here."),
    ] = None,
) -> None:
    """Run a relay, which holds agents' connections on a very large site."""
    import uvloop

    from hocket.relay.service import serve_until_signalled
    from hocket.scheduler.memory import tune_memory

    found = find_site(site)
    if not found.relays:
        raise HocketError(f"{found.site_file} lists no relays; see docs/deploying.md")
    relay = found.only("relay") if relay is None else relay
    if relay >= len(found.relays):
        raise HocketError(f"{found.site_file} lists relays 0 to {len(found.relays) - 1}")
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    tune_memory()
    start_logging(Identity.relay(relay))
    uvloop.run(serve_until_signalled(found, relay))
