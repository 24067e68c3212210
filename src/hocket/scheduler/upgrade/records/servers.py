"""How `Server` has changed since format 7."""

from hocket.scheduler.upgrade.records import Snapshot, drop


def migrate(whole: Snapshot) -> None:
    """Changes each of `whole.servers`."""
    for server in whole.servers:
        drop(server, "heard_again_s")
