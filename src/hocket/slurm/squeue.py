"""`squeue`: the jobs that wait or run."""

import re
import time
from collections.abc import Callable, Mapping, Sequence

from msgspec.structs import replace

from hocket.client import Client
from hocket.model import hostlist
from hocket.model.api import PENDING, JobQuery, JobSummary
from hocket.model.batch import CLUSTER_NAME
from hocket.model.errors import HocketError
from hocket.slurm import job_words as words
from hocket.slurm.binding import hosts_in
from hocket.slurm.columns import Field, Layout
from hocket.slurm.nodes import servers_named
from hocket.slurm.options import Options
from hocket.slurm.other_tables import SQUEUE
from hocket.slurm.selection import (
    RECENT_S,
    job_ids,
    selected,
    selected_rows,
    states_named,
    with_waiting_elements_joined,
)

ACTIVE = "PENDING,RUNNING,COMPLETING"

_FORMATS = {
    "only-job-state": "%.18i %.2t",
    "start": "%.18i %.9P %.8j %.8u %.2t %.19S %.6D %20Y %R",
    "long": "%.18i %.9P %.8j %.8u %.8T %.10M %.9l %.6D %R",
    "": "%.18i %.9P %.8j %.8u %.2t %.10M %.6D %R",
}
_RANKS = {state: rank for rank, state in enumerate(words.SHORT_STATES)}
_ORDERS: dict[str, Callable[[JobSummary], object]] = {  # of fields whose text does not sort
    **dict.fromkeys("iAFK", lambda job: [int(n) for n in re.findall("[0-9]+", job.job)]),
    **dict.fromkeys("tT", lambda job: _RANKS[words.state(job)]),
    "V": lambda job: int(job.submitted_s),
    "e": lambda job: words.end_s(job) or float("inf"),
    "M": words.ran_s,
    "m": words.memory_mib,
    "l": lambda job: job.time_limit_s or float("inf"),
    "L": lambda job: float("inf") if (left_s := words.left_s(job)) is None else left_s,
}


def squeue(arguments: Sequence[str]) -> int:
    options, others = SQUEUE.parse(arguments)
    if others and "jobs" not in options:
        raise HocketError(f"{others[0]} is not an option; name jobs with -j")
    if ids := ",".join(filter(None, [options.pop("jobs", ""), *others])):
        options["jobs"] = ids
    elif others:  # as from an empty variable, which must not stand for every job
        raise HocketError("name a job")
    options.setdefault("states", "PENDING" if "start" in options else ACTIVE)
    estimates: dict[str, float] = {}
    usual = next(text for name, text in _FORMATS.items() if name in options or not name)
    layout = Layout(_fields(estimates, "noconvert" not in options), options, usual)
    is_whole = "json" in options and "only-job-state" not in options
    with Client.for_site() as client:
        jobs = _jobs(client, options, is_whole or layout.has("NodeList", "ReasonList", "BatchHost"))
        if (is_whole or layout.has("StartTime")) and any(job.state == "queued" for job in jobs):
            estimates |= client.estimated_starts()
    orders = _ORDERS | {"S": lambda job: _start_s(job, estimates) or float("inf")}
    for key in reversed(options.get("sort", "S" if "start" in options else "P,t,-p").split(",")):
        field = layout.by_letter(key.lstrip("+-"))
        jobs.sort(key=orders.get(field.letter, field.read), reverse=key[0] == "-")  # type: ignore[arg-type]
    if "json" in options:
        _print_json(jobs, options, estimates)
    else:
        layout.print(jobs)
    return 0


def _print_json(jobs: list[JobSummary], options: Options, estimates: Mapping[str, float]) -> None:
    from hocket.slurm import json_form, json_jobs  # tables start sooner without them

    json_form.check(options)
    if "only-job-state" in options:
        json_form.print_document({"jobs": list(map(json_jobs.job_state, jobs))}, is_dated=False)
    else:
        records = [json_jobs.queued(job, _start_s(job, estimates)) for job in jobs]
        json_form.print_document({"jobs": records})


def _jobs(client: Client, options: Options, with_nodes: bool) -> list[JobSummary]:
    there = servers_named(client, hosts_in(options["nodelist"])) if "nodelist" in options else None
    query, since_s = JobQuery(nodes=with_nodes or "nodelist" in options), time.time() - RECENT_S
    ended = states_named(",".join(filter(None, options["states"].split(","))) or ACTIVE) - set(
        ACTIVE.split(",")
    )
    query = replace(query, since_s=since_s) if ended else replace(query, state="active")
    if "array" in options:
        jobs = selected(client, options, query)
    elif ended or "_" in options.get("jobs", ""):
        rows = with_waiting_elements_joined(selected(client, options, query))
        jobs = [_with_its_limit(client, row) for row in rows]
    else:
        jobs = selected_rows(client, options, there[0].server if there and not there[1:] else None)
    if not jobs and "jobs" in options and len(ids := job_ids([options["jobs"]])) == 1:
        finished_s = client.status(ids[0]).finished_s
        if finished_s and finished_s < since_s:  # scripts poll until Slurm has forgotten their job
            raise HocketError(f"Invalid job id specified: job {ids[0]} has ended, so ask sacct")
    if there is None:
        return jobs
    hosts = {name for it in there for name in (it.address, it.name)}
    return [job for job in jobs if job.nodes and not hosts.isdisjoint(hostlist.expand(job.nodes))]


def _with_its_limit(client: Client, row: JobSummary) -> JobSummary:
    """As in 12_[3-9%2]."""
    if not row.job.endswith("]"):
        return row
    limit = (client.status(words.array_id(row)).spec.array or "").partition("%")[2]
    return replace(row, job=f"{row.job[:-1]}%{limit}]") if limit else row


def _start_s(job: JobSummary, estimates: Mapping[str, float]) -> float | None:
    return estimates.get(job.job) if job.state in PENDING else words.started_s(job)


def _fields(estimates: Mapping[str, float], may_convert: bool) -> list[Field[JobSummary]]:
    def start(job: JobSummary) -> str:
        return words.date(_start_s(job, estimates), "N/A")

    def memory(job: JobSummary) -> str:
        return words.size(words.memory_mib(job), may_convert)

    def where(job: JobSummary) -> str:
        return f"({words.reason(job)})" if job.state in PENDING else job.nodes

    return [
        Field("i", "JobArrayID", "JOBID", lambda job: job.label),
        Field(
            "", "HetJobID", "HET_JOB_ID", lambda job: words.of_its_set(job).get("HetJobId", "N/A")
        ),
        Field(
            "", "HetJobOffset", "HET_JOB_OFFSET", lambda job: job.part.index if job.part else "N/A"
        ),
        Field("A", "JobID", "JOBID", lambda job: job.job.partition("_[")[0]),
        Field("F", "ArrayJobID", "ARRAY_JOB_ID", words.array_id),
        Field("K", "ArrayTaskID", "ARRAY_TASK_ID", _index),
        Field("j", "Name", "NAME", words.name),
        Field("u", "UserName", "USER", lambda job: job.user),
        Field("a", "Account", "ACCOUNT", lambda job: job.tenant),
        Field("P", "Partition", "PARTITION", lambda job: job.pool),
        Field("v", "Reservation", "RESERVATION", lambda job: job.reservation or "(null)"),
        Field("q", "QOS", "QOS", lambda job: job.qos),
        Field("t", "StateCompact", "ST", lambda job: words.SHORT_STATES[words.state(job)]),
        Field("T", "State", "STATE", words.state),
        Field("r", "Reason", "REASON", words.reason),
        Field("R", "ReasonList", "NODELIST(REASON)", where),
        Field("N", "NodeList", "NODELIST", lambda job: job.nodes),
        Field("B", "BatchHost", "EXEC_HOST", lambda job: words.first_node(job) or "n/a"),
        Field("Y", "SchedNodes", "SCHEDNODES", lambda job: "(null)"),
        Field("D", "NumNodes", "NODES", lambda job: job.fewest_servers or job.servers),
        Field("b", "tres-per-node", "TRES_PER_NODE", lambda job: words.gpus_per_node(job) or "N/A"),
        Field("", "tres-alloc", "TRES_ALLOC", lambda job: words.resources(job, may_convert)),
        Field("C", "NumCPUs", "CPUS", words.cores),
        Field("c", "MinCpus", "MIN_CPUS", lambda job: job.cores),
        Field("m", "MinMemory", "MIN_MEMORY", memory),
        Field("", "Cluster", "CLUSTER", lambda job: CLUSTER_NAME),
        Field(
            "", "EligibleTime", "ELIGIBLE_TIME", lambda it: words.date(words.eligible_s(it), "N/A")
        ),
        Field("", "PendingTime", "PENDING_TIME", _waited_s),
        Field("p", "Priority", "PRIORITY", lambda job: job.priority),
        Field("Q", "PriorityLong", "PRIORITY", lambda job: job.priority),
        Field("V", "SubmitTime", "SUBMIT_TIME", lambda job: words.date(job.submitted_s)),
        Field("S", "StartTime", "START_TIME", start),
        Field("e", "EndTime", "END_TIME", lambda job: words.date(words.end_s(job), "N/A")),
        Field("M", "TimeUsed", "TIME", lambda job: words.clock(words.ran_s(job), False)),
        Field("l", "TimeLimit", "TIME_LIMIT", lambda job: words.clock(job.time_limit_s, False)),
        Field("L", "TimeLeft", "TIME_LEFT", lambda job: words.clock(words.left_s(job), False)),
        Field("", "exit_code", "EXIT_CODE", lambda job: job.exit_code or 0),
    ]


def _waited_s(job: JobSummary) -> int:
    return max(0, int((words.started_s(job) or job.finished_s or time.time()) - job.submitted_s))


def _index(job: JobSummary) -> str:
    return job.job.partition("_")[2].strip("[]") or "N/A"
