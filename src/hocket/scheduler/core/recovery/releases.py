"""An operator's release of a job that a restore holds. It allows one more run.

A job with a range may have had a first attempt that nobody remembers. Unless it is resizable, what
it saved holds only at that size. Only its user is sure to know, so the release names the size.
"""

from collections import Counter
from contextlib import suppress

from msgspec.structs import replace

from hocket.model import size_range, words
from hocket.model.api import Done
from hocket.model.arrays import split_id
from hocket.model.messages import RELEASED_ATTEMPTS, Status
from hocket.scheduler.core.attempts import doubts, holds, late_tickets, resources
from hocket.scheduler.core.jobs import admission, arrays, dependencies, forgotten_keys, job_control
from hocket.scheduler.core.state import commands, elements, parts
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

_TAKES_NO_SIZE = "takes no --accelerators, which is for a size that a restore has forgotten"


def release(state: State, command: commands.Release) -> Done:
    """An operator's release ends the hold of a restore if there is one, and then no other."""
    job_control.check_credentials(state, command)
    if own := _held_parts(state, command):
        return _release_set(state, own, command)
    job = elements.shown(state, command.job)
    if not command.by_user and job.array and (held := elements.held_by_restore(state, job)):
        return _release_elements(state, job, held, command)
    if not command.by_user and "restore" in job.holds:
        if objection := _objection(state, job, command.accelerators):
            raise Refused("conflict", objection)
        _end_hold(state, admission.with_a_record(state, job.id), command)
    elif command.accelerators and "restore" not in job.holds:
        raise Refused("conflict", f"job {job.id} {_TAKES_NO_SIZE}")
    else:
        job_control.end_holds(state, job, command)
    job = elements.shown(state, job.id)
    if job.state == "queued":
        return Done(f"Job {job.id} is queued.")
    return Done(f"Job {job.id} is released, but is {job.state}, because {job.reason}.")


def _held_parts(state: State, command: commands.Release) -> list[Job]:
    """The first part stands for all. So does any that must start with others, after a restore."""
    whole, job = parts.of_the_set(state, command.job), state.jobs.get(command.job)
    own = whole or (parts.of(state, job) if job and job.starts_with else [])
    held = [it for it in own if it.holds and not it.cancelled]
    is_restored = not command.by_user and any("restore" in it.holds for it in held)
    return held if whole or is_restored else []


def _release_set(state: State, held: list[Job], command: commands.Release) -> Done:
    if command.accelerators:
        raise Refused("conflict", f"job {command.job} {_TAKES_NO_SIZE}")
    if restored := [it for it in held if "restore" in it.holds and not command.by_user]:
        _check_parts(state, restored)
        for job in restored:
            _end_hold(state, job, command)
    else:
        job_control.end_holds(state, held[0], command)
        for job in held[1:]:
            with suppress(Refused):  # the answer says what still holds it
                job_control.end_holds(state, job, command)
    own = (state.jobs[it.id] for it in (*held, *parts.of(state, held[0])))
    released = {it.id for it in held}
    if still := [it for it in own if it.state == "held" or (it.id in released and it.is_finished)]:
        how = f"{parts.label(still[0])} is {still[0].state}, because {still[0].reason}"
        return Done(f"Job {command.job} is released, but {how}.")
    return Done(f"Job {command.job} is queued.")


def _check_parts(state: State, restored: list[Job]) -> None:
    """Parts that must start together run once more only if all of them do."""
    for job in restored:
        if objection := _objection(state, job, None):
            raise Refused("conflict", objection)
    if not (job := restored[0]).starts_with:
        return
    own = parts.unfinished(state, job)
    if len(own) < job.starts_with or any(it.is_placed or it.cancelled for it in own):
        advice = "cancel it, and submit it anew if it should run again"
        raise Refused(
            "conflict",
            f"other parts of job {job.id}'s set run, have ended or were forgotten; {advice}",
        )


def _release_elements(
    state: State, array: Job, held: Counter[str], command: commands.Release
) -> Done:
    size, jobs = command.accelerators, [elements.shown(state, each) for each in held]
    objections = {job.id: found for job in jobs if (found := _objection(state, job, size))}
    first = next(iter(objections.values()), None)
    if len(objections) == len(held):
        raise Refused("conflict", str(first))
    for job in jobs:
        if job.id in objections:
            continue
        if job.id in state.jobs:
            _end_hold(state, job, command)
        else:
            _free_unmade(state, state.jobs[array.id], command)
    left = sum(held[job] for job in objections)
    released = f"Released {words.count(held.total() - left, 'element')}"
    return Done(f"{released}, but not {left:,}: {first}." if first else f"{released}.")


def _free_unmade(state: State, array: Job, command: commands.Release) -> None:
    """They inherit the terms of their one run from their array."""
    late_tickets.close_unmade(state, array)
    array = replace(array, array=replace(array.progress, doubt=""))
    array = _for_one_run(state, _with_terms(state, array, command.accelerators))
    state.follow_up(array := state.put_job(replace(array, restored=state.jobs[array.id].restored)))
    if array.unmet or array.cancelled:
        arrays.drop_unmade(state, array, array.unmet or array.reason)


def _with_terms(state: State, job: Job, accelerators: int | None) -> Job:
    job = _with_size(job, accelerators)
    if job.spec.may_run_again and resources.exceeds_margin(state, job.spec):
        return job.with_backoff(must_borrow=True)
    return job


def _objection(state: State, job: Job, accelerators: int | None) -> str | None:
    """Why a job that a restore holds may not run again."""
    advice = "cancel it, and submit it anew if it should run again"
    if doubts.lacking_key(job):
        return f"job {job.id} is held, because {holds.why_held(state, job)}; see `hocket doctor`"
    if doubts.is_lost(job):
        return f"job {job.id} cannot run again, since a restore forgot its submission; {advice}"
    is_over = job.recovered.ends_as and doubts.fenced_witness(state, job) is not None
    if is_over or job.recovered.released_to is not None or job.recovered.shares_its_key:
        return f"job {job.id} is held, because {holds.why_held(state, job)}; {advice}"
    if doubts.may_have_run_untold(state, job):
        why = "a server has run more released jobs than it can list"
        return f"job {job.id} may have run after an earlier restore, since {why}; {advice}"
    has_limit = job.is_element and elements.limit_of(job)  # which no orphan counts against
    doubt = state.why_it_may_run(split_id(job.id)[0] if has_limit else job.id)
    if job.may_repeat and not doubt and (other := forgotten_keys.why_one_may_run(state, job)):
        doubt = f"{other}, and may have the same key"
    if doubt := doubt or _why_a_namesake_may_run(state, job) or _why_out_of_turn(state, job):
        return f"job {job.id} cannot be released yet, because {doubt}"
    return _objection_to_size(state, job, accelerators)


def _end_hold(state: State, job: Job, command: commands.Release) -> None:
    job = _with_terms(state, job, command.accelerators)
    if job.restored and job.spec.dependency:  # the log may lack when that was met
        job = replace(job, queued_uptime_s=state.ledger.uptime_s)
    job = _for_one_run(state, late_tickets.close(state, job))
    for element in elements.made(state, job, ["held"]) if job.array else ():  # the rest inherit it
        state.put_job(_for_one_run(state, _with_size(element, command.accelerators)))
    awaited = tuple(one for one in job.recovered.awaited if one.job in state.jobs)
    job = job.with_attempt(held_end_s=0.0).with_recovered(awaited=(), ends_as=None)
    job = replace(job, awaits=job.awaits + awaited)
    job = replace(job, may_repeat=False, holds=tuple(why for why in job.holds if why != "restore"))
    if job.unmet:
        dependencies.give_up(state, job, job.unmet)
    else:
        holds.reconsider(state, job, f"was released by {command.by}")
        if awaited:
            dependencies.begin(state, state.jobs[job.id], commands.Recalled())


def _for_one_run(state: State, job: Job) -> Job:
    beyond_any = max(job.attempt, RELEASED_ATTEMPTS, 1000 * state.ledger.restored_s)
    return replace(job, restored=False, attempt=beyond_any, restarts_used=job.spec.restarts)


def _objection_to_size(state: State, job: Job, accelerators: int | None) -> str | None:
    """Why a job that a restore holds cannot be released with this size, or without one."""
    if not _is_size_forgotten(job):
        return f"job {job.id} {_TAKES_NO_SIZE}" if accelerators else None
    if accelerators and accelerators in job.asked(state.ledger.cluster):
        return None
    return (
        f"job {job.id} may have run since the backup, and can resume only at the size that it had; "
        f"name that with `hocket release {job.id} --accelerators N`, "
        f"or any size of {size_range.as_text(job.spec)} if it has saved nothing"
    )


def _with_size(job: Job, accelerators: int | None) -> Job:
    return job.with_attempt(scale=accelerators / job.most_accelerators) if accelerators else job


def _is_size_forgotten(job: Job) -> bool:
    """An attempt settles the size once it can no longer be withdrawn."""
    if not size_range.has_range(job.spec) or job.spec.resizable or job.attempt >= RELEASED_ATTEMPTS:
        return False
    attempt = job.latest
    progress = set(map(attempt.progress, range(attempt.width)))
    has_run = progress == {"ran"} and not attempt.order("withdrawal")
    return not has_run and attempt.number <= job.totals.withdrawn + 1


def _why_a_namesake_may_run(state: State, job: Job) -> str | None:
    """For a singleton's release. It awaits earlier jobs anyway, but a later one may have begun."""
    if not dependencies.is_singleton(job.spec):
        return None
    spared = (each for number in sorted(state.orphans) for each in state.servers[number].spared)
    for name in *sorted(each.id for each in state.placed() if each.restored), *spared:
        other = state.jobs.get(name, job)  # one with no ticket may have any name
        is_another = split_id(name)[0] != split_id(job.id)[0]
        if is_another and (other.user, other.spec.name) == (job.user, job.spec.name):
            return f"it is a singleton, and job {name}, which still runs, may have its name"
    return None


def _why_out_of_turn(state: State, job: Job) -> str | None:
    """A singleton does not wait for a forgotten job that came back after it was submitted."""
    is_singleton, name = dependencies.is_singleton(job.spec), split_id(job.id)[0]
    if not (is_singleton or job.recovered.from_ticket):
        return None
    for other in sorted(dependencies.unfinished(state, job.user, job.spec.name), key=_number):
        earlier, later = sorted((state.jobs[name], other), key=_number)
        is_unaware = earlier.recovered.from_ticket and dependencies.is_singleton(later.spec)
        is_unaware = is_unaware and all(one.job != earlier.id for one in later.awaits)
        is_at_work = state.admitted(other.id) if other.array else "restore" not in other.holds
        if is_unaware and is_at_work and _number(other) != int(name):
            return f"job {later.id} is a singleton, and job {earlier.id} has its name"
    return None


def _number(job: Job) -> int:
    return int(split_id(job.id)[0])


def note_released(state: State, number: int, status: Status) -> None:
    """Records that a server has already run jobs that an operator released.

    The state does not know of those runs if the same backup has been restored a second time.
    """
    ledger = state.ledger
    if state.servers[number].unheard or status.untold_attempt < 1000 * ledger.restored_s:
        ledger.recovery.untold_attempt = max(ledger.recovery.untold_attempt, status.untold_attempt)
    for task in status.released:
        job = state.jobs.get(task.job)
        if job and not (job.is_finished or job.array) and task.attempt > job.attempt:
            job = job.with_recovered(released_to=number)
            waits = job.state == "held" and not job.cancelled
            state.put_job(replace(job, reason=holds.why_held(state, job)) if waits else job)
