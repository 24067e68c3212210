"""A node's folder in /dev/shm. What a killed guest leaves there, the account's next one deletes."""

import fcntl
import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from hocket.agent.executor.orders import agent_tags
from hocket.agent.shim.tags import SHARED_MEMORY, name_glob

_PREFIX = "hocket-guest."
_LOCK, _DATA = "keeper", "data"  # held while it lives, and a link to its agent's data folder


@contextmanager
def runtime_folder() -> Iterator[Path]:
    for lock in SHARED_MEMORY.glob(f"{_PREFIX}*/{_LOCK}"):
        with suppress(OSError):
            if lock.parent.lstat().st_uid == os.geteuid():
                with lock.open() as file:
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    _delete(lock.parent)
    folder = Path(tempfile.mkdtemp(prefix=_PREFIX, dir=SHARED_MEMORY))
    with (draft := folder / "draft").open("w") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX)
            draft.rename(folder / _LOCK)
            yield folder
        finally:
            _delete(folder)


def note_agent(folder: Path, data_folder: Path) -> None:
    """So that its jobs' files are deleted too."""
    (folder / _DATA).symlink_to(data_folder)


def _delete(folder: Path) -> None:
    with suppress(OSError):
        tags = agent_tags((folder / _DATA).readlink())
        for path in SHARED_MEMORY.glob(f"{name_glob(tags)}*"):
            shutil.rmtree(path, ignore_errors=True)
            path.unlink(missing_ok=True)
    shutil.rmtree(folder, ignore_errors=True)
