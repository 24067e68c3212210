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
from hocket.scheduler.core.state.costs import cost_of
from hocket.scheduler.core.state.job import PLACED, Job
from hocket.scheduler.core.state.state import Changes, State

Holder = tuple[str, str]  # a tenant and a user

_AHEAD_S = 1000.0  # the slope of a line is taken over this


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
        return max(0.0, self.accelerator_us / 1e6 + self.charged_accelerators * uptime_s)

    def borrowed_s(self, uptime_s: float) -> float:
        return max(0.0, self.borrowed_us / 1e6 + self.charged_borrowed * uptime_s)

    def core_s(self, uptime_s: float) -> float:
        return max(0.0, self.core_us / 1e6 + self.charged_cores * uptime_s)


NOTHING = Held()


class Totals(Index[str]):
    def _begin(self) -> Iterable[str]:
        self.sums = defaultdict[Holder, Held](Held)
        self.jobs = defaultdict[Holder, dict[str, Held]](dict)
        self.with_outages: set[str] = set()  # of the placed and the queued jobs
        self._holder_of: dict[str, Holder] = {}
        return chain(self.state.by_state["queued"], *(self.state.by_state[it] for it in PLACED))

    def _touched(self, changes: Changes) -> Iterable[str]:
        yield from changes.replaced
        for number, old in changes.replaced_servers.items():
            server = self.state.servers[number]
            if old.replica is None or server.replica is None:
                yield from (task.job for task in server.tasks)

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
    now_s, is_loan = state.ledger.uptime_s, job.spec.borrow
    lines = []
    for now, then in zip(cost_of(state, job), cost_of(state, job, _AHEAD_S), strict=True):
        slope = round((then - now) / _AHEAD_S)
        lines.append((round(1e6 * (now - slope * now_s)), slope))
    objects = job.state == "running" and job.latest.rows.objecting > 0
    held, loan = job.held_accelerators, lines[0] if is_loan else (0, 0)
    return Held(held, held * is_loan, objects, *lines[0], *loan, *lines[1])
