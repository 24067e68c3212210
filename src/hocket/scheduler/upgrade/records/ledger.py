"""How `Ledger` has changed since format 8."""

from hocket.scheduler.upgrade.records import Record, Snapshot


def migrate(whole: Snapshot) -> None:
    for reading in whole.ledger["history"]["readings"].values():
        migrate_reading(reading)


def migrate_reading(reading: Record) -> None:
    """Of usage, in the ledger or in the history."""
