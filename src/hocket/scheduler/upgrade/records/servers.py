"""How `Server` has changed since format 8."""

from hocket.scheduler.upgrade.records import Snapshot


def migrate(whole: Snapshot) -> None:
    """Changes each of `whole.servers`."""
