"""Sets on the command line: a job file's `[[parts]]`, and the table that `status` shows."""

from pathlib import Path
from typing import Any

from hocket.cli.output import coloured, print_table
from hocket.model.api import JobDetail
from hocket.model.errors import HocketError
from hocket.model.parts import MOST_PARTS, ONLY_OF_THE_FIRST
from hocket.site.files import read_toml

Fields = dict[str, Any]


def read_parts(file: Path) -> tuple[list[Fields], bool]:
    """Each part's fields, and whether they fail apart. None if the file is of one job.

    What stands before the first `[[parts]]` is shared by all.
    """
    shared = read_toml(file, dict)
    if "parts" not in shared:
        return [], False
    tables, fail_apart, parts = shared.pop("parts"), shared.pop("fail_apart", False), list[Fields]()
    if not (tables and isinstance(tables, list) and all(isinstance(it, dict) for it in tables)):
        raise HocketError(f"{file}: give each part as a table, under [[parts]]")
    if not isinstance(fail_apart, bool):
        raise HocketError(f"{file}: fail_apart must be true or false")
    for own in tables:
        if not (type(copies := own.pop("copies", 1)) is int and 1 <= copies <= MOST_PARTS):
            raise HocketError(f"{file}: copies must be from 1 to {MOST_PARTS}")
        if own.keys() & ONLY_OF_THE_FIRST:
            raise HocketError(f"{file}: `hold` and `dependency` go before the first [[parts]]")
        if isinstance(shared.get("env"), dict) and isinstance(own.get("env"), dict):
            own["env"] = shared["env"] | own["env"]
        parts += [shared | own] * copies
    return parts, fail_apart


def print_parts(job: JobDetail) -> None:
    header = ["part", "job", "name", "state", "pool", "accelerators", "attempt", "servers"]
    rows = (
        [
            it.label,
            it.job,
            it.name,
            coloured(it.state),
            it.pool,
            it.accelerators,
            it.attempt,
            it.nodes,
        ]
        for it in job.parts
    )
    print_table(header, rows)
