"""Whose handler for SIGINT a Python program has: the interpreter's, or one that it chose itself.

/proc shows the two alike. But CPython keeps a table of handlers among its static data, each a flag
and a pointer, and the real-time signals at its end all point to the same object. The interpreter's
handler is the builtin function `default_int_handler`. Memory is only read, and whatever does not
look like that gives no answer. Standard library only, for the shim.
"""

import os
import re
import signal
import struct
import sys
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from itertools import islice
from pathlib import Path
from typing import Literal

Handler = Literal["the interpreter's", "its own", "unknown"]

_MOST_BYTES, _MOST_LINES, _MOST_MAPPINGS = 1 << 22, 1 << 14, 6
_SIGNALS, _REAL_TIME, _ENTRY_BYTES = 65, 30, 16
_INTERPRETER = re.compile(rb"/(lib)?python[^/]*$")


def handler_of(pid: int) -> Handler:
    with suppress(OSError, OverflowError):
        if table := _table(pid, tuple(islice(_static_data(pid), _MOST_MAPPINGS))):
            handler = _pointer(pid, table + _ENTRY_BYTES * signal.SIGINT + 8)
            kind = _name(pid, _pointer(pid, handler + 8) + 24)
            is_builtin = kind == b"builtin_function_or_method"
            if is_builtin and _name(pid, _pointer(pid, handler + 16)) == b"default_int_handler":
                return "the interpreter's"
            return "its own"
    return "unknown"


@lru_cache(maxsize=256)
def _table(pid: int, mappings: tuple[tuple[int, int], ...]) -> int | None:
    found = [start + at for start, size in mappings for at in _tables_in(_read(pid, start, size))]
    return found[0] if len(found) == 1 else None


def _static_data(pid: int) -> Iterator[tuple[int, int]]:
    """The interpreter's writable mappings, and the nameless one after each, as address and size."""
    follows = False
    with Path(f"/proc/{pid}/maps").open("rb") as lines:
        for line in islice(lines, _MOST_LINES):
            span, mode, _, _, _, *name = line.split(None, 5)
            is_own = bool(name and _INTERPRETER.search(name[0]))
            if mode == b"rw-p" and (is_own or (follows and not name)):
                start, end = (int(each, 16) for each in span.split(b"-"))
                yield start, min(end - start, _MOST_BYTES)
            follows = is_own


def _tables_in(data: bytes) -> Iterator[int]:
    """Only signal 0 has no handler, and SIGKILL and SIGSTOP have the default one."""
    words = memoryview(data).cast("Q")
    for at in range(len(words) - 2 * _SIGNALS + 1):
        if words[at + 3] and not words[at + 1]:
            default, end = words[at + 2 * signal.SIGKILL + 1], 8 * at + _ENTRY_BYTES * _SIGNALS
            is_default = default and default == words[at + 2 * signal.SIGSTOP + 1]
            if is_default and data.endswith(struct.pack("=QQ", 0, default) * _REAL_TIME, 0, end):
                yield 8 * at


def _read(pid: int, address: int, size: int) -> bytes:
    with Path(f"/proc/{pid}/mem").open("rb", buffering=0) as memory:
        return os.pread(memory.fileno(), size, address)


def _pointer(pid: int, address: int) -> int:
    return int.from_bytes(_read(pid, address, 8), sys.byteorder)


def _name(pid: int, address: int) -> bytes:
    """The text to which the pointer at this address points."""
    return _read(pid, _pointer(pid, address), 32).partition(b"\0")[0]
