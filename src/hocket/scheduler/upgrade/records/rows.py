"""How `Row` has changed since format 7."""

from hocket.scheduler.upgrade.records import Record, drop, exits


def migrate(row: Record) -> None:
    drop(row, "silence", "age_s")
    for name in "exit", "success":
        if row.get(name):
            exits.migrate(row[name])
