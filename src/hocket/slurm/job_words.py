"""A job in Slurm's words, for `squeue`, `sacct` and `scontrol show job`."""

import os
import re
import time
from datetime import datetime
from pathlib import PurePosixPath

from msgspec.structs import replace

from hocket.model import file_patterns, hostlist, patterns
from hocket.model.api import PENDING, JobDetail, JobState, JobSummary, Run, WaitsFor
from hocket.model.spec import JobSpec
from hocket.slurm.options import cannot_honour

SHORT_STATES = {
    "PENDING": "PD",
    "RUNNING": "R",
    "COMPLETING": "CG",
    "COMPLETED": "CD",
    "CANCELLED": "CA",
    "FAILED": "F",
    "TIMEOUT": "TO",
    "NODE_FAIL": "NF",
    "OUT_OF_MEMORY": "OOM",
    "PREEMPTED": "PR",
    "REQUEUED": "RQ",
    # Hocket has no job in these, but programs ask for them.
    "SUSPENDED": "S",
    "CONFIGURING": "CF",
    "BOOT_FAIL": "BF",
    "DEADLINE": "DL",
    "STOPPED": "ST",
}
_STATES: dict[JobState, str] = {
    "queued": "PENDING",
    "held": "PENDING",
    "starting": "RUNNING",
    "running": "RUNNING",
    "stopping": "COMPLETING",
    "succeeded": "COMPLETED",
    "cancelled": "CANCELLED",
}
_WAITS: dict[WaitsFor, str] = {
    "backoff": "BeginTime",
    "quota": "AssocGrpGRES",
    "borrow_limit": "QOSGrpGRES",
    "evictions": "Resources",
    "servers": "ReqNodeNotAvail",
    "first": "Priority",
    "room": "Resources",
}
_REASONS = {
    "FAILED": "NonZeroExitCode",
    "TIMEOUT": "TimeLimit",
    "NODE_FAIL": "NodeDown",
    "OUT_OF_MEMORY": "OutOfMemory",
}
_EARLIER = "this is an earlier run, which was "
_OF_RUNS = {
    f"{_EARLIER}evicted": "PREEMPTED",
    f"{_EARLIER}lost": "NODE_FAIL",
    f"{_EARLIER}requeued": "REQUEUED",
}
# Shims tell this only in words.
_SIGNALLED = patterns.lazy(r" ended by signal [0-9]")


def name(job: JobSummary) -> str:
    """An empty cell would shift the columns that follow."""
    return job.name or "(null)"


def as_run(job: JobSummary, run: Run, before: Run | None) -> JobSummary:
    """The record that Slurm would have of an earlier run."""
    job = replace(job, state="failed", reason=_EARLIER + run.end, used=None, fewest_servers=0)
    job = replace(job, started_s=run.started_s, finished_s=run.ended_s, servers=run.servers)
    job = replace(job, accelerators=run.accelerators, nodes=run.nodes or "Unknown")
    job = replace(job, allocated_cores=job.cores * run.servers, holds=(), requeued_s=None)
    queued_s = run.queued_s or (before.ended_s if before else 0.0)
    job = replace(job, queued_s=max(queued_s, job.submitted_s), exit_code=run.exit_code)
    job = replace(job, time_limit_s=run.time_limit_s or job.time_limit_s)
    return replace(job, awaits_reservation=None, at_array_limit=False)


def state(job: JobSummary) -> str:
    if job.state != "failed":
        return _STATES[job.state]
    if job.reason in _OF_RUNS:
        return _OF_RUNS[job.reason]
    if job.lost_server:
        return "NODE_FAIL"
    if job.out_of_memory:
        return "OUT_OF_MEMORY"
    return "TIMEOUT" if job.out_of_time else "FAILED"


def exit_code(job: JobSummary) -> str:
    """The code with which it exited, and the signal that killed it."""
    if state(job) == "OUT_OF_MEMORY":
        return "0:125"
    code = job.exit_code or 0
    return f"0:{code - 128}" if code > 128 and _SIGNALLED.search(job.reason) else f"{code}:0"


def reason(job: JobSummary) -> str:
    """As in Slurm, the first job waits for Resources and those behind it for Priority."""
    if job.awaits_reservation:
        return "Reservation" if job.awaits_reservation == job.reservation else "ReqNodeNotAvail"
    if job.at_array_limit:
        return "JobArrayTaskLimit"
    if job.waits_for and job.state in PENDING:
        return _WAITS[job.waits_for]
    if state(job) == "FAILED" and not job.exit_code:  # as when it hung
        return "None"
    if job.state != "held" and not (job.part and job.state == "queued"):  # for a held part
        return _REASONS.get(state(job), "None")
    if job.holds:
        return "JobHeldUser" if job.holds == ("user",) else "JobHeldAdmin"
    if job.part and job.state == "held" and not job.awaited:  # until its script ends
        return "TimeLimit"
    return "Dependency" if job.awaited else "JobArrayTaskLimit"


def started_s(job: JobSummary) -> float | None:
    return None if job.state in PENDING or job.requeued_s else job.started_s


def eligible_s(job: JobSummary) -> float | None:
    return None if job.state == "held" else job.queued_s or job.submitted_s


def ran_s(job: JobSummary) -> int:
    since_s = started_s(job)
    return max(0, int((job.finished_s or time.time()) - since_s)) if since_s else 0


def left_s(job: JobSummary) -> float | None:
    return job.time_limit_s and max(0, job.time_limit_s - ran_s(job))


def end_s(job: JobSummary) -> float | None:
    """When it ended, or will reach its time limit."""
    since_s = started_s(job)
    return job.finished_s or (since_s and job.time_limit_s and since_s + job.time_limit_s)


def array_id(job: JobSummary) -> str:
    return job.job.partition("_")[0]


def of_its_set(job: JobSummary) -> dict[str, object]:
    if not job.part:
        return {}
    return {"HetJobId": job.part.first(job.job), "HetJobOffset": job.part.index}


def cores(job: JobSummary) -> int:
    """On all its nodes."""
    return job.cores * (job.fewest_servers or job.servers)


def memory_mib(job: JobSummary) -> int:
    """On each node."""
    return round(1024 * job.memory_gib)


def size(mib: int, may_convert: bool = True) -> str:
    for unit, unit_mib in ("T", 1 << 20), ("G", 1 << 10):
        if may_convert and mib and not mib % unit_mib:
            return f"{mib // unit_mib}{unit}"
    return f"{mib}M" if mib else "0"


def amounts(job: JobSummary) -> dict[str, int]:
    """Its TRES, with memory in MiB, as far as they are known."""
    each = {"cpu": job.cores, "mem": memory_mib(job), "node": 1}
    whole = {name: it * job.servers for name, it in each.items()} | {"gres/gpu": job.accelerators}
    return {name: it for name, it in whole.items() if it}


def resources(job: JobSummary, may_convert: bool = True) -> str:
    pairs = amounts(job).items()
    return ",".join(f"{name}={size(n, may_convert) if name == 'mem' else n}" for name, n in pairs)


def gpus_per_node(job: JobSummary) -> str:
    return f"gres/gpu:{job.accelerators // job.servers}" if job.accelerators else ""


def first_node(job: JobSummary) -> str:
    return hostlist.expand(job.nodes)[0] if job.nodes else ""


def may_requeue(spec: JobSpec) -> bool:
    """As in Slurm's manual: whether it runs again after a node has failed."""
    return spec.may_run_again


def command(spec: JobSpec) -> str:
    """A script has its absolute path. One from --wrap or from standard input has none."""
    program, *arguments = spec.command
    if spec.batch and program in ("wrap", "sbatch"):
        return ""
    if spec.batch and not spec.interactive:
        program = str(PurePosixPath(spec.env.get("SLURM_SUBMIT_DIR", ""), program))
    return " ".join([program, *arguments])


def file(job: JobDetail, pattern: str | None) -> str:
    name = re.split("[-,%]", job.job.replace("[", ""))[0]  # the first of a row
    values = file_patterns.values_of(name, job.name, job.user, first_node(job) or "%N", 0, 0)
    path = pattern and file_patterns.expand(pattern, values)
    return str(PurePosixPath(job.spec.workdir or "", path)) if path else ""


def clock(seconds: float | None, is_padded: bool = True) -> str:
    """Such as 1-02:03:04, and 00:03:04 or else 3:04."""
    if seconds is None:
        return "UNLIMITED"
    days, rest_s = divmod(int(seconds), 86_400)
    text = time.strftime("%H:%M:%S", time.gmtime(rest_s))
    if days:
        return f"{days}-{text}"
    return text if is_padded else text.removeprefix("00:").removeprefix("0")


def date(at_s: float | None, unknown: str = "Unknown") -> str:
    if not at_s:
        return unknown
    form = os.environ.get("SLURM_TIME_FORMAT") or "standard"
    if form == "standard":
        form = "%Y-%m-%dT%H:%M:%S"
    elif form == "relative":
        form = _relative_form(at_s)
    elif "%" not in form:
        raise cannot_honour(f"SLURM_TIME_FORMAT={form}", "give standard, relative, or one like %s")
    return time.strftime(form, time.localtime(at_s))


def _relative_form(at_s: float) -> str:
    day, today = (datetime.fromtimestamp(it).astimezone().date() for it in (at_s, time.time()))
    ahead = (day - today).days
    if abs(ahead) <= 1:
        return ("Ystday %H:%M", "%H:%M:%S", "Tomorr %H:%M")[ahead + 1]
    if day.year != today.year:
        return "%-d %b %Y"
    return "%a %H:%M" if 0 < ahead < 7 else "%-d %b %H:%M"
