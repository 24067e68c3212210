"""From a log's rows to its jobs.

Every row becomes a job or is counted as left out, and an odd row costs no other.
"""

from collections import Counter
from collections.abc import Callable, Hashable, Iterable, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

from hocket.site.files import BadFile

UNREADABLE = "that could not be read"
REPEATED = "that repeat another row"
ON_A_SLICE = "on a slice of a GPU (MIG, MPS or a shard), which Hocket does not schedule"
# Numbers that all lie in one of these ranges are likelier to be dates than seconds.
_DATE_RANGES = {"a spreadsheet's dates": (32_874, 73_051), "YYYYMMDD": (19_900_101, 21_000_101)}


class LoggedJob(NamedTuple):
    submit_s: float  # when it could first have started
    run_s: float
    accelerators: float
    wait_s: float | None = None
    time_limit_s: float | None = None
    user: str = ""
    tenant: str = ""
    recipe: str = ""
    cores: float = 0  # this and the next two: in all, or 0 if the log does not say
    memory_gib: float = 0
    servers: float = 0
    partition: str = ""
    gpu_type: str = ""
    cluster: str = ""
    qos: str = ""
    preemptible: bool = False


class Run(NamedTuple):
    job: LoggedJob
    key: Hashable = None  # equal in rows that tell of one run, as where two exports overlap


class Log(NamedTuple):
    jobs: list[LoggedJob]  # in order of submission
    skipped: Counter[str]  # the other rows, by why they are left out
    unit: str  # what the log counts: "accelerator", "processor" or "server"
    unreadable: dict[int, str]  # what is wrong, by the number of the row's line
    columns: str = ""  # how they were understood, where the format leaves that open
    cpu_jobs: Sequence[LoggedJob] = ()  # that used cores, and no accelerator


Row = TypeVar("Row")


def collect(
    path: Path, rows: Iterable[tuple[int, Row]], read: Callable[[Row], Run | str], unit: str
) -> Log:
    """`read` gives a row's run, or says why it has none. Each row comes with its line's number."""
    log = Log([], Counter(), unit, {})
    jobs: dict[Hashable, LoggedJob] = {}
    for number, row in rows:
        try:
            run = read(row)
        except KeyError as error:
            run, log.unreadable[number] = UNREADABLE, f"{error.args[0]} is missing"
        except ValueError as error:
            run, log.unreadable[number] = UNREADABLE, str(error)
        if isinstance(run, str):
            log.skipped[run] += 1
        elif run.job.run_s <= 0:
            log.skipped["that never ran"] += 1
        elif run.job.accelerators <= 0 and run.job.cores <= 0:
            log.skipped[f"that used no {unit}"] += 1
        elif run.key in jobs:  # one export may have been made while it still ran
            log.skipped[REPEATED] += 1
            jobs[run.key] = max(jobs[run.key], run.job, key=lambda job: job.run_s)
        else:
            jobs[run.key or number] = run.job
    if log.unreadable and len(log.unreadable) >= len(jobs):  # the format is not what we think
        number, problem = min(log.unreadable.items())
        counts = f"{len(log.unreadable):,} of {len(jobs) + log.skipped.total():,}"
        raise BadFile(f"{path}:{number}: {problem} ({counts} rows could not be read)")
    in_order = sorted(jobs.values(), key=lambda job: job.submit_s)
    if not (trainings := [job for job in in_order if job.accelerators > 0]):
        raise BadFile(f"{path}: no job in it ever ran")
    return log._replace(jobs=trainings, cpu_jobs=[job for job in in_order if job.accelerators <= 0])


def refuse_dates(jobs: Sequence[LoggedJob], where: str, cure: str) -> None:
    """For a log whose times of submission were taken for seconds."""
    odd = len(jobs) // 20
    first, last = jobs[odd].submit_s, jobs[-1 - odd].submit_s
    for kind, (least, most) in _DATE_RANGES.items():
        if least <= first <= last <= most:
            raise BadFile(f"{where}: numbers such as {first:.10g} look like {kind}; {cure}")
