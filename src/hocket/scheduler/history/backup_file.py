"""The history's place in a backup: after the store's database, and before the file's checksum.

etcd takes what follows its database for unused room, so its own tools still restore the file.
"""

import hashlib
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

from hocket.model.errors import HocketError

_DIGEST_BYTES = 32
_BLOCK_BYTES = 4096  # etcd finds the checksum by what is left over
_COPIED_BYTES = 2**20
_MAGIC = b"hocket history 1"
_ENDING = struct.Struct("!16sQQ")  # the magic, and where the history begins and ends
_LENGTH = struct.Struct("!Q")


@contextmanager
def appending(backup: Path) -> Iterator["_Pages"]:
    """If the pages stop coming, the file is sound with those that it has."""
    with backup.open("r+b") as file:
        file.truncate(begins := backup.stat().st_size - _DIGEST_BYTES)
        pages = _Pages(file)
        try:
            yield pages
        finally:
            ends = file.tell()
            pages.write(bytes(-(ends + _ENDING.size) % _BLOCK_BYTES))
            pages.write(_ENDING.pack(_MAGIC, begins, ends))
            file.write(pages.digest.digest())


class _Pages:
    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self.digest = hashlib.sha256()
        while data := file.read(_COPIED_BYTES):
            self.digest.update(data)

    def add(self, page: bytes) -> None:
        self.write(_LENGTH.pack(len(page)) + page)

    def write(self, data: bytes) -> None:
        self.digest.update(data)
        self._file.write(data)


def extent(backup: Path) -> range | None:
    """Where its history is, if it has one."""
    with backup.open("rb") as file:
        file.seek(max(0, backup.stat().st_size - _DIGEST_BYTES - _ENDING.size))
        magic, begins, ends = _ENDING.unpack(file.read(_ENDING.size).ljust(_ENDING.size))
    return range(begins, ends) if magic == _MAGIC else None


def check(backup: Path) -> None:
    with backup.open("rb") as file:
        digest = hashlib.sha256()
        for data in _first(file, backup.stat().st_size - _DIGEST_BYTES):
            digest.update(data)
        if digest.digest() != file.read():
            raise HocketError(f"{backup} is not a whole backup (its checksum is wrong)")


def copy_the_store(backup: Path, history: range, target: Path) -> None:
    with backup.open("rb") as file, target.open("wb") as copy:
        digest = hashlib.sha256()
        for data in _first(file, history.start):
            digest.update(data)
            copy.write(data)
        copy.write(digest.digest())


def pages(backup: Path, history: range) -> Iterator[bytes]:
    with backup.open("rb") as file:
        file.seek(history.start)
        while file.tell() < history.stop:
            yield file.read(*_LENGTH.unpack(file.read(_LENGTH.size)))


def _first(file: BinaryIO, size_bytes: int) -> Iterator[bytes]:
    while data := file.read(min(_COPIED_BYTES, max(0, size_bytes - file.tell()))):
        yield data
