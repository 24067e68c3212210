"""Cancelling a job that a restore forgot."""

from msgspec.structs import replace

from hocket.model.api import JobSummary
from hocket.model.job_control import Cancellation
from hocket.model.spec import JobSpec
from hocket.scheduler.api.calls import Call
from hocket.scheduler.core.attempts.forgotten_jobs import names_of, servers_of
from hocket.scheduler.core.state.commands import Cancel, Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.history import summaries


async def cancel(call: Call[Cancellation]) -> JobSummary | None:
    """None if no agent has it. The answer has only what they have told of it."""
    name, state = call.path["job"], call.replica.state
    servers = sorted(servers_of(state, name))
    tasks = [it for n in servers for it in state.servers[n].holdings if name in names_of(it.job)]
    if not tasks:
        return None
    pool, held = state.ledger.cluster.pool_of(servers[0]), sum(each.accelerators for each in tasks)
    spec = JobSpec(("(forgotten)",), held, tenant=tasks[0].tenant, pool=pool.name)
    job = Job(name, tasks[0].user, "", spec, 0, state.ledger.restored_s, False, state="running")
    if not call.may_touch(job):
        raise Refused("forbidden", f"job {name} is another user's")
    await call.replica.write(Cancel(name, call.caller.name, call.input.state))
    if name in call.replica.state.ledger.cancelled_orphans:
        job = replace(job, state="stopping", cancelled=True)
    return replace(summaries.bare(job), servers=len(tasks), reason="a restore forgot it")
