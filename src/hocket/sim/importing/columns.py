"""Finding a table's header, and which of its columns holds each fact.

Slurm's `sacct` is one more source of tables, so its names and everyone else's are in one list.
"""

import csv
import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

DELIMITERS = ",;\t|"
# The usual headers for each field, best first, without case, punctuation or a unit.
COLUMNS = {
    "submit_s": ("submit", "submittime", "submissiontime"),
    "run_s": ("run", "runtime", "duration", "elapsed", "elapsedraw", "elapsedtime"),
    "accelerators": ("accelerators", "gpus", "gpunum", "numgpu", "numgpus"),
    "resources": ("alloctres", "tresalloc", "allocgres"),
    "servers": ("servers", "nodes", "nnodes", "allocnodes", "nodenum", "numnodes"),
    "eligible_s": ("eligible", "eligibletime"),
    "start_s": ("start", "starttime"),
    "end_s": ("end", "endtime"),
    "wait_s": ("wait", "waittime"),
    "time_limit_s": ("timelimit", "timelimitraw", "walltime"),
    "user": ("user", "username"),
    "tenant": ("tenant", "project", "account"),
    "recipe": ("recipe", "jobname", "modelname"),
    "id": ("jobid", "jobidraw", "id"),
    "partition": ("partition", "pool", "queue"),
    "gpu_type": ("gputype", "gpumodel", "acceleratortype"),
    "cluster": ("cluster",),
    "qos": ("qos",),
    "preemptible": ("preemptible", "preemptable", "ispreemptible", "borrow", "spot"),
}
# Each of these is needed, unless the table has all that can stand for it.
_REQUIRED = {"submit_s": (), "run_s": ("start_s", "end_s"), "accelerators": ("resources",)}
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
    units_s: dict[str, float]  # by field

    @property
    def is_slurms(self) -> bool:
        return "resources" in self.places and "accelerators" not in self.places

    def title(self, field: str) -> str:
        return self.titles[self.places[field]]

    def unit_s(self, field: str) -> float | None:
        """The unit that the field's title names, if any."""
        return _unit_s(field, self.title(field))


def find_header(opening: Sequence[str], given: Mapping[str, str]) -> Header:
    """The first line, and the delimiter, that give the most fields."""
    headers = (
        header_of(number, line, delimiter, given)
        for number, line in enumerate(opening, 1)
        for delimiter in (*_chosen_delimiter(line), *DELIMITERS)
    )
    return min(headers, key=lambda header: (len(header.missing), -len(header.places)))


def _chosen_delimiter(line: str) -> list[str]:
    """What `sacct --delimiter` has put between names of only letters."""
    found = {between.strip() for between in re.findall(r"\W+", line.strip())}
    return list(found - {"", '"'}) if len(found) == 1 else []


def header_of(number: int, line: str, delimiter: str, given: Mapping[str, str]) -> Header:
    titles = []
    with suppress(ValueError):
        titles = split(line, delimiter)
    whole = ["".join(_words(title)) for title in titles]
    plain = ["".join(word for word in _words(title) if word not in _UNITS_S) for title in titles]
    plain = [without_unit or name for without_unit, name in zip(plain, whole, strict=True)]
    places, rivals = {}, {}
    for field, usual in COLUMNS.items():
        wanted, among = [*usual], plain if field.endswith("_s") else whole
        if field in given or field in titles:
            wanted, among = [given.get(field, field).strip()], titles
        if found := [place for name in wanted for place, it in enumerate(among) if it == name]:
            places[field] = found[0]
        others = [place for place in found[1:] if not whole[place].startswith("elapsed")]
        if others and field in _REQUIRED:
            rivals[field] = [titles[place] for place in (found[0], *others)]
    needed = [it for it, instead in _REQUIRED.items() if not (instead and {*instead} <= {*places})]
    missing = {each: given.get(each, each) for each in [*given, *needed] if each not in places}
    units_s = {field: _unit_s(field, titles[place]) or 1.0 for field, place in places.items()}
    return Header(number, delimiter, titles, places, missing, rivals, units_s)


def _unit_s(field: str, title: str) -> float | None:
    words = _words(title) + _words(re.sub(r"(?<=[a-z])(?=[A-Z])", " ", title))
    units_s = (_UNITS_S[word] for word in reversed(words) if word in _UNITS_S)
    return next(units_s, None) if field.endswith("_s") else None


def split(text: str, delimiter: str) -> list[str]:
    """Into cells, which may be quoted."""
    if len(delimiter) > 1:
        return [cell.strip() for cell in text.split(delimiter)]
    try:
        row = next(csv.reader([text], delimiter=delimiter, skipinitialspace=True, strict=True))
    except csv.Error as error:
        raise ValueError("a quote is out of place" if '"' in text else error) from None
    return [cell.strip() for cell in row]


def _words(title: str) -> list[str]:
    return re.findall(r"[^\W_]+", title.lower())
