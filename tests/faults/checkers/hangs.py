"""Only a job that has stood still is called hung, or restarted for it."""

from collections.abc import Iterator
from itertools import pairwise

from tests.faults.checkers.jobs import DESTROYING
from tests.faults.history import History

LEAST_HANG_S = 6.0  # the agent's limit for these jobs is 8 s


def only_the_still_are_hung(history: History) -> Iterator[str]:
    for call in history.calls:
        seen = call.seen
        if (
            seen
            and seen.hung
            and not _stood_still(history, call.key, seen.attempt, call.answered_s)
        ):
            yield f"job {call.job} was shown as hung while it looped"
    for key, acknowledged in history.acknowledged.items():
        if not (acknowledged.order and acknowledged.order.restart_if_hung):
            continue
        for started in (process.started for process in history.processes_of[key]):
            attempt, at_s = started.attempt - 1, started.at_s
            before = [p for p in history.processes_of[key] if p.started.attempt == attempt]
            servers = [process.started.server for process in before]
            struck = history.struck(servers, acknowledged.sent_s, at_s, DESTROYING)
            if before and not (struck or _stood_still(history, key, attempt, at_s)):
                yield f"job {started.job} was restarted while it looped"


def _stood_still(history: History, key: str, attempt: int, until_s: float) -> bool:
    """Whether each of the attempt's processes has stood still at some time."""
    for process in history.processes_of[key]:
        end_s = min(until_s, process.exited.at_s) if process.exited else until_s
        moments_s = [*(loop.at_s for loop in process.loops if loop.at_s < end_s), end_s]
        pauses_s = (after - before for before, after in pairwise(moments_s))
        if process.started.attempt == attempt and max(pauses_s, default=0) < LEAST_HANG_S:
            return False
    return True
