"""Commands that stand for the reports of many servers at once.

Most statuses have just one piece of news: that their agent is heard again, or that their task of a
gang is ready, has begun or has ended. A replica gathers those, and one command then does for all of
them what a `Reported` would do for each, at a small part of the cost.

Such a command names its servers by a bitmap, and their agents by one digest of their incarnations.
If any of them has been fenced or has registered anew meanwhile, it is refused whole, so no late
word of a dead agent counts. Whatever news a command leaves out stays news, and is reported again.
"""

import hashlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from hocket.model.messages import Status, TaskStatus
from hocket.scheduler.core.attempts import measuring, standby
from hocket.scheduler.core.servers import presence
from hocket.scheduler.core.state.commands import (
    Attached,
    GangPart,
    GangProgressed,
    GangReady,
    Refused,
)
from hocket.scheduler.core.state.server import Server, Task
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.times import Times


class Return(NamedTuple):
    """A server is heard at another holder, or its tasks have run for longer than the log knows."""

    longer: list[TaskStatus]


class GangStep(NamedTuple):
    task: Task
    seen: TaskStatus | None  # none: it is ready


def only_news(
    state: State, server: Server, holder: int, status: Status
) -> Return | GangStep | None:
    """Of a status that has news. None if it needs a report of its own."""
    told = status.incarnation, status.problem, status.sick, status.check, status.incomplete
    known = server.incarnation, server.problem, server.sick, server.check, False
    if told != known or server.incomplete or server.orphans or server.spared:
        return None
    listed = [(task, seen) for task, seen in presence.pair(server, status) if seen]
    steps = [GangStep(*each) for each in listed if presence.has_progressed(state, *each)]
    steps += (GangStep(task, None) for task in standby.changed_readiness(state, server, status))
    if not steps:
        return Return([it for task, it in listed if measuring.has_news(state, task, it, status)])
    task, seen = steps[0]
    if steps[1:] or server.replica != holder or state.jobs[task.job].latest.width == 1:
        return None
    return steps[0] if seen or state.row_of(task).phase != "ready" else None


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


def _tasks_of(state: State, part: GangPart) -> Iterator[Task | None]:
    """None for one that is gone, or whose server is no longer heard at that holder."""
    job = state.jobs.get(part.job)
    if not (job and job.is_placed and job.attempt == part.attempt):
        return iter(())
    numbers = [job.placement.servers[node_rank] for node_rank in part.node_ranks]
    _check_agents(state, numbers, part.incarnations)
    servers = map(state.servers.__getitem__, numbers)
    return (it.task_of(job.id) if it.replica == part.holder else None for it in servers)


def note_ready(state: State, command: GangReady) -> None:
    ranks = [task.node_rank for task in _tasks_of(state, command.part) if task]
    if ranks and (job := state.jobs[command.part.job]).latest.standby:
        standby.put_phase(state, job, ranks, "ready")


def note_progress(state: State, command: GangProgressed) -> None:
    paired = zip(_tasks_of(state, command.part), command.reports, strict=False)
    reports = [(task, it, state.row_of(task).server) for task, it in paired if task]
    state.changes.servers.update(number for *_, number in reports)
    times = [
        (task, measuring.reported(state, task, it.seen, it.held_s, state.servers[number]))
        for task, it, number in reports
    ]
    measuring.put(state, times)
    consumed = [it.consumed for _, it, _ in reports if it.consumed and it.seen.exit]
    seen = [(task, it.seen) for task, it, _ in reports]
    presence.note_progress(state, seen, command.loss, consumed)
