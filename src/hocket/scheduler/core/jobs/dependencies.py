"""Dependencies: a job is held until the jobs that it names have ended as it asked.

It can name only jobs that exist when it is submitted, so there are no cycles. A job stays in the
state until all that wait for it have been told of its end. Only an end counts: a job that is
restarted or stopped to save has not ended, and an array ends with its last element.
"""

import re
from collections.abc import Iterable, Iterator, Mapping

from msgspec.structs import replace

from hocket.model.api import FINISHED, STATES_NAMED, JobState
from hocket.model.arrays import id_order, split_id
from hocket.model.dependencies import MOST_DEPENDENCIES, SINGLETON, Dependency, parse_dependencies
from hocket.model.spec import JobSpec
from hocket.scheduler.core.attempts import holds, lifecycle
from hocket.scheduler.core.jobs import arrays, pacing
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.commands import Recalled, Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

DEPENDENCIES_A_STEP = 16  # looking through so many costs as much as a step of the `agenda`


def of(spec: JobSpec) -> tuple[Dependency, ...]:
    return parse_dependencies(spec.dependency) if spec.dependency else ()


def namesakes(state: State, user: str, spec: JobSpec) -> tuple[Dependency, ...]:
    """What `singleton` stands for: the end of each of the user's jobs that has this one's name."""
    if not is_singleton(spec):
        return ()
    found = [job.id for job in unfinished(state, user, spec.name)]
    pacing.charge(state, user, len(state.by_key[user]) // DEPENDENCIES_A_STEP)
    if len(found) > MOST_DEPENDENCIES:
        many = f"{MOST_DEPENDENCIES} jobs of this name are unfinished"
        raise Refused("conflict", f"over {many}; use an array with %1 in place of singleton")
    return tuple(Dependency("afterany", job) for job in sorted(found, key=id_order))


def may_have_a_forgotten_namesake(state: State, job: Job) -> bool:
    """Until every server has reported, and while a task with no ticket is spared."""
    if not is_singleton(job.spec):
        return False
    return state.quotas_in_doubt or any(each not in state.jobs for each in state.spared)


def check_renaming(state: State, job: Job, name: str, by: str) -> None:
    """A singleton's namesakes are found as it is submitted, and must stay the same."""
    names = {name} ^ {job.spec.name}
    if job.is_element:  # whoever has its array's name waits for that anyway
        names.discard(elements.array_of(state, job).spec.name)
    if not names:
        return
    pacing.check(state, job.user, by)
    pacing.charge(state, job.user, len(state.by_key[job.user]) // DEPENDENCIES_A_STEP)
    for other in sorted(unfinished(state, job.user, *names), key=_order):
        earlier, later = sorted((job, other), key=_order)
        if split_id(other.id)[0] != split_id(job.id)[0] and is_singleton(later.spec):
            what = f"whether job {later.id}, a singleton, waits for job {earlier.id}"
            advice = f"cancel job {job.id}, and submit it under that name"
            raise Refused("conflict", f"the new name would change {what}; {advice}")


def _order(job: Job) -> tuple[int, str, int]:
    return id_order(job.id)


def is_singleton(spec: JobSpec) -> bool:
    return SINGLETON in (spec.dependency or "").split(",")


def unfinished(state: State, user: str, *names: str) -> list[Job]:
    jobs: Iterable[Job] = map(state.jobs.__getitem__, state.by_key[user].values())
    if all(names):  # a search of a packed spec is much quicker than to unpack it
        search = re.compile(b"|".join(re.escape(name.encode()) for name in names)).search
        jobs = (it for it in jobs if type(it.stored_spec) is not bytes or search(it.stored_spec))
    whole = [job for job in jobs if not job.is_finished and job.spec.name in names]
    return whole + [job for job in renamed_elements(state, user) if job.spec.name in names]


def renamed_elements(state: State, user: str) -> Iterator[Job]:
    for array in map(
        state.jobs.__getitem__, sorted(state.arrays.keys() & state.by_key[user].values())
    ):
        made = elements.made(state, array, STATES_NAMED["active"])
        pacing.charge(state, user, len(made) // DEPENDENCIES_A_STEP)
        yield from (job for job in made if job.spec.name != array.spec.name)


def check(state: State, spec: JobSpec, user: str | None, recalled: Recalled) -> None:
    """With a user, it refuses other users' jobs, whose outcomes are not that user's to see."""
    for one in of(spec):
        if one.job not in recalled.ended and state.may_come_back(one.job):
            why = f"a restore has forgotten job {one.job}, which may be on {state.unheard_server()}"
            raise Refused("not_found", f"{why}; submit this again once that job is back")
        if user not in (None, (recalled.ended.get(one.job) or elements.shown(state, one.job)).user):
            raise Refused("forbidden", f"job {one.job} is another user's")


def begin(state: State, job: Job, recalled: Recalled) -> None:
    """Tells a new job of those that have ended already."""
    names = (one.job for one in job.awaits)
    states = {
        name: (recalled.ended.get(name) or elements.find(state, name)).state for name in names
    }
    if ended := {name: end for name, end in states.items() if end in FINISHED}:
        _tell(state, job, ended)


def advance(state: State, ended: Job) -> bool:
    """Tells one job that waits for this one, if any does. Returns whether it did."""
    if not (dependents := state.dependents.get(ended.id)):
        return False
    job = state.jobs[next(iter(dependents))]
    state.changes.side_effects += len(job.awaits) // DEPENDENCIES_A_STEP
    _tell(state, job, {ended.id: ended.state})
    return True


def give_up(state: State, job: Job, reason: str) -> None:
    """Ends a job whose dependency can never be met.

    Not while a restore holds it: the backup may be wrong about that, and the job may be running.
    """
    job = replace(job, awaits=(), unmet=reason)
    if job.array:
        array = state.put_job(replace(job, reason=reason))
        if not array.progress.doubt:
            array = arrays.drop_unmade(state, array, reason)
        for element in elements.made(state, array, ["held"]):
            state.changes.side_effects += 1
            give_up(state, element, reason)
    elif "restore" in job.holds:
        holds.reconsider(state, job)
    else:
        lifecycle.cancel(state, job, reason)


def _tell(state: State, job: Job, ended: Mapping[str, JobState]) -> None:
    for one in job.awaits:
        if (end := ended.get(one.job)) and not one.is_met(end == "succeeded"):
            outcome = "was cancelled" if end == "cancelled" else end
            give_up(state, job, f"its dependency can never be met: job {one.job} {outcome}")
            return
    awaits = tuple(one for one in job.awaits if one.job not in ended)
    job = replace(job, awaits=awaits, queued_uptime_s=state.ledger.uptime_s)
    holds.reconsider(state, job, None if awaits else "has had its dependencies met")
