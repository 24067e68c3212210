"""The planner's view of each kind of record. These are pure functions of the state."""

from msgspec.structs import replace

from hocket.model.calendar import Reservation
from hocket.model.job import Request
from hocket.model.planning import Ended, JobView, Keeping, Placed, ServerView, SiteView, Together
from hocket.scheduler.core.attempts.loans import spares_until_s
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.leaving import is_sure_to_save
from hocket.scheduler.core.state.ledger import Ledger
from hocket.scheduler.core.state.server import Server
from hocket.scheduler.core.state.state import State


def job_view(name: str, job: Job | None, ledger: Ledger) -> JobView:
    if not (job and is_the_planners(job)):
        return JobView(name)
    if job.is_placed:
        request = _request(job, ledger).at_size(job.accelerators)
        return JobView(name, request, _placed(job), room=job.room)
    if claim := job.claim:
        ready_s = max(claim.ready_s, job.backoff.set_ready_s)
        placed = Placed(claim.placement, ready_s, claim.plan, claim.profile)
        return JobView(name, _request(job, ledger).at_size(claim.accelerators), placed)
    keeping = Keeping(job.accelerators, job.keeps_until_s) if job.keeps_until_s else None
    in_backoff = bool(job.backoff.until_s)
    standing = None if in_backoff else job.standing
    if job.starts_with > 1 and (part := job.spec.part):
        together = Together(part.first(name), job.starts_with)
        return JobView(name, _request(job, ledger), None, standing, job.room, together=together)
    return JobView(name, _request(job, ledger), None, standing, job.room, keeping, in_backoff)


def is_the_planners(job: Job) -> bool:
    """Whether its view has more than a name."""
    if job.array:
        return False
    if job.is_placed or job.claim:
        return True
    is_resting = job.backoff.until_s and not job.keeps_until_s
    awaits_a_part = job.starts_with and job.backoff.awaits_a_part
    return job.state == "queued" and not (is_resting or awaits_a_part)


def _request(job: Job, ledger: Ledger) -> Request:
    request, spec, expected_s = job.request, job.spec, job.habits.expected_s
    stoppable = request.stoppable and is_sure_to_save(ledger, job)
    mesh = job.mesh(ledger.cluster) if spec.mesh or spec.accelerators > 1 else ()
    if stoppable != request.stoppable or mesh or expected_s:
        request = replace(request, stoppable=stoppable, mesh=mesh, expected_s=expected_s)
    if job.backoff.crashes and job.state == "queued":
        request = replace(request, spares_until_s=spares_until_s(job))
    if not spec.min_accelerators:
        return request
    if len(sizes := job.sizes(ledger.cluster)) == 1:
        return replace(request.at_size(sizes[0]), asked=0, asked_mesh=())
    request = replace(request, min_accelerators=sizes[-1], size_step=-sizes.step)
    return replace(request, keeps_its_size=not job.spec.resizable)


def _placed(job: Job) -> Placed:
    attempt = job.latest
    placed = Placed(job.placement, attempt.launched_uptime_s, job.plan, job.profile)
    ready_s = max(attempt.placed_uptime_s, job.backoff.set_ready_s)
    if placed.started_s > ready_s:
        placed = replace(placed, launch_s=placed.started_s - ready_s)
    elif attempt.placed_uptime_s < ready_s and not attempt.all_started:
        placed = replace(placed, started_s=ready_s)
    if attempt.saved_run_s:
        placed = replace(placed, saved_s=placed.started_s + attempt.saved_run_s)
    if attempt.partly_released or (attempt.rows.gone and not job.placement.slots):
        placed = replace(placed, still_on=tuple(attempt.live_servers))
    if job.state == "stopping":
        saving = job.stop_cause == "checkpoint"
        return replace(placed, stopping_s=attempt.stopped_uptime_s, saving=saving)
    if attempt.proposal:
        return replace(placed, stopping_s=attempt.proposal.uptime_s, saving=True, may_decline=True)
    return placed


def end_of(job: Job, now_s: float) -> Ended | None:
    """Of its latest attempt, which is over or partly released. None if that never ran."""
    attempt, cause = job.latest, job.stop_cause
    at_s = (attempt.closed and attempt.closed.gone_s) or now_s  # its booking may have waited
    if cause == "withdrawal":
        return None
    if cause is None:
        return Ended("finished", at_s)
    if cause == "checkpoint":
        return Ended("saved", at_s, attempt.stopped_uptime_s)
    if cause == "eviction" and job.spec.borrow:
        return Ended("evicted", at_s, attempt.stopped_uptime_s)
    outages = job.totals.outages
    is_broken = outages.is_open and outages.latest[-1].server is not None
    return Ended("broken" if is_broken else "failed", at_s, attempt.stopped_uptime_s)


def server_view(server: Server) -> ServerView:
    """It names no server, so that equal views can be merged."""
    hooks_s = server.machine.hooks_s
    if server.state != "silent":
        return ServerView((), server.usable, None, *server.equipment, False, hooks_s)
    silent_s = server.silent_since_s if replace(server, replica=0).usable else None
    return ServerView((), False, silent_s, *server.equipment, True, hooks_s)


def quotas(state: State) -> dict[str, int]:
    return _unless_in_doubt(state, state.ledger.quotas)


def borrow_limits(state: State) -> dict[str, int]:
    return _unless_in_doubt(state, state.ledger.borrow_limits)


def _unless_in_doubt(state: State, limits: dict[str, int]) -> dict[str, int]:
    return dict.fromkeys(limits, 0) if state.quotas_in_doubt else dict(limits)


def calendar(ledger: Ledger) -> tuple[Reservation, ...]:
    """With uptimes in place of dates."""
    shift_s = ledger.origin_s
    return tuple(
        replace(each, start_s=each.start_s - shift_s, end_s=each.end_s - shift_s)
        for each in ledger.calendar_by_every_clock
    )


def stale_plans(state: State) -> SiteView:
    """What `attempts.stale_plans` has noted, and the jobs that the stand-in placed untimed."""
    ledger, changes = state.ledger, state.ledger.unanswered
    cluster, changed = ledger.cluster, ledger.changed_gbps()
    links = (cluster.topology.number(each.link) for each in changes if each.link)
    jobs = [j.id for j in state.placed() if j.latest.untimed or (j.plan.turns and not j.timing)]
    is_of_all = not ledger.timing or any(not (each.link or each.job) for each in changes)
    return SiteView(
        link_gbps={n: changed.get(n, cluster.link_gbps[n]) for n in links if n is not None},
        timing=ledger.timing if is_of_all else None,
        stale_plans=tuple(dict.fromkeys([*jobs, *(each.job for each in changes if each.job)])),
    )
