"""Checks of the whole queue, worked out from the log with none of the planner's code.

No job waits for long beside room that it may use, unless a job that goes first explains it. Nobody
is passed over beyond the maximum wait. And `why` always has a reason.
"""

import math
from collections import defaultdict

from hocket.model.planning import Decision, Standing, Start, Waiting
from hocket.scheduler.core.state.job import Job
from tests.scheduler.queueing.site import Site
from tests.scheduler.sure_room import (
    claims_in,
    excludes_most,
    most_together,
    open_to,
    pool_of,
    sure_room_s,
)

PATIENCE_S = 600.0  # a planner that has no news looks at its queue only every few minutes


class IdleRoom:
    def __init__(self, site: Site) -> None:
        self._site = site
        self._unexplained_s: dict[str, float] = {}  # by job: since when
        self._next_s: dict[str, float] = {}  # likewise, for a user's only job that could run

    def decided(self, decision: Decision) -> None:
        queued, share = self._site.state.by_state["queued"], self._site.state.ledger.fair_share
        if not (isinstance(decision, Start | Standing) and (job := queued.get(decision.job))):
            return
        if isinstance(decision, Start):
            self._next_s.pop(job.id, None)
        is_new_first = isinstance(decision, Standing) and decision.first_s is not None
        if _was_first(job) or not (is_new_first or isinstance(decision, Start)):
            return
        for name, since_s in self._next_s.items():
            owed = queued.get(name)
            if (
                owed
                and self._could_run(owed)
                and self._is_fair()
                and self._site.now_s > since_s + share.max_wait_s + PATIENCE_S
                and job.queued_uptime_s > since_s + PATIENCE_S
                and self._group(job) == self._group(owed)
                and job.spec.priority == owed.spec.priority
            ):
                takes_quota = not self._has_quota(owed, job.accelerators)
                assert not (is_new_first or takes_quota), "queue: the maximum wait was not kept"

    def judge(self) -> None:
        site = self._site
        if not site.is_at_rest:
            return
        jobs = [job for job in site.state.by_state["queued"].values() if self._could_run(job)]
        firsts = {pool: site.first(pool) for pool in {pool_of(site.state, job) for job in jobs}}
        names = {pool: first[0] for pool, first in firsts.items() if first}
        self._unexplained_s = {
            job.id: self._unexplained_s.get(job.id, site.now_s)
            for job in jobs
            if not self._is_explained(job, jobs, names)
        }
        since_s = min(self._unexplained_s.values(), default=math.inf)
        assert site.now_s < since_s + PATIENCE_S, "queue: a job waits for nothing"
        self._note_next(jobs)
        for job in jobs:
            why = site.planner.explain(job.id)
            assert isinstance(why, Waiting) and why.reason != "new", "queue: why has no reason"
            ahead = site.state.jobs[why.behind] if why.behind else None
            assert not ahead or ahead.state == "queued" or ahead.room, "queue: why is out of date"

    def _is_explained(self, job: Job, jobs: list[Job], firsts: dict[str, str]) -> bool:
        """The first jobs themselves are the referee's to judge."""
        state = self._site.state
        if pool_of(state, job) in firsts or not self._has_quota(job):
            return True
        if excludes_most(state, job) and self._must_wait_its_turn(job):
            return True
        rivals = [each for each in jobs if each.spec.tenant == job.spec.tenant and each is not job]
        rivals = [j for j in rivals if j.room or self._has_room(j) or not excludes_most(state, j)]
        if self._has_quota(job, sum(each.accelerators for each in rivals)):
            return False
        return any(
            pool_of(state, each) in firsts or not (self._has_room(each) and self._has_quota(each))
            for each in rivals
        )

    def _must_wait_its_turn(self, job: Job) -> bool:
        """Of a job that is promised nothing: it lacks room, or others like it may go first."""
        state = self._site.state
        queued, pool = state.by_state["queued"].values(), pool_of(state, job)
        own = [each for each in queued if pool_of(state, each) == pool]
        return len(own) > 1 or not self._has_room(job)

    def _note_next(self, jobs: list[Job]) -> None:
        own = defaultdict[object, list[Job]](list)
        for job in jobs if self._is_fair() else ():
            if not excludes_most(self._site.state, job):
                own[self._group(job), job.user].append(job)
        only = (each[0].id for each in own.values() if len(each) == 1)
        self._next_s = {name: self._next_s.get(name, self._site.now_s) for name in only}

    def _is_fair(self) -> bool:
        return self._site.state.ledger.fair_share.on

    def _group(self, job: Job) -> tuple[str, str]:
        return pool_of(self._site.state, job), job.spec.tenant

    def _could_run(self, job: Job) -> bool:
        state = self._site.state
        servers = state.ledger.cluster.pool(job.spec.pool).servers_for(job.accelerators)
        quota = state.ledger.quotas.get(job.spec.tenant, math.inf)
        is_small_enough = servers <= most_together(state, open_to(state, job), job.spec.segment)
        return is_small_enough and job.accelerators <= quota and not job.backoff.until_s

    def _has_room(self, job: Job) -> bool:
        state = self._site.state
        for_ever = [[(math.inf, slots) for _, slots in tasks] for tasks in claims_in(state)]
        return sure_room_s(state, job, for_ever) < math.inf

    def _has_quota(self, job: Job, claimed: int = 0) -> bool:
        state, tenant = self._site.state, job.spec.tenant
        wanted = state.held_by[tenant] + claimed + job.accelerators
        return wanted <= state.ledger.quotas.get(tenant, math.inf)


def _was_first(job: Job) -> bool:
    return bool(job.standing and job.standing.first_s is not None)
