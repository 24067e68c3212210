"""What the usual rules must ask about a job, since the log may have been restored from a backup.

The log then lacks a stretch of time, in which the job may have run again. Its attempt ends by the
usual rules, but an end that is final waits while a later attempt may exist. `core.recovery` finds
out what really happened.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from hocket.model.dependencies import SINGLETON
from hocket.model.messages import TaskStatus
from hocket.model.resources import SEATS
from hocket.scheduler.core.attempts.transitions import Ending
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.attempt import Row
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.core.state.tickets import Sighting

CLOCK_SLACK_S = 10.0  # a restore is refused if the replicas' clocks differ by half of this


def is_end_unknown(state: State, job: Job) -> bool:
    """Whether a failure in the forgotten time may have had it run again.

    One that no log heard may have been taken for a loss, which costs no restart.
    Nor does a hang behind a lossy link, of which only that log knew.
    An exit that is lost may also hide a requeue, or a start that failed.
    """
    if not job.restored:
        return False
    forgotten = [
        row.exit
        for row in job.latest.rows
        if row.exit and row.times and row.times.ended_uptime_s <= state.ledger.recovery.uptime_s
    ]
    may_be_excused = job.may_run_again and job.recovered.is_unconfirmed
    if may_be_excused and any(it.cause != "time_limit" and not it.is_success for it in forgotten):
        return True
    if forgotten and job.may_run_again and job.stop_cause == "hang" and _spans_racks(job):
        return True
    may_hide_a_run = job.may_requeue or not job.latest.all_started
    return may_hide_a_run and any(it.cause == "lost" for it in forgotten)


def _spans_racks(job: Job) -> bool:
    return len({peer.rack for peer in job.latest.peers}) > 1


def with_what_was_told(state: State, job: Job) -> Job:
    """Keeps the known ends of an attempt that a fence has ended, so that it can be judged again.

    Not if a task was still running, since that has been stopped for the loss.
    """
    found = job.recovered.found
    if not job.restored or (found and found.ticket.attempt > job.attempt):
        return job
    told, late, ledger = dict[int, Sighting](), found.sightings if found else {}, state.ledger
    for row in job.latest.rows:
        server, times = state.servers[row.server], row.times
        has_more = server.gap or server.unopened
        if row.server in late or (has_more and row.exit and row.exit.cause == "lost"):
            continue
        if not times or times.ended_uptime_s > server.connected_s:
            return job.with_recovered(found=None)
        ago_s = max(0.0, ledger.at_s - times.ended_s)
        seen = TaskStatus(job.id, job.attempt, row.exit, ran_s=times.ran_s, ended_ago_s=ago_s)
        told[row.server] = Sighting(
            seen, ledger.uptime_s, SEATS[0], may_be_fenced=True, at_s=ledger.at_s
        )
    if len(told) == job.latest.width:
        return job
    return job.with_recovered(told=told, found=found and replace(found, sightings=told | late))


def fenced_witness(state: State, job: Job) -> int | None:
    """A fenced server that may yet tell that the attempt which its fence ended had succeeded."""
    if (told := job.recovered.told) is None or not have_ended_well(told.values()):
        return None
    untold = (n for n in job.placement.servers if n not in told)
    return next((n for n in untold if state.servers[n].gap), None)


def have_ended_well(sightings: Iterable[Sighting]) -> bool:
    ends = (each.task.exit for each in sightings)
    return all(end and end.is_success and not end.cut_short for end in ends)


def has_a_fenced_server_to_hear(state: State) -> bool:
    """Until it returns or is removed, a job that no server has told of may have run there."""
    return any(state.servers[number].gap for number in state.fenced)


def must_wait(state: State, job: Job, ending: Ending) -> bool:
    """Whether the job, whose last task is gone, may have a later attempt in spite of this end."""
    if not job.restored:
        return False
    if job.recovered.found or (ending == "fail" and fenced_witness(state, job) is not None):
        return True
    rows: Iterable[Row] = job.latest.rows
    if ending == "cancel":
        return _may_have_run_again(job) and state.why_it_may_run(job.id) is not None
    if ending == "succeed" and not job.recovered.may_be_fenced:
        if not job.may_requeue:
            return False
        rows = [job.latest.rows[0]]  # only its script could have been requeued as it ended
    return _may_have_run_again(job) and _may_have_a_successor(state, job, rows)


def _may_have_run_again(job: Job) -> bool:
    may_be_requeued = job.spec.stoppable or job.may_requeue
    may_be_withdrawn = not job.latest.all_started
    may_restart = job.has_restarts_left or job.may_run_again
    may_be_evicted = job.spec.borrow or job.borrows  # a released one may then be released again
    return may_restart or may_be_requeued or may_be_withdrawn or may_be_evicted


def _may_have_a_successor(state: State, job: Job, rows: Iterable[Row]) -> bool:
    """There is none yet if the restored log has seen each of these tasks at work."""
    were_seen = all(
        row.exit
        and row.exit.cause != "lost"
        and row.times
        and row.times.ended_uptime_s > state.servers[row.server].connected_s
        for row in rows
    )
    is_known = state.is_spared(job.id) or bool(lacking_key(job))
    return is_known or (not were_seen and state.awaits_a_server())


def lacking_key(job: Job) -> str:
    """The name of one that would open the ticket of a later attempt than the log's."""
    attempt, name = job.recovered.unopened or (0, "")
    return name if attempt > job.attempt else ""


def why_it_may_have_begun(state: State, job: Job) -> str | None:
    """Of a job that a restore holds, or of such an array's elements."""
    held = elements.held_by_restore(state, job) if job.array else ()
    own = (elements.shown(state, each) for each in held) if job.array else [job]
    return state.why_it_may_run(job.id) if any(each.may_have_run for each in own) else None


def is_lost(job: Job) -> bool:
    """Whether the backup lacks it, and no server has told both how to run it and that it ran."""
    is_unseen = job.recovered.from_ticket and not (job.attempt or job.array)
    return job.recovered.is_abridged or is_unseen


def why_held(state: State, job: Job) -> str:
    if name := lacking_key(job):
        return f"it has run since the backup, and only the key {name} opens the record of that"
    if (found := job.recovered.found) and found.awaits in state.fenced:
        return f"it has run since the backup, and {_has_yet_to_tell(state, found.awaits)}"
    if job.recovered.ends_as and (number := fenced_witness(state, job)) is not None:
        return f"it may have ended since the backup, and {_has_yet_to_tell(state, number)}"
    if is_lost(job):
        why = "some server has yet to tell what became of it (`hocket doctor` names that)"
        return f"a restore forgot it, and {why}"
    if job.recovered.released_to is not None:
        server = state.server_name(job.recovered.released_to)
        return f"it was released after an earlier restore, and started on {server}"
    if job.recovered.shares_its_key:
        return "a restore forgot it, and its key has since made another job"
    if job.may_repeat:
        is_singleton = SINGLETON in (job.spec.dependency or "")
        or_its_name = ", or such a job may have its name" * is_singleton
        return f"its key may have made a job that a restore forgot{or_its_name}"
    return "it may have run since the backup that was restored"


def _has_yet_to_tell(state: State, number: int) -> str:
    server = state.server_name(number)
    advice = f"if it will not return, `hocket server remove {server}` ends the wait"
    return f"the fenced {server} has yet to tell how it ended ({advice})"


def may_have_run_untold(state: State, job: Job) -> bool:
    """Whether it may be among the released jobs for which some server's list had no room.

    Their attempts are numbered from the time of their restore, and a later job is none of them.
    """
    untold = state.ledger.recovery.untold_attempt
    was_there = job.submitted_s < untold / 1000 + CLOCK_SLACK_S or (job.may_repeat and job.restored)
    return job.attempt < untold and was_there
