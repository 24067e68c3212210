"""The paths in a saved value that `tempfile` has made, which may not outlast their attempt."""

import tempfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

_MOST_CHECKED = 100


def temporary_paths(packed: tuple[str, Any]) -> list[str]:
    """Those that are there now."""
    root = f"{tempfile.gettempdir()}/"
    paths = [text for text in _texts_in(packed) if text.startswith(root)]
    return [each for each in paths[:_MOST_CHECKED] if _is_private(Path(each), Path(root))]


def _is_private(path: Path, root: Path) -> bool:
    with suppress(OSError, ValueError):
        below = [path, *(each for each in path.parents if root in each.parents)]
        return not all(each.stat().st_mode & 0o077 for each in below)
    return False


def _texts_in(packed: tuple[str, Any]) -> Iterator[str]:
    kind, content = packed
    if kind == "text":
        yield content[1]
    elif kind == "scalar" and type(content) is str:
        yield content
    elif type(content) is tuple and type(content[0]) is list:
        for each in content[0]:
            yield from _texts_in(each)
