"""How `Attempt` has changed since format 8."""

from hocket.scheduler.upgrade.records import Record, rows


def migrate(attempt: Record, job: Record) -> None:
    for page in attempt.get("rows", {}).get("pages", ()):
        for row in page:
            rows.migrate(row)
