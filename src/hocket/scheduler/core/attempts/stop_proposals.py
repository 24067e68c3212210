"""The first phase of a stop for a checkpoint, in which the job may still decline it.

The stop is proposed, and the job stays `running`. `model.messages` has the agents' part.

    every task prepares or finishes          the stop is ordered, and never taken back
    a task crashes, is lost, or must end     likewise, so that a stop never uses up a restart
    a task declines, is silent, or is late   it is called off, and recorded as `declined`
    stops are switched off                   likewise, if only the planner wants it
    a cancellation or a restore comes        it is dropped

A declined stop costs the job no restart and no charge. The planner then leaves the attempt alone
for a while, as it does for as long as any task says in advance that it would decline.
"""

from msgspec.structs import replace

from hocket.model import words
from hocket.model.messages import PROPOSAL_SLACK_S, TaskStatus
from hocket.scheduler.core.attempts import checkpoints, orders, transitions
from hocket.scheduler.core.state.attempt import Declines, ProposedStop
from hocket.scheduler.core.state.commands import CallOffStop
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.server import Task
from hocket.scheduler.core.state.state import State

SILENCE_S = 15.0  # an agent restarts within this
FIRST_PAUSE_S = 600.0  # or the site's `min_run_s`, if that is longer; it doubles with each decline
MOST_DOUBLINGS = 7

_ANSWERED = "prepared", "gone"


def propose(
    state: State, job: Job, reason: str, by_planner: bool = False, returns: bool = False
) -> None:
    """A job that is still on standby has nothing to lose, and is not asked."""
    job = job.with_attempt(returns=returns)
    if job.latest.standby:
        transitions.stop(state, job, "checkpoint", reason)
        return
    proposal = ProposedStop(job.next_stop, reason, state.ledger.uptime_s, by_planner)
    job = job.with_attempt(proposal=proposal, stopped_s=state.ledger.at_s)
    orders.put_job(state, job, "is asked whether it can stop")


def has_news(job: Job, node_rank: int, seen: TaskStatus) -> bool:
    return _has_new_objection(job, node_rank, seen) or _has_new_answer(job, node_rank, seen)


def _has_new_objection(job: Job, node_rank: int, seen: TaskStatus) -> bool:
    return job.spec.stoppable and seen.objection not in (None, job.latest.rows[node_rank].objection)


def _has_new_answer(job: Job, node_rank: int, seen: TaskStatus) -> bool:
    proposal = job.latest.proposal
    if not proposal or seen.answered_stop != proposal.number:
        return False
    return bool(seen.declined) or job.latest.rows[node_rank].phase != "prepared"


def note_report(state: State, task: Task, seen: TaskStatus) -> None:
    job, name = state.jobs[task.job], state.server_name(state.row_of(task).server)
    if _has_new_objection(job, task.node_rank, seen):
        job = orders.put_job(state, job.with_row(task.node_rank, objection=seen.objection))
    if not _has_new_answer(job, task.node_rank, seen):
        return
    if fault := (seen.declined and f"on {name}, {seen.declined}") or _lateness(state, job):
        _call_off(state, job, fault)
        return
    state.put_job(transitions.judge(state, job.with_row(task.node_rank, phase="prepared")))


def objection(state: State, job: Job) -> str:
    """Why the job would decline a stop just now, and the cure. Empty if no task has said so."""
    rows = job.latest.rows
    if job.state == "stopping" or not rows.objecting:
        return ""
    row = next(row for row in rows if row.objection)
    return f"on {state.server_name(row.server)}, {row.objection}"


def why_overdue(state: State, job: Job) -> str:
    """Why the job's proposed stop should wait no longer for its answers. Empty if it should."""
    if not (proposal := job.latest.proposal):
        return ""
    awaited = (row.server for row in job.latest.rows if row.phase not in _ANSWERED)
    for number in filter(state.silent.__contains__, awaited) if state.silent else ():
        since_s = max(proposal.uptime_s, state.servers[number].silent_since_s)
        if state.ledger.uptime_s - since_s >= SILENCE_S:
            return f"{state.server_name(number)} did not answer; try again once its agent is back"
    return _lateness(state, job)


def _lateness(state: State, job: Job) -> str:
    """By then the shims that had prepared have gone back to work by themselves."""
    proposal, limit_s = job.latest.proposal, job.spec.time_to_save_s
    if not proposal or state.ledger.uptime_s < proposal.uptime_s + limit_s + PROPOSAL_SLACK_S:
        return ""
    late = next(row.server for row in job.latest.rows if row.phase not in _ANSWERED)
    option = "--save-limit" if limit_s == job.spec.save_limit_s else "--grace"
    return (
        f"on {state.server_name(late)}, it was not ready within {words.duration(limit_s)}; "
        f"if it needs longer to save, submit it with a higher {option}"
    )


def call_off_overdue(state: State, command: CallOffStop) -> None:
    if (job := state.jobs.get(command.job)) and (fault := why_overdue(state, job)):
        _call_off(state, job, fault)


def call_off_the_planners(state: State) -> None:
    for job in map(state.jobs.__getitem__, sorted(state.asked_to_stop)):
        if job.latest.proposal and job.latest.proposal.by_planner:
            _call_off(state, job, "an operator switched stops off")


def _call_off(state: State, job: Job, fault: str) -> None:
    ledger, attempt = state.ledger, job.latest
    assert attempt.proposal
    *earlier, stop = checkpoints.stops_of(state, job)
    took_s = ledger.uptime_s - attempt.proposal.uptime_s
    stop = replace(stop, outcome="declined", took_s=took_s, fault=fault)
    job = replace(job, stops=(*earlier, stop), declined_stops=job.declined_stops + 1)
    spent = ledger.accounts[job.user].spent
    spent[job.spec.tenant] = spent[job.spec.tenant].declined()
    doublings = min(attempt.declines.count, MOST_DOUBLINGS)
    pause_s = max(FIRST_PAUSE_S, ledger.cluster.min_run_s) * 2**doublings
    declines = Declines(attempt.declines.count + 1, ledger.uptime_s, ledger.uptime_s + pause_s)
    job = orders.without_proposal(state, job.with_attempt(declines=declines))
    orders.put_job(state, job, f"declined the stop ({stop.reason}), and runs on: {fault}")


def end_pause(state: State, job: Job) -> Job:
    """Lets the planner ask a job again that has declined."""
    return orders.put_job(
        state, job.with_attempt(declines=replace(job.latest.declines, ask_again_s=0.0))
    )
