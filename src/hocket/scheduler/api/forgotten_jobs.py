"""Listing and cancelling the jobs that a restore forgot, from what their agents have told."""

from collections import defaultdict
from itertools import chain

from msgspec.structs import replace

from hocket.model.api import JobSummary
from hocket.model.arrays import split_id
from hocket.model.job_control import Cancellation
from hocket.model.messages import Holding
from hocket.model.spec import JobSpec
from hocket.scheduler.api.calls import Call
from hocket.scheduler.api.shares import in_slices
from hocket.scheduler.core.attempts.forgotten_jobs import is_cancelled, names_of, servers_of
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.commands import Cancel, Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.history import summaries

_Tasks = list[tuple[int, Holding]]  # each with its server


async def of_user(state: State, user: str | None) -> list[Job]:
    """With none, everybody's. An array's elements count as one job."""
    tasks, jobs = defaultdict[str, _Tasks](list), list[Job]()
    async for numbers in in_slices(sorted(state.orphans)):
        for number in numbers:
            for held in state.servers[number].holdings:
                if user in (None, held.user) and not elements.known(state, held.job):
                    tasks[split_id(held.job)[0]].append((number, held))
    async for names in in_slices(tasks):
        jobs += (_as_told(state, name, tasks[name]) for name in names)
    return jobs


async def shown_as_held(state: State, user: str | None) -> list[Job]:
    """As running: the jobs and elements that began after the backup, which has them waiting."""
    found = dict[str, Job]()
    async for lists in in_slices(state.orphans.values()):
        for job in filter(None, map(state.jobs.get, chain.from_iterable(lists))):
            if job.may_have_run and not job.cancelled and user in (None, job.user):
                found[job.id] = replace(job, state="running")
    return list(found.values())


async def cancel(call: Call[Cancellation]) -> JobSummary | None:
    """None if no agent has it."""
    name, state = call.path["job"], call.replica.state
    held = ((n, it) for n in sorted(servers_of(state, name)) for it in state.servers[n].holdings)
    if not (tasks := [(number, it) for number, it in held if name in names_of(it.job)]):
        return None
    if not call.may_touch(_as_told(state, name, tasks)):
        raise Refused("forbidden", f"job {name} is another user's")
    await call.replica.write(Cancel(name, call.caller.name, call.input.state))
    return replace(summaries.bare(_as_told(call.replica.state, name, tasks)), servers=len(tasks))


def _as_told(state: State, name: str, tasks: _Tasks) -> Job:
    (number, first), held = tasks[0], sum(each.accelerators for _, each in tasks)
    pool, servers = state.ledger.cluster.pool_of(number).name, 1 if held else len(tasks)
    spec = JobSpec(("(forgotten)",), held, tenant=first.tenant, pool=pool, servers=servers)
    job = Job(name, first.user, "", spec, 0, state.ledger.restored_s, False)
    job = replace(job, reason="a restore forgot it", cancelled=is_cancelled(state, name))
    return replace(job, state="stopping" if job.cancelled else "running")
