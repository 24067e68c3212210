"""The routes that cancel jobs.

A request for several is cut into commands: one for each set, array or element, and one for each run
of *plain* jobs, which nothing can refuse. Those go into the log in their order, in *waves* that are
small enough for one entry. A retry passes over what is cancelled already, and so goes on where the
last try ended, under any leader.
"""

import asyncio
from collections.abc import Iterator

from msgspec.structs import replace

from hocket.model import api, routes
from hocket.model.arrays import split_id
from hocket.model.job_control import Cancellation, Cancellations, Cancelled
from hocket.model.spec import JobSpec
from hocket.scheduler import timeouts
from hocket.scheduler.api import sets
from hocket.scheduler.api.calls import Call, Handlers
from hocket.scheduler.api.job_summaries import summary
from hocket.scheduler.api.jobs import check_agents_have_called
from hocket.scheduler.core.state import commands, parts
from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from hocket.scheduler.history import recall, summaries
from hocket.scheduler.replica import Replica
from hocket.scheduler.replication.proposals import UNKNOWN

JOBS_A_COMMAND = 100  # whose numbers fit a line of the audit log
RECORDS_A_WAVE = 500  # which take about 20 ms

_Named = dict[str, Job]  # by the name that the request has

handlers = Handlers()


@handlers.of(routes.CANCEL)
async def cancel(call: Call[Cancellation]) -> api.JobSummary:
    try:
        job = await call.job()
    except Refused as refusal:
        if refusal.problem.code == "not_found" and call.replica.state.orphaned_on(call.path["job"]):
            return await _cancel_orphan(call, call.path["job"])
        raise
    if sets.named(call.replica, name := call.path["job"] if job.spec.part else job.id, job):
        await _write_cancellation(call, {name: job})
        job = await recall.find(call.replica.history, job.id)
    if await _await_elements(call.replica, job):
        job = await recall.find(call.replica.history, job.id)
    return summary(call.replica.state, job)


async def _await_elements(replica: Replica, job: Job) -> bool:
    """An array's cancellation is confirmed only once it has reached all. Says whether it waited."""

    def has_reached_all() -> bool:
        array = replica.state.jobs.get(job.id)
        return not (array and array.array) or array.array.stopping_from is None

    if not job.array or has_reached_all():
        return False
    if not await timeouts.until(has_reached_all, timeouts.REQUEST_S):
        raise Refused(UNKNOWN.code, UNKNOWN.message)
    return True


async def _cancel_orphan(call: Call[Cancellation], name: str) -> api.JobSummary:
    """Of a task with no ticket nothing is known but its job's number."""
    if not call.is_operator:
        raise Refused("forbidden", f"only an operator may cancel job {name}, which is forgotten")
    command = commands.Cancel(name, call.caller.name, call.input.state)
    await call.replica.write(call.once(command, audited_as=call.in_words))
    job = Job(name, "", "", JobSpec(("(forgotten)",), 0), 0, call.replica.restored_s, False)
    is_cancelled = "running" in api.STATES_NAMED[call.input.state]
    state: api.JobState = "stopping" if is_cancelled else "running"
    return summaries.bare(replace(job, state=state, cancelled=is_cancelled))


@handlers.of(routes.CANCEL_SEVERAL)
async def cancel_several(call: Call[Cancellations]) -> Cancelled:
    replica, (found, plain) = call.replica, await _found(call)
    groups = [it for it in _groups(call, found, plain) if _has_work(replica, it)]
    errors, until_s = list[BaseException | None](), timeouts.now_s() + timeouts.REQUEST_S / 3
    unreached = list[str]()
    # A restore may refuse each of its jobs, and then a retry would begin with the first again.
    has_slow_waves = call.input.state and any(
        it.array or _is_from_a_backup(replica, it) for it in found.values()
    )
    for wave in _waves(replica.state, groups, call.input.state):
        async with call.services.waves:
            writes = (_write_cancellation(call, own) for own in wave)
            errors += await asyncio.gather(*writes, return_exceptions=True)
        if any(it and not (isinstance(it, Refused) and _is_of_one_job(it)) for it in errors):
            break
        if any(map(_is_put_off, errors)) or (has_slow_waves and timeouts.now_s() > until_s):
            unreached = [name for own in groups[len(errors) :] for name in own]
            errors += [Refused("retry_later", "send it again")] * (len(groups) - len(errors))
            break
    try:
        for own, error in zip(groups, errors, strict=False):
            if isinstance(error, Refused) and _is_of_one_job(error):
                for name in own:
                    del found[name]
            elif error:
                raise error
        for name in found.keys() - plain:
            await _await_elements(replica, found[name])
        answer = await _as_they_are_now(replica, found, plain if call.input.brief else set())
        return replace(answer, unreached=unreached)
    except Refused as refusal:
        if all(isinstance(it, Refused) and it.problem.code != "unknown" for it in errors):
            raise
        raise Refused("unknown", refusal.problem.message) from None  # some may have changed


async def _found(call: Call[Cancellations]) -> tuple[_Named, set[str]]:
    """Those that the caller may touch, and the names of the plain ones."""
    replica, found, plain = call.replica, _Named(), set[str]()
    await replica.read()
    for name in call.input.jobs:
        try:
            job = replica.state.jobs.get(name) or await recall.find(replica.history, name)
        except Refused as refusal:
            if _is_of_one_job(refusal):
                continue
            raise
        if call.may_touch(job):
            found[name] = job
            if _is_plain(replica, job):
                plain.add(name)
    return found, plain


def _is_plain(replica: Replica, job: Job) -> bool:
    return not (job.array or job.is_element or job.spec.part or _is_from_a_backup(replica, job))


def _groups(call: Call[Cancellations], found: _Named, plain: set[str]) -> list[_Named]:
    """One for each command. Every try of a request has the same, whatever its jobs' states."""
    groups, by_set, is_own = list[_Named](), dict[str, _Named](), None
    for name, job in found.items():
        if name not in plain:
            first, is_own = job.spec.part.first(job.id) if job.spec.part else job.id, None
            if first not in by_set:
                groups.append(by_set.setdefault(first, {}))
            by_set[first][name] = job
            continue
        if is_own != (job.user == call.caller.name) or len(groups[-1]) == JOBS_A_COMMAND:
            groups.append({})
        groups[-1][name], is_own = job, job.user == call.caller.name
    return groups


def _has_work(replica: Replica, group: _Named) -> bool:
    return any(sets.named(replica, name, job) for name, job in group.items())


def _waves(state: State, groups: list[_Named], only: str | None) -> Iterator[list[_Named]]:
    """An array's cancellation by state may be put off, and then no later job may pass it."""
    wave, records = list[_Named](), 0
    for group in groups:
        jobs = list(group.values())
        every = parts.of(state, jobs[0]) if jobs[0].spec.part else jobs
        more = sum(_records(state, job) for job in every)
        if wave and records + more > RECORDS_A_WAVE:
            yield wave
            wave, records = [], 0
        wave.append(group)
        records += RECORDS_A_WAVE + 1 if only and jobs[0].array else more
    if wave:
        yield wave


def _records(state: State, job: Job) -> int:
    """About how many its cancellation changes."""
    if job.is_finished or job.cancelled:
        return 0
    if job.array:
        return 1 + len(state.arrays.get(job.id, ()))
    return 2 + job.latest.width // 8 if job.is_placed else 1


async def _as_they_are_now(replica: Replica, found: _Named, brief: set[str]) -> Cancelled:
    shown, ended = dict[str, api.JobSummary](), list[str]()
    for name in found:
        if name in brief and (job := replica.state.jobs.get(name)) and job.state == "cancelled":
            ended.append(name)
        else:
            shown[name] = summary(replica.state, await recall.find(replica.history, name))
    return Cancelled(shown, ended)


def _is_of_one_job(refusal: Refused) -> bool:
    return refusal.problem.code not in ("unavailable", "store_full", "unknown")


def _is_put_off(error: BaseException | None) -> bool:
    return isinstance(error, Refused) and error.problem.code == "retry_later"


async def _write_cancellation(
    call: Call[Cancellation] | Call[Cancellations], named: _Named
) -> None:
    """Of one job, of several plain ones, or of all that these names stand for in one set."""
    replica, job = call.replica, next(iter(named.values()))
    if _is_plain(replica, job):
        own = {it.id: it for it in named.values() if not (it.is_finished or it.cancelled)}
        is_whole = False
    else:
        own = {it.id: it for name, one in named.items() for it in sets.named(replica, name, one)}
        is_whole = any(sets.is_whole(name, one) for name, one in named.items())
        if any(_is_from_a_backup(replica, it) for it in own.values()):
            check_agents_have_called(replica)
    if not own:
        return
    first, *others = own
    command = commands.Cancel(first, call.caller.name, call.input.state, tuple(others), is_whole)
    path = routes.CANCEL.path.format(job=job.id if is_whole else ",".join(own))
    words = f"POST {path}" * (job.user != call.caller.name)
    try:
        is_bare = not (command.only or words)
        await replica.write(command if is_bare else call.once(command, job.id, audited_as=words))
    except Refused as refusal:
        if refusal.problem.code != "not_found":  # or it has just left for the history
            raise


def _is_from_a_backup(replica: Replica, job: Job) -> bool:
    ledger = replica.state.ledger
    is_older = int(split_id(job.id)[0]) < 1000 * ledger.restored_s  # see `core.recovery`
    return is_older or "restore" in job.holds or replica.restored_s != ledger.restored_s
