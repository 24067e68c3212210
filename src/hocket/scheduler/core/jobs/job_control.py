"""What people ask of a job, an array or one element: to cancel, hold or release it.

A command for an array reaches all of its elements in one entry, so none can start in between. Only
the cancellation of an array that has many running leaves those to the `agenda`.
"""

from collections.abc import Container, Iterable

from msgspec.structs import replace

from hocket.model import words
from hocket.model.api import PENDING, STATES_NAMED, Done, Hold, JobState
from hocket.scheduler.core.attempts import holds, lifecycle
from hocket.scheduler.core.jobs import (
    admission,
    arrays,
    pacing,
)
from hocket.scheduler.core.state import commands, credentials, elements, parts, rights
from hocket.scheduler.core.state.array_index import unmade_state
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import PLACED, Job
from hocket.scheduler.core.state.state import State


def cancel(state: State, command: commands.Cancel, spared: Container[str] = ()) -> Done | None:
    """One by state has an answer to remember, since a late retry might find other jobs in it."""
    job, states = elements.shown(state, command.job), STATES_NAMED[command.only]
    if job.is_finished or job.cancelled:
        return None
    if job.array:
        _cancel_array(state, job, states, command.by, spared)
    elif parts.state_with_its_set(state, job) in states and job.id not in spared:
        job = elements.find(state, job.id).with_backoff(
            cancelled_with_its_set=command.is_of_the_set
        )
        lifecycle.cancel(state, job, f"{command.by} cancelled it")
    return Done(f"What was {command.only} of job {job.id} is cancelled.") if command.only else None


def _cancel_array(
    state: State, array: Job, states: frozenset[JobState], by: str, spared: Container[str]
) -> None:
    """Cancelling a whole array is never put off, unless unusually many of its records wait."""
    reason, is_whole = f"{by} cancelled it", states >= STATES_NAMED["active"]
    by_state = state.arrays[array.id].by_state
    if not is_whole or sum(len(by_state[name]) for name in PENDING) > arrays.MOST_QUEUED:
        pacing.check(state, array.user, by)
    if is_whole:
        array = replace(array, cancelled=True, reason=reason, awaits=(), unmet="")
        if sum(len(by_state[name]) for name in PLACED) > arrays.STOPPED_A_STEP:
            array, states = replace(array, array=replace(array.progress, stopping_from=0)), PENDING
    if unmade_state(array) in states and not (array.progress.doubt and state.awaits_a_server()):
        array = arrays.drop_unmade(state, array, reason)
    elif is_whole:  # see `adoption.advance`
        state.follow_up(array := state.put_job(array))
    stored = states | PENDING if array.state in states else states
    for element in reached(state, array, stored):
        shown = array.state if element.is_ready else element.state
        if shown in states and not (element.cancelled or element.id in spared):
            lifecycle.cancel(state, element, reason)


def reached(state: State, array: Job, states: Iterable[JobState]) -> list[Job]:
    """The elements that a command for their array must change, at a cost to its user."""
    found = elements.made(state, array, states)
    pacing.charge(state, array.user, len(found))
    return found


def pending(state: State, job_id: str, by: str, verb: str) -> Job:
    """The job as it is shown, if it is queued or held. An array must have such an element."""
    job = elements.shown(state, job_id)
    if job.state not in PENDING or job.cancelled:
        doing = words.in_state("cancelled" if job.cancelled else job.state)
        raise Refused("conflict", f"job {job.id} {doing}, and only a waiting job can be {verb}")
    if job.array:
        pacing.check(state, job.user, by)
        if PENDING.isdisjoint(elements.counts(state, job)):
            raise Refused("conflict", f"array {job.id} has no waiting element that could be {verb}")
    return job


def hold(state: State, command: commands.PutOnHold) -> Done:
    job = admission.with_a_record(state, pending(state, command.job, command.by, "held").id)
    why: Hold = "user" if command.by == job.user else "operator"
    if why not in job.holds:
        job = holds.hold(state, job, why)
    if not job.array:
        return Done(f"Job {job.id} is held.")
    for element in reached(state, job, ["queued"]):
        holds.hold(state, element, None)
    return Done(f"Array {job.id} is held. Any elements that have started go on.")


def check_credentials(state: State, command: commands.Release) -> None:
    role, issued_ms = "user" if command.by_user else "operator", command.issued_ms
    if issued_ms is not None and issued_ms <= credentials.revoked_ms(state, role, command.by):
        raise Refused("unauthenticated", "these credentials have been revoked")


def end_holds(state: State, job: Job, command: commands.Release) -> None:
    if job.is_ready and elements.array_of(state, job).holds:
        raise Refused("conflict", f"job {job.id} is held with its array, so release that")
    if job.array and not job.holds:
        advice = f"`hocket why {job.id}` says what it waits for"
        raise Refused("conflict", f"array {job.id} has no hold of its own; {advice}")
    if job.state == "held" and not job.holds:
        raise Refused("conflict", f"job {job.id} has no hold to release: {job.reason}")
    if other := parts.held_up_by(state, job):
        held = f"part {parts.label(other)} of its set is, because {other.reason}"
        advice = f"; `hocket release {parts.label(other)}` ends that hold" * bool(other.holds)
        raise Refused("conflict", f"job {parts.label(job)} is not held, but {held}{advice}")
    if job.state != "held":
        raise Refused("conflict", f"job {job.id} {words.in_state(job.state)}, and is not held")
    if command.by_user or job.holds == ("tenant",):
        rights.check_tenant(state, job.user, job.spec)
    left = tuple(why for why in job.holds if why != "user") if command.by_user else ()
    if left == job.holds:
        raise Refused("forbidden", f"only an operator may release job {job.id}: {job.reason}")
    if "prolog" in job.holds and not command.by_user:
        state.ledger.accounts[job.user].prologs = None
        rights.review(state, [job.user])
    if "revocation" in job.holds and not command.by_user:
        job = credentials.approved(state, job)
        for element in elements.made(state, job, PLACED) if job.array else ():
            state.changes.servers.update(element.placement.servers)  # they keep its submission
    job = replace(job, holds=left, queued_uptime_s=state.ledger.uptime_s)
    holds.reconsider(state, job, f"was released by {command.by}")
