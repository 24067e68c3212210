"""`sacct`: some jobs, or those of a period, in Slurm's words."""

import re
from collections.abc import Callable, Sequence
from math import ceil, inf

from msgspec.structs import replace

from hocket.client import Client
from hocket.model.api import JobQuery, JobSummary
from hocket.model.batch import CLUSTER_NAME
from hocket.model.dates import parse_period
from hocket.model.errors import HocketError
from hocket.model.words import printable
from hocket.slurm import job_words as words
from hocket.slurm.options import Options, cannot_honour
from hocket.slurm.other_tables import SACCT
from hocket.slurm.selection import selected, states_named

USUAL_FIELDS = "JobID,JobName,Partition,Account,AllocCPUS,State,ExitCode"
BRIEF_FIELDS = "JobID,State,ExitCode"
USUAL_WIDTH = 10

_WIDTHS = {  # a negative one is of a column that is set to the left
    **dict.fromkeys(["JobID", "JobIDRaw"], -12),
    **dict.fromkeys(["ExitCode", "NNodes", "ReqCPUS", "ReqNodes"], 8),
    **dict.fromkeys(["TRESUsageInAve", "TRESUsageInMax"], 14),
    **dict.fromkeys(["Submit", "Eligible", "Start", "End"], 19),
    "User": 9,
    "NodeList": 15,
    "Reservation": 20,
    "Reason": 22,
}
_FIELDS: dict[str, Callable[[JobSummary], object]] = {
    "JobID": lambda job: job.label,
    "JobIDRaw": lambda job: job.job,
    "JobName": words.name,
    "User": lambda job: job.user,
    "Account": lambda job: job.tenant,
    "Partition": lambda job: job.pool,
    "QOS": lambda job: job.qos,
    "State": words.state,
    "Reason": words.reason,
    "ExitCode": words.exit_code,
    "Cluster": lambda job: CLUSTER_NAME,
    "Priority": lambda job: job.priority,
    "Reservation": lambda job: job.reservation or "",
    **dict.fromkeys(["AllocCPUS", "NCPUS"], lambda job: _allocated_cores(job)),
    "ReqCPUS": words.cores,
    "NodeList": lambda job: job.nodes or "None assigned",
    **dict.fromkeys(["NNodes", "ReqNodes"], lambda job: job.fewest_servers or job.servers),
    "AllocNodes": lambda job: job.servers if words.started_s(job) else 0,
    "Submit": lambda job: words.date(job.submitted_s),
    "Eligible": lambda job: words.date(words.eligible_s(job)),
    "Start": lambda job: words.date(words.started_s(job)),
    "End": lambda job: words.date(job.finished_s),
    "Elapsed": lambda job: words.clock(words.ran_s(job)),
    "ElapsedRaw": words.ran_s,
    "Timelimit": lambda job: words.clock(job.time_limit_s),
    "TimelimitRaw": lambda job: ceil(job.time_limit_s / 60) if job.time_limit_s else "UNLIMITED",
    "CPUTime": lambda job: words.clock(_allocated_cores(job) * words.ran_s(job)),
    "CPUTimeRAW": lambda job: _allocated_cores(job) * words.ran_s(job),
    "TotalCPU": lambda job: _processor_time(job.used.cpu_s if job.used else 0),
    "MaxRSS": lambda job: _kibibytes(job.used.peak_memory_gib if job.used else 0),
    "TRESUsageInAve": lambda job: _of_gpus(job, "gres/gpuutil={percent:.0f}"),
    "TRESUsageInMax": lambda job: _of_gpus(job, "gres/gpumem={mib:.0f}M"),
}
_SIZES: dict[str, Callable[[JobSummary, bool], str]] = {  # which --noconvert leaves in MiB
    "ReqMem": lambda job, converts: words.size(
        words.memory_mib(job) * (job.fewest_servers or job.servers), converts
    ),
    "ReqTRES": words.resources,
    "AllocTRES": lambda job, converts: words.resources(job, converts) * bool(words.started_s(job)),
}


def sacct(arguments: Sequence[str]) -> int:
    options, others = SACCT.parse(arguments)
    if others:
        raise HocketError(f"{others[0]} is not an option; name jobs with -j")
    if "." in options.get("jobs", ""):
        raise cannot_honour(f"--jobs={options['jobs']}", "it keeps no records of steps")
    asked = f"{options.get('format', '')},{BRIEF_FIELDS * ('brief' in options)}".strip(",")
    columns = [_column(word) for word in (asked or USUAL_FIELDS).split(",") if word]
    names = [name for name, _ in columns]
    with Client.for_site() as client:
        jobs = _jobs(client, options, JobQuery(nodes="NodeList" in names or "json" in options))
    if "json" in options:
        from hocket.slurm import json_form, json_jobs  # tables start sooner without them

        json_form.check(options)
        json_form.print_document({"jobs": list(map(json_jobs.accounted, jobs))}, is_dated=False)
        return 0

    def value(name: str, job: JobSummary) -> object:
        return (
            _SIZES[name](job, "noconvert" not in options) if name in _SIZES else _FIELDS[name](job)
        )

    rows = [] if "noheader" in options else [names]
    rows += ([printable(str(value(name, job))) for name in names] for job in jobs)
    if options.keys() & {"parsable", "parsable2"}:
        bar = options.get("delimiter") or "|"
        for row in rows:
            print(bar.join(cell.replace(bar, " ") for cell in row) + bar * ("parsable" in options))
    else:
        _print_table(columns, rows, "noheader" not in options)
    return 0


def _print_table(columns: list[tuple[str, int]], rows: list[list[str]], has_header: bool) -> None:
    """A column with no width of its own grows, since a job's number may be longer than Slurm's."""
    widths = []
    for place, (name, width) in enumerate(columns):
        usual = _WIDTHS.get(name, USUAL_WIDTH)
        needed = max([abs(usual), *(len(row[place]) for row in rows)])
        widths.append(width or (needed if usual > 0 else -needed))
    dashes = [["-" * abs(width) for width in widths]] * has_header
    if has_header:
        rows[0] = [title[: abs(width)] for title, width in zip(rows[0], widths, strict=True)]
    for row in rows[:1] + dashes + rows[1:]:
        print(*map(_cell, row, widths), "")


def _cell(text: str, width: int) -> str:
    if len(text) > abs(width):
        return text[: abs(width) - 1] + "+"
    return text.rjust(width).ljust(-width)


def _allocated_cores(job: JobSummary) -> int:
    return job.allocated_cores if words.started_s(job) else 0


def _processor_time(seconds: float) -> str:
    """As in Slurm, with milliseconds if it is under an hour."""
    minutes, ms = divmod(round(1000 * seconds), 60_000)
    return f"{minutes:02}:{ms / 1000:06.3f}" if seconds and minutes < 60 else words.clock(seconds)


def _kibibytes(gib: float) -> str:
    return f"{gib * 2**20:.0f}K" if gib else ""


def _of_gpus(job: JobSummary, form: str) -> str:
    if not job.used or job.used.gpu_busy is None:
        return ""
    return form.format(percent=100 * job.used.gpu_busy, mib=1024 * job.used.peak_gpu_memory_gib)


def _jobs(client: Client, options: Options, query: JobQuery) -> list[JobSummary]:
    """As in Slurm, the period begins at midnight unless jobs are named.

    With --state, it is one moment unless it has an end: its beginning, or else now.
    """
    since, until = options.get("starttime"), options.get("endtime")
    if since is None and "jobs" not in options:
        if "states" in options and until is None:  # by the site's clock, and not by the caller's
            return selected(client, options, replace(query, state="active"))
        since = "now" if "states" in options else "today"
    since_s, until_s = parse_period(since, until)
    query = replace(query, runs="duplicates" in options or "states" in options)
    if "states" not in options:
        query = replace(query, since_s=since_s, until_s=until_s)
        jobs = selected(client, options, query)
        if "duplicates" not in options:
            return jobs
        records = (it for job in jobs for it in _records(job))
        return [it for it in records if query.covers(it.submitted_s, it.finished_s)]
    last_s = until_s or since_s
    until_s = last_s and last_s + 1  # dates are shown in whole seconds
    wanted = states_named(options["states"])
    filters = {name: value for name, value in options.items() if name != "states"}
    jobs = selected(client, filters, replace(query, since_s=since_s, until_s=until_s))
    found: list[JobSummary] = []
    for job in jobs:
        spans = ((it, _states_during(it, since_s or 0, until_s or inf)) for it in _records(job))
        own = [record for record, states in spans if wanted & states]
        found += own if "duplicates" in options else own[-1:]
    return found


def _records(job: JobSummary) -> list[JobSummary]:
    """Oldest first. As in Slurm, each run has its own."""
    runs = zip(job.runs, (None, *job.runs), strict=False)
    return [*(words.as_run(job, run, before) for run, before in runs), job]


def _states_during(job: JobSummary, since_s: float, until_s: float) -> set[str]:
    """A state that ends a job counts only at that moment."""
    started_s, finished_s = words.started_s(job), job.finished_s or inf
    spans_s = {"PENDING": (job.submitted_s, started_s or finished_s)}
    if started_s:
        spans_s["RUNNING"] = started_s, finished_s
    spans_s.setdefault(words.state(job), (job.finished_s or started_s or 0, finished_s))
    return {
        state
        for state, (first_s, last_s) in spans_s.items()
        if first_s < until_s and since_s <= last_s
    }


def _column(word: str) -> tuple[str, int]:
    """Reads a field and its width, as in JobName%30. 0 stands for none."""
    if not (found := re.fullmatch(r"([^%]*)(?:%([-+]?[0-9]{1,4})?)?", word)):
        raise HocketError(f"{word} is not a field such as JobName%30")
    for name in (names := [*_FIELDS, *_SIZES]):
        if name.lower() == found[1].lower():
            return name, int(found[2] or 0)
    raise HocketError(f"Hocket has no field {word}; it has {', '.join(names)}")
