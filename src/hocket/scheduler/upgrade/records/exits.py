"""How `Exit` has changed since format 8. Agents and their shims store exits too."""

from hocket.scheduler.upgrade.records import Record


def migrate(end: Record) -> None:
    """Of a task that was gone, or had succeeded, while its attempt went on."""
