"""A job in Slurm's words, for `squeue`, `sacct` and `scontrol show job`."""

import time

from hocket.model.api import PENDING, JobState, JobSummary

SHORT_STATES = {
    "PENDING": "PD",
    "RUNNING": "R",
    "COMPLETING": "CG",
    "COMPLETED": "CD",
    "CANCELLED": "CA",
    "FAILED": "F",
    "TIMEOUT": "TO",
    # Hocket has no job in these, but programs ask for them.
    "SUSPENDED": "S",
    "CONFIGURING": "CF",
    "PREEMPTED": "PR",
    "NODE_FAIL": "NF",
    "BOOT_FAIL": "BF",
    "DEADLINE": "DL",
    "OUT_OF_MEMORY": "OOM",
    "REQUEUED": "RQ",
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


def state(job: JobSummary) -> str:
    if job.state != "failed":
        return _STATES[job.state]
    return "TIMEOUT" if job.reason.startswith("it reached its time limit") else "FAILED"


def reason(job: JobSummary) -> str:
    """As in Slurm, the first job waits for Resources and those behind it for Priority."""
    if job.awaits_reservation:
        return "Reservation" if job.awaits_reservation == job.reservation else "ReqNodeNotAvail"
    if job.state == "queued":
        return "Priority" if job.first_s is None else "Resources"
    if job.state != "held":
        return {"FAILED": "NonZeroExitCode", "TIMEOUT": "TimeLimit"}.get(state(job), "None")
    if job.holds:
        return "JobHeldUser" if job.holds == ("user",) else "JobHeldAdmin"
    return "Dependency" if job.awaited else "JobArrayTaskLimit"


def started_s(job: JobSummary) -> float | None:
    return None if job.state in PENDING else job.started_s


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


def resources(job: JobSummary) -> str:
    if not job.accelerators:
        return f"cpu={job.cpu_cores},node={job.servers}"
    return f"node={job.servers},gres/gpu={job.accelerators}"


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
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.localtime(at_s)) if at_s else unknown
