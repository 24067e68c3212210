"""Reading a job log: Slurm's `sacct`, the Standard Workload Format, or CSV."""

import re
from collections.abc import Mapping
from pathlib import Path

from hocket.sim.importing import LogFormat
from hocket.sim.importing.columns import DELIMITERS, find_header
from hocket.sim.importing.rows import Log
from hocket.sim.importing.swf_log import read_swf
from hocket.sim.importing.table_log import SACCT_COMMAND, read_table
from hocket.sim.json_lines import text_lines
from hocket.site.files import BadFile

OPENING_LINES = 30  # a header may come after a title or a login's banner


def read_log(
    path: Path, log_format: LogFormat | None = None, columns: Mapping[str, str] | None = None
) -> Log:
    """`columns` gives a table's own header for some of `COLUMNS`."""
    lines = text_lines(path, errors="replace")  # a job's name may hold any bytes
    if not any(map(str.strip, lines)):
        raise BadFile(f"{path}: it is empty")
    opening = lines[:OPENING_LINES]
    header = find_header(opening, columns or {})
    first = next(filter(str.strip, opening), "")
    is_swf = header.missing and re.fullmatch(r"\s*;.*|[-\d.\s]+", first)
    if log_format == "swf" or (is_swf and not log_format):
        return read_swf(path, lines)
    if header.places:
        return read_table(path, lines, header, columns or {})
    if log_format == "sacct" or any("|" in line or "JobID " in line for line in opening):
        raise BadFile(f"{path}: it has no header that can be read; use `{SACCT_COMMAND}`")
    if log_format or any(delimiter in line for line in opening for delimiter in DELIMITERS):
        return read_table(path, lines, header, columns or {})  # which says what is missing
    raise BadFile(f"{path}: this is not sacct output, the Standard Workload Format or CSV")
