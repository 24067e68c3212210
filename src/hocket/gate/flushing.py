"""Writes out what a process that is killed, or a server that loses its power, would lose."""

import ctypes
import gc
import io
import logging
import os
import stat
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any

from hocket.gate.printing import print_traceback

_FILES = frozenset((io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom))
# What these write cannot be read until they are closed. Each may write into those that follow it.
_ARCHIVES = (
    ("pyarrow.parquet", "ParquetWriter"),
    ("h5py", "File"),
    ("wave", "Wave_write"),
    ("tarfile", "TarFile"),
    ("gzip", "GzipFile"),
    ("bz2", "BZ2File"),
    ("lzma", "LZMAFile"),
    ("compression.zstd", "ZstdFile"),
    ("zipfile", "_ZipWriteFile"),
    ("zipfile", "ZipFile"),
)


def flush_output() -> None:
    """Log handlers, the standard streams, open files on disks, and the C library's streams."""
    everything = _all_objects()
    handlers = [each for each in everything if issubclass(type(each), logging.Handler)]
    files = [each for each in everything if type(each) in _FILES and _is_on_a_disk(each)]
    for each in (*handlers, sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__, *files):
        with suppress(Exception):  # it is closed, or its disk is full
            each.flush()  # type: ignore[union-attr]
    ctypes.CDLL(None).fflush(None)


def find_archives() -> list[Any]:
    """The files that need closing, in the order in which to do it."""
    kinds = [getattr(sys.modules.get(module), name, ()) for module, name in _ARCHIVES]
    everything = _all_objects()
    wanted = {it for it in set(map(type, everything)) if any(k in kinds for k in it.__mro__)}
    found = [it for it in everything if type(it) in wanted and _is_being_written(it)]
    return [it for kind in kinds for it in found if isinstance(it, kind)]


def _is_being_written(archive: Any) -> bool:
    """A thread may still be reading another."""
    try:
        if isinstance(archive, io.IOBase):
            return not archive.closed and archive.writable()
        return getattr(archive, "mode", "w") != "r"
    except Exception:  # it is closed, or was never opened
        return False


def close_archives(archives: list[Any]) -> None:
    """Only once the process is sure to train no more."""
    for each in archives:
        try:
            each.close()
        except Exception:
            print_traceback()
    if archives:
        flush_output()  # the files beneath them


def sync_files(checkpoint: Path) -> None:
    """Call it before an earlier checkpoint is removed. It may be one file or a folder."""
    for file in filter(Path.is_file, (checkpoint, *checkpoint.rglob("*"))):
        with suppress(FileNotFoundError), file.open("rb") as opened:
            os.fsync(opened.fileno())


def _all_objects() -> list[Any]:
    """`gc.get_objects` leaves out those that are frozen."""
    everything = gc.get_objects()
    # Python 3.12 counts some objects as frozen from its start, so the count proves nothing.
    if not any(each is sys.modules for each in everything):
        everything.clear()
        gc.collect()  # or its garbage would be frozen too
        gc.unfreeze()
        everything = gc.get_objects()
        gc.freeze()
    return everything


def _is_on_a_disk(file: Any) -> bool:
    """A pipe or a socket could block."""
    try:
        return bool(file.writable()) and stat.S_ISREG(os.fstat(file.fileno()).st_mode)
    except (OSError, ValueError, AttributeError):
        return False
