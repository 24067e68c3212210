"""P14, as the log shows it.

Under any fault, a waiting job keeps what it was promised. Once the faults are over and while all
servers are usable, a new promise is no later than limits give, and the first job starts by its
latest start, or as soon as limits allow if faults have already put that out of reach. A promise
that counted a start which was then refused must be brought forward at once, and kept as it then is.

All of that is in uptime, which is held to the simulation's true time: it never runs ahead, and once
the faults are over it does not fall behind.
"""

import math
from collections import Counter
from collections.abc import Iterable, Sequence

from hocket.model.arrays import id_order
from hocket.model.plan import Placement
from hocket.model.planning import Standing, Start
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State
from tests.scheduler.sure_room import claims_in, killed_s, pool_of, sure_room_s

LAUNCH_S = 2.0  # from a placement to its processes, and from their end to the next placement
RECONNECTING_S = 15.0  # from the last fault until every agent is back
UNHEARD_S = 0.5  # for so long the planner may not know what the log does

_Recent = tuple[float, float, Placement]  # when it was news, the end of a job's limit, and where


def _turn(job: Job, standing: Standing) -> tuple[float | None, float, tuple[int, str, int]]:
    """Of jobs that became first in one round of planning, the oldest did so first."""
    return standing.first_s, job.queued_uptime_s, id_order(job.id)


def _latest_s(standing: Standing) -> float:
    return standing.latest_start_s or math.inf


class LatestStarts:
    def __init__(self, counts: Counter[str]) -> None:
        self._counts = counts
        self._calm, self._troubled_s = False, 0.0
        self._faulty_s = 0.0
        self._grace_s = 0.0  # the longest of any borrower, for which a promise leaves time
        self.are_waived = False  # for a quota or the calendar; `queueing` has their referees
        self.not_firm: set[str] = set()  # parts of sets that have waited in several queues
        self._waived: set[str] = set()  # jobs that had promises then, and still wait
        self._outranked_s: dict[str, float] = {}  # by job, when it last was
        self._written_s = self._uptime_s = 0.0  # of the last entry
        self._least_lag_s = -math.inf  # of the uptime behind the true time
        self._calm_lag_s = math.inf
        self._ended: list[_Recent] = []
        self._refused: list[_Recent] = []
        self._too_late: dict[str, float] = {}  # by job, when it was promised more than limits give
        self._avoided: dict[str, set[int]] = {}
        self._avoided_lately: dict[str, tuple[float, set[int]]] = {}  # until when, and which
        self._promised: dict[str, Standing] = {}
        self._may_be_put_off: set[str] = set()
        self._extensions: list[tuple[int, Job]] = []  # each at its position
        self._due_s: dict[str, float] = {}  # of each pool's first job, if the site has been calm

    def faults_are_over(self) -> None:
        self._calm = True

    def _note_extension(self, state: State, job: Job, standings: Iterable[Standing]) -> None:
        """That may put off, once, each promise in its pool that it could now outlast."""
        until_s = killed_s(job, job.latest.launched_uptime_s) + LAUNCH_S
        for standing in standings:
            is_near = pool_of(state, state.job(standing.job)) == pool_of(state, job)
            if is_near and _latest_s(standing) < until_s:
                self._may_be_put_off.add(standing.job)
                self._due_s.pop(standing.job, None)

    def promised(self, state: State, standing: Standing, seen: int) -> None:
        """A new promise was made before any extension that its planner had not yet seen."""
        if standing.job in self._promised or standing.job not in state.by_state["queued"]:
            return
        for position, job in self._extensions:
            if position > seen:
                self._note_extension(state, job, [standing])

    def written(self, uptime_s: float, true_s: float) -> None:
        """An entry was stamped at some moment since the one before it was written."""
        lag_s = true_s - uptime_s
        assert uptime_s >= self._uptime_s, "P14: the uptime went back"
        assert lag_s >= self._least_lag_s - 1e-6, "P14: the uptime ran ahead"
        self._least_lag_s = max(self._least_lag_s, self._written_s - uptime_s)
        self._written_s, self._uptime_s = true_s, uptime_s
        if self._calm:
            self._calm_lag_s = min(self._calm_lag_s, lag_s)
            assert lag_s <= self._calm_lag_s + 0.1, "P14: the uptime fell behind"

    def decided(self, state: State, start: Start) -> None:
        if (job := state.jobs.get(start.job)) and job.spec.borrow:
            return
        if job and not (job.is_placed or job.claim):
            self._counts["refused starts"] += 1
            now_s = state.ledger.uptime_s
            self._refused.append((now_s, killed_s(job, now_s, start.placement), start.placement))
        elif job:  # a promise of the same round reaches the log after this start
            for other in state.by_state["queued"].values():
                is_near = pool_of(state, other) == pool_of(state, job)
                if is_near and other.spec.priority < job.spec.priority:
                    self._outranked_s[other.id] = state.ledger.uptime_s

    def check(self, state: State, demoted: set[str], extended: Sequence[str] = ()) -> None:
        """`demoted` has the jobs whose users have just given up their promises, by an update."""
        for name in extended:
            self._note_extension(state, state.job(name), self._promised.values())
            self._extensions.append((state.ledger.position, state.job(name)))
        for job in map(state.job, state.changes.ended):
            until_s = killed_s(job, job.latest.placed_uptime_s)
            self._ended.append((state.ledger.uptime_s, until_s, job.placement))
        had_one = set(self._promised)
        before = {name: it for name, it in self._promised.items() if name not in demoted}
        queued = state.by_state["queued"]
        graces_s = (job.spec.grace_s for job in queued.values() if job.spec.borrow)
        self._grace_s = max([self._grace_s, *graces_s])
        self._promised = {
            job.id: job.standing
            for job in queued.values()
            if job.standing and job.standing.latest_start_s is not None
        }
        self._waived = self._promised.keys() & (self._promised if self.are_waived else self._waived)
        self._promised = {it: one for it, one in self._promised.items() if it not in self._waived}
        before = {name: it for name, it in before.items() if name not in self._waived}
        before = {name: it for name, it in before.items() if name not in self.not_firm}
        self._may_be_put_off &= before.keys() | (self._promised.keys() - had_one)
        for name in before.keys() & queued.keys():
            old, new = before[name], self._promised.get(name, Standing(name))
            assert old.first_s == new.first_s, "P14: a job lost its place"
            if _latest_s(new) > _latest_s(old):
                assert name in self._may_be_put_off, "P14: a promise was put off"
                self._may_be_put_off.remove(name)
                del before[name]  # so that it is judged as a new one
            if _latest_s(new) < _latest_s(old):
                self._counts["latest starts brought forward"] += 1
                if name in self._due_s:
                    self._due_s[name] = _latest_s(new)
        firsts: dict[str, Standing] = {}  # by pool
        promised = self._not_outranked(state) if self._is_calm(state) else []
        self._check_launches(state)
        for standing in sorted(promised, key=lambda each: _turn(queued[each.job], each)):
            firsts.setdefault(pool_of(state, queued[standing.job]), standing)
        firsts = {pool: it for pool, it in firsts.items() if it.job not in self.not_firm}
        names = {first.job for first in firsts.values()}
        self._due_s = {name: due_s for name, due_s in self._due_s.items() if name in names}
        self._too_late = {name: at_s for name, at_s in self._too_late.items() if name in names}
        for first in firsts.values():
            self._check_first(state, queued[first.job], first, is_new=first.job not in before)

    def _not_outranked(self, state: State) -> list[Standing]:
        """A higher priority in its own pool may break a job's promise."""
        queued, now_s = state.by_state["queued"], state.ledger.uptime_s
        for job in map(queued.__getitem__, self._promised):
            rivals = (one for one in queued.values() if pool_of(state, one) == pool_of(state, job))
            rivals = (one for one in rivals if not one.spec.borrow)
            if any(rival.spec.priority > job.spec.priority for rival in rivals):
                self._outranked_s[job.id] = now_s
        return [
            standing
            for name, standing in self._promised.items()
            if now_s > self._outranked_s.get(name, -math.inf) + LAUNCH_S
        ]

    def _is_calm(self, state: State) -> bool:
        """A server that a job must newly avoid, after it became first, counts as failed."""
        before, now_s = self._avoided, state.ledger.uptime_s
        self._avoided = {
            job.id: set(job.backoff.avoid) for job in state.by_state["queued"].values()
        }
        self._avoided_lately |= {name: (now_s, some) for name, some in before.items() if some}
        waited = self._promised.keys() & before.keys()
        avoids_more = any(self._avoided[name] - before[name] for name in waited)
        is_whole = all(server.usable for server in state.servers)
        if not self._calm or self.are_waived or self._waived or avoids_more or not is_whole:
            self._troubled_s = now_s
        return now_s > self._troubled_s + LAUNCH_S

    def _check_launches(self, state: State) -> None:
        """A launch that the log calls late puts off latest starts, so it needs a fault."""
        if not self._calm:
            self._faulty_s = state.ledger.uptime_s
        for job in state.placed():
            is_excused = job.latest.placed_uptime_s < self._faulty_s + RECONNECTING_S
            is_excused |= job.latest.placed_uptime_s < job.backoff.set_ready_s  # it was counted
            is_late = job.latest.launched_uptime_s > job.latest.placed_uptime_s
            assert is_excused or not is_late, "P14: a launch counts as late for no reason"

    def _bound_s(self, state: State, job: Job, *news: list[_Recent]) -> float:
        """The latest that may be promised, by a planner that lacks the last of this news."""
        claims, lately_s = claims_in(state), state.ledger.uptime_s - UNHEARD_S
        for other in state.by_state["queued"].values():  # see the first of P14's exceptions
            if other is not job and other.keeps_until_s and not other.spec.time_limit_s:
                for server in other.room:
                    claims[server].append((math.inf, len(other.placement.slots)))
        for some in news:
            some[:] = [each for each in some if each[0] > lately_s]
            for _, until_s, placement in some:
                for server in placement.servers:
                    claims[server].append((until_s, len(placement.slots)))
        sure_s = sure_room_s(state, self._as_planned(state, job), claims)
        return sure_s + state.ledger.cluster.max_delay_s + LAUNCH_S + self._grace_s

    def _as_planned(self, state: State, job: Job) -> Job:
        """The planner may not have heard yet that the job has stopped avoiding some servers."""
        until_s, avoided = self._avoided_lately.get(job.id, (-math.inf, set()))
        is_recent = not job.backoff.avoid and until_s > state.ledger.uptime_s - UNHEARD_S
        return job.with_backoff(avoid=tuple(avoided)) if is_recent else job

    def _check_first(self, state: State, job: Job, standing: Standing, is_new: bool) -> None:
        sure_s = job.claim.ready_s if job.claim else sure_room_s(state, job, claims_in(state))
        latest_s = _latest_s(standing)
        if job.claim and is_new:  # it was promised and started in one round
            return
        if job.id not in self._due_s:
            self._due_s[job.id] = latest_s if is_new else max(latest_s, sure_s)
            self._counts["latest starts"] += 1
            if is_new:
                bound_s = self._bound_s(state, job, self._ended, self._refused)
                assert latest_s <= bound_s, "P14: a promise is later than limits give"
                self._too_late[job.id] = state.ledger.uptime_s
        if job.id in self._too_late and latest_s <= self._bound_s(state, job, self._ended):
            del self._too_late[job.id]
        waited_s = state.ledger.uptime_s - self._too_late.get(job.id, math.inf)
        assert waited_s <= UNHEARD_S, "P14: a promise still counts a start that was refused"
        is_in_time = sure_s <= self._due_s[job.id] + LAUNCH_S
        assert is_in_time, "P14: a job waits past its latest start, or may have to"
