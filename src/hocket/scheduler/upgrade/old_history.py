"""Turns a finished job of format 6 or 7 into format 8. The history is never written anew."""

import re

from hocket.scheduler.upgrade.records import Record, drop, rename

_OUT_OF_MEMORY = re.compile(r"(it|\S+ as a whole) ran out of memory")
# An attempt that began under format 1 or 5 could take these into the history, where none is read.
_NOTES: tuple[str, ...]
_NOTES = "command_finished", "left_steps", "forgotten_task", "failed", "crashed_s", "first_failed"
_NOTES += "awaits_cause", "open_stop", "checkpoint_changed", "had_trainers", "counted_s"
_NOTES += ("early_outcome",)


def migrate(job: Record, version: int) -> None:
    if version == 6:
        _add_cause(job)
    if "released_to" in job:
        job["recovered"] = {"released_to": job.pop("released_to")}
    if "latest" in job:
        _migrate_attempt(job["latest"], job)


def _add_cause(job: Record) -> None:
    """Format 6, the first with a history, differs from 7 only in that it had this in words."""
    outcome = job.get("latest", {}).get("outcome", {})
    if _OUT_OF_MEMORY.match(outcome.get("reason") or job.get("reason", "")):
        outcome["out_of_memory"] = True


def _migrate_attempt(attempt: Record, job: Record) -> None:
    drop(attempt, *_NOTES)
    for page in attempt.get("rows", {}).get("pages", ()):
        for row in page:
            drop(row, "silence", "age_s")
            for end in filter(None, (row.get("exit"), row.get("success"))):
                drop(end, "unreached", "cut_from", "cut_off")
    attempt["limit_version"] = attempt.get("limit_version") or 1  # 0.2 had none
    _close(attempt)
    rename(attempt, succeeded_s="held_end_s")
    _hand_over(attempt, job)
    attempt["declines"] = [attempt.pop(it, 0) for it in ("declines", "resumed_s", "ask_again_s")]
    drop(attempt, "begun_by_s", "ended_by_s", "late_launch_s", "vouched_s", "early_outage_s")
    drop(attempt, "unseen_s", "unseen_run_s", "unseen_steps", "dead_s", "unbegun")
    drop(attempt, "freed_accelerator_s", "freed_cores", "freed_core_s")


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
