"""How `Row` has changed since format 8."""

from hocket.scheduler.upgrade.records import Record, exits


def migrate(row: Record) -> None:
    for name in "exit", "success":
        if row.get(name):
            exits.migrate(row[name])
