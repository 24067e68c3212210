"""How each kind of record has changed since format 8.

A record is plain data, as MessagePack has it, and is changed in place. A struct is a dict, which
usually lacks the fields that had their defaults. One that is `array_like` is a list. The fields of
format 8, with their defaults, are in `tests/scheduler/upgrade/format-8.fields.json`.

A new field with a fitting default needs nothing here. One that was renamed, moved or dropped must
be taken out of the record, or `tests/scheduler/upgrade` fails.

`ledger` and `servers` run first, and see the whole snapshot with its jobs in format 8.
`jobs` and what it calls see only one job, since they serve the history too.
"""

from dataclasses import dataclass, field
from typing import Any

Record = dict[str, Any]


@dataclass
class Snapshot:
    ledger: Record = field(default_factory=dict)
    servers: list[Record] = field(default_factory=list)  # by number
    jobs: dict[str, Record] = field(default_factory=dict)  # by id, in the order of submission
    finished: list[str] = field(default_factory=list)  # oldest first
    recipes: list[Any] = field(default_factory=list)
    logins: dict[bytes, bytes] = field(default_factory=dict)  # pieces, by digest
    scripts: dict[str, bytes] = field(default_factory=dict)  # by name


def rename(record: Record, **new_names: str) -> None:
    """As in `rename(job, former="present")`."""
    for former, present in new_names.items():
        if former in record:
            record[present] = record.pop(former)


def drop(record: Record, *names: str) -> None:
    for name in names:
        record.pop(name, None)
