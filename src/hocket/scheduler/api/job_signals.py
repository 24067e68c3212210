"""The routes that ask all the shims of a job. An operator may use them too."""

import asyncio

from msgspec import json, to_builtins

from hocket.model import routes, steps
from hocket.model.api import Problem
from hocket.model.batch import only_serves
from hocket.model.job_signals import (
    EVERY_STEP,
    SERVERS_A_PAGE,
    LocalSteps,
    RunningSteps,
    SignalJob,
    StepQuery,
)
from hocket.model.messages import AskStep, StepVerb
from hocket.model.words import listing
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.core.state.commands import Note, Refused
from hocket.scheduler.core.state.job import Job

handlers = Handlers()


@handlers.of(routes.STEPS)
async def list_steps(call: Call[StepQuery]) -> RunningSteps:
    return await _ask_all(call, "read")


@handlers.of(routes.SIGNAL)
async def signal(call: Call[SignalJob]) -> RunningSteps:
    return await _ask_all(call, "signal")


def _for_shims(job: Job, asked: SignalJob) -> bytes | None:
    """None if it is for nobody."""
    spec, to = job.spec, asked.to
    ends = asked.signal in ("SIGTERM", "SIGINT", spec.warning_signal) and not asked.from_inside
    if ends and spec.stoppable:
        raise Refused(
            "conflict",
            f"job {job.id} is stoppable, and after {asked.signal} its script could go on with half "
            "a model; to have it save, use `scontrol requeue` or plain `scancel`",
        )
    if spec.batch and only_serves(spec.batch.script):  # which any signal would end
        if to == "script":
            return None
        if ends:  # the script's own part would never learn why its step had left
            raise Refused(
                "conflict",
                f"job {job.id} is a later component, and after {asked.signal} its script could "
                "succeed with half a model; signal the script with --batch, or use plain `scancel`",
            )
        to = "tasks"
    return json.encode(to_builtins(asked) | {"to": to, "ends": ends})


async def _ask_all(call: Call[StepQuery] | Call[SignalJob], verb: StepVerb) -> RunningSteps:
    job, state, first = await call.single_job(), call.replica.state, call.input.node_rank
    attempt = job.attempt if call.input.attempt is None else call.input.attempt
    if attempt != job.attempt or not job.is_placed:
        raise Refused("conflict", f"attempt {attempt} of job {job.id} is not running")
    body = _for_shims(job, call.input) if isinstance(call.input, SignalJob) else b"{}"
    if body is None:
        return RunningSteps({}, [])
    is_noted = verb == "signal" and job.user != call.caller.name
    is_noted = is_noted and not await call.done_before()  # by a try whose outcome is not known
    if is_noted:  # first, so that no signal goes unrecorded
        await call.change(Note(f"Job {job.id} of {job.user} is to be signalled."))
    question = AskStep(0, job.id, job.attempt, job.user, job.key, verb, EVERY_STEP, body)

    async def ask(server: int) -> LocalSteps | Problem:
        if (reply := await call.replica.ask_step(server, question)) is None:
            return Problem("unknown", "it does not answer")
        answer = steps.decode_reply(reply.line, LocalSteps)
        if isinstance(answer, Problem) and answer.code == "not_found":
            return Problem("conflict", "an earlier release started the job")
        return answer

    page = enumerate(job.placement.servers[first : first + SERVERS_A_PAGE], first)
    servers = {rank: number for rank, number in page if state.servers[number].task_of(job.id)}
    answers = dict(zip(servers, await asyncio.gather(*map(ask, servers.values())), strict=True))
    problems = {rank: it for rank, it in answers.items() if isinstance(it, Problem)}
    if len(problems) < len(answers):  # the signal may be why the others are ending
        problems = {rank: it for rank, it in problems.items() if it.message != steps.ENDING}
    if problems and verb == "signal":
        problem = next(iter(problems.values()))
        names = listing([state.server_name(servers[rank]) for rank in problems])
        is_untouched = len(problems) == len(answers) and {*problems.values()} == {problem}
        if is_noted and is_untouched and problem.code != "unknown":
            note = Note(f"The signal to job {job.id} was refused: {problem.message}.")
            await call.replica.write(call.once(note, "refused", audited_as=call.in_words))
        raise Refused(problem.code if is_untouched else "unknown", f"{names}: {problem.message}")
    found = {rank: it.steps for rank, it in answers.items() if isinstance(it, LocalSteps)}
    return RunningSteps({rank: own for rank, own in found.items() if own}, list(problems))
