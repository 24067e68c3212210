"""Reading one number from etcd's database: the index of the last entry that it has applied.

etcd saves its database about 100 ms after its log. So a database that has applied more than the log
holds shows that the log lost its end, however whole that looks.

The file is bbolt's: a tree of pages, whose root is named by the later of two headers that checks
out. The root lists *buckets*, each of which names a tree of its own, or holds its only page.
"""

import mmap
import os
import struct
from pathlib import Path
from typing import NamedTuple

from hocket.store.layout import Damaged
from hocket.store.managed import wal

_PAGE = struct.Struct("=8xHH4x")  # its kind, and how many elements follow
_HEADER = struct.Struct("=8xI4xQ24xQ")  # the size of a page, the root, and its own number
_BRANCH = struct.Struct("=IIQ")  # where a key is, its size, and the page that begins with it
_LEAF = struct.Struct("=4xII4x")  # where a key is, and its size; the value follows it
_BUCKET = struct.Struct("=Q8x")  # its root, or 0 if its page follows
_CHECKSUM, _INDEX = struct.Struct("=Q"), struct.Struct(">Q")
_IS_BRANCH, _IS_LEAF = 1, 2
_MOST_DEPTH = 8


class _Header(NamedTuple):
    number: int
    page_bytes: int
    root: int


def applied_index(path: Path) -> int:
    """0 if the file does not say. Whether it is sound shows only when a seed is made of it."""
    try:
        with wal.reading(), path.open("rb") as opened:
            first = _header(file := opened.fileno(), 0)
            second = _header(file, first.page_bytes if first else mmap.PAGESIZE)
            _, page_bytes, root = max(filter(None, (first, second)))
            bucket = _find(file, page_bytes, root * page_bytes, b"meta")
            (root,) = _read(file, _BUCKET, bucket)
            page = root * page_bytes if root else bucket + _BUCKET.size
            return _read(file, _INDEX, _find(file, page_bytes, page, b"consistent_index"))[0]
    except (Damaged, KeyError, ValueError, OverflowError, struct.error):
        return 0


def _header(file: int, page: int) -> _Header | None:
    at, checksum = page + _PAGE.size, 0xCBF29CE484222325  # FNV-1a
    for byte in os.pread(file, _HEADER.size, at):
        checksum = (checksum ^ byte) * 0x100000001B3 % 2**64
    page_bytes, root, number = _read(file, _HEADER, at)
    is_whole = _read(file, _CHECKSUM, at + _HEADER.size) == (checksum,)
    return _Header(number, page_bytes, root) if is_whole else None


def _find(file: int, page_bytes: int, page: int, key: bytes) -> int:
    """Where the key's value is, in the tree that begins at `page`."""
    for _ in range(_MOST_DEPTH):
        kind, count = _read(file, _PAGE, page)
        first = page + _PAGE.size
        for element in range(first, first + count * _LEAF.size, _LEAF.size):
            offset, size, *child = _read(file, _BRANCH if kind == _IS_BRANCH else _LEAF, element)
            found = os.pread(file, min(size, len(key) + 1), element + offset)
            if kind == _IS_LEAF and found == key:
                return element + offset + size
            if kind == _IS_BRANCH and found <= key:
                page = child[0] * page_bytes
        if kind != _IS_BRANCH:
            break
    raise KeyError(key)


def _read(file: int, shape: struct.Struct, at: int) -> tuple[int, ...]:
    return shape.unpack(os.pread(file, shape.size, at))
