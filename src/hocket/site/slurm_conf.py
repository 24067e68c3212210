"""The syntax of Slurm's settings files: `Key=value` pairs, comments, continued lines, `Include`."""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from hocket.site.files import BadFile, read_text

_PAIR = re.compile(r'\s*([\w.]+)\s*=\s*(?:"([^"]*)"|([^\s"]+))(?=\s|$)')
_INCLUDE = re.compile(r"include\s+(\S+)", re.IGNORECASE)


class Line(NamedTuple):
    where: str  # the file and the line's number
    pairs: list[tuple[str, str]]


def read_lines(path: Path, included_by: tuple[Path, ...] = ()) -> Iterator[Line]:
    """Refuses any text that is not part of a pair, as Slurm does."""
    for where, text in _joined_lines(path):
        if include := _INCLUDE.fullmatch(text):
            other, chain = path.parent / include[1], (*included_by, path.resolve())
            if other.resolve() in chain:
                raise BadFile(f"{where}: {include[1]} includes itself")
            yield from read_lines(other, chain)
        elif text:
            yield Line(where, list(_pairs(text, where)))


def _joined_lines(path: Path) -> Iterator[tuple[str, str]]:
    pending, text = "", read_text(path, errors="replace")  # to Slurm a comment is any bytes
    for number, line in enumerate([*text.split("\n"), ""], 1):
        pending += line.partition("#")[0].rstrip()
        if pending.endswith("\\"):
            pending = pending[:-1]
        else:
            yield f"{path}:{number}", pending.strip()
            pending = ""


def _pairs(text: str, where: str) -> Iterator[tuple[str, str]]:
    end = 0
    while end < len(text):
        if not (pair := _PAIR.match(text, end)):
            raise BadFile(
                f"{where}: {text[end:].split()[0][:80]!r} is not of the form Key=value;"
                " a list with spaces needs double quotes"
            )
        yield pair[1], pair[3] or pair[2]
        end = pair.end()
