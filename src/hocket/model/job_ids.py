"""Reads a job's id. It is apart from `arrays` for shims, which have no msgspec."""

import re

_ELEMENT = re.compile(r"([0-9]+)_(0|[1-9][0-9]{0,8})")


def split_id(job: str) -> tuple[str, int | None]:
    """An element's array and index. Any other job has itself and none."""
    found = _ELEMENT.fullmatch(job) if "_" in job else None
    return (found[1], int(found[2])) if found else (job, None)
