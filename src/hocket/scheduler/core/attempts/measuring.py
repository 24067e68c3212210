"""A task's `Times`: what its server has measured, and what stands in if it has left no record.

An agent says how long a task has run, and how long ago it ended. Both are durations by its own boot
clock, so no date of a server's matters, and the first is right however late the news comes. A delay
that nobody has counted can only make a start or an end look later than it was. So the earliest
start that any report shows is the truest, and the end lies no further from it than the task ran.

A task that is lost with no record is charged until its server was found silent, and not for an
outage that ended so. It may have run on behind a cut, so its end has the date of the proof that it
is gone. A reading from before its server was last heard comes from an old or unwritable disk, and
is no record either. `late_evidence` raises such a charge if the task proves to have run on.

Fair share counts a task from when it is heard to run, and is put right with each change here.
"""

import math
from collections.abc import Iterable

from msgspec.structs import replace

from hocket.model.messages import Exit, Status, TaskStatus
from hocket.scheduler.core.attempts import billing
from hocket.scheduler.core.state.commands import (
    Attached,
    Command,
    Entry,
    Progressed,
    Proposal,
    Reported,
)
from hocket.scheduler.core.state.costs import run_s, share_of, unheard_run_s
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Server, Task
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.times import Times

NEWS_S = 2.0  # a smaller correction of a start is not worth an entry of its own
NOISE_S = 0.1  # nor this one a change of the record
DRIFT = 2e-4  # of one machine's clock against another's
LAST_READING_S = 1.0  # a task that lost its power may have outlived its record by so much
MOST_UNDATED_S = 86_400.0  # that a server is believed beyond what both dates and uptime allow
STEADY_GAP_S = 2.0  # at most, between the entries of a log that works
NOTICED_S = 20.0  # such a log hears of any silence within this, which is beyond `UNNOTICED_S`


def note_entry(state: State, entry: Entry) -> None:
    """Before it is applied. Outages can put off the news of a silence for any time."""
    ledger = state.ledger
    if entry.epoch != ledger.epoch or entry.uptime_s > ledger.uptime_s + STEADY_GAP_S:
        ledger.heard_after_s, ledger.steady_since_s = heard_after_s(state), entry.uptime_s


def heard_after_s(state: State) -> float:
    """An uptime after which every server that is not silent has been heard."""
    ledger = state.ledger
    noticed_s = ledger.uptime_s - NOTICED_S
    return noticed_s if noticed_s >= ledger.steady_since_s else ledger.heard_after_s


def aged(proposal: Proposal) -> Command:
    """Its command, with any reports in that as old as they are when their entry is made."""
    waited_s = proposal.waited_s
    match command := proposal.command:
        case Reported():
            return replace(command, status=command.status.held_for(waited_s))
        case Progressed():
            return replace(command, held_s=command.held_s + waited_s)
        case Attached():
            runs = (replace(it, ran_s=it.ran_s + waited_s) for it in command.runs)
            return replace(command, runs=tuple(runs))
    return command


def has_news(state: State, task: Task, seen: TaskStatus, status: Status) -> bool:
    """Whether a task has run for longer than the log knows, as after an outage."""
    if seen.ran_s is None or (times := state.row_of(task).times) is None or times.has_ended:
        return False
    ran_s = _believed_s(state, task, seen.ran_s + status.age_s)
    return ran_s >= times.ran_by_s(state.ledger.uptime_s) + NEWS_S


def note_report(state: State, task: Task, seen: TaskStatus, held_s: float, server: Server) -> None:
    """`held_s` is the age of the report, and `server` is as it was before that."""
    put(state, [(task, reported(state, task, seen, held_s, server))])


def note_unmeasured_end(state: State, task: Task, end: Exit, server: Server) -> None:
    put(state, [(task, unmeasured_end(state, task, end, server))])


def reported(
    state: State, task: Task, seen: TaskStatus, held_s: float, server: Server
) -> Times | None:
    """The task's times by this report. None if it changes nothing, as with the next two."""
    known = state.row_of(task).times
    if known and known.has_ended:
        return None
    if seen.ran_s is None:
        has_run = seen.exit and seen.exit.cause in ("exited", "time_limit")
        if has_run and seen.ended_ago_s and known:
            return _until_its_dated_end(state, task, known, seen.ended_ago_s + held_s, server)
        if seen.exit:
            return unmeasured_end(state, task, seen.exit, server)
        is_first = seen.starting and not known
        return Times(state.ledger.at_s, state.ledger.uptime_s, is_early=True) if is_first else None
    if seen.ended_unseen and known and _is_stale(state, seen.ran_s, known, server):
        return unmeasured_end(state, task, Exit("lost"), server)
    if seen.exit or seen.success:
        ran_s = _believed_s(state, task, seen.ran_s)
        ago_s = _since_its_end_s(state, task, ran_s, seen.ended_ago_s + held_s)
        gone_ago_s = _surely_gone_s(state, server, ago_s) if seen.ended_unseen else ago_s
        return _ended(state, task, ran_s, ago_s, gone_ago_s)
    since_s = seen.ran_s + seen.ended_ago_s + held_s  # its exit may await a health check
    ran_s = _believed_s(state, task, since_s)
    if known and ran_s <= known.ran_by_s(state.ledger.uptime_s) + NOISE_S:
        return None
    began_s, began_uptime_s = state.ledger.at_s - ran_s, state.ledger.uptime_s - ran_s
    if known:  # its date moves back only as far as both the dates and the uptime say
        by_uptime_s = known.began_s - (known.began_uptime_s - began_uptime_s)
        began_s = min(known.began_s, max(began_s, by_uptime_s))
    return Times(began_s, began_uptime_s)


def unmeasured_start(state: State, task: Task) -> Times | None:
    return None if state.row_of(task).times else Times(state.ledger.at_s, state.ledger.uptime_s)


def unmeasured_end(state: State, task: Task, end: Exit, server: Server) -> Times | None:
    job, known, now_s = state.jobs[task.job], state.row_of(task).times, state.ledger.uptime_s
    if known and known.has_ended:
        return None
    is_unbegun = end.cause == "lost" and job.latest.standby
    if end.cause in ("unstarted", "spawn_failed") or is_unbegun:
        return _ended(state, task, 0.0)
    times = known or Times(job.latest.placed_s, job.latest.placed_uptime_s)
    if end.cause == "lost" and job.restored and not known:  # it may have been on standby
        return replace(times, ran_s=0.0, ended_s=state.ledger.at_s, is_least=True)
    if end.cause == "lost" and server.replica is None:
        ran_s = unheard_run_s(job, times, server)
        return replace(_ended(state, task, ran_s, now_s - server.silent_since_s), is_least=True)
    return replace(_ended(state, task, times.ran_by_s(now_s)), is_least=end.cause == "lost")


def _until_its_dated_end(
    state: State, task: Task, known: Times, ago_s: float, server: Server
) -> Times:
    """Release 0.4 recorded only the date of an end, by a clock that may be wrong."""
    since_s = state.ledger.at_s - known.began_s
    ran_s = min(max(since_s - ago_s, known.ran_by_s(_heard_s(state, server))), max(0.0, since_s))
    return _ended(state, task, ran_s, ago_s := max(0.0, since_s - ran_s), ago_s)


def _heard_s(state: State, server: Server) -> float:
    return server.heard_after_s if server.replica is None else heard_after_s(state)


def _is_stale(state: State, ran_s: float, known: Times, server: Server) -> bool:
    return ran_s + LAST_READING_S < known.ran_by_s(_heard_s(state, server))


def _since_placement_s(state: State, job: Job) -> float:
    """At most, unless a date has stepped back during an outage."""
    ledger, attempt = state.ledger, job.latest
    return max(ledger.uptime_s - attempt.placed_uptime_s, ledger.at_s - attempt.placed_s)


def longest_run_s(state: State, job: Job) -> float:
    """That a server is believed, for a task of this job's latest attempt."""
    return _since_placement_s(state, job) + MOST_UNDATED_S


def _believed_s(state: State, task: Task, ran_s: float) -> float:
    return min(ran_s, longest_run_s(state, state.jobs[task.job]))


def _since_its_end_s(state: State, task: Task, ran_s: float, told_s: float) -> float:
    """After a reboot `told_s` goes by the server's date, which may be far ahead."""
    known, by_its_start_s = state.row_of(task).times, 0.0
    if known and not known.is_early:
        by_its_start_s = known.ran_by_s(state.ledger.uptime_s) - ran_s * (1 + DRIFT)
    placed_ago_s = _since_placement_s(state, state.jobs[task.job])
    return max(0.0, by_its_start_s, min(told_s, placed_ago_s - ran_s))


def _surely_gone_s(state: State, server: Server, ago_s: float) -> float:
    """Of a task that ended unseen. Its record is from an old disk if its server was heard later."""
    silent_s = state.ledger.uptime_s - server.silent_since_s + server.found_silent_after.lasted_s
    return max(0.0, min(ago_s - LAST_READING_S, silent_s if server.replica is None else math.inf))


def _ended(
    state: State, task: Task, ran_s: float, ago_s: float = 0.0, gone_ago_s: float = 0.0
) -> Times:
    """Its start never moves later, since the planner has made promises by it."""
    ledger, ended_s = state.ledger, state.ledger.at_s - gone_ago_s
    measured = Times(ledger.at_s - ago_s - ran_s, ledger.uptime_s - ago_s - ran_s)
    known = state.row_of(task).times or measured
    began_s = min(known.began_s, ended_s - ran_s)
    began_uptime_s = min(known.began_uptime_s, measured.began_uptime_s)
    return Times(began_s, began_uptime_s, ran_s, ended_s)


def put(state: State, found: Iterable[tuple[Task, Times | None]]) -> None:
    """Stores the new times of some tasks, which are all of one job."""
    if not (news := [(task, times) for task, times in found if times]):
        return
    job, rows = state.jobs[news[0][0].job], {}
    now_s, fair_share = state.ledger.uptime_s, state.ledger.fair_share
    holder, size = state.holder_of(job), share_of(job)
    for task, times in news:
        old = (row := job.latest.rows[task.node_rank]).times
        more_s = times.ran_by_s(now_s) - (old.ran_by_s(now_s) if old else 0.0)
        fair_share.correct(holder, size, more_s)
        fair_share.hold(holder, size * ((not times.has_ended) - bool(old)), now_s)
        server = state.servers[row.server]
        was_s = run_s(now_s, job, old, server) if old else 0.0
        billing.note_estimate(state, job, times.began_s, was_s, run_s(now_s, job, times, server))
        rows[task.node_rank] = replace(row, times=times)
    state.put_job(job.with_attempt(rows=job.latest.rows.put(rows)))
