"""Jobs, keys and dependencies, from the state or else from the history."""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from hocket.model.api import Acknowledgement
from hocket.model.batch import LOST_SCRIPT
from hocket.model.parts import split_label
from hocket.scheduler.core.jobs import admission, dependencies
from hocket.scheduler.core.jobs.history import unstored_at
from hocket.scheduler.core.machine import HANDLERS
from hocket.scheduler.core.state import elements, scripts
from hocket.scheduler.core.state.commands import (
    Command,
    Ended,
    Recalled,
    Refused,
    Result,
    Shared,
    Submit,
)
from hocket.scheduler.core.state.history_marks import Reading
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.sealing import PUBLIC_KEYS, Keys
from hocket.scheduler.core.state.state import State
from hocket.scheduler.history.keeper import Keeper
from hocket.scheduler.history.queries import place_of, with_script
from hocket.scheduler.history.records import envelope_of, unsealed

TRIES = 5

Write = Callable[[Command], Awaitable[Result]]


async def find(history: Keeper, job_id: str) -> Job:
    """As people see it, and with its whole script."""
    number, index = split_label(job_id)
    if index is not None:
        try:
            if (part := (found := await find(history, number)).spec.part) and part.index == index:
                return found
        except Refused as refusal:
            if refusal.problem.code != "not_found":
                raise
        raise Refused("not_found", f"there is no job {job_id}")
    if job := elements.known(history.state, job_id):
        return replace(job, stored_spec=history.state.scripts.whole(job.spec))
    if _may_be_stored(history.state, job_id):
        job = await history.ask("lookups", lambda queries: queries.job(job_id), bool)
    return await _with_a_script(history, job) if job else history.state.job(job_id)


async def record(history: Keeper, serial: int) -> Job | Reading | None:
    """A job as from `find`. None if the record has expired, or was given up."""
    if isinstance(found := unstored_at(history.state, serial), Job):
        return await find(history, found.id)
    if found or not (page := await history.record(serial)):
        return found
    if isinstance(found := (envelope := envelope_of(page.records[0], serial)).content(), Job):
        found = with_script(found, page.scripts.get(envelope.script, b""))
        return await _with_a_script(history, found)
    return found


async def _with_a_script(history: Keeper, job: Job) -> Job:
    if not scripts.is_named(job.spec):
        return job
    sealed = await history.sound_script(scripts.name_in(job.spec))
    text = unsealed(sealed) if sealed else LOST_SCRIPT.encode()
    return replace(job, stored_spec=scripts.joined(job.spec, text))


def _may_be_stored(state: State, job_id: str) -> bool:
    place = place_of(job_id)
    return bool(place and place[0] < state.ledger.next_job and state.ledger.history.days)


def judge(job: Job, command: Command) -> Result:
    """What the state machine makes of a command for a job that has finished, and left the state."""
    alone = State()
    alone.jobs[job.id] = job
    return HANDLERS[type(command)](alone, command)


async def submit(
    history: Keeper, write: Write, whole: Submit, keys: Keys = PUBLIC_KEYS
) -> Acknowledgement:
    """Looks in the history only if the state machine refuses what it cannot tell by itself.

    It may have to look again, since jobs go on leaving the state meanwhile.
    """
    history.check_room(whole.user)
    await _check_quota(history, whole.user, whole.key)
    spec, shared = admission.split(whole, keys)
    whole = replace(whole, spec=spec, shared=shared)
    command = _without_what_is_known(history.state, whole)
    for _ in range(TRIES):
        try:
            result = await write(command)
        except Refused as refusal:
            again = await _mended(history, command, whole, refusal)
            if isinstance(again, Acknowledgement):
                return again
            if again == command:
                raise
            command = again
        else:
            assert isinstance(result, Acknowledgement)
            return result
    raise Refused("retry_later", f"jobs of {whole.user} keep moving to the history")


async def _check_quota(history: Keeper, user: str, key: str) -> None:
    """A key that has made a job is still answered."""
    if user not in history.users_over_quota() or key in history.state.by_key.get(user, ()):
        return
    if not await history.ask("lookups", lambda it: it.made_by(user, key), bool):
        why = f"the finished jobs of {user} have nearly filled the replicas' disks"
        raise Refused("store_full", f"{why}; an operator can enlarge those")


async def _mended(
    history: Keeper, command: Submit, whole: Submit, refusal: Refused
) -> Submit | Acknowledgement:
    recalled, user = command.recalled, command.user
    if refusal.problem == admission.LACKS_SHARED:
        return replace(command, shared=whole.shared)
    if refusal.problem.code == "not_found":
        return replace(command, recalled=replace(recalled, ended=await _ended(history, command)))
    account = history.state.ledger.accounts.get(user)
    if refusal.problem.code == "key_expired" and account and account.last_stored > recalled.serial:
        serial = history.span.head.serial
        if job := await history.ask("lookups", lambda it: it.made_by(user, command.key), bool):
            return admission.duplicate(history.state, job, command)
        return replace(command, recalled=Recalled(serial, recalled.ended))
    return command


def _without_what_is_known(state: State, command: Submit) -> Submit:
    """So that the log does not carry a sweep's script and environment for each of its jobs."""
    shared = command.shared or Shared()
    pieces = {name: it for name, it in shared.pieces.items() if name not in state.logins.pieces}
    is_known = scripts.name_in(command.spec) in state.scripts.texts
    shared = replace(shared, pieces=pieces, script=b"" if is_known else shared.script)
    return replace(command, shared=shared)


async def _ended(history: Keeper, command: Submit) -> dict[str, Ended]:
    state = history.state
    jobs = {one.job: elements.known(state, one.job) for one in dependencies.of(command.spec)}
    if gone := [name for name, job in jobs.items() if not job and _may_be_stored(state, name)]:
        found = await history.ask("lookups", lambda it: list(map(it.job, gone)), all)
        jobs.update(zip(gone, found, strict=True))
    return {
        name: Ended(job.user, job.state) for name, job in jobs.items() if job and job.is_finished
    }
