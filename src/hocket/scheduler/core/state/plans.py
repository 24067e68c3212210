"""Giving a job a new version of its plan. A version never names two plans (P5)."""

from collections import defaultdict

from msgspec.structs import replace

from hocket.model.kept import Kept
from hocket.model.plan import Pin, Plan
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State


def put_plan(state: State, job: Job, plan: Plan) -> None:
    job = replace(job, plan=plan, version=job.version + 1)
    state.put_job(job, f"got plan {job.version}, {describe(job.plan)}")
    state.changes.servers.update(job.placement.servers)


def without_plan(job: Job) -> Job:
    """The job with its plan cleared, for when it has left its servers and may be placed again."""
    return job if job.plan == Plan() else replace(job, plan=Plan(), version=job.version + 1)


def own_part(plan: Plan, server: int) -> Plan:
    """The plan with only the pins from or to this server. A wide job has very many others."""
    return replace(plan, pins=tuple(_by_server(plan.pins).get(server, ()))) if plan.pins else plan


@Kept
def _by_server(pins: tuple[Pin, ...]) -> dict[int, list[Pin]]:
    by_server = defaultdict(list)
    for pin in pins:
        by_server[pin.source].append(pin)
        by_server[pin.destination].append(pin)
    return by_server


def describe(plan: Plan) -> str:
    if plan.turns is None:
        return "to run free"
    return f"with a turn every {plan.turns.period_ms:.1f} ms at {plan.turns.shift_ms:.1f} ms"
