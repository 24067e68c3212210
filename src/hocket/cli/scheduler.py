"""`hocket scheduler`."""

import resource
from functools import partial
from pathlib import Path
from typing import Annotated

from hocket.cli.options import SiteFolder
from hocket.cli.signatures import Option
from hocket.model.errors import HocketError
from hocket.model.planning import Policy
from hocket.site.config import GUEST_FOLDER, find_site
from hocket.site.identity import Identity
from hocket.site.node_logs import start_logging


def scheduler(
    site: SiteFolder = None,
    replica: Annotated[
        int | None,
        Option(min=0, help="Its place in site.toml. By default the one with credentials here."),
    ] = None,
    data: Annotated[Path, Option(help="The folder for its member of the store.")] = Path(
        "/var/lib/hocket/scheduler"
    ),
    policy: Annotated[Policy, Option(help="How it plans when it leads.")] = "hocket",
    # With this a replica's restart spares its member a new join, which copies the whole store. The
    # time saved was not measured. It is off so that stopping a replica by hand leaves no process
    # behind. Turn it on under a service manager, as deploy/hocket-scheduler.service does. See
    # journal/never-restart-from-a-disk.md.
    keep_store: Annotated[
        bool,
        Option("--keep-store", help="Leave its member of the store running when it stops."),
    ] = False,
    store_quota_gib: Annotated[
        int,
        Option(min=2, max=8, help="How large its member of the store may grow, once restarted."),
    ] = 2,
) -> None:
    """Run a replica of the scheduler, and beside it a member of the store."""
    import uvloop

    from hocket.scheduler.memory import tune_memory
    from hocket.scheduler.service import ReplicaSettings, serve_until_signalled
    from hocket.web import mount

    found = find_site(site)
    replica = found.only("replica") if replica is None else replica
    if replica >= len(found.replicas):
        raise HocketError(f"{found.site_file} lists replicas 0 to {len(found.replicas) - 1}")
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    tune_memory()
    start_logging(Identity.replica(replica))
    read_left_log = None
    if (found.folder / GUEST_FOLDER).is_dir():
        from hocket.guest.logs import read_log

        read_left_log = partial(read_log, found.folder)
    settings = ReplicaSettings(
        found, replica, data, policy, keep_store, mount, store_quota_gib << 30, read_left_log
    )
    uvloop.run(serve_until_signalled(settings))
