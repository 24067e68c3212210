"""An array's elements, which get their records only when they need them.

An array is one `Job`, which never runs: it holds the key, the dependencies and the counts, and its
elements are copied from it. An element is *unmade* until it enters the queue, or somebody asks
for a change to it alone. So a submission costs the same whatever its size. To a reader an unmade
element looks like any other job.

A restore holds an array's unmade elements all at once, and a release frees them all at once. Those
that a server tells of get records, and from then on follow the rules for any job.
"""

from collections import Counter
from collections.abc import Iterable

from msgspec.structs import asdict, replace

from hocket.model.api import FINISHED, JobState
from hocket.model.arrays import element_id, split_id
from hocket.model.spec import JobSpec
from hocket.scheduler.core.state.array_index import element_bytes, unmade_state
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.sealing import PUBLIC_KEYS, Keys
from hocket.scheduler.core.state.state import State


def shown(state: State, job_id: str) -> Job:
    return known(state, job_id) or state.job(job_id)


def known(state: State, job_id: str) -> Job | None:
    """Any job, as people see it. An element that waits only for its array has the array's state."""
    job = state.jobs.get(job_id) or _unmade(state, job_id)
    if not (job and job.is_ready):
        return job
    array = array_of(state, job)
    return replace(job, state=array.state, reason=array.reason or _why_not_queued(state, array))


def find(state: State, job_id: str) -> Job:
    """Any job, so that it can be changed. An element is made if need be."""
    if job_id in state.jobs or (job := _unmade(state, job_id)) is None:
        return state.job(job_id)
    if job.is_finished:
        return job
    array = array_of(state, job)
    unmade = array.progress.unmade.without(job.index)
    state.put_job(replace(array, array=replace(array.progress, unmade=unmade)))
    return state.put_job(job)


def array_of(state: State, element: Job) -> Job:
    return state.jobs[split_id(element.id)[0]]


def spec_to_run(state: State, job: Job, keys: Keys = PUBLIC_KEYS) -> JobSpec | None:
    """None if these keys do not open its environment."""
    spec = state.scripts.whole(job.spec)
    if not (login := _login_of(state, job)):
        return spec
    variables = state.logins.variables(login, keys)
    return None if variables is None else replace(spec, login_env=variables)


def lacking_key(state: State, job: Job) -> str:
    """The name of the key to its environment, if the leader is known to lack that."""
    name, at_hand = state.logins.key_of(_login_of(state, job)), state.ledger.keys
    return name if at_hand and name not in at_hand else ""


def _login_of(state: State, job: Job) -> bytes:
    """An element's is kept only by its array."""
    return (array_of(state, job) if job.is_element else job).login


def made(state: State, array: Job, states: Iterable[JobState]) -> list[Job]:
    """An array's elements that have records and are in these unfinished states, in order."""
    by_state = state.arrays[array.id].by_state
    indices = sorted(index for name in states for index in by_state[name])
    return [state.jobs[element_id(array.id, index)] for index in indices]


def first_unmade(array: Job) -> Job | None:
    """It stands for all of them."""
    unmade = array.progress.unmade
    return unmade_of(array, element_id(array.id, unmade.first)) if unmade.count else None


def held_by_restore(state: State, array: Job) -> Counter[str]:
    """By id, each for one element. But the first unmade one stands for all of those."""
    if not (state.ledger.restored_s and array.id in state.arrays):
        return Counter()
    array, unmade = state.jobs[array.id], state.jobs[array.id].progress.unmade
    held = {job.index: 1 for job in made(state, array, ["held"]) if "restore" in job.holds}
    if array.progress.doubt and unmade.count:
        held[unmade.first] = unmade.count
    return Counter({element_id(array.id, index): held[index] for index in sorted(held)})


def counts(state: State, array: Job) -> dict[JobState, int]:
    """How many of an array's elements are shown in each state."""
    found = Counter(array.progress.ended)
    if (index := state.arrays.get(array.id)) is not None:
        found.update({name: len(some) for name, some in index.by_state.items()})
        found["held"] -= len(index.ready)
        found[array.state] += len(index.ready)
        found[unmade_state(array)] += array.progress.unmade.count
    return {name: found[name] for name in state.by_state if found[name]}


def limit_of(array: Job) -> int | None:
    limit = (array.spec.array or "").partition("%")[2]  # asked too often to read all its ranges
    return int(limit) if limit else None


def awaits_the_limit(state: State, shown: Job) -> bool:
    """Whether it is an element that its array's limit keeps out of the queue."""
    if not shown.is_element or shown.state != "queued" or shown.id in state.by_state["queued"]:
        return False
    has_array = split_id(shown.id)[0] in state.arrays  # a list may be older than the state
    return has_array and _is_at_its_limit(state, array_of(state, shown))


def _is_at_its_limit(state: State, array: Job) -> bool:
    return 0 < (limit_of(array) or 0) <= state.admitted(array.id)


def tell_array(state: State, element: Job) -> None:
    """Keeps an array's record up with an element whose state has changed."""
    array = array_of(state, element)
    progress = array.progress
    placed_s = element.latest.placed_s
    is_first = progress.started_s is None or (element.restored and placed_s < progress.started_s)
    if element.is_placed and is_first:
        state.put_job(replace(array, array=replace(progress, started_s=placed_s)))
    elif element.state in FINISHED:
        progress = replace(progress, finished_s=max(progress.finished_s, element.finished_s or 0.0))
        if element.state == "failed" and not progress.first_failed:
            progress = replace(progress, first_failed=element.id, exit_code=element.exit_code)
        state.put_job(replace(array, array=progress.with_ended(element.state, 1)))
    state.follow_up(array)


def _unmade(state: State, job_id: str) -> Job | None:
    array = state.jobs.get(split_id(job_id)[0])
    return array and unmade_of(array, job_id)


def unmade_of(array: Job, job_id: str) -> Job | None:
    """This element, if it has no record of its own."""
    if (index := split_id(job_id)[1]) is None or not array.array:
        return None
    job = replace(array, id=job_id, array=None, state="held", reason="", history=())
    job = replace(job, holds=(), awaits=(), unmet="", as_submitted=None)
    job = replace(job, may_repeat=False, stored_spec=array.spec, size_bytes=element_bytes(array))
    if index in array.array.unmade:
        return _in_doubt(array, job) if array.array.doubt else job
    if (dropped := array.array.dropped) and index in dropped.indices:
        job = replace(job, state="cancelled", cancelled=True, reason=dropped.reason)
        if dropped.terms and dropped.terms != job.terms:
            job = replace(job, stored_spec=replace(job.spec, **asdict(dropped.terms)))
        return replace(job, finished_s=dropped.at_s, finished_uptime_s=dropped.uptime_s)
    return None


def _in_doubt(array: Job, job: Job) -> Job:
    """It cannot end with its array's cancellation or unmet dependency, since it may be running."""
    why = ", and ".join(filter(None, [array.progress.doubt, array.unmet]))
    job = replace(job, holds=("restore",), unmet=array.unmet, cancelled=array.cancelled)
    return replace(job, reason=array.reason if array.cancelled else why)


def _why_not_queued(state: State, array: Job) -> str:
    if _is_at_its_limit(state, array):
        return f"its array runs only {limit_of(array):,} at once"
    return "earlier elements of its array go first"
