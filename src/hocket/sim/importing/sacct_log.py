"""Reading the output of Slurm's `sacct`. Several exports may follow each other in one file."""

import re
from collections.abc import Iterator, Sequence
from pathlib import Path

from hocket.sim.importing import cells
from hocket.sim.importing.rows import Log, LoggedJob, Run, collect, refuse_dates
from hocket.site.files import BadFile

SACCT_COMMAND = (
    "sacct --allusers --allocations --duplicates --parsable2 --noconvert --starttime now-4weeks"
    " --format JobID,User,Account,Submit,Eligible,Start,Elapsed,Timelimit,AllocTRES,JobName"
)
_REQUIRED = {"JobID", "Submit", "Start", "Elapsed", "AllocTRES"}
_NO_TIME = ("", "None", "Unknown")
_AS_PRINTED = "import the log as sacct printed it"
_WITHOUT_ELIGIBLE = (
    "there is none for Eligible, so a job that was held, or waited for another, arrives when it"
    " was submitted"
)


def read_sacct(path: Path, lines: Sequence[str]) -> Log:
    gpus = any(re.search("gres/gpu[=:]", row.get("AllocTRES", "")) for _, row in _rows(path, lines))
    unit = "accelerator" if gpus else "server"
    log = collect(path, _rows(path, lines), lambda row: _run(row, unit), unit)
    refuse_dates(log.jobs, f"{path}: Submit", _AS_PRINTED)
    if any("Eligible" in row for _, row in _rows(path, lines)):
        return log
    return log._replace(columns=_WITHOUT_ELIGIBLE)


def _rows(path: Path, lines: Sequence[str]) -> Iterator[tuple[int, dict[str, str]]]:
    def refusal(number: int, column: str) -> BadFile:
        return BadFile(f"{path}:{number}: there is no column {column}; use `{SACCT_COMMAND}`")

    header: list[str] = []
    for number, line in enumerate(lines, 1):
        row = [cell.strip() for cell in line.split("|")]
        if len(_REQUIRED.intersection(row)) > 2:
            if missing := _REQUIRED.difference(header := row):
                raise refusal(number, min(missing))
        elif header and line.strip():
            if (extra := len(row) - len(header)) > 0 and "JobName" in header:  # it may hold "|"
                name = slice(header.index("JobName"), header.index("JobName") + extra + 1)
                row[name] = ["|".join(row[name])]
            elif extra < 0:  # the file was cut short, perhaps in the middle of this cell
                row.pop()
            yield number, dict(zip(header, row, strict=False))
    if not header:
        raise refusal(1, min(_REQUIRED.difference(lines[0].split("|"))))


def _run(row: dict[str, str], unit: str) -> Run | str:
    started = row["Start"] not in _NO_TIME
    if "." in row["JobID"]:
        return "job steps"
    if not started:
        return "that never ran"
    if re.fullmatch(r"\d*\.0*[1-9]\d*", row["Elapsed"]):
        raise ValueError(f"{row['Elapsed']!r} looks like a spreadsheet's days; {_AS_PRINTED}")
    arrival_s, start_s = cells.moment_s(row["Submit"]), cells.moment_s(row["Start"])
    if row.get("Eligible", "") not in _NO_TIME:
        arrival_s = max(arrival_s, cells.moment_s(row["Eligible"]))
    arrival_s = min(arrival_s, start_s)  # the times are local, and clocks go back in autumn
    job = LoggedJob(
        submit_s=arrival_s,
        run_s=cells.span_s(row["Elapsed"]),
        accelerators=_size(row["AllocTRES"], unit),
        wait_s=start_s - arrival_s,
        time_limit_s=cells.limit_s(row.get("Timelimit", "")),
        user=row.get("User", ""),
        tenant=row.get("Account", ""),
        recipe=re.sub(r"\d+$", "", row.get("JobName", "")),  # run7 is another go at run6
    )
    if not job.accelerators and unit == "accelerator":
        job = _with_cores(job, _held(row["AllocTRES"]))
    return Run(job, (row.get("Cluster"), row["JobID"], start_s))


def _held(resources: str) -> dict[str, str]:
    return dict(re.findall(r"([^,=]+)=([^,]+)", resources))


def _with_cores(job: LoggedJob, held: dict[str, str]) -> LoggedJob:
    amount = (memory := held.get("mem", "0")).rstrip("KMGTP")
    memory_gib = cells.number(amount) * 1024.0 ** ("KMGTP".index(memory[len(amount) :] or "M") - 2)
    cores, servers = cells.size(held.get("cpu", "0")), cells.size(held.get("node", "1"))
    return job._replace(cores=cores, memory_gib=max(0, memory_gib), servers=max(1, servers))


def _size(resources: str, unit: str) -> float:
    held = _held(resources)
    if unit == "server":
        return cells.size(held.get("node", "0"))
    if "gres/gpu" in held:
        return cells.size(held["gres/gpu"])
    return sum(cells.size(count) for name, count in held.items() if name.startswith("gres/gpu:"))
