"""Whether a placed job must leave its servers, and how. `RULES` has a row for each cause.

A job is *evicted* if its cause's row says so: it cannot decline, though it has its time to save.
Otherwise it is *asked* to save, and may decline, unless one of the row's obstacles makes it *stay*.
`attempts.vacating` does what this decides.
"""

from collections.abc import Callable, Iterable
from typing import Literal, NamedTuple

from hocket.model import words
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.ledger import Ledger

CLOCK_SLACK_S = 10.0  # a planner dates a start from its decision, which is before the log's entry
PROMPT_MOVES = 2  # off bad hardware; see `attempts.moves`
FIRST_WAIT_S = 600.0  # for a further one

Cause = Literal[
    "requeue",  # by a person
    "drain",  # an operator empties its server
    "planner",  # for a higher priority, another job's room, or a better place
    "hardware",  # a sick or slow server, or a bad link
    "reservation",
    "maintenance",
    "owner",  # it borrows, and a job that does not needs its slots; see `attempts.loans`
    "training",  # it is a CPU job, whose cores or memory a training needs
]
Obstacle = Callable[[Ledger, Job], str]  # why the job is not asked, or nothing


class Rule(NamedTuple):
    obstacles: tuple[Obstacle, ...] = ()
    evicts: Callable[[Ledger, Job], bool] = lambda ledger, job: False
    by_person: bool = False  # so the stop goes on even if stops are switched off


class Way(NamedTuple):
    how: Literal["evict", "ask", "stay", "asked", "stopping"]  # the last two: it is already
    why_not: str = ""  # with the last three


def _cannot_save(ledger: Ledger, job: Job) -> str:
    if job.is_stoppable:
        return ""
    return "it comes from a backup" if job.spec.stoppable else "it is not stoppable"


def _stops_are_off(ledger: Ledger, job: Job) -> str:
    return "" if ledger.stops else "stops are switched off"


def _shows_no_save(ledger: Ledger, job: Job) -> str:
    return "" if job.spec.lasting_checkpoint else "it is not sure to save a checkpoint"


def _recipe_failed_to_save(ledger: Ledger, job: Job) -> str:
    failed = ledger.failed_save(job)
    return f"job {failed}, of the same recipe, failed to save" if failed else ""


def _failed_to_save(ledger: Ledger, job: Job) -> str:
    """Nothing less keeps a job on servers that may be switched off."""
    has_failed = any(it.outcome in ("killed", "failed") for it in job.completed_stops[-1:])
    return "its last save failed" if has_failed and ledger.failed_save(job) else ""


def _would_decline(ledger: Ledger, job: Job) -> str:
    return "it would decline to stop" if job.is_placed and job.latest.rows.objecting else ""


def _has_declined(ledger: Ledger, job: Job) -> str:
    is_paused = job.is_placed and job.latest.declines.ask_again_s
    return "it has declined to stop, and is left alone for a while" if is_paused else ""


def _is_ending(ledger: Ledger, job: Job) -> str:
    return "it is ending already" if job.is_ending else ""


def _is_not_running(ledger: Ledger, job: Job) -> str:
    return "" if job.state == "running" else f"it is {job.state}, and only a running job can save"


def _has_just_started(ledger: Ledger, job: Job) -> str:
    spared_s = ledger.cluster.spared_s(is_first_attempt=job.attempt == 1)
    is_young = ledger.uptime_s - job.latest.placed_uptime_s < spared_s - CLOCK_SLACK_S
    return "it has only just started" if is_young else ""


def _was_just_moved(ledger: Ledger, job: Job) -> str:
    if ledger.uptime_s >= job.backoff.moved_s + (wait_s := wait_between_moves_s(job)):
        return ""
    return f"moves have not helped it, so they must be {words.duration(wait_s)} apart"


def wait_between_moves_s(job: Job) -> float:
    late = job.backoff.moves - PROMPT_MOVES
    return 0.0 if late < 0 else FIRST_WAIT_S * 4.0**late


def _borrows(ledger: Ledger, job: Job) -> bool:
    return job.spec.borrow


def _is_on_loan(ledger: Ledger, job: Job) -> bool:
    """It borrows, or was let in ahead of an entry of the calendar because it can begin again.

    One whose saves are trusted always keeps its right to decline.
    """
    was_lent = job.latest.leaves_by_s and job.request.can_begin_again and not job.restored
    return job.spec.borrow or bool(was_lent and _first_of(_DOUBTS, ledger, job))


_UNASKED = _cannot_save, _stops_are_off, _shows_no_save  # against any stop with no person's word
_DOUBTS = *_UNASKED, _recipe_failed_to_save  # that it would save
_UNLIKELY = *_DOUBTS, _would_decline, _has_declined  # that it would agree, and then save

RULES: dict[Cause, Rule] = {
    "requeue": Rule((_cannot_save, _is_not_running, _is_ending), by_person=True),
    "drain": Rule((_cannot_save, _is_ending, _failed_to_save), _borrows, by_person=True),
    "planner": Rule((*_UNLIKELY, _is_ending, _has_just_started), _borrows),
    "hardware": Rule((*_UNLIKELY, _is_ending, _was_just_moved)),
    "reservation": Rule((*_DOUBTS, _would_decline, _is_ending), evicts=_is_on_loan),
    "maintenance": Rule((*_UNASKED, _failed_to_save, _would_decline, _is_ending), _is_on_loan),
    "owner": Rule(evicts=_borrows),
    "training": Rule(evicts=lambda ledger, job: True),
}


def way_out(ledger: Ledger, job: Job, cause: Cause) -> Way:
    rule = RULES[cause]
    if job.state == "stopping":
        return Way("stopping", "it is stopping already")
    if rule.evicts(ledger, job):
        return Way("evict")
    if job.latest.proposal:
        return Way("asked", "it has already been asked to stop")
    return Way("stay", why) if (why := _first_of(rule.obstacles, ledger, job)) else Way("ask")


def is_sure_to_save(ledger: Ledger, job: Job) -> bool:
    """Whether plans may count on a waiting or placed job to leave when it is asked."""
    return not _first_of(_UNLIKELY, ledger, job)


def _first_of(obstacles: Iterable[Obstacle], ledger: Ledger, job: Job) -> str:
    for obstacle in obstacles:
        if why := obstacle(ledger, job):
            return why
    return ""
