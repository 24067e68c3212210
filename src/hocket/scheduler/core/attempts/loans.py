"""Loans: how a job that does not borrow, an *owner*, gets its slots back from those that do.

The planner places an owner as if there were no borrowers. Those on its slots are evicted in the
same entry, and the owner *claims* the slots. It stays queued, but counts against its quota, and no
other job is placed there. The `validator` starts it in the entry in which the last of those tasks
is proven gone. So no slot is ever given to two tasks, and neither a planner nor a leader has to
outlive the eviction.

A claim is given up if one of its servers fails, or a borrower's task outlasts its kill. The owner
then waits like any other job, and the planner places it anew.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from hocket.model import words
from hocket.model.plan import Placement
from hocket.model.planning import Start
from hocket.scheduler.core.attempts import backoff, tasks, vacating
from hocket.scheduler.core.state import elements
from hocket.scheduler.core.state.job import Claim, Job
from hocket.scheduler.core.state.leaving import Cause
from hocket.scheduler.core.state.state import State

SILENCE_S = 2.0  # an agent finds another replica within this
OVERDUE_S = 90.0  # after a borrower's grace; a health check may hold its slots for most of that
FIRST_PAUSE_S = 60.0  # before a job that has crashed twice may evict; then fourfold with each crash
LONGEST_PAUSE_S = 3600.0
LOOK_AGAIN_S = 15.0  # meanwhile, for slots that are idle


def in_the_way(state: State, placement: Placement) -> list[Job]:
    """The jobs that have a task on these slots."""
    slots = set(placement.slots)
    there = (task for number in placement.servers for task in state.servers[number].tasks)
    names = dict.fromkeys(task.job for task in there if not slots.isdisjoint(task.slots))
    return [state.jobs[name] for name in names]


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


def pausing(state: State, own: list[Job]) -> Job | None:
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


def put_off(state: State, job: Job, until_s: float) -> None:
    """Sends a job that may not evict yet back into its backoff, from which it looks again."""
    now_s, told = state.ledger.uptime_s, "keeps crashing, so it evicts no borrower for"
    is_news = not (job.history and job.history[-1].what.startswith(told))
    job = job.with_backoff(until_s=min(until_s, now_s + LOOK_AGAIN_S))
    event = f"{told} {words.duration(until_s - now_s)}" if is_news else None
    state.put_job(replace(job, standing=None), event)


def claim(state: State, job: Job, start: Start, untimed: bool, where: str) -> None:
    """Its borrowers must have been told to leave."""
    leaving = in_the_way(state, start.placement)
    gone_s = (each.latest.stopped_uptime_s + each.leaving_s for each in leaving)
    ready_s = max(state.ledger.uptime_s, *gone_s)
    claimed = Claim(
        start.placement, start.plan, start.profile, untimed, ready_s, ready_s + OVERDUE_S
    )
    names = words.listing([each.id for each in leaving], 4)
    event = f"takes {where} back from {'job' if len(leaving) == 1 else 'jobs'} {names}"
    state.put_job(replace(job.with_backoff(room_until_s=0.0, claim=claimed), room=()), event)
    if job.is_element:  # the next may now enter the queue
        state.follow_up(elements.array_of(state, job))


def touched(state: State) -> Iterator[tuple[str, bool]]:
    """The jobs whose claimed servers have changed, each with whether one of those is unusable."""
    while numbers := state.changes.claimed:
        state.changes.claimed, has_failed = [], defaultdict[str, bool](bool)
        for number in numbers:
            for name in sorted(state.claims_on.get(number, ())):
                has_failed[name] |= not state.servers[number].usable
                _give_up_if_one_stays(state, state.jobs[name], number)
        yield from sorted(has_failed.items())


def _give_up_if_one_stays(state: State, job: Job, number: int) -> None:
    """A borrower that was being withdrawn got no order to leave, and may have begun after all."""
    assert job.claim
    there = in_the_way(state, Placement((number,), job.claim.placement.slots))
    if any(each.state != "stopping" for each in there):
        give_up(state, job, f"a borrower has begun on {state.server_name(number)}")


def with_emptied_counted(state: State, claimed: Claim) -> Claim:
    """It goes on from the last count, so that a wide job's many exits cost little each."""
    emptied, servers, slots = claimed.emptied, claimed.placement.servers, claimed.placement.slots
    while emptied < len(servers) and not in_the_way(state, Placement((servers[emptied],), slots)):
        emptied += 1
    return replace(claimed, emptied=emptied) if emptied > claimed.emptied else claimed


def wait_or_give_up(state: State, job: Job, claimed: Claim) -> None:
    now_s, until_s = state.ledger.uptime_s, claimed.ready_s + OVERDUE_S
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
