"""How `JobSpec` has changed since format 8."""

from msgspec import msgpack

from hocket.scheduler.upgrade.records import Record


def migrate(job: Record) -> None:
    if isinstance(job["spec"], bytes):
        job["spec"] = msgpack.decode(job["spec"])
