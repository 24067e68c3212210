"""Reading a job log from a table with a header, as `sacct`, a program or a spreadsheet saves it."""

import re
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from pathlib import Path
from string import digits
from typing import NamedTuple

from hocket.model import hostlist
from hocket.model.words import listing
from hocket.sim.importing import cells
from hocket.sim.importing.columns import Header
from hocket.sim.importing.rows import ON_A_SLICE, Log, LoggedJob, Run, collect, refuse_dates
from hocket.sim.importing.table_rows import Row, quoted_rows, slurms_rows
from hocket.site.files import BadFile
from hocket.site.gpu_names import is_a_slice

SACCT_COMMAND = (
    "sacct --allusers --allocations --duplicates --parsable2 --noconvert --starttime now-4weeks"
    " --format JobID,User,Account,Partition,QOS,Submit,Eligible,Start,Elapsed,Timelimit,"
    "AllocTRES,JobName"
)
MOST_OVERRUN_SHARE = 0.25  # with more, limits and durations are likelier to differ in their units
LEAST_USE_OF_A_LIMIT = 0.02  # likewise if no job uses more, though a site may allow a year

_NO_TIME = ("", "None", "Unknown")
_TRUTH = dict.fromkeys(["1", "true", "yes", "y", "t"], True)
_TRUTH |= dict.fromkeys(["", "0", "false", "no", "n", "f"], False)
_AS_PRINTED = "import the log as sacct printed it"
_WITHOUT_ELIGIBLE = (
    "there is none for Eligible, so a job that was held, or waited for another, arrives when it"
    " was submitted"
)


def read_table(path: Path, lines: Sequence[str], header: Header, given: Mapping[str, str]) -> Log:
    _check_header(path, header)
    if not header.is_slurms:
        rows = quoted_rows(lines, header, lambda text: _read(Row(header, text), "accelerator"))
        log = _collect(path, ((n, Row(header, text)) for n, text in rows), "accelerator")
        return _checked_for_units(path, header, log)
    found = list(slurms_rows(lines, header, given))
    headers = {row.header.line: row.header for _, row in found}.values()
    for each in headers:
        _check_header(path, each)
    has_gpus = any(_has_gpus(row) for _, row in found if "gpu" in row.text)
    log = _collect(path, found, "accelerator" if has_gpus else "server")
    refuse_dates(log.jobs, f"{path}: Submit", _AS_PRINTED)
    has_eligible = any("eligible_s" in each.places for each in headers)
    return log._replace(columns="" if has_eligible else _WITHOUT_ELIGIBLE)


def _check_header(path: Path, header: Header) -> None:
    for field, title in header.missing.items():
        advice = f"name one of its columns with --column {field}=HEADER"
        advice = f"use `{SACCT_COMMAND}`" if {"JobID", "AllocTRES"} & {*header.titles} else advice
        raise BadFile(f"{path}:{header.line}: there is no column {title}; {advice}")
    for field, titles in header.rivals.items():
        advice = f"choose with --column {field}=HEADER"
        raise BadFile(f"{path}:{header.line}: {listing(titles)} could each be {field}; {advice}")


def _collect(path: Path, rows: Iterable[tuple[int, Row]], unit: str) -> Log:
    return collect(path, rows, lambda row: _read(row, unit), unit)


def _has_gpus(row: Row) -> bool:
    try:
        return any(_is_gpus(name) for name in _held(row.cells()[row.header.places["resources"]]))
    except (ValueError, IndexError):
        return False


def _checked_for_units(path: Path, header: Header, log: Log) -> Log:
    """And with a note of how its columns were understood."""
    if header.unit_s("submit_s") is None:
        title = header.title("submit_s")
        cure = f'write ISO dates, or put the unit in the header, as in "{title} (days)" or "(s)"'
        refuse_dates(log.jobs, f"{path}:{header.line}: {title}", cure)
    understood = [
        f"{field} is {title}" + (f" times {unit_s:g}" if unit_s != 1 else "")
        for field in header.places
        if (title := header.title(field)) != field and (unit_s := header.unit_s(field) or 1)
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
        title = header.title("time_limit_s")
        raise BadFile(
            f"{path}:{header.line}: {title}: {sum(overran):,} of {len(overran):,} jobs ran for over"
            f' twice their limit; put the units in the header, as in "{title} (min)" or "(s)"'
        )


def _with_decimal_points(row: dict[str, str]) -> dict[str, str]:
    """Spreadsheets write semicolons where the decimal mark is a comma."""
    numbers = {name: row[name] for name in row if name.endswith("_s") or name == "accelerators"}
    for text in numbers.values():
        if re.fullmatch(r"[1-9]\d{0,2}(\.\d{3})+(,\d+)?", text):
            raise ValueError(f"the point in {text!r} may mark thousands; write plain numbers")
    return row | {name: text.replace(",", ".") for name, text in numbers.items()}


class _Fields(dict[str, str]):
    """A row's cells by field. A `KeyError` names the column."""

    def __init__(self, header: Header, row: Sequence[str]) -> None:
        found = {field: row[place] for field, place in header.places.items() if place < len(row)}
        super().__init__(_with_decimal_points(found) if header.delimiter == ";" else found)
        self.header = header

    def __missing__(self, field: str) -> str:
        raise KeyError(self.header.title(field))

    def has_time(self, field: str) -> bool:
        return self.get(field, "") not in _NO_TIME

    def moment_s(self, field: str) -> float:
        return cells.moment_s(self[field], self.header.units_s[field])

    def span_s(self, field: str) -> float:
        return cells.span_s(self[field] or "0", self.header.units_s[field])


class _Size(NamedTuple):
    """As in `LoggedJob`."""

    accelerators: float
    servers: float
    gpu_type: str
    cores: float = 0
    memory_gib: float = 0


def _read(row: Row, unit: str) -> Run | str:
    if row.is_a_tail:
        return "that go on from the line before"
    if (texts := row.cells()) == (header := row.header).titles:
        return "that repeat the header"
    fields = _Fields(header, texts)
    if header.is_slurms:
        if "." in fields.get("id", ""):
            return "job steps"
        if "start_s" in header.places and fields["start_s"] in _NO_TIME:
            return "that never ran"
    if "run_s" not in header.places and fields["end_s"] in _NO_TIME:
        return "with no end" if fields.has_time("start_s") else "that never ran"
    if not (size := _size(fields, unit)):
        return ON_A_SLICE
    job = _job(fields, size)
    if not fields.get("id"):
        return Run(job)
    same = (job.cluster, job.submit_s + (job.wait_s or 0)) if header.is_slurms else None
    return Run(job, (fields["id"], same or job._replace(run_s=0)))


def _job(fields: _Fields, size: _Size) -> LoggedJob:
    header, wait_s = fields.header, None
    if header.is_slurms and re.fullmatch(r"\d*\.0*[1-9]\d*", text := fields.get("run_s", "")):
        raise ValueError(f"{text!r} looks like a spreadsheet's days; {_AS_PRINTED}")
    arrival_s = fields.moment_s("submit_s")
    if fields.get("wait_s"):
        wait_s = wait_s if (span_s := fields.span_s("wait_s")) < 0 else span_s
    elif fields.has_time("start_s") and (header.is_slurms or "run_s" not in header.places):
        start_s = fields.moment_s("start_s")
        if fields.has_time("eligible_s"):
            arrival_s = max(arrival_s, fields.moment_s("eligible_s"))
        arrival_s = min(arrival_s, start_s)  # the times are local, and clocks go back in autumn
        wait_s = start_s - arrival_s
    if "run_s" in header.places:
        run_s = fields.span_s("run_s")
    else:
        run_s = fields.moment_s("end_s") - fields.moment_s("start_s")
    limit_s = cells.limit_s(fields.get("time_limit_s", ""), header.units_s.get("time_limit_s", 1))
    name = fields.get("recipe", "")
    return LoggedJob(
        submit_s=arrival_s,
        run_s=run_s,
        wait_s=wait_s,
        time_limit_s=limit_s,
        user=fields.get("user", ""),
        tenant=fields.get("tenant", ""),
        recipe=name.rstrip(digits) if header.is_slurms else name,  # run7 is another go at run6
        partition=fields.get("partition", ""),
        cluster=fields.get("cluster", ""),
        qos=fields.get("qos", ""),
        preemptible=_is_true(fields.get("preemptible", "")),
        **size._asdict(),
    )


def _is_true(text: str) -> bool:
    if text.lower() not in _TRUTH:
        raise ValueError(f"{text!r} does not say whether it is preemptible; write true or false")
    return _TRUTH[text.lower()]


def _size(fields: _Fields, unit: str) -> _Size | None:
    """None for a slice of a GPU."""
    servers = fields.get("servers", "")
    if fields.header.is_slurms:
        return _size_by_slurm(fields["resources"], servers, unit)
    accelerators = cells.size(fields["accelerators"] or "0")
    size = _Size(accelerators, _count_of(servers), fields.get("gpu_type", ""))
    return None if 0 < accelerators < 1 or is_a_slice(size.gpu_type) else size


@lru_cache(maxsize=4096)
def _size_by_slurm(resources: str, servers: str, unit: str) -> _Size | None:
    held = _held(resources)
    if any(re.match(r"gres/(shard|mps)\b", name) or is_a_slice(name) for name in held):
        return None
    nodes = _count_of(held.get("node", servers))
    if unit == "server":
        return _Size(nodes, 0, "")
    gpus = {name: cells.size(count) for name, count in held.items() if _is_gpus(name)}
    gpu_type = max((name.partition(":")[2] for name in gpus), default="")
    cores, memory_gib = cells.size(held.get("cpu", "0")), cells.gib(held.get("mem", "0"))
    return _Size(gpus.get("gres/gpu") or sum(gpus.values()), nodes, gpu_type, cores, memory_gib)


def _count_of(servers: str) -> float:
    """A number, or their names. 0 if it does not say."""
    if re.match("[A-Za-z]", servers):
        return 0 if servers.startswith("None") else len(hostlist.expand(servers))
    return max(0, cells.size(servers or "0"))


def _held(resources: str) -> dict[str, str]:
    """From cpu=4,gres/gpu:a100=2, or from the older gpu:a100:2."""
    pairs = (re.fullmatch(r"(.+)=(.+)|(.+):(\d+)", each) for each in resources.split(","))
    return {pair[1] or f"gres/{pair[3]}": pair[2] or pair[4] for pair in pairs if pair}


def _is_gpus(name: str) -> bool:
    return name == "gres/gpu" or name.startswith("gres/gpu:")
