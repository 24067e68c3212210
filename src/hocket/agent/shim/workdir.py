"""The working folder of a job that named none.

It lies on the agent's disk, which may be emptied or replaced between the agent's making it and the
job's start. So the job's process makes it again if it has to.
"""

import errno
import os
from contextlib import suppress
from pathlib import Path

_TRIES = 3


def make_work_folder(folder: Path, owner: tuple[int, int] | None) -> None:
    """Makes the folder. Its owner can pass through the two folders above it, but not list them."""
    for passage in folder.parents[1], folder.parent:
        passage.mkdir(0o700, parents=True, exist_ok=True)
        passage.chmod(passage.stat().st_mode | 0o011)
    folder.mkdir(0o700, exist_ok=True)
    if owner:
        if _is_of_another(folder, owner[0]):  # an old disk has come back
            raise FileExistsError(errno.EEXIST, "it holds another account's files")
        os.chown(folder, *owner)


def _is_of_another(folder: Path, uid: int) -> bool:
    """The owner is looked at again, since another process of the job may be making it too."""
    return folder.stat().st_uid != uid and any(folder.iterdir()) and folder.stat().st_uid != uid


def enter_work_folder(folder: Path, owner: tuple[int, int] | None) -> None:
    for _ in range(_TRIES):
        with suppress(FileNotFoundError):
            make_work_folder(folder, owner)
            os.chdir(folder)
            return
    os.chdir(folder)
