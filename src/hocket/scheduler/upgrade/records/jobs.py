"""How `Job` has changed since format 8."""

from hocket.model.api import Run
from hocket.scheduler.core.state import runs
from hocket.scheduler.upgrade.records import Record, attempts, drop, rename, specs


def migrate(job: Record) -> None:
    specs.migrate(job)
    _name_its_waiting_end(job)
    _pack_its_runs(job.get("totals", {}))
    drop(job.get("backoff", {}), "failed_prologs", "refused_attempt")  # now counted by user
    if "latest" in job:
        attempts.migrate(job["latest"], job)


def _pack_its_runs(totals: Record) -> None:
    if evicted := totals.pop("evicted_runs", None):
        totals["runs"] = runs.packed([Run(0, **each, end="evicted") for each in evicted])


def _name_its_waiting_end(job: Record) -> None:
    """Of a restored job. `Sighting.has_rebooted` has only a new name, which is not stored."""
    recovered, latest = job.get("recovered", {}), job.get("latest", {})
    rename(recovered, has_rebooted="may_be_fenced")
    has_failed, is_waiting = recovered.pop("fails_if_last", False), latest.get("held_end_s")
    has_succeeded = not latest.get("outcome", {}).get("cause")
    if is_waiting and job.get("state") == "held" and (has_failed or has_succeeded):
        job["recovered"] = recovered | {"ends_as": "fail" if has_failed else "succeed"}
