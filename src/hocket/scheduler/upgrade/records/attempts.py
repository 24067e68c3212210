"""How `Attempt` has changed since format 7."""

from hocket.scheduler.upgrade.records import Record, drop, rename, rows


def migrate(attempt: Record, job: Record) -> None:
    for page in attempt.get("rows", {}).get("pages", ()):
        for row in page:
            rows.migrate(row)
    attempt["limit_version"] = attempt.get("limit_version") or 1  # 0.2 had none
    _close(attempt)
    rename(attempt, succeeded_s="held_end_s")
    _hand_over(attempt, job)
    attempt["declines"] = [attempt.pop(it, 0) for it in ("declines", "resumed_s", "ask_again_s")]
    drop(attempt, "begun_by_s", "ended_by_s", "late_launch_s", "vouched_s", "early_outage_s")
    drop(attempt, "unseen_s", "unseen_run_s", "unseen_steps", "dead_s", "unbegun")
    drop(attempt, "freed_accelerator_s", "freed_cores", "freed_core_s")  # see `times`


def _close(attempt: Record) -> None:
    if progress := attempt.pop("ran", b""):
        halted_s = attempt.get("stopped_uptime_s", 0.0) - attempt.get("dead_s", 0.0)
        lasted_s = max(0.0, halted_s - attempt.get("placed_uptime_s", 0.0))
        attempt["closed"] = [progress, attempt.get("placed_s", 0.0), lasted_s]


def _hand_over(attempt: Record, job: Record) -> None:
    """What outlives an attempt is now its job's."""

    def taken(*names: str) -> Record:
        return {name: attempt.pop(name) for name in names if name in attempt}

    job["totals"] = taken("charged_s", "consumed", "outages", "withdrawn")
    job["habits"] = taken("save_stall_s", "expected_startup_s", "ungated")
    drop(attempt, "false_starts")
    job |= taken("server_size")
    rename(job["totals"], charged_s="accelerator_s")
    rename(job["habits"], expected_startup_s="startup_s")
