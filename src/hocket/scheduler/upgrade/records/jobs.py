"""How `Job` has changed since format 8."""

from hocket.scheduler.upgrade.records import Record, attempts, specs


def migrate(job: Record) -> None:
    specs.migrate(job)
    if "latest" in job:
        attempts.migrate(job["latest"], job)
