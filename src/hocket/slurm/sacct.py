"""`sacct`: some jobs, or those of a period, in Slurm's words."""

from collections.abc import Callable, Sequence

from hocket.client import Client
from hocket.model.api import JobQuery, JobSummary
from hocket.model.dates import parse_period
from hocket.model.errors import HocketError
from hocket.model.words import printable
from hocket.slurm import job_words as words
from hocket.slurm.options import Options, Syntax
from hocket.slurm.selection import FILTERS, check_cluster, selected

USUAL_FIELDS = "JobID,JobName,State,ExitCode"

_SACCT = Syntax(
    "j,jobs= u,user= name= r,partition= A,account= s,states= S,starttime= E,endtime= a,allusers "
    "o,format= b,brief P,parsable2 p,parsable delimiter= n,noheader X,allocations M,clusters= "
    "L,allclusters noconvert",
    [*FILTERS, "format"],
    {"accounts": "account", "fields": "format", "state": "states"},
)
_FIELDS: dict[str, Callable[[JobSummary], object]] = {
    "JobID": lambda job: job.job,
    "JobIDRaw": lambda job: job.job,
    "JobName": lambda job: job.name,
    "User": lambda job: job.user,
    "Account": lambda job: job.tenant,
    "Partition": lambda job: job.pool,
    "State": words.state,
    "Reason": words.reason,
    "ExitCode": lambda job: f"{job.exit_code or 0}:0",
    "NodeList": lambda job: job.nodes or "None assigned",
    "NNodes": lambda job: job.fewest_servers or job.servers,
    "ReqTRES": words.resources,
    "AllocTRES": lambda job: words.resources(job) if words.started_s(job) else "",
    "Submit": lambda job: words.date(job.submitted_s),
    "Start": lambda job: words.date(words.started_s(job)),
    "End": lambda job: words.date(job.finished_s),
    "Elapsed": lambda job: words.clock(words.ran_s(job)),
    "ElapsedRaw": words.ran_s,
    "Timelimit": lambda job: words.clock(job.time_limit_s),
    "TotalCPU": lambda job: _processor_time(job.used.cpu_s if job.used else 0),
    "MaxRSS": lambda job: _kibibytes(job.used.peak_memory_gib if job.used else 0),
    "TRESUsageInAve": lambda job: _of_gpus(job, "gres/gpuutil={percent:.0f}"),
    "TRESUsageInMax": lambda job: _of_gpus(job, "gres/gpumem={mib:.0f}M"),
}


def sacct(arguments: Sequence[str]) -> int:
    options, others = _SACCT.parse(arguments, mixed=True)
    if others:
        raise HocketError(f"{others[0]} is not an option; name jobs with -j")
    check_cluster(options)
    usual = "JobID,State,ExitCode" if "brief" in options else USUAL_FIELDS
    header = list(map(_field, filter(None, options.get("format", usual).split(","))))
    with Client.for_site() as client:
        jobs = selected(client, options, _query(options, "NodeList" in header))
    rows = [] if "noheader" in options else [header]
    rows += ([printable(str(_FIELDS[name](job))) for name in header] for job in jobs)
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    bar = options.get("delimiter") or "|"
    for row in rows:
        if options.keys() & {"parsable", "parsable2"}:
            print(bar.join(cell.replace(bar, " ") for cell in row) + bar * ("parsable" in options))
        else:
            print(*map(str.rjust, row, widths))
    return 0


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


def _query(options: Options, with_nodes: bool) -> JobQuery:
    """As in Slurm, the period begins at midnight unless jobs are named."""
    since = options.get("starttime", None if "jobs" in options else "today")
    since_s, until_s = parse_period(since, options.get("endtime"))
    return JobQuery(since_s=since_s, until_s=until_s, nodes=with_nodes)


def _field(word: str) -> str:
    for name in _FIELDS:
        if name.lower() == word.partition("%")[0].lower():
            return name
    raise HocketError(f"Hocket has no field {word}; it has {', '.join(_FIELDS)}")
