"""Readers for job logs: Slurm's `sacct`, the Standard Workload Format, and CSV.

Every row becomes a job or is counted as left out, and an odd row costs no other.
"""

import csv
import gzip
import math
import re
import zlib
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from datetime import UTC, datetime
from itertools import chain, takewhile
from pathlib import Path
from typing import NamedTuple, TypeVar

from hocket.sim.importing import LogFormat
from hocket.site.files import BadFile

SACCT_COMMAND = (
    "sacct --allusers --allocations --duplicates --parsable2 --starttime now-4weeks"
    " --format JobID,User,Account,Submit,Start,Elapsed,Timelimit,AllocTRES,JobName"
)
CSV_COLUMNS = {
    "submit_s": ("submit_time", "submission_time", "submit"),
    "run_s": ("run_time", "runtime", "duration"),
    "accelerators": ("gpus", "gpu_num", "num_gpu", "num_gpus"),
    "wait_s": ("wait_time",),
    "time_limit_s": ("time_limit", "wall_time", "walltime"),
    "user": ("username",),
    "tenant": ("project", "account"),
    "recipe": ("job_name", "model_name"),
}
CSV_REQUIRED = ("submit_s", "run_s", "accelerators")
UNREADABLE = "that could not be read"
LONGEST_S = 1e9


class LoggedJob(NamedTuple):
    submit_s: float
    run_s: float
    accelerators: float
    wait_s: float | None = None
    time_limit_s: float | None = None
    user: str = ""
    tenant: str = ""
    recipe: str = ""


class Log(NamedTuple):
    jobs: list[LoggedJob]  # in order of submission
    skipped: Counter[str]  # the other rows, by why they are left out
    unit: str  # what the log counts: "accelerator", "processor" or "server"
    unreadable: dict[int, str]  # what is wrong, by the number of the row's line


Row = TypeVar("Row")


def read_log(
    path: Path, log_format: LogFormat | None = None, columns: Mapping[str, str] | None = None
) -> Log:
    """`columns` gives a CSV's own header for some of `CSV_COLUMNS`."""
    lines = _lines(path)
    match log_format or _guess_format(path, lines):
        case "sacct":
            return _read_sacct(path, lines)
        case "swf":
            return _collect(path, _swf_rows(lines), _swf_job, "processor")
        case "csv":
            return _read_csv(path, lines, columns or {})


def _lines(path: Path) -> list[str]:
    try:
        content = path.read_bytes()
        content = gzip.decompress(content) if path.suffix == ".gz" else content
    except (OSError, EOFError, zlib.error) as error:
        raise BadFile(f"{path}: {getattr(error, 'strerror', None) or error}") from None
    if not content.strip():
        raise BadFile(f"{path}: it is empty")
    return content.decode("utf-8-sig", "replace").split("\n")


def _guess_format(path: Path, lines: Sequence[str]) -> LogFormat:
    if re.fullmatch(r"\s*;.*|[-\d.\s]+", lines[0]):
        return "swf"
    if "|" in lines[0] or "JobID " in lines[0]:
        return "sacct"
    if "," in lines[0]:
        return "csv"
    raise BadFile(f"{path}: this is not sacct output, the Standard Workload Format or CSV")


def _collect(
    path: Path, rows: Iterable[tuple[int, Row]], read: Callable[[Row], LoggedJob | str], unit: str
) -> Log:
    """`read` gives a row's job, or says why it has none. Each row comes with its line's number."""
    log = Log([], Counter(), unit, {})
    for number, row in rows:
        try:
            job = read(row)
        except KeyError as error:
            job, log.unreadable[number] = UNREADABLE, f"{error.args[0]} is missing"
        except ValueError as error:
            job, log.unreadable[number] = UNREADABLE, str(error)
        if isinstance(job, str):
            log.skipped[job] += 1
        elif job.run_s <= 0:
            log.skipped["that never ran"] += 1
        elif job.accelerators <= 0:
            log.skipped[f"that used no {unit}"] += 1
        else:
            log.jobs.append(job)
    if log.unreadable and len(log.unreadable) >= len(log.jobs):  # the format is not what we think
        number, problem = min(log.unreadable.items())
        counts = f"{len(log.unreadable):,} of {len(log.jobs) + log.skipped.total():,}"
        raise BadFile(f"{path}:{number}: {problem} ({counts} rows could not be read)")
    if not log.jobs:
        raise BadFile(f"{path}: no job in it ever ran")
    log.jobs.sort(key=lambda job: job.submit_s)
    return log


def _read_sacct(path: Path, lines: Sequence[str]) -> Log:
    header = lines[0].strip().removesuffix("|").split("|")
    if missing := {"JobID", "Submit", "Start", "Elapsed", "AllocTRES"}.difference(header):
        raise BadFile(f"{path}:1: there is no column {min(missing)}; use `{SACCT_COMMAND}`")

    def rows() -> Iterator[tuple[int, dict[str, str]]]:
        for number, line in enumerate(lines[1:], 2):
            if line.strip():  # a job's name may hold "|", so it takes the cells that are too many
                cells = line.rstrip("\r").split("|")
                extra = len(cells) - 1 - lines[0].count("|")
                if extra > 0 and "JobName" in header:
                    name = slice(header.index("JobName"), header.index("JobName") + extra + 1)
                    cells[name] = ["|".join(cells[name])]
                yield number, dict(zip(header, cells, strict=False))

    gpus = any(re.search("gres/gpu[=:]", row.get("AllocTRES", "")) for _, row in rows())
    unit = "accelerator" if gpus else "server"
    return _collect(path, rows(), lambda row: _sacct_job(row, unit), unit)


def _sacct_job(row: dict[str, str], unit: str) -> LoggedJob | str:
    started = row["Start"] not in ("None", "Unknown")
    if "." in row["JobID"]:
        return "job steps"
    if not started:
        return "that never ran"
    held = dict(re.findall(r"([^,=]+)=(\d+)", row["AllocTRES"]))
    typed = sum(int(count) for name, count in held.items() if name.startswith("gres/gpu:"))
    submit_s = _moment_s(row["Submit"])
    return LoggedJob(
        submit_s=submit_s,
        run_s=_span_s(row["Elapsed"]),
        accelerators=int(held.get("node", 0) if unit == "server" else held.get("gres/gpu", typed)),
        wait_s=_moment_s(row["Start"]) - submit_s,
        time_limit_s=_limit_s(row.get("Timelimit", "")),
        user=row.get("User", ""),
        tenant=row.get("Account", ""),
        recipe=re.sub(r"\d+$", "", row.get("JobName", "")),  # run7 is another go at run6
    )


def _swf_rows(lines: Sequence[str]) -> Iterator[tuple[int, dict[str, str]]]:
    for number, line in enumerate(lines, 1):
        if fields := line.partition(";")[0].split():
            yield number, {f"field {place}": text for place, text in enumerate(fields, 1)}


def _swf_job(row: dict[str, str]) -> LoggedJob | str:
    def number(place: int) -> float | None:
        value = _number(row[f"field {place}"])
        return None if value < 0 else value

    def name(kind: str, place: int) -> str:
        return "" if number(place) is None else kind + row[f"field {place}"]

    if (submit_s := number(2)) is None:
        return "with no time of submission"
    return LoggedJob(
        submit_s=submit_s,
        run_s=number(4) or 0.0,
        accelerators=number(5) or number(8) or 0.0,
        wait_s=number(3),
        time_limit_s=number(9) or None,
        user=name("user", 12),
        tenant=name("group", 13),
        recipe=name("program", 14),
    )


def _read_csv(path: Path, lines: Sequence[str], given: Mapping[str, str]) -> Log:
    try:
        header = _csv_cells(lines[0])
    except ValueError as error:
        raise BadFile(f"{path}:1: {error}") from None
    columns = {
        field: column
        for field, usual in CSV_COLUMNS.items()
        for column in header
        if (column == given[field] if field in given else column.strip().lower() in (field, *usual))
    }
    for field in [*given, *CSV_REQUIRED]:
        if field not in columns:
            advice = f"name one of its columns with --column {field}=HEADER"
            raise BadFile(f"{path}:1: there is no column {given.get(field, field)}; {advice}")

    def read(text: str) -> LoggedJob:
        cells = _csv_cells(text)
        if any(cells[len(header) :]):
            raise ValueError(f"it has {len(cells)} cells, and the header {len(header)}")
        row = dict(zip(header, map(str.strip, cells), strict=False))
        return _csv_job({field: row[column] for field, column in columns.items() if column in row})

    return _collect(path, _csv_rows(lines, read), read, "accelerator")


def _csv_rows(lines: Sequence[str], read: Callable[[str], LoggedJob]) -> Iterator[tuple[int, str]]:
    """A quoted cell may run over several lines, but never over one that is a job by itself."""

    def is_job(line: str) -> bool:
        try:
            read(line)
        except (KeyError, ValueError):
            return False
        return True

    first = 1
    while first < len(lines):
        later = (lines[index] for index in range(first + 1, len(lines)))
        rest = takewhile(lambda line: not is_job(line), later)
        reader = csv.reader(chain([lines[first]], rest), strict=True)
        try:
            next(reader)
            end = first + reader.line_num
        except csv.Error:
            end = first + 1
        if lines[first].strip():
            yield first + 1, "\n".join(lines[first:end])
        first = end


def _csv_cells(text: str) -> list[str]:
    try:
        return next(csv.reader([text], strict=True))
    except csv.Error as error:
        raise ValueError("a quote is out of place" if '"' in text else error) from None


def _csv_job(row: dict[str, str]) -> LoggedJob:
    return LoggedJob(
        submit_s=_moment_s(row["submit_s"]),
        run_s=_span_s(row["run_s"] or "0"),
        accelerators=_number(row["accelerators"] or "0"),
        wait_s=_span_s(row["wait_s"]) if row.get("wait_s") else None,
        time_limit_s=_limit_s(row.get("time_limit_s", "")),
        user=row.get("user", ""),
        tenant=row.get("tenant", ""),
        recipe=row.get("recipe", ""),
    )


def _moment_s(text: str) -> float:
    """Seconds, or an ISO date and time."""
    if ":" not in text:
        return _number(text)
    moment = datetime.fromisoformat(text)
    return moment.replace(tzinfo=moment.tzinfo or UTC).timestamp()


def _span_s(text: str) -> float:
    """Seconds, or Slurm's [[DAYS-]HOURS:]MINUTES:SECONDS."""
    if found := re.fullmatch(r"(?:(?:(\d+)-)?(\d+):)?(\d+):([\d.]+)", text):
        days, hours, minutes, seconds = map(float, found.groups("0"))
        span_s = ((days * 24 + hours) * 60 + minutes) * 60 + seconds
    else:
        span_s = _number(text)
    if span_s > LONGEST_S:
        raise ValueError(f"{text!r} is longer than any job")
    return span_s


def _limit_s(text: str) -> float | None:
    """Logs have many words for none: UNLIMITED, Partition_Limit, -1, 4294967295."""
    try:
        return max(0.0, _span_s(text)) or None
    except ValueError:
        return None


def _number(text: str) -> float:
    try:
        if math.isfinite(number := float(text)):
            return number
    except ValueError:
        pass
    raise ValueError(f"{text!r} is not a number or a time")
