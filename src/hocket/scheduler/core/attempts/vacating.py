"""Gets a job off its servers, in the way that `state.leaving` gives for the cause."""

from msgspec.structs import replace

from hocket.scheduler.core.attempts import stop_proposals, transitions
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.leaving import RULES, Cause, Way, way_out
from hocket.scheduler.core.state.state import State


def vacate(state: State, job: Job, cause: Cause, reason: str, returns: bool = False) -> Way:
    """`returns`: the job is to start again on the same servers."""
    way, by_planner = way_out(state.ledger, job, cause), not RULES[cause].by_person
    if way.how == "ask":
        stop_proposals.propose(state, job, reason, by_planner, returns)
    elif way.how == "evict":
        # A release after a restore allows one run, so such a job is held for another.
        transitions.evict(state, job if job.may_run_again else replace(job, restored=True), reason)
    elif (proposal := job.latest.proposal) and not by_planner:
        state.put_job(job.with_attempt(proposal=replace(proposal, by_planner=False)))
    return way
