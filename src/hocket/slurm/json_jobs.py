"""Jobs in Slurm's JSON. `squeue` and `scontrol` share one form, and `sacct` has another."""

import signal

from hocket.model import hostlist
from hocket.model.api import JobDetail, JobSummary
from hocket.model.batch import CLUSTER_NAME, slurm_number
from hocket.slurm import job_words as words
from hocket.slurm.json_form import Fields, date, minutes, number

_TRES_IDS = {"cpu": 1, "mem": 2, "node": 4, "gres/gpu": 1001}
_SIGNALS = {each.value: each.name.removeprefix("SIG") for each in signal.Signals}


def job_state(job: JobSummary) -> Fields:
    return {"job_id": job.label, "state": [words.state(job)]}


def queued(job: JobSummary, start_s: float | None) -> Fields:
    """A job's command and files are known only if it was asked for by its number."""
    array, index, waiting = _in_array(job)
    hosts = hostlist.expand(job.nodes) if job.nodes else []
    parts, resources = job.part.jobs(job.job) if job.part else [], words.resources(job)
    return {
        "account": job.tenant,
        "array_job_id": number(array),
        "array_task_id": number(index),
        "array_task_string": waiting,
        "batch_host": hosts[0] if hosts else "",
        "cluster": CLUSTER_NAME,
        "cpus": number(words.cores(job)),
        "eligible_time": date(words.eligible_s(job)),
        "end_time": date(words.end_s(job)),
        "exit_code": _exit_code(job),
        "het_job_id": number(int(parts[0]) if parts else 0),
        "het_job_id_set": f"{parts[0]}-{parts[-1]}" if parts else "",
        "het_job_offset": number(job.part.index if job.part else 0),
        "hold": bool(job.holds),
        "job_id": _number(job),
        "job_resources": _allocation(job, hosts) if hosts else None,
        "job_state": [words.state(job)],
        "memory_per_node": number(words.memory_mib(job) or None),
        "minimum_cpus_per_node": number(job.cores),
        "name": job.name,
        "node_count": number(job.fewest_servers or job.servers),
        "nodes": job.nodes,
        "partition": job.pool,
        "priority": number(job.priority),
        "qos": job.qos,
        "resv_name": job.reservation or "",
        "start_time": date(start_s),
        "state_description": job.reason,
        "state_reason": words.reason(job),
        "submit_time": date(job.submitted_s),
        "time_limit": minutes(job.time_limit_s),
        "tres_alloc_str": resources if words.started_s(job) else "",
        "tres_per_node": words.gpus_per_node(job),
        "tres_req_str": resources,
        "user_name": job.user,
        **(_as_submitted(job) if isinstance(job, JobDetail) else {}),
    }


def detailed(job: JobDetail) -> Fields:
    return queued(job, words.started_s(job))


def _as_submitted(job: JobDetail) -> Fields:
    spec = job.spec
    return {
        "batch_flag": bool(spec.batch),
        "command": words.command(spec),
        "current_working_directory": spec.workdir or "",
        "dependency": spec.dependency if job.awaits else "",
        "excluded_nodes": spec.exclude or "",
        "requeue": words.may_requeue(spec),
        "restart_cnt": job.earlier_runs,
        "segment_size": spec.segment if spec.segment > 1 else 0,
        "standard_error": words.file(job, spec.error),
        "standard_output": words.file(job, spec.output),
        "stderr_expanded": words.file(job, spec.error),
        "stdout_expanded": words.file(job, spec.output),
    }


def _allocation(job: JobSummary, hosts: list[str]) -> Fields:
    each = {"cpus": {"count": job.cores}, "memory": {"allocated": words.memory_mib(job)}}
    allocation = [{"index": index, "name": host, **each} for index, host in enumerate(hosts)]
    nodes = {"count": len(hosts), "list": job.nodes, "allocation": allocation}
    return {"nodes": nodes, "cpus": words.cores(job)}


def accounted(job: JobSummary) -> Fields:
    array, index, _ = _in_array(job)
    started_s, used_s = words.started_s(job), job.used.cpu_s if job.used else 0.0
    resources = [
        dict(zip(["type", "name"], name.partition("/")[::2], strict=True))
        | {"id": _TRES_IDS[name], "count": count}
        for name, count in words.amounts(job).items()
    ]
    return {
        "account": job.tenant,
        "allocation_nodes": job.servers if started_s else 0,
        "array": {"job_id": array, "task_id": number(index)},
        "cluster": CLUSTER_NAME,
        "exit_code": _exit_code(job),
        "het": {
            "job_id": int(job.part.first(job.job)) if job.part else 0,
            "job_offset": number(job.part.index if job.part else None),
        },
        "hold": bool(job.holds),
        "job_id": _number(job),
        "name": job.name,
        "nodes": job.nodes or "None assigned",
        "partition": job.pool,
        "priority": number(job.priority),
        "qos": job.qos,
        "required": {
            "CPUs": words.cores(job),
            "memory_per_node": number(words.memory_mib(job) or None),
        },
        "reservation": {"name": job.reservation or ""},
        "state": {"current": [words.state(job)], "reason": words.reason(job)},
        "steps": [],
        "time": {
            "elapsed": words.ran_s(job),
            "eligible": int(words.eligible_s(job) or 0),
            "end": int(job.finished_s or 0),
            "limit": minutes(job.time_limit_s),
            "start": int(started_s or 0),
            "submission": int(job.submitted_s),
            "total": {"seconds": int(used_s), "microseconds": int(used_s % 1 * 1e6)},
        },
        "tres": {"allocated": resources if started_s else [], "requested": resources},
        "user": job.user,
    }


def _in_array(job: JobSummary) -> tuple[int, int | None, str]:
    """Its array or 0, and then its index, or those of the waiting elements that it stands for."""
    array, _, index = job.job.partition("_")
    if index.isdecimal():
        return int(array), int(index), ""
    return int(array) if index else 0, None, index.strip("[]")


def _number(job: JobSummary) -> int:
    return int(slurm_number(job.job.partition("_[")[0]))


def _exit_code(job: JobSummary) -> Fields:
    code, killed_by = map(int, words.exit_code(job).split(":"))
    status = "SIGNALED" if killed_by else "ERROR" if code else "SUCCESS"
    return {
        "status": [status],
        "return_code": number(None if killed_by else code),
        "signal": {"id": number(killed_by or None), "name": _SIGNALS.get(killed_by, "")},
    }
