"""The marker that proves a folder to be a lab's, and says what in it may be deleted."""

import shutil
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

_MARKER = "lab"
_HEADING = b"This site is a lab. `hocket down` ends it and deletes it.\n"


def mark_as_lab(folder: Path, own_files: Sequence[str]) -> None:
    """With no names, everything that is ever in the folder is the lab's."""
    (folder / _MARKER).write_bytes(_HEADING + "".join(f"{name}\n" for name in own_files).encode())


def is_lab(folder: Path) -> bool:
    return _own_files(folder) is not None


def delete_lab(folder: Path) -> None:
    """The folder stays if somebody has put anything else in it."""
    if (names := _own_files(folder)) is None:
        return
    with suppress(OSError):
        for path in list(folder.iterdir()):
            if path.name == _MARKER or (names and path.name not in names):
                continue
            if path.is_dir() and not path.is_symlink():
                shutil.rmtree(path, ignore_errors=True)
            else:
                path.unlink(missing_ok=True)
        (folder / _MARKER).unlink()
        folder.rmdir()


def _own_files(folder: Path) -> list[str] | None:
    marker = folder / _MARKER
    if marker.is_file() and not marker.is_symlink():
        with suppress(OSError), marker.open("rb") as file:
            if file.read(len(_HEADING)) == _HEADING:
                return file.read().decode(errors="replace").splitlines()
    return None
