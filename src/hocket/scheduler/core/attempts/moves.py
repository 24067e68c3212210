"""Moving a job off bad hardware with no person's word: it saves, and is placed again.

The evidence may be the job's own doing, and would then follow it wherever it goes. So after two
moves that came sooner than real faults would, the time until the next grows fourfold with each.
"""

from hocket.model import words
from hocket.scheduler.core.attempts import stop_proposals
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

PROMPT_MOVES = 2
FIRST_WAIT_S = 600.0
# A move has helped if no other is needed for so long. A server falls sick about once in 32,000 h.
HELPED_SERVER_S, LEAST_HELPED_S = 2000 * 3600.0, 900.0


def obstacle(state: State, job: Job) -> str:
    """Why the job is not moved just now. Empty if it may be."""
    ledger = state.ledger
    if not job.is_stoppable:
        return "it is not stoppable"
    if not ledger.stops:
        return "stops are switched off"
    if stop_proposals.is_too_late(state, job):
        return "it is ending already"
    if not ledger.planner_may_stop(job):
        return "it is not sure to save a checkpoint"
    if ledger.uptime_s < job.backoff.moved_s + (wait_s := _wait_s(job)):
        return f"moves have not helped it, so they must be {words.duration(wait_s)} apart"
    return ""


def move(
    state: State, job: Job, reason: str, is_repeat: bool = False, returns: bool = False
) -> None:
    """`is_repeat`: the evidence is just like that for the last move, so that one did not help.

    `returns`: the job is to start again on the same servers.
    """
    now_s = state.ledger.uptime_s
    long_s = max(HELPED_SERVER_S / job.latest.width, LEAST_HELPED_S, 4 * _wait_s(job))
    has_helped = not is_repeat and now_s >= job.backoff.moved_s + long_s
    job = job.with_backoff(moves=1 if has_helped else job.backoff.moves + 1, moved_s=now_s)
    stop_proposals.propose(state, job, reason, by_planner=True, returns=returns)


def _wait_s(job: Job) -> float:
    late = job.backoff.moves - PROMPT_MOVES
    return 0.0 if late < 0 else FIRST_WAIT_S * 4.0**late
