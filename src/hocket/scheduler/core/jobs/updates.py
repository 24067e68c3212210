"""Changes to the priority and name of a job that waits, and to any job's time limit and trainer.

A job that asks for more, a higher priority or a longer limit, is treated as if it had just been
submitted: it goes to the back of the queue. Otherwise a user could park jobs to gather age, or keep
the first place for ever. One that asks for less keeps its age.

The planner may have just decided to start the job as it was. A longer limit or a lower priority
could then break the promise to the first job, so the job is marked as `revised`, and the validator
drops that decision.

Only an operator may extend a running job, since backfill and latest starts rest on its limit.
"""

import math

from msgspec.structs import asdict, replace

from hocket.model import words
from hocket.model.api import PENDING, STATES_NAMED, Done
from hocket.model.calendar import Reservation
from hocket.model.job_control import JobUpdate
from hocket.model.messages import AGENT_SILENT_S
from hocket.model.spec import LONGEST_LIMIT_S, JobSpec
from hocket.scheduler.core.attempts import doubts, stale_plans, stop_proposals, turns
from hocket.scheduler.core.jobs import admission, dependencies, job_control, pacing
from hocket.scheduler.core.state import calendar, elements, parts, rights
from hocket.scheduler.core.state.commands import Refused, SwitchTiming, Update
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.sizes import text_bytes
from hocket.scheduler.core.state.state import State


def update(state: State, command: Update) -> Done:
    command = replace(command, change=_with_whole_limit(state, command))
    change = command.change
    if change == JobUpdate():
        raise Refused("malformed", "give a priority, a time limit, a name or a trainer")
    _check_name_is_alone(state, command)
    job, others = _reached(state, command)
    for each in (job, *others) if job.spec.part else (job,):
        _check(state, each, change, command.limited)
    for each in job, *others:
        if change.time_limit_s is not None and change.time_limit_s <= each.limit_used_s:
            used = words.duration(each.limit_used_s)
            raise Refused("conflict", f"job {each.id} has already used {used} of its time limit")
    if change.name is not None:
        dependencies.check_renaming(state, job, change.name, command.by)
        more_bytes = sum(growth_bytes(state, each, change.name) for each in (job, *others))
        if job.array:
            more_bytes += state.arrays[job.id].room_kept(job) * growth_bytes(
                state, job, change.name
            )
        if more_bytes > 0:
            admission.check_room(state, job.user, more_bytes)
    event = f"was given {_in_words(change)} by {command.by}"
    lost_place = _change(state, admission.with_a_record(state, job.id), change, event)
    for element in others:
        _change(state, element, change, event if element.spec.part else None)
    sequel = " It asked for more, so it goes to the back of the queue." * lost_place
    if doubt := doubts.why_it_may_have_begun(state, job):
        sequel += f" But that reaches no run that began after the backup, and {doubt}."
    return Done(f"Job {job.id} has {_in_words(change)}.{_at_its_size(job, change)}{sequel}")


def _check_name_is_alone(state: State, command: Update) -> None:
    rest = replace(command, change=replace(command.change, name=None))
    if command.change.name is not None and rest.change != JobUpdate() and _going_on(state, rest):
        what = f"a name is for one part of set {command.job}, and all else for every part"
        raise Refused("conflict", f"{what}; give them apart, or write {command.job}+0")


def _check(state: State, job: Job, change: JobUpdate, by_user: bool) -> None:
    if by_user:
        _check_rights(state, job, change)
    if job.is_placed and change.time_limit_s is not None:
        _check_running(state, job, change.time_limit_s, by_user)


def switch_timing(state: State, command: SwitchTiming) -> Done:
    word = "on" if command.on else "off"
    if command.job is None:
        was_on, state.ledger.timing = state.ledger.timing, command.on
        if was_on:
            turns.end_some(state)
    elif (job := admission.with_a_record(state, command.job)).is_finished:
        raise Refused("conflict", f"job {job.id} has finished")
    elif job.array:
        raise Refused("conflict", f"job {job.id} is an array; name one of its elements")
    else:
        was_on = job.timing
        job = state.put_job(replace(job, timing=command.on), f"had its timing switched {word}")
        if not command.on:
            turns.end(state, job)
    if was_on != command.on:
        stale_plans.note(state, job=command.job)
    return Done(f"Timing is {word} for {f'job {command.job}' if command.job else 'the cluster'}.")


def _check_rights(state: State, job: Job, change: JobUpdate) -> None:
    if change.priority is not None:
        admission.check_priority(state, job.spec.tenant, change.priority)
        if change.priority > job.spec.priority:
            rights.check_tenant(state, job.user, job.spec)
    admission.check_time_limit(state, job.spec, change.time_limit_s)


def _with_whole_limit(state: State, command: Update) -> JobUpdate:
    change = command.change
    if command.longer_by_s is None:
        return change
    own = _going_on(state, command)
    job = own[0] if own else elements.shown(state, command.job)
    if (old_s := change.time_limit_s or job.spec.time_limit_s) is None:
        raise Refused("conflict", f"job {job.id} has no time limit to make longer or shorter")
    if job.id in state.arrays or own:
        for each in _reached(state, replace(command, change=JobUpdate(time_limit_s=old_s)))[1]:
            if each.spec.time_limit_s != job.spec.time_limit_s:
                raise Refused("conflict", f"job {each.id} has its own time limit; give a whole one")
    if not 1 <= (limit_s := old_s + command.longer_by_s) <= LONGEST_LIMIT_S:
        most = words.duration(LONGEST_LIMIT_S)
        raise Refused("conflict", f"job {job.id}'s time limit must stay between 1s and {most}")
    return replace(change, time_limit_s=limit_s)


def _at_its_size(job: Job, change: JobUpdate) -> str:
    if not change.time_limit_s or job.scale == 1:
        return ""
    return f" At its present size, that is {words.duration(change.time_limit_s / job.scale)}."


def limit_spent_s(state: State, job: Job) -> float:
    """As far as the log knows. Only its shims can say whether a new limit has come in time."""
    attempt = job.latest
    return (state.ledger.uptime_s - attempt.begun_uptime_s) * attempt.all_started


def may_have_another_limit(state: State, job: Job) -> bool:
    """Its shims keep a change that a restore has forgotten."""
    return job.is_placed and job.restored


def _check_running(state: State, job: Job, limit_s: float, by_user: bool) -> None:
    if job.state == "stopping":
        raise Refused("conflict", f"job {job.id} is stopping, so its time limit cannot change")
    changed = replace(job, stored_spec=replace(job.spec, time_limit_s=limit_s))
    ran_s = limit_spent_s(state, job)
    if (changed.time_left_s or math.inf) <= ran_s:
        used = words.duration(job.limit_used_s + ran_s * job.scale)
        used += " at its full size" * (job.scale < 1)
        raise Refused("conflict", f"job {job.id} has already run for {used}; cancel it to end it")
    is_longer = limit_s > (job.spec.time_limit_s or math.inf)
    if is_longer and by_user:
        raise Refused("forbidden", f"job {job.id} is running, so only an operator can extend it")
    if is_longer and not job.restored and (job.time_left_s or math.inf) < ran_s + AGENT_SILENT_S:
        raise Refused(
            "conflict", f"job {job.id} is too near its limit for its agents to hear in time"
        )
    if hit := entry_in_the_way(state, job, changed):
        into = f"{hit.title}, {hit.period}"
        raise Refused("conflict", f"job {job.id} would run into {into}")


def entry_in_the_way(state: State, job: Job, changed: Job) -> Reservation | None:
    """If it would stay longer than the log has it, whatever limit a restore may have forgotten."""
    changed = _with_a_new_version(state, changed)
    logged_s = state.ledger.date_of(job.killed_s(job.latest.launched_uptime_s))
    stays_longer = calendar.free_s(state, changed) > min(calendar.free_s(state, job), logged_s)
    return calendar.ahead_of(state, changed) if stays_longer else None


def _with_a_new_version(state: State, job: Job) -> Job:
    version = max(job.latest.limit_version + 1, state.ledger.first_version)
    return job.with_attempt(limit_version=version)


def _reached(state: State, command: Update) -> tuple[Job, list[Job]]:
    """The job, and if it is an array, those of its elements that change with it."""
    if own := _going_on(state, command):
        alone = (replace(command, job=it.id, is_of_one_part=True) for it in own)
        first, *others = (_reached(state, each)[0] for each in alone)
        return first, others
    job = state.jobs.get(command.job)
    if job and job.is_placed and command.change.priority is None and command.change.name is None:
        return job, []
    if replace(command.change, trainer=None) != JobUpdate():
        job = job_control.pending(state, command.job, command.by, "updated")
        return job, job_control.reached(state, job, PENDING) if job.array else []
    job = elements.shown(state, command.job)
    if job.is_finished:
        raise Refused("conflict", f"job {job.id} {words.in_state(job.state)}, so it has no trainer")
    if not job.array:
        return job, []
    pacing.check(state, job.user, command.by)
    return job, job_control.reached(state, job, STATES_NAMED["active"])


def _going_on(state: State, command: Update) -> list[Job]:
    """The parts that it reaches, if it is for a whole set."""
    is_for_one = command.is_of_one_part or command.change.name is not None
    own = () if is_for_one else parts.of_the_set(state, command.job)
    return [it for it in own if not (it.is_finished or it.cancelled)]


def _change(state: State, job: Job, change: JobUpdate, event: str | None) -> bool:
    old, ledger = job.spec, state.ledger
    new = replace(old, **{name: it for name, it in asdict(change).items() if it is not None})
    is_limit_new = new.time_limit_s != old.time_limit_s
    is_limit_new |= change.time_limit_s is not None and may_have_another_limit(state, job)
    if new == old and not is_limit_new:
        return False
    first = job.as_submitted or job.terms
    size_bytes = job.size_bytes + growth_bytes(state, job, new.name)
    job = replace(job, stored_spec=new, as_submitted=first, size_bytes=size_bytes)
    if job.is_placed:
        _change_running(state, job, old, is_limit_new, event)
        return False
    is_longer = (new.time_limit_s or math.inf) > (old.time_limit_s or math.inf)
    if asks_more := is_longer or new.priority > old.priority:
        job = replace(job, queued_uptime_s=ledger.uptime_s)
    if asks_more or new.priority < old.priority:
        room = job.room if job.keeps_until_s and not is_longer else ()
        job = job.with_claim(None) if is_longer else job
        job = replace(job, standing=None, room=room, revised=ledger.position)
    job = state.put_job(job, event)
    if job.is_element:  # its priority bears on which element is queued next
        state.follow_up(elements.array_of(state, job))
    return asks_more


def _change_running(
    state: State, job: Job, old: JobSpec, is_limit_new: bool, event: str | None
) -> None:
    if is_limit_new:
        job = _with_a_new_version(state, job)
    job = state.put_job(job, event)
    if job.spec.trainer != old.trainer:  # which may be the cure for a declined stop
        stop_proposals.end_pause(
            state, job.with_attempt(declines=replace(job.latest.declines, count=0))
        )
    state.changes.servers.update(job.placement.servers)


def growth_bytes(state: State, job: Job, name: str) -> int:
    """A job keeps the name that it was submitted with, beside any other."""
    old = job.spec.name
    first = job.as_submitted.name if job.as_submitted else old
    return (name != first) * text_bytes(name) - (old != first) * text_bytes(old)


def _in_words(change: JobUpdate) -> str:
    """Without the name, which a job's history would keep many times over."""
    parts = (
        change.priority is not None and f"priority {change.priority}",
        change.time_limit_s and f"a time limit of {words.duration(change.time_limit_s)}",
        change.name is not None and "a new name",
        change.trainer and f"the trainer {change.trainer}",
    )
    return words.listing([part for part in parts if part])
