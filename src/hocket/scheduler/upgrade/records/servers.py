"""How `Server` has changed since format 7."""

from hocket.scheduler.upgrade.records import Record, Snapshot, drop


def migrate(whole: Snapshot) -> None:
    """Changes each of `whole.servers`."""
    for server in whole.servers:
        _spare_its_orphans(server, whole.ledger)
        drop(server, "heard_again_s", "holdings", "orphans_meeting")
    drop(whole.ledger, "cancelled_orphans", "bereaved_orphans")


def _spare_its_orphans(server: Record, ledger: Record) -> None:
    """Unless they were to end. A server that was `restored` and had none had not been heard."""
    if not server.pop("restored", False):
        return
    if not server.get("orphans"):
        server["gap"] = [[0, 0, "", 0], ledger["next_job"]]
    ending = {*ledger["cancelled_orphans"], *(job for job, _ in ledger["bereaved_orphans"])}
    orphans = server.get("orphans", ())
    server["spared"] = [job for job in orphans if ending.isdisjoint({job, job.partition("_")[0]})]
