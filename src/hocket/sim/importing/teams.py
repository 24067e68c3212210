"""Which of a log's jobs borrow, and what quotas its teams have."""

import math
from collections import Counter
from collections.abc import Sequence

from msgspec.structs import replace

from hocket.model.errors import HocketError
from hocket.model.words import count, listing
from hocket.sim.importing.assumptions import Assumptions
from hocket.sim.importing.rows import LoggedJob
from hocket.sim.workload import JobSpec, Workload


def check_borrowing(jobs: Sequence[LoggedJob], assumed: Assumptions) -> None:
    known = {name for job in jobs for name in (job.qos, job.partition) if name}
    for name in sorted(set(assumed.borrowing) - known):
        cure = f"it has {listing(sorted(known), most=6)}" if known else "add QOS to its columns"
        raise HocketError(f"--borrow: the log has no QOS or partition named {name}; {cure}")


def borrows(job: LoggedJob, assumed: Assumptions) -> bool:
    return job.preemptible or job.qos in assumed.borrowing or job.partition in assumed.borrowing


def with_quotas(workload: Workload, assumed: Assumptions) -> tuple[Workload, str]:
    """And a note of them. Where there are borrowers and no quota is given, all are assumed."""
    owners = [job for job in workload.jobs if not job.borrow]
    borrowers, tenants = len(workload.jobs) - len(owners), {job.tenant for job in workload.jobs}
    for tenant in sorted(assumed.quotas.keys() - tenants):
        known = listing(sorted(tenants), most=6)
        raise HocketError(f"--quota: no job that is taken belongs to {tenant}; there are {known}")
    for job in owners:
        if job.accelerators > (quota := assumed.quotas.get(job.tenant, math.inf)):
            raise HocketError(
                f"--quota: {job.tenant} ran a job of {job.accelerators} accelerators, which"
                f" {quota} cannot hold; raise that, or name the job's QOS with --borrow"
            )
    if not (borrowers or assumed.quotas):
        return workload, ""
    quotas = assumed.quotas or _by_work(owners, workload.cluster.accelerators)
    source = "as given" if assumed.quotas else "assumed from their work; give yours with --quota"
    note = f"{count(len(quotas), 'quota')}, {source}. {borrowers:,} of the jobs borrow"
    assumptions = (
        f"; assumed: they have {assumed.grace_s:g} s to leave, and all jobs save every hour."
        " Each logged run of a job that was preempted is a job"
    )
    return replace(workload, quotas=quotas), note + assumptions * bool(borrowers)


def _by_work(owners: Sequence[JobSpec], accelerators: int) -> dict[str, int]:
    """Each team's share of the owners' work, and at least its largest job."""
    work_ms, largest = Counter[str](), Counter[str]()
    for job in owners:
        work_ms[job.tenant] += math.ceil(job.accelerators * job.worth_ms)
        largest[job.tenant] = max(largest[job.tenant], job.accelerators)
    return {it: max(largest[it], accelerators * work_ms[it] // work_ms.total()) for it in work_ms}
