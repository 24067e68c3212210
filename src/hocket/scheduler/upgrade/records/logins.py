"""How the stored environments of submitters have changed since format 7."""

from hocket.scheduler.upgrade.records import Snapshot


def migrate(whole: Snapshot) -> None:
    """Changes `whole.logins`, and the `login` of each job, which names some of them."""
