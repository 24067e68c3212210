"""The memo: the last entry that any process of this replica has applied, since its machine booted.

It lets a process prove that a dead one before it never applied an entry: see `voiding`. It is kept
in shared memory, which outlasts a process, never waits for a disk, and cannot come back in an older
version as a disk can. A memo that is lost is replaced by one of another name, which proves nothing
about the processes of the old one.
"""

import fcntl
import logging
import mmap
import os
import secrets
import struct
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from hashlib import blake2b
from pathlib import Path

FOLDER = Path(os.environ.get("HOCKET_GUEST_FILES", "/dev/shm"))  # a guest leaves nothing on a node
_PREFIX = "hocket.replica."
_MARK = struct.Struct("QQ")  # an epoch and a position; a restore lowers only the second
_NAME = slice(_MARK.size, _MARK.size + 16)

logger = logging.getLogger(__name__)


class Memo:
    def __init__(self, memory: bytearray | mmap.mmap | None = None) -> None:
        self._memory = memory or _new()
        self.name = bytes(self._memory[_NAME])

    def note_applied(self, epoch: int, position: int) -> None:
        """Before anything comes of that entry."""
        if not self.may_have_applied(epoch, position):
            self._memory[: _MARK.size] = _MARK.pack(epoch, position)

    def may_have_applied(self, epoch: int, position: int) -> bool:
        return (epoch, position) <= _MARK.unpack_from(self._memory)


def _new() -> bytearray:
    return bytearray(_MARK.size) + secrets.token_hex(8).encode()


@contextmanager
def kept_memo(data_folder: Path, credentials: bytes) -> Iterator[Memo]:
    """One process at a time has it. The credentials tell it from an earlier site's."""
    with ExitStack() as stack:
        try:
            data_folder.mkdir(parents=True, exist_ok=True)  # or its memo would look left behind
            memory = _opened(stack, os.fsencode(data_folder.resolve()), credentials)
        except OSError as error:
            logger.warning("Keeping no memo of the last entry in %s: %s.", FOLDER, error)
            memory = None
        yield Memo(memory)


def _opened(stack: ExitStack, folder: bytes, credentials: bytes) -> mmap.mmap:
    _remove_those_without_folders()
    path = FOLDER / f"{_PREFIX}{os.geteuid()}.{_hashed(folder).decode()}"
    stack.callback(os.close, file := os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600))
    if (found := os.fstat(file)).st_uid != os.geteuid() or found.st_nlink > 1:
        raise PermissionError(f"{path} is another's")
    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    whose = _hashed(credentials) + folder
    if os.pread(file, len(whose), _NAME.stop) != whose:
        os.pwrite(file, _new() + whose, 0)
    return stack.enter_context(mmap.mmap(file, _NAME.stop))


def _remove_those_without_folders() -> None:
    for path in FOLDER.glob(f"{_PREFIX}{os.geteuid()}.*"):
        with suppress(OSError, ValueError):
            if path.lstat().st_uid == os.geteuid():
                folder = path.read_bytes()[_NAME.stop + len(_hashed(b"")) :]
                if folder and not os.path.exists(folder):  # noqa: PTH110
                    path.unlink()


def _hashed(data: bytes) -> bytes:
    return blake2b(data, digest_size=8).hexdigest().encode()
