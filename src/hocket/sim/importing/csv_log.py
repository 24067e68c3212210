"""Reading a job log from a table with a header, as a program or a spreadsheet saves it."""

import csv
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import chain, takewhile
from pathlib import Path
from typing import NamedTuple

from hocket.model.words import listing
from hocket.sim.importing import cells
from hocket.sim.importing.rows import Log, LoggedJob, Run, collect, refuse_dates
from hocket.site.files import BadFile

DELIMITERS = ",;\t|"
MOST_OVERRUN_SHARE = 0.25  # with more, limits and durations are likelier to differ in their units
LEAST_USE_OF_A_LIMIT = 0.02  # likewise if no job uses more, though a site may allow a year
# The usual headers for each field, best first, without case, punctuation or a unit.
CSV_COLUMNS = {
    "submit_s": ("submit", "submittime", "submissiontime"),
    "run_s": ("run", "runtime", "duration"),
    "accelerators": ("accelerators", "gpus", "gpunum", "numgpu", "numgpus"),
    "wait_s": ("wait", "waittime"),
    "time_limit_s": ("timelimit", "walltime"),
    "user": ("user", "username"),
    "tenant": ("tenant", "project", "account"),
    "recipe": ("recipe", "jobname", "modelname"),
    "id": ("jobid", "id"),
}
_REQUIRED = ("submit_s", "run_s", "accelerators")
_UNITS_S = {
    **dict.fromkeys(["ms", "millis", "milliseconds"], 0.001),
    **dict.fromkeys(["s", "sec", "secs", "seconds"], 1.0),
    **dict.fromkeys(["min", "mins", "minutes", "timelimitraw"], 60.0),  # the last is Slurm's
    **dict.fromkeys(["h", "hh", "hr", "hrs", "hour", "hours"], 3600.0),
    **dict.fromkeys(["day", "days"], 86_400.0),
}


class Header(NamedTuple):
    line: int  # from 1
    delimiter: str
    titles: list[str]
    places: dict[str, int]  # of each field's column
    missing: dict[str, str]  # the title that was looked for, by field
    rivals: dict[str, list[str]]  # by required field, the titles that fit it if several do

    def unit_s(self, field: str) -> float | None:
        """The unit that the field's title names."""
        title = self.titles[self.places[field]] if field.endswith("_s") else ""
        words = _words(title) + _words(re.sub(r"(?<=[a-z])(?=[A-Z])", " ", title))
        return next((_UNITS_S[word] for word in reversed(words) if word in _UNITS_S), None)


def find_header(opening: Sequence[str], given: Mapping[str, str]) -> Header:
    """The line and the delimiter that give the most fields."""
    headers = (
        _header(number, line, delimiter, given)
        for number, line in enumerate(opening, 1)
        for delimiter in DELIMITERS
    )
    return min(headers, key=lambda header: (len(header.missing), -len(header.places)))


def _header(number: int, line: str, delimiter: str, given: Mapping[str, str]) -> Header:
    titles = []
    with suppress(ValueError):
        titles = _cells(line, delimiter)
    plain = ["".join(word for word in _words(title) if word not in _UNITS_S) for title in titles]
    whole = ["".join(_words(title)) for title in titles]
    places, rivals = {}, {}
    for field, usual in CSV_COLUMNS.items():
        wanted, among = [*usual], plain if field.endswith("_s") else whole
        if field in given or field in titles:
            wanted, among = [given.get(field, field).strip()], titles
        if found := [place for name in wanted for place, it in enumerate(among) if it == name]:
            places[field] = found[0]
        if len(found) > 1 and field in _REQUIRED:
            rivals[field] = [titles[place] for place in found]
    missing = {each: given.get(each, each) for each in [*given, *_REQUIRED] if each not in places}
    return Header(number, delimiter, titles, places, missing, rivals)


def _words(title: str) -> list[str]:
    return re.findall(r"[^\W_]+", title.lower())


def read_csv(path: Path, lines: Sequence[str], header: Header) -> Log:
    for field, title in header.missing.items():
        advice = f"name one of its columns with --column {field}=HEADER"
        raise BadFile(f"{path}:{header.line}: there is no column {title}; {advice}")
    for field, titles in header.rivals.items():
        advice = f"choose with --column {field}=HEADER"
        raise BadFile(f"{path}:{header.line}: {listing(titles)} could each be {field}; {advice}")
    units_s = {field: header.unit_s(field) or 1.0 for field in header.places}

    def read(text: str) -> Run | str:
        row = _cells(text, header.delimiter)
        if row == header.titles:
            return "that repeat the header"
        if any(row[len(header.titles) :]):
            raise ValueError(f"it has {len(row)} cells, and the header {len(header.titles)}")
        fields = {field: row[place] for field, place in header.places.items() if place < len(row)}
        return _run(_with_decimal_points(fields) if header.delimiter == ";" else fields, units_s)

    log = collect(path, _rows(lines, header, read), read, "accelerator")
    if header.unit_s("submit_s") is None:
        title = header.titles[header.places["submit_s"]]
        cure = f'write ISO dates, or put the unit in the header, as in "{title} (days)" or "(s)"'
        refuse_dates(log.jobs, f"{path}:{header.line}: {title}", cure)
    understood = [
        f"{field} is {header.titles[place]}" + f" times {units_s[field]:g}" * (units_s[field] != 1)
        for field, place in header.places.items()
        if header.titles[place] != field
    ]
    if "time_limit_s" in header.places and header.unit_s("time_limit_s") is None:
        _check_limits(path, header, log.jobs)
    if None in map(header.unit_s, header.places.keys() & {"time_limit_s", "run_s"}):
        shares = [job.run_s / job.time_limit_s for job in log.jobs if job.time_limit_s]
        if max(shares, default=1) < LEAST_USE_OF_A_LIMIT:
            understood.append(
                f"no job ran for {LEAST_USE_OF_A_LIMIT:.0%} of its limit, so if these are not"
                ' seconds, put the units in the header, as in "time_limit (ms)"'
            )
    return log._replace(columns=", ".join(understood))


def _check_limits(path: Path, header: Header, jobs: Sequence[LoggedJob]) -> None:
    overran = [job.run_s > 2 * job.time_limit_s for job in jobs if job.time_limit_s]
    if sum(overran) > MOST_OVERRUN_SHARE * len(overran):
        title = header.titles[header.places["time_limit_s"]]
        raise BadFile(
            f"{path}:{header.line}: {title}: {sum(overran):,} of {len(overran):,} jobs ran for over"
            f' twice their limit; put the units in the header, as in "{title} (min)" or "(s)"'
        )


def _rows(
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


def _cells(text: str, delimiter: str) -> list[str]:
    try:
        row = next(csv.reader([text], delimiter=delimiter, skipinitialspace=True, strict=True))
    except csv.Error as error:
        raise ValueError("a quote is out of place" if '"' in text else error) from None
    return [cell.strip() for cell in row]


def _with_decimal_points(row: dict[str, str]) -> dict[str, str]:
    """Spreadsheets write semicolons where the decimal mark is a comma."""
    numbers = {name: row[name] for name in row if name.endswith("_s") or name == "accelerators"}
    for text in numbers.values():
        if re.fullmatch(r"[1-9]\d{0,2}(\.\d{3})+(,\d+)?", text):
            raise ValueError(f"the point in {text!r} may mark thousands; write plain numbers")
    return row | {name: text.replace(",", ".") for name, text in numbers.items()}


def _run(row: dict[str, str], units_s: Mapping[str, float]) -> Run:
    wait_s = cells.span_s(row["wait_s"], units_s["wait_s"]) if row.get("wait_s") else -1
    job = LoggedJob(
        submit_s=cells.moment_s(row["submit_s"], units_s["submit_s"]),
        run_s=cells.span_s(row["run_s"] or "0", units_s["run_s"]),
        accelerators=cells.size(row["accelerators"] or "0"),
        wait_s=None if wait_s < 0 else wait_s,
        time_limit_s=cells.limit_s(row.get("time_limit_s", ""), units_s.get("time_limit_s", 1.0)),
        user=row.get("user", ""),
        tenant=row.get("tenant", ""),
        recipe=row.get("recipe", ""),
    )
    return Run(job, (row["id"], job._replace(run_s=0)) if row.get("id") else None)
