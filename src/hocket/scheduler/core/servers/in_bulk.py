"""Commands that stand for the reports of many servers at once.

Most statuses have just one kind of news: that their agent is heard again, or that some of its tasks
are ready, have begun or have ended. A replica gathers those, and one command then does for all of
them what a `Reported` would do for each, at a small part of the cost.

Such a command names its servers by a bitmap, and their agents by one digest of their incarnations.
If any of them has been fenced or has registered anew meanwhile, it is refused whole, so no late
word of a dead agent counts. Whatever news a command leaves out stays news, and is reported again.
"""

import hashlib
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from hocket.model.messages import Status, TaskStatus
from hocket.scheduler.core.attempts import departures, measuring, standby
from hocket.scheduler.core.servers import launches, presence
from hocket.scheduler.core.state.commands import Attached, Progressed, Refused, Steps
from hocket.scheduler.core.state.server import Server, Task
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.times import Times


class Return(NamedTuple):
    """A server is heard at another holder, or its tasks have run for longer than the log knows."""

    longer: list[TaskStatus]


class Step(NamedTuple):
    task: Task
    seen: TaskStatus | None  # none: it is ready


def only_news(
    state: State, server: Server, holder: int, status: Status
) -> Return | list[Step] | None:
    """Of a status that has news. None if it needs a report of its own."""
    told = status.incarnation, status.problem, status.sick, status.check, status.incomplete
    known = server.incarnation, server.problem, server.sick, server.check, False
    if told != known or server.incomplete or server.orphans or server.spared:
        return None
    listed = [(task, seen) for task, seen in presence.pair(server, status) if seen]
    steps = [Step(*each) for each in listed if presence.has_progressed(state, *each)]
    for task in standby.changed_readiness(state, server, status):
        if state.row_of(task).phase == "ready":
            return None
        steps.append(Step(task, None))
    if not steps:
        return Return([it for task, it in listed if measuring.has_news(state, task, it, status)])
    return steps if server.replica == holder else None


def digest_of(incarnations: Iterable[str]) -> bytes:
    return hashlib.blake2b("\0".join(incarnations).encode(), digest_size=8).digest()


def _check_agents(state: State, numbers: list[int], digest: bytes) -> None:
    if digest_of(state.servers[number].incarnation for number in numbers) != digest:
        raise Refused("conflict", "one of these servers has just registered or been fenced")
    state.changes.side_effects += len(numbers)


def attach(state: State, command: Attached) -> None:
    _check_agents(state, numbers := list(command.servers), command.incarnations)
    for number in numbers:
        server = presence.heard_at(state, state.servers[number], command.holder)
        presence.put_presence(state, number, server)
    by_job = defaultdict[str, list[tuple[Task, Times | None]]](list)
    for run in command.runs:
        server, seen = state.servers[run.server], TaskStatus(run.job, run.attempt, ran_s=run.ran_s)
        if (task := server.task_of(run.job)) and task.attempt == run.attempt:
            by_job[run.job].append((task, measuring.reported(state, task, seen, 0.0, server)))
    for found in by_job.values():
        measuring.put(state, found)


def note_progress(state: State, command: Progressed) -> None:
    _check_agents(state, list(command.servers), command.incarnations)
    for steps in command.steps:
        job = state.jobs.get(steps.job)
        if job and job.is_placed and job.attempt == steps.attempt:
            if steps.reports:
                _note_reports(state, command, steps)
            elif job.latest.standby and (
                ready := list(filter(None, _tasks(state, command, steps)))
            ):
                standby.put_phase(state, job, [task.node_rank for task in ready], "ready")


def _tasks(state: State, command: Progressed, steps: Steps) -> list[Task | None]:
    """None for one that is gone, or whose server is no longer heard at that holder."""
    servers = map(state.servers.__getitem__, steps.servers)
    return [it.task_of(steps.job) if it.replica == command.holder else None for it in servers]


def _note_reports(state: State, command: Progressed, steps: Steps) -> None:
    paired = zip(_tasks(state, command, steps), steps.reports, steps.servers, strict=False)
    reports = [(task, it, number) for task, it, number in paired if task]
    reports = departures.take(state, reports, command.held_s, steps.loss)
    if launches.may_differ_once_begun(state, state.jobs[steps.job]):
        state.changes.servers.update(number for *_, number in reports)
    held_s, servers = command.held_s, state.servers
    times = [
        (task, measuring.reported(state, task, it.seen, it.held_s + held_s, servers[number]))
        for task, it, number in reports
    ]
    measuring.put(state, times)
    consumed = [it.consumed for _, it, _ in reports if it.consumed and it.seen.exit]
    seen = [(task, it.seen) for task, it, _ in reports]
    presence.note_progress(state, seen, steps.loss, consumed)
