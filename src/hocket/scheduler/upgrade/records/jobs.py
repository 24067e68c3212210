"""How `Job` has changed since format 7."""

from hocket.scheduler.upgrade.records import Record, attempts, specs


def migrate(job: Record) -> None:
    specs.migrate(job)
    if "released_to" in job:
        job["recovered"] = {"released_to": job.pop("released_to")}
    if "latest" in job:
        attempts.migrate(job["latest"], job)
