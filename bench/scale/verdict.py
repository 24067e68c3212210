"""A run's records, put before the promise checkers of tests/faults.

P7, P11 and P12 are about processes that stall and faults of other kinds. The rows' own figures
stand in for them: `disturbed_jobs`, `failover_s` and the times to start. P10 is about old
and empty disks, and no node loses its disk here, so it is not judged at all.
"""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Iterator, Sequence
from typing import Any

from msgspec.structs import replace

from bench.scale import records
from bench.scale.rig import ACCELERATORS, Rig, say
from bench.scale.traffic import USERS
from bench.scale.users import WITHIN_S, Call
from hocket.model import api, routes
from hocket.model.plan import Plan
from hocket.model.routes import ANSWER_WITHIN_S
from hocket.model.spec import JobSpec
from tests.faults import records as checked
from tests.faults.checkers import CHECKERS
from tests.faults.history import History, element_of, grouped, part_of

PROMISES = ("P1", "P2", "P3", "P4", "P5", "P6", "P8", "P9")
REMEMBERED_JOBS = 77_000  # finished ones: the history's 150 MB hold 77,950 of this traffic's
LOOKS_AT_ONCE = 4
_VERBS: dict[object, checked.Verb] = {routes.STATUS: "status", routes.CANCEL: "cancel"}


async def violations(rig: Rig) -> int:
    """Asks once more for every job that was ever acknowledged, and judges the whole run."""
    found = await last_look(rig)
    return counted(judge(rig.users.calls, found, rig.observer.records), rig, found)


async def last_look(rig: Rig) -> list[checked.Call]:
    users, found = iter({call.user for call in rig.users.calls}.intersection(USERS)), []

    async def look() -> None:
        for user in users:
            found.extend([call async for call in _jobs_of(rig, user)])

    await asyncio.gather(*(look() for _ in range(LOOKS_AT_ONCE)))
    rig.observer.catch_up()
    return found


def counted(broken: list[str], rig: Rig, found: list[checked.Call]) -> int:
    for sentence in broken[:20]:
        say(sentence)
    say(f"{len(broken)} violations in {len(rig.users.calls)} calls about {len(found)} jobs")
    return len(broken)


def judge(
    made: list[Call[Any]],
    found: list[checked.Call],
    seen: list[records.Record],
    faults: Sequence[checked.Fault] = (),
    within_s: float = WITHIN_S,
) -> list[str]:
    """`faults` are those that the servers cannot see. Each call had `within_s` for its tries."""
    asked = list(_client_records(made, within_s))
    keys = _keys_of_members(asked)
    found = [replace(call, key=keys.get(call.job, call.key)) for call in found]
    calls = [*asked, *found]
    expired_s = _expiries_s(calls, seen, made)
    calls = [
        call
        for call in calls + _missing(calls, found)
        if call.code != "not_found" or call.answered_s < expired_s.get(call.job, math.inf)
    ]
    stops = checked.Window("stops", 0.0, math.inf)
    history = History([checked.Setup(()), stops, *faults, *calls, *_server_records(seen, keys)])
    return [f"{name}: {what}" for name in PROMISES for what in CHECKERS[name](history)]


def _keys_of_members(calls: list[checked.Call]) -> dict[str, str]:
    """By job. To the checkers, each element of an array and part of a set has a key of its own."""
    keys = {}
    for call in calls:
        if call.job and call.order:
            for index in range(call.order.elements):
                keys[element_of(call.job, index)] = element_of(call.key, index)
            for index in range(call.order.parts):
                keys[str(int(call.job) + index)] = part_of(call.key, index)
    return keys


def _order(spec: JobSpec) -> checked.Order:
    """An array's indexes must begin at 0, and have no gap."""
    return checked.Order(
        servers=math.ceil(spec.accelerators / ACCELERATORS),
        restarts=spec.restarts,
        stoppable=spec.stoppable,
        names_checkpoint=bool(spec.checkpoint),
        elements=int(spec.array.removeprefix("0-")) + 1 if spec.array else 0,
        borrow=spec.borrow,
        parts=spec.part.count if spec.part else 0,
        fail_apart=bool(spec.part and spec.part.fail_apart),
    )


def _expiries_s(
    calls: list[checked.Call], seen: list[records.Record], made: list[Call[Any]]
) -> dict[str, float]:
    """When each job may be forgotten: the history is full, and its user has a share without it."""
    ended_s = {
        call.job: call.answered_s
        for call in calls
        if call.verb == "cancel" and call.seen and call.seen.state == "cancelled"
    }
    for one in seen:
        if isinstance(one, records.Ended):
            ended_s[one.job] = max(one.at_s, ended_s.get(one.job, one.at_s))
    jobs = sorted(ended_s, key=ended_s.__getitem__)
    if len(jobs) <= REMEMBERED_JOBS:
        return {}
    user_of = {c.answer.job: c.user for c in made if isinstance(c.answer, api.Acknowledgement)}
    by_user = grouped(jobs, user_of.get).values()
    full_s, share = ended_s[jobs[REMEMBERED_JOBS]], _share(sorted(map(len, by_user)))
    return {
        job: max(full_s, ended_s[later])
        for own in by_user
        for job, later in zip(own, own[share:], strict=False)
    }


def _share(counts: list[int]) -> int:
    """How many finished jobs the busiest users keep, given what the others leave unused."""
    room = REMEMBERED_JOBS
    for served, count in enumerate(counts):
        if count > (share := room // (len(counts) - served)):
            return share
        room -= count
    return REMEMBERED_JOBS


async def _jobs_of(rig: Rig, user: str) -> AsyncIterator[checked.Call]:
    query = api.JobQuery(limit=1000)
    while True:
        call = await rig.users.call(routes.JOBS, user, query)
        for job in call.result.jobs:
            yield checked.Call(
                "find", job.key, call.sent_s, call.answered_s, job=job.job, seen=_seen(job)
            )
        if not call.result.more:
            return
        query = replace(query, before=call.result.jobs[-1].job)


def _missing(calls: list[checked.Call], found: list[checked.Call]) -> list[checked.Call]:
    listed, now_s = {call.key for call in found}, time.time()
    return [
        checked.Call("find", call.key, now_s, now_s, "refused", "not_found", job=call.job)
        for call in calls
        if call.verb == "submit" and call.outcome == "done" and call.key not in listed
    ]


def _client_records(calls: list[Call[Any]], within_s: float) -> Iterator[checked.Call]:
    keys: dict[str, str] = {}
    for call in (call for call in calls if call.route is not routes.WHY):
        answer, times_s = call.answer, (call.sent_s, call.answered_s)
        if isinstance(call.given, api.Submission):
            record = checked.Call("submit", call.given.key, *times_s, order=_order(call.given.spec))
        else:
            record = checked.Call(_VERBS[call.route], keys[call.job], *times_s, job=call.job)
        record = replace(record, within_s=within_s + ANSWER_WITHIN_S)
        match answer:
            case api.Acknowledgement(job, duplicate):
                keys[job] = record.key
                yield replace(record, job=job, duplicate=duplicate)
            case api.Problem("unknown"):
                yield replace(record, outcome="unknown")
            case api.Problem(code):
                yield replace(record, outcome="refused", code=code)
            case _:
                yield replace(record, seen=_seen(answer))


def _seen(job: api.JobSummary) -> checked.Seen:
    seen = checked.Seen(job.state, job.attempt, job.cancelled, job.reason)
    if isinstance(job, api.JobDetail):
        return replace(seen, version=job.version, turns=job.plan.turns)
    return seen


def _server_records(
    all_: list[records.Record], keys: dict[str, str]
) -> Iterator[checked.Record | checked.Verdict]:
    alive: dict[tuple[int, str, int], str] = {}
    for number, one in enumerate(all_):
        if isinstance(one, records.Audited):
            it = one.audit
            stamp = it.incarnation, it.epoch, it.position
            yield checked.Verdict(one.server, one.at_s, it.verdict, *stamp, it.launches)
            continue
        if isinstance(one, records.Entered):
            continue
        if isinstance(one, records.Left):
            # It excuses an attempt that was withdrawn. A partition would also excuse one that ran.
            yield checked.Fault("pause", one.at_s, one.at_s + one.for_s, (one.server,))
            if one.for_s:
                yield checked.Fault("power cut", one.at_s, one.at_s + one.for_s, (one.server,))
            continue
        process = alive.setdefault(place := (one.server, one.job, one.attempt), str(number))
        match one:
            case records.Began():
                alive[place] = process = str(number)
                rank = one.job, one.attempt, one.node_rank, one.server, one.servers, one.slots
                yield checked.Started(process, one.at_s, keys.get(one.job, one.key), *rank)
            case records.Planned(plan=Plan(turns)):
                first_turn_ms = turns.shift_ms if turns else 0.0
                yield checked.Looped(process, one.at_s, one.version, turns, first_turn_ms)
            case records.Ended():
                del alive[place]
                yield checked.Exited(process, one.at_s, one.code)
    last_s = time.time()
    yield from (checked.Lingered(process, last_s) for process in alive.values())
