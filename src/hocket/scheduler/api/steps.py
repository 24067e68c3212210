"""The routes about steps. A replica checks who asks, and passes each request on to the shim."""

from typing import NamedTuple

import msgspec

from hocket.model import routes, steps
from hocket.model.api import Problem
from hocket.model.messages import AskStep, StepVerb
from hocket.model.steps import Answer
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.api.jobs import agents_have_called
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.tickets import unpacked
from hocket.scheduler.history import recall

handlers = Handlers()


class _Task(NamedTuple):
    job: str
    server: int
    key: str  # of its submission


@handlers.of(routes.START_STEP)
async def start(call: Call[steps.StartStep]) -> steps.Accepted:
    job = _own(call, await call.single_job())
    if job.state not in ("starting", "running"):
        raise Refused("conflict", f"job {job.id} is not running, but {job.state}")
    return await _pass_on(call, "start", steps.Accepted)


@handlers.of(routes.READ_STEP)
async def read(call: Call[steps.ReadStep]) -> steps.StepEvents:
    return await _pass_on(call, "read", steps.StepEvents)


@handlers.of(routes.WRITE_STEP)
async def write(call: Call[steps.WriteStep]) -> steps.Written:
    return await _pass_on(call, "write", steps.Written)


@handlers.of(routes.SIGNAL_STEP)
async def signal(call: Call[steps.SignalStep]) -> steps.Accepted:
    return await _pass_on(call, "signal", steps.Accepted)


@handlers.of(routes.END_STEP)
async def end(call: Call[steps.ToStep]) -> steps.Accepted:
    return await _pass_on(call, "end", steps.Accepted)


async def _pass_on(call: Call[steps.Where], verb: StepVerb, gives: type[Answer]) -> Answer:
    """A keystroke does not wait for the store: that is read only before a refusal.

    What an old state allows in error, the agent and the shim refuse.
    """
    try:
        task = _find(call, call.replica.state)
    except Refused:
        task = await _find_afresh(call)
    try:
        step = msgspec.convert(call.path["step"], steps.StepName)
    except msgspec.ValidationError:
        raise Refused("malformed", "a step's name is up to 32 letters, digits, _ and -") from None
    body = msgspec.json.encode(call.input)
    question = AskStep(
        0, task.job, call.input.attempt, call.caller.name, task.key, verb, step, body
    )
    if (reply := await call.replica.ask_step(task.server, question)) is None:
        name = call.replica.state.server_name(task.server)
        raise Refused("unavailable" if verb == "read" else "unknown", f"{name} does not answer")
    if isinstance(answer := steps.decode_reply(reply.line, gives), Problem):
        raise Refused(answer.code, answer.message)
    return answer


def _own(call: Call[steps.Where], job: Job) -> Job:
    """Not even an operator may enter another's job, which would be to act under their account."""
    if job.user != call.caller.name:
        raise Refused("forbidden", f"job {job.id} is another user's")
    return job


async def _find_afresh(call: Call[steps.Where]) -> _Task:
    """After a restore the task may be on a server that has yet to report, so its client waits."""
    state = await call.replica.read()
    try:
        return _find(call, state)
    except Refused as refusal:
        job = state.jobs.get(call.path["job"])
        if job is None and (stored := await _from_the_history(call)):
            return _find_in(call, state, stored)
        may_be_forgotten = refusal.problem.code != "forbidden" and (
            job is None or "restore" in job.holds
        )
        is_settled = agents_have_called(call.replica) and not state.awaits_a_server()
        if may_be_forgotten and not is_settled:
            raise Refused(
                "unavailable", "not every server has reported since the restore"
            ) from None
        raise


async def _from_the_history(call: Call[steps.Where]) -> Job | None:
    try:
        job = await recall.find(call.replica.history, call.path["job"])
    except Refused as refusal:
        if refusal.problem.code != "not_found":
            raise
        return None
    return job if job.is_finished else None


def _find(call: Call[steps.Where], state: State) -> _Task:
    try:
        return _find_in(call, state, state.job(call.path["job"]))
    except Refused:
        if task := _find_unadopted(call, state.jobs.get(call.path["job"])):
            return task
        raise


def _find_unadopted(call: Call[steps.Where], job: Job | None) -> _Task | None:
    """A task of an attempt that was found after a restore, and still awaits another server."""
    if not (job and job.recovered.found and job.user == call.caller.name):
        return None
    servers, where = unpacked(job.recovered.found.ticket.servers), call.input
    if where.attempt != job.recovered.found.ticket.attempt or where.node_rank >= len(servers):
        return None
    number = servers[where.node_rank]
    return _Task(job.id, number, job.key) if number in job.recovered.found.sightings else None


def _find_in(call: Call[steps.Where], state: State, job: Job) -> _Task:
    job, where = _own(call, job), call.input
    if where.attempt != job.attempt:
        raise Refused("conflict", f"attempt {where.attempt} of job {job.id} is not running")
    if not job.is_placed:
        why = f" ({job.reason})" if job.reason else ""
        raise Refused("conflict", f"job {job.id} is not running, but {job.state}{why}")
    if where.node_rank >= len(job.placement.servers):
        raise Refused("not_found", f"job {job.id} has no server of node rank {where.node_rank}")
    number = job.placement.servers[where.node_rank]
    if state.servers[number].task_of(job.id) is None:
        raise Refused("conflict", f"job {job.id} has ended on {state.server_name(number)}")
    return _Task(job.id, number, job.key)
