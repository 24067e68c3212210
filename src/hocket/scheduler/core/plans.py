"""Giving a job a new version of its plan. A version never names two plans (P5)."""

from msgspec.structs import replace

from hocket.model.plan import Plan
from hocket.scheduler.core.records import Job
from hocket.scheduler.core.state import State


def put_plan(state: State, job: Job, plan: Plan) -> None:
    job = replace(job, plan=plan, version=job.version + 1)
    state.put_job(job, f"got plan {job.version}, {describe(job.plan)}")
    state.changes.servers.update(job.placement.servers)


def without_plan(job: Job) -> Job:
    """For a job that has left its servers, and may be placed again."""
    return job if job.plan == Plan() else replace(job, plan=Plan(), version=job.version + 1)


def describe(plan: Plan) -> str:
    if plan.turns is None:
        return "to run free"
    return f"with a turn every {plan.turns.period_ms:.1f} ms at {plan.turns.shift_ms:.1f} ms"
