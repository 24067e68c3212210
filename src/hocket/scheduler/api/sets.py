"""A set as one thing: all its parts, what its number stands for, and why it waits."""

import itertools
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from hocket.model import words
from hocket.model.api import FINISHED, PENDING, JobDetail, JobSummary
from hocket.model.arrays import split_id
from hocket.model.dependencies import (
    MOST_DEPENDENCY_LETTERS,
    as_written,
    parse_dependencies,
    shortened,
)
from hocket.model.planning import Explanation, Waiting
from hocket.scheduler.core.attempts.sets import ended_by_cancelling
from hocket.scheduler.core.state import parts
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.history import recall
from hocket.scheduler.replica import Replica

MOST_LOOKS = 200  # at the jobs that would end with one


async def parts_of(replica: Replica, job: Job) -> list[Job]:
    """In order. A restore may have forgotten some. Empty unless the job is a part."""
    names = job.spec.part.jobs(job.id) if job.spec.part else ()
    return [found for name in names if (found := await _if_known(replica, name))]


async def _if_known(replica: Replica, name: str) -> Job | None:
    """It raises if the history is out of reach, or a set could pass for some of its parts."""
    try:
        return replica.state.jobs.get(name) or await recall.find(replica.history, name)
    except Refused as refusal:
        if refusal.problem.code != "not_found":
            raise
    return None


def is_whole(name: str, job: Job) -> bool:
    return parts.is_first(job) and name == job.id


def named(replica: Replica, name: str, job: Job) -> list[Job]:
    """The unfinished jobs that a name stands for: `12` for its whole set, and `12+0` for one."""
    whole = parts.of(replica.state, job) if is_whole(name, job) else [job]
    return [each for each in whole if not (each.is_finished or each.cancelled)]


async def on_whole_sets(replica: Replica, dependency: str) -> str:
    """The dependency, with every part of each set that it names.

    No list says that *any* part must fail, so `afternotok` goes by the first. A batch script's set
    has the script's outcome, and is over once its other parts are gone too.
    """
    await replica.read()
    terms = [dependency]
    for one in as_written(dependency):
        if "+" in one.job:  # the state machine takes its number, and would not see a wrong label
            await recall.find(replica.history, one.job)
        elif one.job.isdecimal():
            job = await _if_known(replica, one.job)  # if not, the state machine says so
            after = "afterany" if job and job.spec.batch else one.after
            if job and job.spec.part and parts.is_first(job) and after != "afternotok":
                terms.append(":".join([after, *job.spec.part.jobs(job.id)[1:]]))
    try:
        parse_dependencies(whole := ",".join(terms))
    except ValueError as error:
        raise Refused("too_large", f"{error}, and a set as its parts") from None
    return whole if len(whole) <= MOST_DEPENDENCY_LETTERS else shortened(whole)


def with_what_it_would_end(state: State, job: Job, shown: JobDetail) -> JobDetail:
    """Whatever waits for a cancelled job to succeed is cancelled too, and so on."""
    ended, looks = {job.id: job}, itertools.count()
    due = [] if job.is_finished or job.cancelled else [job]
    for each in due:
        more = [*ended_by_cancelling(state, each)]
        awaited = {each.id, split_id(each.id)[0]}
        waiting = (it for name in sorted(awaited) for it in state.dependents.get(name, ()))
        for other in map(state.jobs.__getitem__, waiting):
            if next(looks) >= MOST_LOOKS:
                break
            is_doomed = any(it.job in awaited and not it.is_met(False) for it in other.awaits)
            more += [other] * is_doomed
        due += (new := [it for it in more if it.id not in ended])
        ended |= {it.id: it for it in new}
        if len(ended) > MOST_LOOKS:
            break
    labels = tuple(map(parts.label, ended.values()))[1:]
    return replace(
        shown, ends_with_it=labels, may_end_more=max(next(looks), len(ended)) > MOST_LOOKS
    )


def as_it_waits(job: JobDetail, why: Explanation | None) -> JobDetail:
    """A part, with the size and pool of those parts for which its set is in a queue."""
    names = why.parts if isinstance(why, Waiting) else ()
    if not (isinstance(why, Waiting) and (own := [it for it in job.parts if it.job in names])):
        return job
    sizes = {"accelerators": why.accelerators, "servers": own[0].servers}
    return replace(job, **sizes, pool=own[0].pool, cpu_cores=own[0].cpu_cores)


def awaited(job: JobDetail) -> str:
    """What a queued part waits for, if the planner has not heard of its set."""
    together = job.part and not (job.part.fail_apart and job.attempt)
    is_torn = together and any(it.state not in ("queued", *FINISHED) for it in job.parts)
    return "the other parts of its set" if is_torn else ""


def explain(job: JobDetail, why: Explanation | None) -> Iterator[str]:
    if not (part := job.part):
        return
    fate = "fail apart" if part.fail_apart else "end together if one fails"
    yield (
        f"Job {job.job} is {job.label}, one of {part.count} parts that start together and {fate}: "
        f"{words.listing([f'{it.label} {words.in_state(it.state)}' for it in job.parts], 8)}."
    )
    if job.state not in PENDING:
        return
    if isinstance(why, Waiting) and why.parts:
        yield _in_a_queue([it for it in job.parts if it.job in why.parts], job.parts, why)
    for held in [it for it in job.parts if it.state == "held" and it.job != job.job][:1]:
        yield f"Part {held.label} is held, because {held.reason}."


def _in_a_queue(own: list[JobSummary], every: Sequence[JobSummary], why: Waiting) -> str:
    labels = words.listing([it.label for it in own], 8)
    text = f"The set waits for {labels}"
    if len(own) > 1 and why.accelerators:
        text += f", as one request for {words.count(why.accelerators, 'accelerator')}"
    if len(own) < sum(it.state not in FINISHED for it in every):
        return f"{text}. Its other parts must find room at the same time, or it waits on."
    return f"{text}."
