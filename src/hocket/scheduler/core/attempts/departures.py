"""Departures: tasks that are proven gone, and whose ends have yet to be booked.

Freeing a task's slots is cheap. Judging its attempt, charging for it and queueing its job again
cost twenty times as much, and an owner that evicts thousands must not wait for that. So when
stopping jobs end in bulk, the entry frees their slots and keeps each exit and its measured times in
the server's record. The `backlog` books them later, with the same result. Meanwhile the job is
still stopping, and its task's row is as it was.

While thousands of servers are claimed or starting tasks, booking waits, for `WAIT_S` at most.
"""

from collections.abc import Iterable, Iterator
from itertools import islice

from msgspec.structs import replace

from hocket.scheduler.core.attempts import measuring, tasks
from hocket.scheduler.core.state import chores
from hocket.scheduler.core.state.commands import TaskReport
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Departure, Task
from hocket.scheduler.core.state.state import State

BOOKED_AT_ONCE = 100  # attempts, by the commands of one entry
BOOKED_AN_ENTRY = 100  # tasks, from the backlog
WIDE_START = 1024  # servers
WAIT_S = 20.0  # the first ends of a wide claim come some seconds before its last

Report = tuple[Task, TaskReport, int]  # with the server's number


def take(state: State, reports: list[Report], held_s: float, loss: float) -> list[Report]:
    """Of one attempt. Returns the reports that are to be booked now, and keeps the others."""
    job = state.jobs[reports[0][0].job] if reports else None
    if not (job and can_wait(job)):
        return reports
    is_awaited = len(state.claims_on) >= WIDE_START and reports[0][2] in state.claims_on
    if not is_awaited and state.tally.bookings < BOOKED_AT_ONCE:
        state.tally.bookings += 1
        return reports
    return [it for it in reports if not _depart(state, job, it, held_s, loss)]


def can_wait(job: Job) -> bool:
    """No task waits for another's end, as those that save together do for their signal."""
    is_alone = job.latest.width == 1 or not job.spec.stoppable
    return job.state == "stopping" and is_alone and not job.restored


def _depart(state: State, job: Job, told: Report, held_s: float, loss: float) -> bool:
    """False unless its end is all the news. Its agent is told later, or with its next launch."""
    task, report, number = told
    seen, row, server = report.seen, job.latest.rows[task.node_rank], state.servers[number]
    if not (seen.exit and row.started and seen.limit_version <= row.limit_version):
        return False
    times = measuring.reported(state, task, seen, report.held_s + held_s, server)
    has_failed, now_s = server.check == "failed", state.ledger.uptime_s
    departure = Departure(task, seen.exit, times, has_failed, report.consumed, loss, now_s)
    others = tuple([other for other in server.tasks if other is not task])
    has_new_orders = number in state.changes.servers
    state.put_server(number, replace(server, tasks=others, departed=(*server.departed, departure)))
    if not has_new_orders:
        state.changes.servers.remove(number)
    state.ledger.departures.setdefault(number, now_s + WAIT_S)
    return True


def are_due(state: State) -> bool:
    return any(_is_due(state, due_s) for _, due_s in islice(_in_line(state), 1))


def await_a_start(state: State) -> bool:
    return any(not _is_due(state, due_s) for _, due_s in islice(_in_line(state), 1))


def _in_line(state: State) -> Iterator[tuple[int, float]]:
    """The servers whose bookings are not barred, each with when it is due."""
    waiting = iter(state.ledger.departures.items())
    if not (state.ledger.bars and (barred := chores.Barred(state, "the booking of an end"))):
        return waiting
    return (it for it in waiting if not barred.has(*_whose(state, it[0])))


def _whose(state: State, number: int) -> tuple[str, str]:
    return state.jobs[state.servers[number].departed[0].task.job].user, state.server_name(number)


def _is_due(state: State, due_s: float) -> bool:
    is_awaited = len(state.claims_on) + state.starting_tasks >= WIDE_START
    return not is_awaited or due_s <= state.ledger.uptime_s


def book_some(state: State) -> None:
    left = BOOKED_AN_ENTRY
    for number, due_s in list(islice(_in_line(state), left)):
        if left <= 0 or not _is_due(state, due_s):
            return
        left -= len(state.servers[number].departed)
        chores.begin(state, "the booking of an end", *_whose(state, number))
        book(state, [number])


def book(state: State, numbers: Iterable[int]) -> None:
    for number in numbers:
        del state.ledger.departures[number]
        departed = state.servers[number].departed
        state.put_server(number, replace(state.servers[number], departed=()))
        state.changes.side_effects += len(departed)
        for it in departed:
            measuring.put(state, [(it.task, it.times)])
            ends = [(it.task, it.exit, it.has_failed)]
            tasks.note_ends(state, ends, it.gone_s, it.loss, [it.consumed] if it.consumed else [])
