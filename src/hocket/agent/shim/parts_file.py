"""The file in which a part of a set finds the others, wherever they have restarted.

It has a line for each part that has a place: its index, the address of its first server, and its
name if it has one.
"""

import os
from contextlib import suppress
from pathlib import Path

PARTS_VARIABLE = "HOCKET_PARTS_FILE"


def rewrite(path: str, text: str) -> None:
    """A reader sees the old text or the new. The job may have put anything in that folder."""
    new = Path(f"{path}.{os.urandom(8).hex()}")
    with suppress(OSError):
        try:
            with new.open("x", encoding="utf-8") as file:
                os.fchmod(file.fileno(), 0o444)
                file.write(text)
            new.replace(path)
        finally:
            new.unlink(missing_ok=True)
