"""What people ask of a job, an array or one element: to cancel, hold or release it.

A command for an array reaches all of its elements in one entry, so none can start in between.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from hocket.model import words
from hocket.model.api import PENDING, STATES_NAMED, Done, Hold, JobState
from hocket.model.arrays import split_id
from hocket.model.messages import RELEASED_ATTEMPTS
from hocket.scheduler.core.attempts import holds, lifecycle, resources
from hocket.scheduler.core.jobs import (
    arrays,
    dependencies,
    forgotten_keys,
    forgotten_sizes,
    pacing,
)
from hocket.scheduler.core.state import commands, credentials, elements
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State


def cancel(state: State, command: commands.Cancel) -> Done | None:
    """One by state has an answer to remember, since a late retry might find other jobs in it."""
    if not elements.known(state, command.job) and (servers := state.orphaned_on(command.job)):
        return _end_orphan(state, servers, command)
    job, states = elements.shown(state, command.job), STATES_NAMED[command.only]
    if job.is_finished or job.cancelled:
        return None
    begun, spared = _running_though_held(state, job), set[str]()
    if "held" in states and "running" not in states and why_it_may_have_begun(state, job):
        if server := state.unheard_server():
            advice = "try again later, or cancel it whatever its state"
            raise Refused("conflict", f"job {job.id} may be running on {server}; {advice}")
        spared = {each.id for each in begun}
    if job.array:
        _cancel_array(state, job, states, command.by, spared)
    elif job.state in states and not spared:
        lifecycle.cancel(state, elements.find(state, job.id), f"{command.by} cancelled it")
    for each in begun if command.only == "running" else ():
        lifecycle.cancel(state, each, f"{command.by} cancelled it")
    return Done(f"What was {command.only} of job {job.id} is cancelled.") if command.only else None


def _running_though_held(state: State, job: Job) -> list[Job]:
    names = {each for number in state.orphans for each in state.servers[number].spared}
    own = (state.jobs.get(it) for it in sorted(names) if job.id in (it, split_id(it)[0]))
    return [each for each in own if each and each.may_have_run and not each.cancelled]


def _end_orphan(state: State, servers: Iterable[int], command: commands.Cancel) -> Done:
    """One that has no ticket, and so is no job of the log's."""
    for number in sorted(servers) if "running" in STATES_NAMED[command.only] else ():
        server = state.servers[number]
        spared = (it for it in server.spared if command.job not in (it, split_id(it)[0]))
        state.put_server(number, replace(server, spared=tuple(spared)))
    return Done(f"{command.by} cancelled job {command.job}, which the log does not know.")


def why_it_may_have_begun(state: State, job: Job) -> str | None:
    """Of a job that a restore holds, or of such an array's elements."""
    own = elements.held_by_restore(state, job) if job.array else [job]
    return state.why_it_may_run(job.id) if any(each.may_have_run for each in own) else None


def _cancel_array(
    state: State, array: Job, states: frozenset[JobState], by: str, spared: set[str]
) -> None:
    """Cancelling a whole array is never put off, unless unusually many of its records wait."""
    reason, is_whole = f"{by} cancelled it", states >= STATES_NAMED["active"]
    by_state = state.arrays[array.id].by_state
    if not is_whole or sum(len(by_state[name]) for name in PENDING) > arrays.MOST_QUEUED:
        pacing.check(state, array.user, by)
    if is_whole:
        array = replace(array, cancelled=True, reason=reason, awaits=(), unmet="")
    if array.state in states:
        array = arrays.drop_unmade(state, array, reason)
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
    job = elements.find(state, pending(state, command.job, command.by, "held").id)
    why: Hold = "user" if command.by == job.user else "operator"
    if why not in job.holds:
        job = holds.hold(state, job, why)
    if not job.array:
        return Done(f"Job {job.id} is held.")
    for element in reached(state, job, ["queued"]):
        holds.hold(state, element, None)
    return Done(f"Array {job.id} is held. Any elements that have started go on.")


def release(state: State, command: commands.Release) -> Done:
    """An operator's release ends the hold of a restore if there is one, or else all holds."""
    role, issued_ms = "user" if command.by_user else "operator", command.issued_ms
    if issued_ms is not None and issued_ms <= credentials.revoked_ms(state, role, command.by):
        raise Refused("unauthenticated", "these credentials have been revoked")
    job = elements.shown(state, command.job)
    if not command.by_user and job.array and (restored := elements.held_by_restore(state, job)):
        return _release_restored(state, restored, command)
    if not command.by_user and "restore" in job.holds:
        if objection := _objection(state, job, command.accelerators):
            raise Refused("conflict", objection)
        _end_restore_hold(state, job, command)
    elif command.accelerators and "restore" not in job.holds:
        raise Refused("conflict", f"job {job.id} {forgotten_sizes.NOT_FORGOTTEN}")
    else:
        _end_holds(state, job, command)
    job = elements.shown(state, job.id)
    if job.state == "queued":
        return Done(f"Job {job.id} is queued.")
    return Done(f"Job {job.id} is released, but is {job.state}, because {job.reason}.")


def _end_holds(state: State, job: Job, command: commands.Release) -> None:
    if job.is_ready and elements.array_of(state, job).holds:
        raise Refused("conflict", f"job {job.id} is held with its array, so release that")
    if job.array and not job.holds:
        advice = f"`hocket why {job.id}` says what it waits for"
        raise Refused("conflict", f"array {job.id} has no hold of its own; {advice}")
    if job.state == "held" and not job.holds:
        raise Refused("conflict", f"job {job.id} has no hold to release: {job.reason}")
    if job.state != "held":
        raise Refused("conflict", f"job {job.id} {words.in_state(job.state)}, and is not held")
    left = tuple(why for why in job.holds if why != "user") if command.by_user else ()
    if left == job.holds:
        raise Refused("forbidden", f"only an operator may release job {job.id}: {job.reason}")
    if command.by_user:
        check_membership(state, job)
    if "revocation" in job.holds and not command.by_user:
        job = credentials.approved(state, job)
    job = replace(job, holds=left, queued_uptime_s=state.ledger.uptime_s)
    holds.reconsider(state, job, f"was released by {command.by}")


def check_membership(state: State, job: Job) -> None:
    """Its user may have been taken out of its tenant since the submission."""
    if job.user not in state.ledger.members.get(tenant := job.spec.tenant, [job.user]):
        raise Refused("forbidden", f"{job.user} is not a member of the tenant {tenant}")


def _release_restored(state: State, held: list[Job], command: commands.Release) -> Done:
    size = command.accelerators
    objections = {job.id: found for job in held if (found := _objection(state, job, size))}
    first = next(iter(objections.values()), None)
    if len(objections) == len(held):
        raise Refused("conflict", str(first))
    for job in held:
        if job.id not in objections:
            _end_restore_hold(state, job, command)
    released = f"Released {words.count(len(held) - len(objections), 'element')}"
    return Done(f"{released}, but not {len(objections):,}: {first}." if first else f"{released}.")


def _objection(state: State, job: Job, accelerators: int | None) -> str | None:
    """Why a job that a restore holds may not run again."""
    advice = "cancel it, and submit it anew if it should run again"
    if job.recovered.from_ticket:
        return f"job {job.id} cannot run again, since a restore forgot its submission; {advice}"
    if job.recovered.released_to is not None:
        return f"job {job.id} is held, because {holds.why_held(state, job)}; {advice}"
    if holds.may_have_run_untold(state, job):
        why = "a server has run more released jobs than it can list"
        return f"job {job.id} may have run after an earlier restore, since {why}; {advice}"
    has_limit = job.is_element and elements.limit_of(job)  # which no orphan counts against
    doubt = state.why_it_may_run(split_id(job.id)[0] if has_limit else job.id)
    if job.may_repeat and not doubt and (other := forgotten_keys.why_one_may_run(state, job)):
        doubt = f"{other}, and may have the same key"
    if doubt := doubt or dependencies.why_a_namesake_may_run(state, job):
        return f"job {job.id} cannot be released yet, because {doubt}"
    return forgotten_sizes.objection(state, job, accelerators)


def _end_restore_hold(state: State, job: Job, command: commands.Release) -> None:
    job = forgotten_sizes.with_size(job, command.accelerators)
    if job.spec.may_run_again and resources.exceeds_margin(state, job.spec):
        job = job.with_backoff(must_borrow=True)
    beyond_any_that_ran = max(job.attempt, RELEASED_ATTEMPTS, 1000 * state.ledger.restored_s)
    job = replace(job, restored=False, attempt=beyond_any_that_ran, restarts_used=job.spec.restarts)
    job = job.with_attempt(held_end_s=0.0).with_recovered(found=None)
    job = replace(job, may_repeat=False, holds=tuple(why for why in job.holds if why != "restore"))
    if job.unmet:
        dependencies.give_up(state, job, job.unmet)
    else:
        holds.reconsider(state, job, f"was released by {command.by}")
