"""Where a job may run, as the state has it. `model.fit` has the filters."""

from collections.abc import Iterator

from msgspec.structs import replace

from hocket.model import fit
from hocket.model.job import Request
from hocket.model.plan import Placement
from hocket.scheduler.core.state import leaving, pools
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State


def bars(
    state: State, job: Job, *bases: fit.Basis, accelerators: int = 0, after_s: float = 0.0
) -> Iterator[fit.Bar]:
    """Against a start at its full size, or with so many accelerators, now or after a while."""
    ledger, pool = state.ledger, state.ledger.cluster.pool(job.spec.pool)
    request = _request(state, job).at_size(accelerators or job.most_accelerators)
    stay_s = after_s + request.stay_s(ledger.cluster.min_run_s)
    calendar = ledger.calendar_by_every_clock
    scene = fit.Scene(pool, state.fleets[pool.name], calendar, ledger.date_s, stay_s)
    return fit.bars(request, scene, *bases)


def _request(state: State, job: Job) -> Request:
    return replace(job.request, stoppable=leaving.is_sure_to_save(state.ledger, job))


def objection(
    state: State, job: Job, placement: Placement, *bases: fit.Basis, after_s: float = 0.0
) -> str | None:
    """Why a job may not start there now, or after a while."""
    cluster, spec = state.ledger.cluster, job.spec
    for number in placement.servers:
        if not pools.has(cluster, spec, number):
            return f"server {number} is not of its pool"
    size = len(placement.servers) * len(placement.slots)
    for bar in bars(state, job, *bases, accelerators=size, after_s=after_s):
        if barred := bar.servers.intersection(placement.servers):
            return f"it may not have {state.server_name(min(barred))} ({bar.reason()})"
    return None


def reasons(state: State, job: Job) -> Iterator[str]:
    """Sentences on what keeps a waiting job off any servers of its pool."""
    own = state.fleets[state.ledger.cluster.pool(job.spec.pool).name]
    for bar in bars(state, job):
        if not bar.entry or any(server in own for server in bar.servers):
            yield bar.reason()
