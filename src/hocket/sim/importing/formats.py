"""Reading a job log: Slurm's `sacct`, the Standard Workload Format, or CSV."""

import re
from collections.abc import Mapping, Sequence
from pathlib import Path

from hocket.sim.importing import LogFormat
from hocket.sim.importing.csv_log import DELIMITERS, find_header, read_csv
from hocket.sim.importing.rows import Log
from hocket.sim.importing.sacct_log import read_sacct
from hocket.sim.importing.swf_log import read_swf
from hocket.sim.json_lines import text_lines
from hocket.site.files import BadFile

OPENING_LINES = 30  # a header may come after a title or a login's banner


def read_log(
    path: Path, log_format: LogFormat | None = None, columns: Mapping[str, str] | None = None
) -> Log:
    """`columns` gives a CSV's own header for some of `CSV_COLUMNS`."""
    lines = text_lines(path, errors="replace")  # a job's name may hold any bytes
    if not any(map(str.strip, lines)):
        raise BadFile(f"{path}: it is empty")
    opening = lines[:OPENING_LINES]
    header = find_header(opening, columns or {})
    match log_format or (_guess_format(path, opening) if header.missing else "csv"):
        case "sacct":
            return read_sacct(path, lines)
        case "swf":
            return read_swf(path, lines)
        case _:
            return read_csv(path, lines, header)


def _guess_format(path: Path, opening: Sequence[str]) -> LogFormat:
    if re.fullmatch(r"\s*;.*|[-\d.\s]+", next(filter(str.strip, opening), "")):
        return "swf"
    if any("|" in line or "JobID " in line for line in opening):
        return "sacct"
    if any(delimiter in line for line in opening for delimiter in DELIMITERS):
        return "csv"
    raise BadFile(f"{path}: this is not sacct output, the Standard Workload Format or CSV")
