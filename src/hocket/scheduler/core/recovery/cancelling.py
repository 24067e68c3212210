"""Cancelling what runs though the log has it as held, or does not have it.

That is an attempt which awaits a server before it can be adopted, or a task with no ticket.
"""

from msgspec.structs import replace

from hocket.model.api import STATES_NAMED, Done
from hocket.model.arrays import split_id
from hocket.scheduler.core.attempts import doubts, lifecycle
from hocket.scheduler.core.jobs import job_control
from hocket.scheduler.core.state import commands, elements
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State


def cancel(state: State, command: commands.Cancel) -> Done | None:
    if not command.parts:
        return _cancel_one(state, command)
    own = [it for it in map(state.jobs.get, (command.job, *command.parts)) if it]
    for job in own:  # so that a refusal changes nothing
        _spared(state, job, command)
    answers = [_cancel_one(state, replace(command, job=job.id)) for job in own]
    return next(filter(None, answers), None)


def _cancel_one(state: State, command: commands.Cancel) -> Done | None:
    if not elements.known(state, command.job) and (servers := state.orphaned_on(command.job)):
        return _end_orphan(state, servers, command)
    job = elements.shown(state, command.job)
    if job.is_finished or job.cancelled:
        return None
    begun = _running_though_held(state, job)
    answer = job_control.cancel(state, command, _spared(state, job, command))
    for each in begun if command.only == "running" else ():
        each = each.with_backoff(cancelled_with_its_set=command.is_of_the_set)
        lifecycle.cancel(state, each, f"{command.by} cancelled it")
    return answer


def _spared(state: State, job: Job, command: commands.Cancel) -> set[str]:
    """What runs though it is held, if only jobs that wait are to be cancelled."""
    states = STATES_NAMED[command.only]
    if job.is_finished or job.cancelled or "held" not in states or "running" in states:
        return set()
    if not doubts.why_it_may_have_begun(state, job):
        return set()
    if server := state.unheard_server():
        advice = "try again later, or cancel it whatever its state"
        raise Refused("conflict", f"job {job.id} may be running on {server}; {advice}")
    return {each.id for each in _running_though_held(state, job)}


def _running_though_held(state: State, job: Job) -> list[Job]:
    own = (state.jobs.get(it) for it in sorted(state.spared) if job.id in (it, split_id(it)[0]))
    return [each for each in own if each and each.may_have_run and not each.cancelled]


def _end_orphan(state: State, servers: set[int], command: commands.Cancel) -> Done:
    """One that has no ticket, and so is no job of the log's."""
    for number in sorted(servers) if "running" in STATES_NAMED[command.only] else ():
        server = state.servers[number]
        spared = (it for it in server.spared if command.job not in (it, split_id(it)[0]))
        state.put_server(number, replace(server, spared=tuple(spared)))
    return Done(f"{command.by} cancelled job {command.job}, which the log does not know.")
