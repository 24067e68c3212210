"""Jobs that the planner has raised on, which would else end each new planner too.

A job is first planned *plainly*: with nothing that it has declared or shown of its traffic. If the
planner raises on it again, it is *withheld* while it waits. Which job it was is a guess from the
traceback, so the first step lets it run, and the second lasts only a while. A running job is never
withheld, since the planner must know of its slots.

Each replica finds these by itself, and keeps them in memory.
"""

import traceback
from collections import deque
from collections.abc import Container, Iterator, Mapping
from typing import Literal

from msgspec.structs import replace

from hocket.model.arrays import split_id
from hocket.model.job import Request
from hocket.model.plan import Plan
from hocket.model.planning import (
    Explanation,
    Fact,
    FlowsMeasured,
    JobMeasured,
    JobQuiet,
    JobView,
    Placed,
    Running,
    RunningJobs,
    Waiting,
    WaitingJobs,
)
from hocket.scheduler.timeouts import BEST_FIT_S, WITHHELD_S

Treatment = Literal["plain", "withheld"]

MOST_AT_ONCE = 20  # within `BEST_FIT_S`; more suggest that the fault is not in a job


class SetAside:
    """The replica's side. An array's elements go by its number."""

    def __init__(self) -> None:
        self.jobs: dict[str, Treatment] = {}
        self._withheld_s: dict[str, float] = {}
        self._added_s = deque[float](maxlen=MOST_AT_ONCE)

    def add(self, job: str, known: Container[str], now_s: float) -> bool:
        """Returns whether the next planner has a better chance for it."""
        self.jobs = {name: it for name, it in self.jobs.items() if name in known}
        is_spent = len(self._added_s) == MOST_AT_ONCE and self._added_s[0] > now_s - BEST_FIT_S
        if is_spent or (name := split_id(job)[0]) in self._withheld_s:
            return False
        if name in self.jobs:
            self._withheld_s[name] = now_s
        self.jobs[name] = "withheld" if name in self.jobs else "plain"
        self._added_s.append(now_s)
        return True

    def expire(self, now_s: float) -> bool:
        """Returns whether some job is no longer withheld."""
        due = [name for name, since_s in self._withheld_s.items() if since_s <= now_s - WITHHELD_S]
        for name in due:
            del self._withheld_s[name]
        self.jobs |= {name: "plain" for name in due if name in self.jobs}
        return bool(due)


def culprit(error: Exception) -> str:
    """The job that the innermost call was about, if any."""
    for frame, _ in reversed(list(traceback.walk_tb(error.__traceback__))):
        for value in frame.f_locals.values():
            if isinstance(value, JobView | JobMeasured | JobQuiet | FlowsMeasured):
                return value.job
            if isinstance(value, Request):
                return value.name
    return ""


def as_told(facts: list[Fact], aside: Mapping[str, Treatment]) -> Iterator[Fact]:
    for fact in facts:
        match fact:
            case JobMeasured(name) | JobQuiet(name) | FlowsMeasured(name) if _treatment(
                name, aside
            ):
                continue
            case JobView(name, request, placed) if request and (how := _treatment(name, aside)):
                plain = replace(fact, request=_plain(request), placed=placed and _untimed(placed))
                yield JobView(name) if how == "withheld" and not placed else plain
            case RunningJobs():
                own = [(it, at, _treatment(it.name, aside)) for it, at in fact]
                requests = [_plain(it) if how else it for it, _, how in own]
                yield RunningJobs(requests, [_untimed(at) if how else at for _, at, how in own])
            case WaitingJobs(requests):
                yield from as_told([JobView(it.name, it) for it in requests], aside)
            case _:
                yield fact


def as_explained(
    job: str, found: Explanation | None, aside: Mapping[str, Treatment]
) -> Explanation | None:
    if not (how := _treatment(job, aside)):
        return found
    if isinstance(found, Running):
        return replace(found, set_aside=True)
    return found or (Waiting("set aside") if how == "withheld" else None)


def _treatment(job: str, aside: Mapping[str, Treatment]) -> Treatment | None:
    return aside.get(split_id(job)[0])


def _plain(request: Request) -> Request:
    unknown = replace(request, mesh=(), asked_mesh=(), declared=None, learned=None, recipe=None)
    return replace(unknown, timing=False, stoppable=False, expected_s=0.0)


def _untimed(placed: Placed) -> Placed:
    return replace(placed, plan=Plan(), profile=None)
