"""A node's folder, for its agent's and its jobs' small files.

It is not in /dev/shm, where logind deletes all that an account owns when that logs out. Its lock
keeps systemd-tmpfiles away. What a killed guest leaves, the account's next one deletes.
"""

import fcntl
import os
import secrets
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

PARENT = Path("/tmp")  # and not $TMPDIR, which may be shared, or too long for a socket's name

_PREFIX, _DIGITS = (
    ".hocket-",
    16,
)  # as a task's name, which `shim.work` knows to differ by server


@contextmanager
def runtime_folder() -> Iterator[Path]:
    for left in PARENT.glob(_PREFIX + "[0-9a-f]" * _DIGITS):
        with suppress(OSError):
            if left.lstat().st_uid == os.geteuid():
                with _locked(left):
                    shutil.rmtree(left)
    with _locked(draft := Path(tempfile.mkdtemp(prefix=f"{_PREFIX}new-", dir=PARENT))):
        folder = draft.rename(PARENT / f"{_PREFIX}{secrets.token_hex(_DIGITS // 2)}")
        try:
            yield folder
        finally:
            shutil.rmtree(folder, ignore_errors=True)


@contextmanager
def _locked(folder: Path) -> Iterator[None]:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        os.close(descriptor)
