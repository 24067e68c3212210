"""Reading etcd's database without etcd.

The file is bbolt's: a tree of pages, whose root is named by the later of two headers that checks
out. The root lists *buckets*, each of which names a tree of its own, or holds its only page. Only
the headers have checksums, so damage to the rest shows as a tree that breaks bbolt's rules.
"""

import contextlib
import mmap
import os
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from hocket.store.layout import Damaged
from hocket.store.managed import wal

_PAGE = struct.Struct("=QHHI")  # its number, its kind, how many elements, and its further pages
# The size of a page, the root, how many pages there are, and the header's own number.
_HEADER = struct.Struct("=8xI4xQ16xQQ")
_BRANCH = struct.Struct("=IIQ")  # where a key is, its size, and the page that begins with it
_LEAF = struct.Struct("=IIII")  # whether it is a bucket, where its key is, and both sizes
_BUCKET = struct.Struct("=Q8x")  # its root, or 0 if its page follows
_CHECKSUM, _INDEX = struct.Struct("=Q"), struct.Struct(">Q")
_IS_BRANCH, _IS_LEAF = 1, 2
_MOST_DEPTH = 32


class _Header(NamedTuple):
    number: int
    page_bytes: int
    root: int
    pages: int


class Item(NamedTuple):
    key: bytes
    value: bytes
    at: int  # where the value is in the file


class Database:
    """Each bucket can be read once. All that reads raises `Damaged`."""

    def __init__(self, file: int) -> None:
        self._file, self._seen = file, {0, 1}
        first = self._header(0)
        second = self._header(first.page_bytes if first else mmap.PAGESIZE)
        if not (found := first or second):
            raise Damaged("its database is empty, or has no header")
        _, self._page_bytes, root, self._pages = max(found, second or found)
        self.buckets = {item.key: item for item in self._tree(root, of_buckets=True)}

    def items(self, bucket: bytes) -> Iterator[Item]:
        """In the order of their keys."""
        if not (found := self.buckets.get(bucket)):
            raise Damaged(f"its database has no bucket {bucket.decode()}")
        (root,) = _BUCKET.unpack_from(found.value)
        if root:
            return self._tree(root)
        return self._page(found.value[_BUCKET.size :], found.at + _BUCKET.size, False, 0)

    def read(self, at: int, size: int) -> bytes:
        return os.pread(self._file, size, at)

    def _header(self, page: int) -> _Header | None:
        data = self.read(page + _PAGE.size, _HEADER.size + _CHECKSUM.size)
        checksum = 0xCBF29CE484222325  # FNV-1a
        for byte in data[: _HEADER.size]:
            checksum = (checksum ^ byte) * 0x100000001B3 % 2**64
        if data[_HEADER.size :] != _CHECKSUM.pack(checksum):
            return None
        page_bytes, root, pages, number = _HEADER.unpack_from(data)
        return _Header(number, page_bytes, root, pages)

    def _tree(self, root: int, of_buckets: bool = False, depth: int = 0) -> Iterator[Item]:
        _require(root < self._pages and depth < _MOST_DEPTH)
        number, _, _, further = _PAGE.unpack(self.read(at := root * self._page_bytes, _PAGE.size))
        pages = range(root, root + 1 + further)
        _require(number == root and pages.stop <= self._pages and self._seen.isdisjoint(pages))
        self._seen.update(pages)
        return self._page(self.read(at, len(pages) * self._page_bytes), at, of_buckets, depth)

    def _page(self, page: bytes, at: int, of_buckets: bool, depth: int) -> Iterator[Item]:
        _, kind, count, _ = _PAGE.unpack_from(page)
        _require(kind == _IS_LEAF or (kind == _IS_BRANCH and count > 0))
        last = b""
        for element in range(_PAGE.size, _PAGE.size + count * _LEAF.size, _LEAF.size):
            if kind == _IS_BRANCH:
                offset, size, child = _BRANCH.unpack_from(page, element)
                least = page[element + offset : element + offset + size]
                _require(len(least) == size and last < least)
                items = self._tree(child, of_buckets, depth + 1)
            else:
                is_bucket, offset, size, value_bytes = _LEAF.unpack_from(page, element)
                start = element + offset + size
                _require(is_bucket % 2 == of_buckets and start + value_bytes <= len(page))
                least = page[start - size : start]
                items = iter([Item(least, page[start : start + value_bytes], at + start)])
            for item in items:
                _require(last < item.key and least <= item.key)
                last = item.key
                yield item


@contextlib.contextmanager
def opened(path: Path) -> Iterator[Database]:
    try:
        with wal.reading(), path.open("rb") as file:
            yield Database(file.fileno())
    except struct.error:
        raise Damaged("its database is cut short, or has a broken page") from None


def applied_index(path: Path) -> int:
    """Of the last entry that it has applied; 0 if the file does not say.

    etcd saves its database about 100 ms after its log. So a database that has applied more than the
    log holds shows that the log lost its end, however whole that looks.
    """
    with contextlib.suppress(Damaged), opened(path) as database:
        for key, value, _ in database.items(b"meta"):
            if key == b"consistent_index":
                return int(_INDEX.unpack(value)[0])
    return 0


def _require(rule_holds: bool) -> None:
    if not rule_holds:
        raise Damaged("its database has a broken page")
