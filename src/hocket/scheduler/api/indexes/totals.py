"""Sums over the placed jobs, by tenant and user.

A job's cost grows evenly with the uptime until its record changes, or one of its servers falls
silent or is heard again. So it is kept as a line, in whole microseconds, and lines add up exactly.
"""

from collections import defaultdict
from collections.abc import Iterable
from itertools import chain
from operator import add, sub

from msgspec import Struct
from msgspec.structs import astuple

from hocket.scheduler.api.indexes.index import Index
from hocket.scheduler.core.state.costs import line_of, repriced
from hocket.scheduler.core.state.job import PLACED, Job
from hocket.scheduler.core.state.lines import Line
from hocket.scheduler.core.state.state import Changes, State

Holder = tuple[str, str]  # a tenant and a user


class Held(Struct, frozen=True, gc=False):
    accelerators: int = 0
    borrowed: int = 0
    objecting: int = 0  # running jobs that would decline a stop
    # The lines: each is its value at uptime 0, and its slope.
    accelerator_us: int = 0
    charged_accelerators: int = 0
    borrowed_us: int = 0
    charged_borrowed: int = 0
    core_us: int = 0
    charged_cores: int = 0

    def accelerator_s(self, uptime_s: float) -> float:
        return Line(self.accelerator_us, self.charged_accelerators).at(uptime_s)

    def borrowed_s(self, uptime_s: float) -> float:
        return Line(self.borrowed_us, self.charged_borrowed).at(uptime_s)

    def core_s(self, uptime_s: float) -> float:
        return Line(self.core_us, self.charged_cores).at(uptime_s)


NOTHING = Held()


class Totals(Index[str]):
    def _begin(self) -> Iterable[str]:
        self.sums = defaultdict[Holder, Held](Held)
        self.jobs = defaultdict[Holder, dict[str, Held]](dict)
        self.with_outages: set[str] = set()  # of the placed and the queued jobs
        self._holder_of: dict[str, Holder] = {}
        queued = (it.id for it in self.state.by_state["queued"].values() if it.totals.outages.count)
        return chain(queued, *(self.state.by_state[it] for it in PLACED))

    def _touched(self, changes: Changes) -> Iterable[str]:
        return repriced(self.state, changes)

    def _renew(self, part: str) -> None:
        if holder := self._holder_of.pop(part, None):
            old = astuple(self.jobs[holder].pop(part))
            self.sums[holder] = Held(*map(sub, astuple(self.sums[holder]), old))
        self.with_outages.discard(part)
        if not (job := self.state.jobs.get(part)):
            return
        if job.totals.outages.count and (job.is_placed or job.state == "queued"):
            self.with_outages.add(part)
        if job.is_placed:
            holder = self._holder_of[part] = job.spec.tenant, job.user
            held = self.jobs[holder][part] = _held(self.state, job)
            self.sums[holder] = Held(*map(add, astuple(self.sums[holder]), astuple(held)))
            self._spend(1 + job.latest.width // 4)


def _held(state: State, job: Job) -> Held:
    line, is_loan = astuple(line_of(state, job)), job.spec.borrow
    accelerators, cores = (line, (0, 0)) if job.placement.slots else ((0, 0), line)
    objects = job.state == "running" and job.latest.rows.objecting > 0
    held, loan = job.held_accelerators, accelerators if is_loan else (0, 0)
    return Held(held, held * is_loan, objects, *accelerators, *loan, *cores)
