"""Scenes in which borrowers are evicted in bulk, and come back."""

import math
import time
from collections.abc import Mapping, Sequence

from bench.peak import load
from bench.peak.cancelling import cancel_by_hand
from bench.peak.promises import Due
from bench.peak.site import PeakRig
from bench.peak.stage import Stage
from bench.peak.tasks import Submissions, Task
from bench.peak.timetable import Figure, Figures, figure
from bench.scale.records import Audited
from bench.scale.rig import ACCELERATORS, percentile
from hocket.model import routes
from hocket.model.calendar_api import NewReservation
from hocket.model.job_control import Cancellation
from hocket.model.parts import MOST_PARTS, Part
from hocket.model.pool import DEFAULT_POOL
from hocket.model.spec import JobSpec
from tests.faults.checkers.deadlines import EVICTING_S

OWNED = 16_000  # servers, at the full size
NOTICE_S, LEAST_NOTICE_S, AFTERMATH_S = 60.0, 3.0, 30.0
WRITTEN_S = 1.0  # by then the servers' records are in their files


async def owner(rig: PeakRig, stage: Stage) -> Figures:
    """From the submission of one wide job until its last task runs."""
    spec = rig.work.plain_owner(rig.shape.scaled(OWNED))
    return {"wide_owner_s": await _take_back(rig, stage, [spec])}


async def wide_set(rig: PeakRig, stage: Stage) -> Figures:
    """The same servers, for a set of as many parts as it may have."""
    count = min(MOST_PARTS, (servers := rig.shape.scaled(OWNED)) // 2)
    parts = [
        rig.work.plain_owner((servers + index) // count, part=Part(index, count, fail_apart=True))
        for index in range(count)
    ]
    return {"wide_set_s": await _take_back(rig, stage, parts)}


async def _take_back(rig: PeakRig, stage: Stage, parts: Sequence[JobSpec]) -> Figure:
    observer, table, lent = rig.observer, stage.table, _lent(rig)
    seen, began_s = len(observer.records), time.time()
    call = await rig.submit(load.OWNER, *parts)
    first = call.result.job
    jobs = {str(int(first) + index) for index in range(len(parts))}
    if parts[1:]:
        rig.undo.append(lambda: cancel_by_hand(rig, [first], [first]))
    else:
        rig.undo.append(lambda: rig.insist(routes.CANCEL, Cancellation(), job=first))
    stage.midway_after(rig.work.grace_s)
    runs = await observer.until(lambda: jobs <= observer.started_s.keys(), rig.cap_s)
    ended_s = max(observer.started_s[job] for job in jobs) if runs else time.time()
    if not parts[1:]:
        due_s = call.answered_s + rig.work.grace_s + EVICTING_S
        rig.dues.append(Due("P19", first, began_s, due_s, ended_s))

    own_s = {it.began.server: it.began.at_s for it in rig.tasks if it.began.job in jobs}
    told_s, servers = _told_s(rig, seen), sum(it.servers_of(ACCELERATORS) for it in parts)
    by_s = ended_s - runs * rig.work.grace_s  # later ones have left for bystanders
    evicted = [task for task in lent if told_s.get(_place(task), math.inf) <= by_s]
    table.took(ended_s - began_s, runs, stage.limits.owner_s(len(evicted), servers))
    await _show_evictions(stage, began_s, evicted, told_s)
    gone_s = max((min(task.ended_s, ended_s) for task in evicted), default=began_s)
    await table.phase("the owner's tasks run", began_s, own_s, servers, busy_from_s=gone_s)
    return figure(ended_s - began_s, runs)


async def refill(rig: PeakRig, stage: Stage) -> Figures:
    """From the wide owner's cancellation until the borrowers that waited in its pool all run."""
    observer, asked = rig.observer, Submissions(rig.users.calls)
    running = {task.began.job for task in rig.tasks.alive(time.time())}
    borrowers = filter(asked.borrows, observer.attempts.keys() - running)
    waiting = {job for job in borrowers if asked[job].spec.pool == DEFAULT_POOL}
    if not waiting:
        raise RuntimeError("no borrower waits, so the owner has evicted none")
    attempts, began_s, left = dict(observer.attempts), time.time(), set(waiting)

    def are_back() -> bool:
        left.difference_update([job for job in left if observer.attempts[job] > attempts[job]])
        return not left

    stage.midway(lambda: len(left) <= len(waiting) / 2)
    await rig.tidy()
    is_done = await observer.until(are_back, rig.cap_s)
    back_s = {job: observer.started_s[job] for job in waiting - left}
    took_s = (max(back_s.values(), default=began_s) if is_done else time.time()) - began_s
    stage.table.took(took_s, is_done, stage.limits.refill_s(len(waiting), rig.shape.scaled(OWNED)))
    tail_s = await stage.table.marks("borrowers run", began_s, back_s.values(), len(waiting))
    sizes = {job: asked[job].spec.accelerators for job in waiting}
    if last := [sizes[job] for job in waiting if job in left or back_s[job] > tail_s]:
        own, usual = sum(last) / len(last), sum(sizes.values()) / len(sizes)
        stage.table.note(f"  the last: {own:.1f} accelerators each (all {usual:.1f})")
    return {"refill_s": figure(took_s, is_done), "refilled_jobs": len(back_s)}


async def maintenance(rig: PeakRig, stage: Stage) -> Figures:
    """The whole site is to be maintained in a minute, and every borrower must be gone by then."""
    lent, seen, began_s = _lent(rig), len(rig.observer.records), time.time()
    start_s = began_s + max(LEAST_NOTICE_S, rig.load * NOTICE_S)
    wanted = NewReservation("urgent", start_s, duration_s=load.HOUR_S, maintenance=True)

    async def remove() -> None:
        for entry in (it for it in rig.entries if it.wanted is wanted):
            entry.removed_s = min(entry.removed_s, time.time())
        await rig.insist(routes.UNRESERVE, or_done={"not_found"}, reservation=wanted.name)

    rig.undo.append(remove)
    await rig.reserve(wanted)

    def staying() -> int:
        rig.tasks.catch_up()
        return sum(task.code is None for task in lent)

    stage.midway(lambda: staying() <= len(lent) / 2 or time.time() > start_s)
    await rig.observer.until(lambda: time.time() > start_s + WRITTEN_S, rig.cap_s + NOTICE_S)
    still_lent = sum(len(task.began.slots) for task in _lent(rig, start_s))
    is_done = await rig.observer.until(lambda: not staying(), AFTERMATH_S)

    told_s, table = _told_s(rig, seen), stage.table
    first_s = min((told_s.get(_place(task), start_s) for task in lent), default=began_s)
    gone_s = max((task.ended_s for task in lent), default=began_s) if is_done else time.time()
    table.took(gone_s - first_s, is_done, stage.limits.eviction_s(len(lent)))
    table.note(f" that is from the first eviction; the entry begins at {start_s - began_s:.0f} s")
    await _show_evictions(stage, began_s, lent, told_s)
    return {"lent_at_maintenance": still_lent}


def _lent(rig: PeakRig, at_s: float = 0.0) -> list[Task]:
    asked = Submissions(rig.users.calls)
    return [task for task in rig.tasks.alive(at_s or time.time()) if asked.borrows(task.began.job)]


def _place(task: Task) -> tuple[int, str]:
    return task.began.server, task.began.job


def _told_s(rig: PeakRig, seen: int) -> dict[tuple[int, str], float]:
    """By server and job: when it was first told to stop, in the records after so many."""
    told_s: dict[tuple[int, str], float] = {}
    for one in rig.observer.records[seen:]:
        if isinstance(one, Audited) and one.audit.verdict == "accept":
            for launch in (it for it in one.audit.launches if it.stop or it.save):
                told_s.setdefault((one.server, launch.job), one.at_s)
    return told_s


async def _show_evictions(
    stage: Stage, began_s: float, evicted: Sequence[Task], told_s: Mapping[tuple[int, str], float]
) -> None:
    table, now_s = stage.table, time.time()
    own_s = [told_s.get(_place(task), now_s) for task in evicted]
    await table.marks("borrowers are told", began_s, (s for s in own_s if s < now_s), len(evicted))
    gone_s = (task.ended_s for task in evicted if task.ended_s < now_s)
    from_s = percentile(own_s or [began_s], 0.9)
    tail_s = await table.marks("borrowers are gone", began_s, gone_s, len(evicted), from_s)
    if last_s := [s for s, task in zip(own_s, evicted, strict=True) if task.ended_s > tail_s]:
        own, usual = (percentile(some, 0.5) - began_s for some in (last_s, own_s))
        table.note(f"  the last: told at {own:.1f} s (all at {usual:.1f})")
