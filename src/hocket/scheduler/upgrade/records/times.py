"""Gives the tasks of format 7 their `Times`, with the usage that their attempts had so far.

Format 7 timed a whole attempt by the uptime, with corrections. A task that still runs is measured
anew when its agent reports. One that is gone keeps what it had been charged.
"""

from collections.abc import Iterator

from msgspec import msgpack

from hocket.model.pool import DEFAULT_POOL
from hocket.model.usage import cores_of
from hocket.scheduler.upgrade.records import Record, Snapshot, drop


def migrate(whole: Snapshot) -> None:
    for job in whole.jobs.values():
        if any(_rows(job.get("latest", {}))):
            _time_its_tasks(whole.ledger, job, job["latest"])
    drop(whole.ledger, "outages_s", "late_ends_s")


def _time_its_tasks(ledger: Record, job: Record, attempt: Record) -> None:
    now_s, rows = ledger["uptime_s"], list(_rows(attempt))
    counted_s = now_s - attempt.get("placed_uptime_s", 0.0) + attempt.get("unseen_s", 0.0)
    billed_s = counted_s - ledger["outages_s"] + attempt.get("vouched_s", 0.0)
    gone = [row for row in rows if row.get("exit")]
    slots = len(attempt["placement"]["slots"])
    if attempt.get("freed_cores"):
        gone_ran_s = attempt.get("freed_core_s", 0.0) / attempt["freed_cores"]
    elif attempt.get("partly_released"):
        gone_ran_s = attempt.get("freed_accelerator_s", 0.0) / (slots * len(gone))
    else:
        gone_ran_s = billed_s
    _stop_counting(ledger, job, slots, len(gone))
    placed_s = attempt.get("placed_s", 0.0)
    for row in rows:
        row["times"] = [placed_s, now_s - billed_s]
    for row in gone:
        gone_s = row.get("gone_s", 0.0)
        since_s, until_s = row.get("silence") or (gone_s, None)
        has_died = row["exit"]["cause"] == "lost" and (until_s is None or until_s >= gone_s)
        ended_s = attempt.get("ended_by_s") or ledger["origin_s"] + gone_s
        began_uptime_s = (since_s if has_died else gone_s) - gone_ran_s
        row["times"] = [placed_s, began_uptime_s, gone_ran_s, ended_s]


def _stop_counting(ledger: Record, job: Record, slots: int, gone: int) -> None:
    """Fair share went on counting a task that was gone, until its slots or cores were freed."""
    attempt = job["latest"]
    if not gone or (slots and attempt.get("partly_released")):
        return
    spec = msgpack.decode(job["spec"]) if isinstance(job["spec"], bytes) else job["spec"]
    excess = gone * (slots or spec.get("cores") or 1) - attempt.get("freed_cores", 0)
    fair_share, pool = ledger["fair_share"], spec.get("pool") or _first_pool(ledger)
    pool = pool if slots else cores_of(pool)
    use = fair_share["uses"][pool, spec.get("tenant", "default"), job["user"]]
    use[1] -= excess
    use[2] += excess * (ledger["uptime_s"] - fair_share["counted_s"])


def _first_pool(ledger: Record) -> str:
    pools = ledger["cluster"].get("named_pools")
    return str(pools[0]["name"]) if pools else DEFAULT_POOL


def _rows(attempt: Record) -> Iterator[Record]:
    return (row for page in attempt.get("rows", {}).get("pages", ()) for row in page)
