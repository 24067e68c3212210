"""Keeps a root shim from opening anything for its job that the job could not open.

A job chooses every path and descriptor that its shim follows. So the kernel is asked with the job's
own rights, and no owner or mode is judged here.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path

from hocket.site import linux

_owners: list[tuple[int, int]] = []  # its user and group, if the job has an account of its own


def serve_account(uid: int, gid: int, groups: list[int]) -> None:
    """Once for each shim. Root needs no groups, so it keeps the job's."""
    _owners.append((uid, gid))
    with suppress(PermissionError):  # nor can it start the job then
        os.setgroups(groups)


@contextmanager
def as_the_job() -> Iterator[None]:
    """For this thread alone. Start no other thread or process meanwhile."""
    with linux.with_file_rights_of(*_owners[0]) if _owners else nullcontext():
        yield


def is_privileged(pid: int) -> bool:
    """Whether a process of the job has another's rights, as by `sudo`, and is hidden from the job.

    Ask after opening one of its files in /proc, since it may run such a program at any time.
    Root's rights are needed there, to see into the job's containers.
    """
    folder = Path(f"/proc/{pid}")
    is_hidden = bool(_owners) and (folder / "mem").stat().st_uid == 0
    return is_hidden and folder.stat().st_uid != _owners[0][0]
