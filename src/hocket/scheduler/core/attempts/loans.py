"""Loans: how a job that does not borrow, an *owner*, gets its slots back from those that do.

The planner places an owner as if there were no borrowers. Once its whole start has been checked,
the owner *claims* the slots, and the borrowers on them are evicted: in the same entry, or from the
`backlog` if they are many. It stays queued, but counts against its quota, and no other job is
placed there. The `validator` starts it in the entry in which the last of those tasks is proven
gone. So no slot is ever given to two tasks, and neither a planner nor a leader has to outlive the
eviction.

A claim is given up if one of its servers fails, or a borrower's task outlasts its kill. The owner
then waits like any other job, and the planner places it anew.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from hocket.model import words
from hocket.model.job import EVICTING_SLACK_S, OVERDUE_S, SILENCE_S
from hocket.model.plan import Placement
from hocket.model.planning import Start
from hocket.scheduler.core.attempts import backoff, tasks, vacating
from hocket.scheduler.core.state import chores, elements, places
from hocket.scheduler.core.state.job import Claim, Job
from hocket.scheduler.core.state.leaving import Cause
from hocket.scheduler.core.state.state import State

FIRST_PAUSE_S = 60.0  # before a job that has crashed twice may evict; then fourfold with each crash
LONGEST_PAUSE_S = 3600.0
LOOK_AGAIN_S = 15.0  # meanwhile, for slots that are idle
EVICTIONS_AN_ENTRY = 400  # tasks: so many for an entry's decisions, and as many for older claims


def in_the_way(state: State, placement: Placement) -> list[Job]:
    """The jobs that have a task on these slots."""
    slots = set(placement.slots)
    there = (task for number in placement.servers for task in state.servers[number].tasks)
    names = dict.fromkeys(task.job for task in there if not slots.isdisjoint(task.slots))
    return [state.jobs[name] for name in names]


def is_in_the_way(state: State, placement: Placement) -> bool:
    slots = set(placement.slots)
    there = (task for number in placement.servers for task in state.servers[number].tasks)
    return any(not slots.isdisjoint(task.slots) for task in there)


def claimant(state: State, number: int, slots: set[int]) -> str | None:
    """The job that claims any of these slots."""
    for name in sorted(state.claims_on.get(number, ())):
        if (claim := state.jobs[name].claim) and not slots.isdisjoint(claim.placement.slots):
            return name
    return None


def evict(state: State, jobs: Iterable[Job], cause: Cause, reason: str) -> None:
    for job in jobs:
        if job.latest.standby:
            tasks.withdraw(state, job, reason)
        else:
            vacating.vacate(state, job, cause, reason)


def tell_borrowers(state: State, owner: str, placement: Placement, untold: int) -> int:
    """Evicts them from its last `untold` servers, and returns how many of those are left."""
    tally, reason = state.tally, f"job {owner} needs the accelerators it borrowed"
    while untold and tally.evictions < EVICTIONS_AN_ENTRY:
        there = in_the_way(state, Placement((placement.servers[-untold],), placement.slots))
        tally.evictions += sum(job.latest.width for job in there if job.state != "stopping")
        evict(state, (job for job in there if job.spec.borrow), "owner", reason)
        untold -= 1
    return untold


def yet_to_tell(state: State) -> list[tuple[Claim, str]]:
    """The claims whose evictions go on, with their owners."""
    if not state.evicting:
        return []
    barred, owners = chores.Barred(state, "an eviction"), (state.jobs[it] for it in state.evicting)
    return [
        (it.claim, it.id) for it in owners if it.claim and not barred.has(it.user, f"job {it.id}")
    ]


def go_on_evicting(state: State) -> None:
    """Small claims go first, so that none waits for a wide one."""
    for claim, name in sorted(yet_to_tell(state), key=lambda each: (each[0].untold, each[1])):
        chores.begin(state, "an eviction", state.jobs[name].user, f"job {name}")
        untold = tell_borrowers(state, name, claim.placement, claim.untold)
        state.changes.side_effects += claim.untold - untold
        if untold == claim.untold:
            return
        job = state.put_job(state.jobs[name].with_claim(claim := replace(claim, untold=untold)))
        if not untold:
            _await_the_grace(state, job, claim)


def _await_the_grace(state: State, job: Job, claimed: Claim) -> None:
    """The last borrower has been told, later than the claim had reckoned."""
    leaving = in_the_way(state, claimed.placement)
    if staying := [each.id for each in leaving if each.state != "stopping"]:
        give_up(state, job, f"job {staying[0]} has begun there")
    else:
        wait_or_give_up(state, job, replace(claimed, ready_s=_gone_s(state, leaving)))


def _gone_s(state: State, leaving: list[Job]) -> float:
    """When the last grace ends. That of a job which has yet to be told begins now."""
    now_s = gone_s = state.ledger.uptime_s
    for job in leaving:
        told_s = job.latest.stopped_uptime_s if job.state == "stopping" else now_s
        gone_s = max(gone_s, told_s + job.leaving_s)
    return gone_s


def puts_off(state: State, own: list[Job], starts: Sequence[Start]) -> bool:
    """Sends jobs that start together back, if they may not evict those in their way, or in vain.

    A planner avoids such starts, but for one part of a set it does not know of the others.
    """
    if not (crashing := _pausing(state, own)) and not state.ledger.calendar:
        return False
    there = [job for each in starts for job in in_the_way(state, each.placement)]
    now_s = state.ledger.uptime_s
    if crashing and there:
        until_s, told = spares_until_s(crashing), "keeps crashing, so it evicts no borrower for"
        _put_off(state, state.jobs[crashing.id], until_s, told, words.duration(until_s - now_s))
        return True
    if all(job.state == "stopping" for job in there):
        return False
    wait_s = _gone_s(state, there) - now_s + EVICTING_SLACK_S
    for start in starts:
        job = state.jobs[start.job]
        if places.objection(state, job, start.placement, "calendar", after_s=wait_s):
            told = "evicts no borrower, since the calendar would not let it start after"
            _put_off(state, job, now_s + LOOK_AGAIN_S, told, words.duration(wait_s))
            return True
    return False


def note_the_sets_wait(state: State, own: list[Job]) -> None:
    """No part begins, and so no time limit does, while another one waits for borrowers."""
    if ready_s := max((job.claim.ready_s for job in own if job.claim), default=0.0):
        for job in own:
            state.put_job(job.with_backoff(set_ready_s=ready_s))


def _pausing(state: State, own: list[Job]) -> Job | None:
    """Of jobs that start together, one for which none may evict yet. A promise is for them all."""
    job = max(own, key=spares_until_s)
    is_over = any(map(_is_promised, own)) or spares_until_s(job) <= state.ledger.uptime_s
    return None if is_over else job


def _is_promised(job: Job) -> bool:
    return job.standing is not None and job.standing.latest_start_s is not None


def spares_until_s(job: Job) -> float:
    """The uptime until which a job that keeps crashing evicts nobody, unless it was promised."""
    if job.backoff.crashes < 2 or _is_promised(job) or not backoff.has_crashed(job):
        return 0.0
    pause_s = FIRST_PAUSE_S * 4 ** (job.backoff.crashes - 2)
    return job.latest.stopped_uptime_s + min(pause_s, LONGEST_PAUSE_S)


def _put_off(state: State, job: Job, until_s: float, told: str, duration: str) -> None:
    """Sends a job that may not evict yet back into its backoff, from which it looks again."""
    is_news = not (job.history and job.history[-1].what.startswith(told))
    job = job.with_backoff(until_s=min(until_s, state.ledger.uptime_s + LOOK_AGAIN_S))
    state.put_job(replace(job, standing=None), f"{told} {duration}" if is_news else None)


def claim(state: State, job: Job, start: Start, untimed: bool, where: str) -> bool:
    """Begins to evict the borrowers in its way. False if none is left, so that it can start."""
    if not is_in_the_way(state, placement := start.placement):
        return False
    untold = tell_borrowers(state, job.id, placement, len(placement.servers))
    if not (leaving := in_the_way(state, placement)):  # none of them had begun
        return False
    ready_s = _gone_s(state, leaving)
    times_s = ready_s, ready_s + OVERDUE_S
    claimed = Claim(placement, start.plan, start.profile, untimed, *times_s, untold=untold)
    names = words.listing([each.id for each in leaving], 4)
    event = f"takes {where} back from {'job' if len(leaving) == 1 else 'jobs'} {names}"
    state.put_job(replace(job.with_backoff(room_until_s=0.0, claim=claimed), room=()), event)
    if job.is_element:  # the next may now enter the queue
        state.follow_up(elements.array_of(state, job))
    return True


def touched(state: State) -> Iterator[tuple[str, bool]]:
    """The jobs whose claimed servers have changed, each with whether one of those is unusable."""
    while numbers := state.changes.claimed:
        state.changes.claimed, has_failed = [], defaultdict[str, bool](bool)
        for number in dict.fromkeys(numbers):
            for name in sorted(state.claims_on.get(number, ())):
                has_failed[name] |= not state.servers[number].usable
                _give_up_if_one_stays(state, state.jobs[name], number)
        yield from sorted(has_failed.items())


def _give_up_if_one_stays(state: State, job: Job, number: int) -> None:
    """A borrower that was being withdrawn got no order to leave, and may have begun after all."""
    assert job.claim
    if job.claim.untold or not state.servers[number].tasks:
        return
    there = in_the_way(state, Placement((number,), job.claim.placement.slots))
    if any(each.state != "stopping" for each in there):
        give_up(state, job, f"a borrower has begun on {state.server_name(number)}")


def with_emptied_counted(state: State, claimed: Claim) -> Claim:
    """It goes on from the last count, so that a wide job's many exits cost little each."""
    emptied, servers, slots = claimed.emptied, claimed.placement.servers, claimed.placement.slots
    while emptied < len(servers):
        if is_in_the_way(state, Placement((servers[emptied],), slots)):
            break
        emptied += 1
    return replace(claimed, emptied=emptied) if emptied > claimed.emptied else claimed


def wait_or_give_up(state: State, job: Job, claimed: Claim) -> None:
    now_s = state.ledger.uptime_s
    until_s = (now_s if claimed.untold else claimed.ready_s) + OVERDUE_S
    for number in claimed.placement.servers:
        if not (server := state.servers[number]).usable:
            until_s = min(until_s, (server.silent_since_s + SILENCE_S) * (number in state.silent))
            if until_s <= now_s:
                give_up(state, job, f"{state.server_name(number)} takes no jobs")
                return
    if until_s <= now_s:
        _give_up_overdue(state, job, claimed.placement)
    else:
        state.put_job(job.with_claim(replace(claimed, until_s=until_s)))


def _give_up_overdue(state: State, job: Job, placement: Placement) -> None:
    stuck = [n for n in placement.servers if in_the_way(state, Placement((n,), placement.slots))]
    for number in stuck[: backoff.MOST_AVOIDED]:
        job = backoff.avoiding(job, number)
    job = job.with_backoff(avoid_until_s=state.ledger.uptime_s + backoff.AVOID_S)
    give_up(state, job, f"a borrower has not left {state.server_name(stuck[0])}")


def give_up(state: State, job: Job, why: str) -> None:
    job = replace(job.with_claim(None), revised=state.ledger.position)
    state.put_job(job, f"looks for other servers, since {why}")
