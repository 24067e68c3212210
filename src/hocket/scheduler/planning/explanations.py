"""The queue of `why` questions for the planner, which answers them only in its spare time.

An answer may cost a pass over all waiting jobs, and the planner does one thing at a time. So it is
asked one question at a time, after its decisions are in the log, and then none for several times as
long as the answer took. Users take turns, and all who ask about one job share one answer.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable

from hocket.model.planning import PlannerAnswer
from hocket.scheduler.timeouts import EXPLAIN_S, now_s

REST_RATIO = 4.0  # so that explanations take at most a fifth of the planner's time

_Askers = set[asyncio.Future[PlannerAnswer]]


class Explanations:
    def __init__(self) -> None:
        self._waiting: dict[str, dict[str, _Askers]] = {}  # by user, next first; then by job
        self._rested_s = 0.0

    @property
    def due_s(self) -> float:
        """When the planner is next to be asked. Never, while nobody waits."""
        return self._rested_s if self._waiting else math.inf

    async def ask(self, user: str, job: str) -> PlannerAnswer:
        """The planner's explanation of a job. A question whose askers have all left is dropped."""
        answer = asyncio.get_running_loop().create_future()
        askers = self._waiting.setdefault(user, {}).setdefault(job, set())
        askers.add(answer)
        try:
            await asyncio.wait([answer], timeout=EXPLAIN_S)
            return answer.result() if answer.done() else None
        finally:
            askers.discard(answer)
            if not askers and self._waiting.get(user, {}).get(job) is askers:
                self._remove(user, job)

    async def answer_one(self, explain: Callable[[str], Awaitable[PlannerAnswer]]) -> None:
        if not self._waiting or (began_s := now_s()) < self._rested_s:
            return
        user = next(iter(self._waiting))
        self._waiting[user] = self._waiting.pop(user)
        job = next(iter(self._waiting[user]))
        askers = self._remove(user, job)
        explanation = await explain(job)
        self._rested_s = now_s() + REST_RATIO * (now_s() - began_s)
        for answer in askers:
            answer.set_result(explanation)

    def _remove(self, user: str, job: str) -> _Askers:
        askers = self._waiting[user].pop(job)
        if not self._waiting[user]:
            del self._waiting[user]
        return askers
