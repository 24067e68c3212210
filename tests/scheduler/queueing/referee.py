"""Holds one pool of a site to P14, with the fine print in docs/promises.md as its only excuses."""

import math
from collections import Counter
from collections.abc import Iterable

from hocket.model.planning import Decision, Standing, Start
from hocket.model.pool import DEFAULT_POOL
from hocket.scheduler.core.state.job import Job
from tests.scheduler.queueing.site import TICK_S, Site
from tests.scheduler.sure_room import (
    Claims,
    claims_in,
    excludes_most,
    killed_s,
    most_together,
    open_to,
    pool_of,
    sure_room_s,
)

SLACK_S = TICK_S + 1  # the planner is asked only that often


class Referee:
    def __init__(self, site: Site, pool: str = DEFAULT_POOL) -> None:
        self._site, self._pool = site, pool
        self._first: Job | None = None
        self._due_s = math.inf
        self._quota: float | None = None  # the first job's, unless a job ahead has since used some
        self._first_s: dict[str, float] = {}  # by job, as the log had it after the last round
        self._starts: list[tuple[Job, Claims]] = []  # in this round, each with what it found
        self._were_first: set[str] = set()  # of those
        self._claims: Claims = []  # as the planner has them, if some start was handed back
        self.counts = Counter[str]()
        site.before_commit, site.after_round = self.decided, self.judge

    def excuse(self) -> None:
        """A server failed, or a higher priority started. The first job keeps its place."""
        self._due_s = math.inf

    def decided(self, decision: Decision) -> None:
        state = self._site.state
        job = state.jobs.get(getattr(decision, "job", ""))
        if job and self._first and isinstance(decision, Start):
            self._note_use_of_quota(job, self._first)
        if job is None or pool_of(state, job) != self._pool:
            return
        if isinstance(decision, Start):
            self._judge_quota(job)
            found = self._claims if self._starts else claims_in(state)
            self._starts.append((job, found))
            if decision.standing and decision.standing.first_s is not None:
                self._were_first.add(job.id)
            claim, at = killed_s(job, state.ledger.uptime_s), decision.placement
            own = [(claim, len(at.slots))]
            self._claims = [tasks + own * (n in at.servers) for n, tasks in enumerate(found)]
            if self._first and job.spec.priority > self._first.spec.priority:
                self.excuse()
        elif isinstance(decision, Standing) and decision.latest_start_s is not None:
            self._judge_promise(job, decision.latest_start_s)

    def _judge_quota(self, started: Job) -> None:
        """A quota excuses the first job's wait, so no job from behind it may use that up."""
        state, first = self._site.state, self._first
        if first is None or first.id not in state.by_state["queued"] or first.id == started.id:
            return
        tenant = first.spec.tenant
        if tenant == started.spec.tenant and not self._must_yield(first, started):
            room = state.ledger.quotas.get(tenant, math.inf) - state.held_by[tenant]
            assert first.accelerators + started.accelerators <= room, "P14: its quota was taken"

    def _note_use_of_quota(self, started: Job, first: Job) -> None:
        if started.spec.tenant == first.spec.tenant and self._rank(started) < self._rank(first):
            self._quota = None

    def _judge_promise(self, job: Job, latest_start_s: float) -> None:
        """Jobs that started in this round count against it only if they were ahead of it."""
        if job.standing and job.standing.latest_start_s is not None:
            return
        state = self._site.state
        claims = self._claims if self._starts else claims_in(state)
        waiting = list(state.by_state["queued"].values())
        for other, found in reversed(self._starts):
            if self._may_have_been_ahead(other, job):
                break
            claims, waiting = found, [*waiting, other]
        claims = self._with_keepers(job, claims, waiting)
        bound_s = sure_room_s(state, job, claims) + state.ledger.cluster.max_delay_s
        assert latest_start_s <= bound_s + 1e-3, "P14: a latest start is later than limits give"
        self.counts["promises"] += 1

    def _with_keepers(self, first: Job, claims: Claims, waiting: Iterable[Job]) -> Claims:
        """A failed job with no limit that has kept its servers is in the way as if it ran.

        For each that it has lost, it takes the next that comes free.
        """
        state, endless = self._site.state, (it for it in waiting if not it.spec.time_limit_s)
        pool, pool_of_server = state.ledger.cluster.pool(self._pool), state.ledger.cluster.pool_of
        own = {n for n in range(len(claims)) if pool_of_server(n).name == pool.name}
        kept = own & {
            n for it in endless if it.keeps_until_s and it.id != first.id for n in it.room
        }
        usable = {n for n in own if state.servers[n].usable}
        next_free = sorted(usable - kept, key=lambda n: max(claims[n], default=(0.0, 0)))
        kept.update(next_free[: len(kept - usable)])
        for_ever = [(math.inf, pool.accelerators_per_server)]
        return [for_ever if n in kept else tasks for n, tasks in enumerate(claims)]

    def _may_have_been_ahead(self, started: Job, job: Job) -> bool:
        """Under fair share a job's age says nothing, and nearly every job has a standing."""
        if started.keeps_until_s and started.id in self._were_first:
            return True
        if self._site.state.ledger.fair_share.on:
            was_first = bool(job.standing and job.standing.first_s)
            outranks = started.spec.priority > job.spec.priority
            return started.id in self._were_first or outranks or was_first
        return bool(started.standing or _place(started) < _place(job) or job.standing)

    def judge(self) -> None:
        site, starts, self._starts = self._site, self._starts, []
        self._were_first.clear()
        queued = site.state.by_state["queued"]
        if site.planner.busy or any(job.id in queued for job, _ in starts):
            return  # another round follows at once
        name, latest_s = site.first(self._pool) or (None, None)
        if self._first is None or name != self._first.id:
            if self._first and self._first.id in queued:
                is_fair = self._must_yield(self._first, queued.get(name or ""))
                assert is_fair, "P14: the first job lost its place"
            self._first, self._due_s = None, math.inf
        standings = (job.standing for job in queued.values() if job.standing)
        self._first_s = {each.job: each.first_s for each in standings if each.first_s}
        if name is None:
            return
        job = self._first = queued[name]
        self._quota = site.state.ledger.quotas.get(job.spec.tenant, math.inf)
        assert job.standing and job.standing.first_s, "P14: the log does not know who is first"
        if any(self._has_a_room_above(other, job) for other in queued.values()):
            self.excuse()
        sure_s = sure_room_s(site.state, job, claims_in(site.state))
        if latest_s is None:
            claims = self._with_keepers(job, claims_in(site.state), queued.values())
            is_unsure = sure_room_s(site.state, job, claims) == math.inf
            assert is_unsure and self._due_s == math.inf, "P14: a latest start is missing"
            return
        assert latest_s <= max(self._due_s, site.now_s), "P14: a latest start was put off"
        bound_s = max(sure_s, job.standing.latest_start_s or 0.0)
        assert latest_s <= bound_s + 1e-3, "P14: a latest start is later than limits now give"
        self._due_s = min(self._due_s, latest_s)
        assert site.now_s <= self._due_s + SLACK_S, "P14: a job waits past its latest start"

    def _has_a_room_above(self, other: Job, first: Job) -> bool:
        """A higher priority goes first, though one that excludes most servers is not called so."""
        state = self._site.state
        is_above = pool_of(state, other) == self._pool and other.spec.priority > first.spec.priority
        return is_above and bool(other.room) and excludes_most(state, other)

    def _must_yield(self, job: Job, successor: Job | None) -> bool:
        """It is outranked, too few servers are left, or its tenant's quota holds it back.

        Not if jobs from behind it have taken that quota.
        """
        state, spec = self._site.state, job.spec
        needed = state.ledger.cluster.pool(spec.pool).servers_for(spec.accelerators)
        quota = state.ledger.quotas.get(spec.tenant, math.inf)
        queued = state.by_state["queued"].values()
        claimed = sum(
            other.spec.accelerators
            for other in queued
            if other.spec.tenant == spec.tenant and other.spec.accelerators <= quota
            if self._rank(other) < self._rank(job)
        )
        is_over_quota = state.held_by[spec.tenant] + claimed + spec.accelerators > quota
        return (
            (successor is not None and self._rank(successor) < self._rank(job))
            or most_together(state, open_to(state, job), job.spec.segment) < needed
            or (is_over_quota and (claimed > 0 or quota != self._quota))
        )

    def _rank(self, job: Job) -> tuple[int, float]:
        """Within a priority, a job that was first earlier, and only stepped aside, is ahead."""
        return -job.spec.priority, self._first_s.get(job.id, math.inf)


def _place(job: Job) -> tuple[int, float, int]:
    return -job.spec.priority, job.queued_uptime_s, int(job.id)
