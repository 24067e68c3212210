"""Makes a checkpoint outlast a power cut, which loses unsynced names as well as contents."""

import errno
import os
from pathlib import Path

from hocket.gate.flushing import sync_files

# The folder is gone, is not ours to read, or is on a file system that syncs no folders.
_CANNOT_SYNC = errno.ENOENT, errno.EACCES, errno.EINVAL, errno.EROFS, errno.ENOTSUP


def make_durable(checkpoint: Path) -> None:
    """Syncs its files and folders, and those that lead to it, since any of them may be new."""
    sync_files(checkpoint)
    within = filter(Path.is_dir, (*checkpoint.rglob("*"), checkpoint))
    for folder in *within, *checkpoint.resolve().parents:
        try:
            _sync_folder(folder)
        except OSError as error:
            if error.errno not in _CANNOT_SYNC:
                raise


def _sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
