"""How `Ledger` has changed since format 8."""

from hocket.scheduler.upgrade.records import Record, Snapshot, drop


def migrate(whole: Snapshot) -> None:
    _keep_usual_tenants(whole.ledger)
    for reading in whole.ledger["history"]["readings"].values():
        migrate_reading(reading)
    drop(whole.ledger["history"], "unread_until_s")
    _pack_revived(whole.ledger["recovery"])


def _pack_revived(recovery: Record) -> None:
    names, words = recovery["revived"], dict[int, int]()
    for word, bit in (divmod(int(name), 64) for name in names):
        words[word] = words.get(word, 0) | 1 << bit
    recovery["revived"] = words


def _keep_usual_tenants(ledger: Record) -> None:
    """0.5 charged a job that named none to the first tenant that had its user."""
    for tenant, users in ledger["members"].items():
        for account in filter(None, map(ledger["accounts"].get, users)):
            account.setdefault("usual_tenant", tenant)


def migrate_reading(reading: Record) -> None:
    """Of usage, in the ledger or in the history."""
