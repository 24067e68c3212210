"""From a table's lines to its rows, though a cell may hold the delimiter or a line break.

A spreadsheet quotes such a cell. `sacct` does not, so its row is laid along the header: each date,
time and number must fall in its own column, and what is over belongs to a column of free text.
"""

import csv
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cache
from itertools import chain, takewhile
from operator import itemgetter
from typing import NamedTuple

from hocket.sim.importing.columns import Header, header_of, split

MOST_LINES_OF_A_ROW = 200
MOST_CELLS_OVER = 200

_FREE_TEXT = re.compile(
    r"JobName|\w*Comment|Constraints|SubmitLine|WorkDir|Extra|Reason|Container|WCKey|Licenses"
    r"|Std(Out|Err|In)|NodeList|Flags|\w*[TG]RES\w*",  # the last three hold commas
    re.IGNORECASE,
)
_MOMENT = re.compile(r"(\d[\d.:T +Z-]*|None|Unknown)?")
_NAME = re.compile(r"[\w.@$-]*")
_SHAPES = {
    **dict.fromkeys(["submit_s", "eligible_s", "start_s", "end_s"], _MOMENT),
    **dict.fromkeys(["user", "tenant", "cluster"], _NAME),
    "run_s": re.compile(r"\d+|[\d-]*\d\d:[\d:.]+|INVALID"),
    "time_limit_s": re.compile(r"[\d:-]*|UNLIMITED|Partition_Limit|INVALID"),
    "id": re.compile(r"\d[\w.+\[\]%,-]*"),
    "resources": re.compile(r"([\w/:.+-]+[=:][\w.]+(,[\w/:.+-]+[=:][\w.]+)*)?"),
}


class Row(NamedTuple):
    header: Header
    text: str
    is_a_tail: bool = False  # of the last cell of the row before

    def cells(self) -> list[str]:
        header, text = self.header, self.text
        if not header.is_slurms:
            cells = split(text, header.delimiter)
        else:
            cells = [cell.strip() for cell in text.split(header.delimiter)]
            if header.delimiter != "|" and '"' in text:  # a spreadsheet may have saved it
                with suppress(ValueError):
                    cells = split(text, header.delimiter)
            if len(cells) > len(header.titles):
                cells = _laid_along(header, cells) or cells
            elif len(cells) < len(header.titles):  # the file was cut, perhaps within this cell
                cells.pop()
        if any(cells[len(header.titles) :]):
            raise ValueError(f"it has {len(cells)} cells, and the header {len(header.titles)}")
        return cells


def _laid_along(header: Header, cells: Sequence[str]) -> list[str] | None:
    """A cell for each column. Of several ways, the one that puts the most into known shapes."""
    shapes = {place: _SHAPES[field] for field, place in header.places.items() if field in _SHAPES}
    last = len(header.titles)

    @cache
    def rest(column: int, first: int) -> tuple[int, list[str]] | None:
        if column == last:
            return (0, []) if first == len(cells) else None
        over = len(cells) - first - (last - column)
        ways = []
        for more in reversed(range(1 + over * bool(_FREE_TEXT.fullmatch(header.titles[column])))):
            cell, shape = header.delimiter.join(cells[first : first + 1 + more]), shapes.get(column)
            if (not shape or shape.fullmatch(cell)) and (
                later := rest(column + 1, first + 1 + more)
            ):
                ways.append((later[0] + len(cell) * bool(shape), [cell, *later[1]]))
        return max(ways, key=itemgetter(0), default=None)

    found = rest(0, 0) if 0 <= len(cells) - last <= MOST_CELLS_OVER else None
    return found[1] if found else None


def slurms_rows(
    lines: Sequence[str], header: Header, given: Mapping[str, str]
) -> Iterator[tuple[int, Row]]:
    """Several exports may follow each other, each with its own header."""
    first = 0
    has_begun = False
    while first < len(lines):
        line, end = lines[first], first + 1
        if "submit" in line.lower() and not re.search(r"\d\d:\d\d", line):
            found = header_of(end, line, header.delimiter, given)
            if len(found.places) > 2:
                header, first, has_begun = found, end, True
                continue
        if has_begun and line.replace(header.delimiter, "").strip():
            if line.count(header.delimiter) + 1 >= len(header.titles):
                yield end, Row(header, line)
            else:
                end = _end_of_broken_row(lines, first, header) or end
                is_a_tail = end == first + 1 and _is_a_tail(line, header)
                yield first + 1, Row(header, "\n".join(lines[first:end]), is_a_tail)
        first = end


def _end_of_broken_row(lines: Sequence[str], first: int, header: Header) -> int | None:
    """The lines must make one row, and only the first of them may begin one."""
    cells = lines[first].split(header.delimiter)
    for end in range(first + 1, min(first + MOST_LINES_OF_A_ROW, len(lines))):
        more = lines[end].split(header.delimiter)
        if _laid_along(header, more):
            break
        cells[-1:] = f"{cells[-1]}\n{more[0]}", *more[1:]
        if _laid_along(header, cells):
            return end + 1
    return None


def _is_a_tail(line: str, header: Header) -> bool:
    last = next(filter(None, reversed(header.titles)))
    has_a_date = re.search(r"\d{4}-\d\d-\d\dT", line)
    begins_a_row = has_a_date or _SHAPES["id"].fullmatch(line.partition(header.delimiter)[0])
    return bool(_FREE_TEXT.fullmatch(last)) and not re.search("[TG]RES", last) and not begins_a_row


def quoted_rows(
    lines: Sequence[str], header: Header, read: Callable[[str], object]
) -> Iterator[tuple[int, str]]:
    """A quoted cell may run over several lines, but never over one that is a job by itself.

    The end of a row may read as a job too. So the lines of the two quotes are rows of their own
    only if each has all the columns.
    """

    def is_job(line: str) -> bool:
        fewest = min(each.count(header.delimiter) + 1 for each in (lines[first], line))
        if '"' in line and fewest < len(header.titles):
            return False
        try:
            read(line)
        except (KeyError, ValueError):
            return False
        return True

    first = header.line
    while first < len(lines):
        later = (lines[index] for index in range(first + 1, len(lines)))
        rest = takewhile(lambda line: not is_job(line), later)
        reader = csv.reader(chain([lines[first]], rest), delimiter=header.delimiter, strict=True)
        try:
            next(reader)
            end = first + reader.line_num
        except csv.Error:
            end = first + 1
        if lines[first].replace(header.delimiter, "").strip():
            yield first + 1, "\n".join(lines[first:end])
        first = end
