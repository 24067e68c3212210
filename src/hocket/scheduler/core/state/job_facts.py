"""What a planner is told about one job."""

from collections.abc import Iterable

from msgspec.structs import replace

from hocket.model.job import Request
from hocket.model.planning import (
    CpuTaskGone,
    JobAdopted,
    JobGone,
    JobQueued,
    JobStopping,
    RoomKept,
    ServersKept,
)
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.ledger import Ledger
from hocket.scheduler.core.state.state import State


def introduce(job: Job, ledger: Ledger) -> list[object]:
    """The facts that make a job known to a planner. There are none for a held or finished job."""
    facts: list[object] = []
    if job.state == "queued" and not job.backoff.until_s:
        facts.append(JobQueued(_request(job, ledger)))
        if job.standing:
            facts.append(job.standing)
    elif job.is_placed and not job.latest.partly_released:
        request, launched_s = _at_its_size(job, ledger), job.latest.launched_uptime_s
        facts.append(JobAdopted(request, job.placement, launched_s, job.plan, job.profile))
        if job.latest.rows.gone and not job.placement.slots:
            facts += (CpuTaskGone(job.id, row.server) for row in job.latest.rows if row.exit)
        if job.state == "stopping":
            saving = job.stop_cause == "checkpoint"
            facts.append(JobStopping(job.id, job.latest.stopped_uptime_s, saving))
        elif proposal := job.latest.proposal:
            facts.append(JobStopping(job.id, proposal.uptime_s))
    if job.keeps_until_s:
        facts.append(ServersKept(_at_its_size(job, ledger), job.room, job.keeps_until_s))
    elif facts and job.room:
        facts.append(RoomKept(job.id, job.room))
    return facts


def reintroduce(job: Job, ledger: Ledger) -> list[object]:
    """The facts that make a planner forget a job and learn it afresh, if it has the job wrong."""
    return [JobGone(job.id, ledger.uptime_s, finished=False), *introduce(job, ledger)]


def with_new_requests(state: State, names: Iterable[str]) -> list[object]:
    """The facts for jobs whose request changed while they were queued.

    They are sent only between rounds, when no start can be on its way. One may have landed since.
    """
    jobs = filter(None, map(state.jobs.get, names))
    known = (job for job in jobs if job.state in ("queued", "starting", "running"))
    return [fact for job in known for fact in reintroduce(job, state.ledger)]


def _request(job: Job, ledger: Ledger) -> Request:
    stoppable = False
    request = replace(job.request, stoppable=stoppable, mesh=job.mesh(ledger.cluster))
    if not job.spec.min_accelerators:
        return request
    if len(sizes := job.sizes(ledger.cluster)) == 1:
        return replace(request.at_size(sizes[0]), asked=0, asked_mesh=())
    request = replace(request, min_accelerators=sizes[-1], size_step=-sizes.step)
    return replace(request, keeps_its_size=not job.spec.resizable)


def _at_its_size(job: Job, ledger: Ledger) -> Request:
    return _request(job, ledger).at_size(job.accelerators)
