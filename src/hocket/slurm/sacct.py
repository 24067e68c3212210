"""`sacct -j`: the states of some jobs, in Slurm's words."""

import time
from collections.abc import Callable, Iterator, Sequence

from hocket.client import Client, Refused
from hocket.model.api import JobDetail, JobQuery, JobState, JobSummary
from hocket.model.errors import HocketError
from hocket.model.words import printable
from hocket.slurm.control import job_ids
from hocket.slurm.options import Syntax

JOBS_A_PAGE = 1000

_SACCT = Syntax(
    "j,jobs= o,format= P,parsable2 p,parsable n,noheader X,allocations", ["jobs", "format"]
)
_STATES: dict[JobState, str] = {
    "queued": "PENDING",
    "held": "PENDING",
    "starting": "RUNNING",
    "running": "RUNNING",
    "stopping": "COMPLETING",
    "succeeded": "COMPLETED",
    "cancelled": "CANCELLED",
}


def _state(job: JobSummary) -> str:
    if job.state != "failed":
        return _STATES[job.state]
    return "TIMEOUT" if job.reason.startswith("it reached its time limit") else "FAILED"


def _node_list(job: JobSummary) -> str:
    """A list of an array's elements does not say where they run."""
    tasks = job.tasks if isinstance(job, JobDetail) else []
    return ",".join(task.server_name for task in tasks) or "None assigned" * (not job.started_s)


def _elapsed(job: JobSummary) -> str:
    has_run = job.started_s and job.state not in ("queued", "held")
    ran_s = int((job.finished_s or time.time()) - (job.started_s or 0)) if has_run else 0
    days, rest_s = divmod(max(0, ran_s), 86_400)
    return f"{days}-" * (days > 0) + time.strftime("%H:%M:%S", time.gmtime(rest_s))


def _date(at_s: float | None) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.localtime(at_s)) if at_s else "Unknown"


_FIELDS: dict[str, Callable[[JobSummary], str]] = {
    "JobID": lambda job: job.job,
    "JobName": lambda job: job.name,
    "User": lambda job: job.user,
    "Account": lambda job: job.tenant,
    "State": _state,
    "ExitCode": lambda job: f"{job.exit_code or 0}:0",
    "NodeList": _node_list,
    "Submit": lambda job: _date(job.submitted_s),
    "Start": lambda job: _date(job.started_s),
    "End": lambda job: _date(job.finished_s),
    "Elapsed": _elapsed,
}


def sacct(arguments: Sequence[str]) -> int:
    options, others = _SACCT.parse(arguments, mixed=True)
    if others or "jobs" not in options:
        raise HocketError("name the jobs with -j; `hocket jobs --all` lists them")
    header = list(map(_field, options.get("format", "JobID,JobName,State,ExitCode").split(",")))
    rows = [] if "noheader" in options else [header]
    with Client.for_site() as client:
        for job in dict.fromkeys(job_ids([options["jobs"]])):
            rows += (
                [printable(_FIELDS[name](each)) for name in header]
                for each in _with_id(client, job)
            )
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        if options.keys() & {"parsable", "parsable2"}:
            print("|".join(cell.replace("|", " ") for cell in row) + "|" * ("parsable" in options))
        else:
            print(*map(str.rjust, row, widths))
    return 0


def _field(word: str) -> str:
    for name in _FIELDS:
        if name.lower() == word.partition("%")[0].lower():
            return name
    raise HocketError(f"Hocket has no field {word}; it has {', '.join(_FIELDS)}")


def _with_id(client: Client, job: str) -> Iterator[JobSummary]:
    """The job, or the elements of the array. Nothing if it is not known, as in Slurm."""
    try:
        detail = client.status(job)
    except Refused as refusal:
        if refusal.code == "not_found":
            return
        raise
    if not detail.array:
        yield detail
        return
    yield from reversed([*client.all_jobs(JobQuery(array=job, limit=JOBS_A_PAGE))])
