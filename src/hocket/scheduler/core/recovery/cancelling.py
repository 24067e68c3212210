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
    if not elements.known(state, command.job) and (servers := state.orphaned_on(command.job)):
        return _end_orphan(state, servers, command)
    job, states = elements.shown(state, command.job), STATES_NAMED[command.only]
    if job.is_finished or job.cancelled:
        return None
    begun, spared = _running_though_held(state, job), set[str]()
    if "held" in states and "running" not in states and doubts.why_it_may_have_begun(state, job):
        if server := state.unheard_server():
            advice = "try again later, or cancel it whatever its state"
            raise Refused("conflict", f"job {job.id} may be running on {server}; {advice}")
        spared = {each.id for each in begun}
    answer = job_control.cancel(state, command, spared)
    for each in begun if command.only == "running" else ():
        lifecycle.cancel(state, each, f"{command.by} cancelled it")
    return answer


def _running_though_held(state: State, job: Job) -> list[Job]:
    names = {each for number in state.orphans for each in state.servers[number].spared}
    own = (state.jobs.get(it) for it in sorted(names) if job.id in (it, split_id(it)[0]))
    return [each for each in own if each and each.may_have_run and not each.cancelled]


def _end_orphan(state: State, servers: set[int], command: commands.Cancel) -> Done:
    """One that has no ticket, and so is no job of the log's."""
    for number in sorted(servers) if "running" in STATES_NAMED[command.only] else ():
        server = state.servers[number]
        spared = (it for it in server.spared if command.job not in (it, split_id(it)[0]))
        state.put_server(number, replace(server, spared=tuple(spared)))
    return Done(f"{command.by} cancelled job {command.job}, which the log does not know.")
