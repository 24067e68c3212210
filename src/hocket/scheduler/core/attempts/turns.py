"""The log itself ends turns when timing is switched off, since no planner may be there to do it."""

import heapq

from hocket.model.plan import Plan
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.plans import put_plan
from hocket.scheduler.core.state.state import State

TASKS_AN_ENTRY = 1_000  # that are freed when the whole site's timing is off


def allowed(state: State, job: Job, plan: Plan) -> Plan:
    """A planner may have decided just before it heard of the switch."""
    return plan if job.timing and state.ledger.timing else Plan(pins=plan.pins)


def end(state: State, job: Job) -> None:
    if job.id in state.timed:
        put_plan(state, job, Plan(pins=job.plan.pins))


def are_to_end(state: State) -> bool:
    return bool(state.timed) and not state.ledger.timing


def end_some(state: State) -> None:
    """The backlog goes on with the rest."""
    tasks = 0
    for name in heapq.nsmallest(TASKS_AN_ENTRY, state.timed) if are_to_end(state) else ():
        end(state, job := state.jobs[name])
        if (tasks := tasks + job.latest.width) >= TASKS_AN_ENTRY:
            return
