"""The routes about steps. A replica checks who asks, and passes each request on to the shim."""

import msgspec

from hocket.model import routes, steps
from hocket.model.api import Problem
from hocket.model.messages import AskStep, StepVerb
from hocket.model.steps import Answer
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

handlers = Handlers()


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
        job, number = _find(call, call.replica.state)
    except Refused:
        job, number = _find(call, await call.replica.read())
    try:
        step = msgspec.convert(call.path["step"], steps.StepName)
    except msgspec.ValidationError:
        raise Refused("malformed", "a step's name is up to 32 letters, digits, _ and -") from None
    body = msgspec.json.encode(call.input)
    question = AskStep(0, job.id, job.attempt, job.user, job.key, verb, step, body)
    if (reply := await call.replica.ask_step(number, question)) is None:
        name = call.replica.state.server_name(number)
        raise Refused("unavailable" if verb == "read" else "unknown", f"{name} does not answer")
    if isinstance(answer := steps.decode_reply(reply.line, gives), Problem):
        raise Refused(answer.code, answer.message)
    return answer


def _own(call: Call[steps.Where], job: Job) -> Job:
    """Not even an operator may enter another's job, which would be to act under their account."""
    if job.user != call.caller.name:
        raise Refused("forbidden", f"job {job.id} is another user's")
    return job


def _find(call: Call[steps.Where], state: State) -> tuple[Job, int]:
    """The job, and the server on which the step runs."""
    job, where = _own(call, state.job(call.path["job"])), call.input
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
    return job, number
