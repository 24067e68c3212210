"""How `Ledger` has changed since format 7."""

from hocket.scheduler.upgrade.records import Record, Snapshot, drop, times


def migrate(whole: Snapshot) -> None:
    _gather_recovery(whole.ledger)
    drop(whole.ledger, "removed_calendar")  # by which a new reservation took a removed one's jobs
    times.migrate(whole)
    for reading in whole.ledger["history"]["readings"].values():
        migrate_reading(reading)


def _gather_recovery(ledger: Record) -> None:
    same = "keys_in_doubt", "machines_in_doubt_since_s", "witnesses", "superseded", "unlisted"
    names = {name: name for name in (*same, "untold_attempt")}
    names |= {"restored_s": "at_s", "restored_uptime_s": "uptime_s"}
    names |= {"counts_quotas_anew": "quotas_in_doubt"}
    ledger["recovery"] = {new: ledger.pop(old) for old, new in names.items() if old in ledger}
    if ledger["recovery"].get("at_s"):  # no agent has a ticket from before that restore
        ledger["recovery"]["gap"] = [[0, 0, "", 0], ledger["next_job"]]
        ledger["recovery"]["skipped"] = [[0, 1000 * ledger["recovery"]["at_s"]]]  # at most


def migrate_reading(reading: Record) -> None:
    """Of usage, in the ledger or in the history."""
