"""Writes that outlast a power cut."""

import os
from contextlib import suppress
from pathlib import Path


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def replace_durably(file: Path, contents: bytes) -> None:
    """After a crash the file is as it was, or has all of this."""
    draft = file.with_name(f"draft-{file.name.replace('.', '-')}")
    try:
        draft.write_bytes(contents)
        sync(draft)
        sync(draft.rename(file).parent)
    finally:
        with suppress(OSError):
            draft.unlink()
