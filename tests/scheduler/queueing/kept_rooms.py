"""A check that no stop is for nothing, worked out from the log with none of the planner's code."""

import math

from hocket.model.planning import Decision, RoomKept, Start
from hocket.scheduler.core.state.job import Job
from tests.scheduler.queueing.site import Site
from tests.scheduler.sure_room import claims_in, killed_s, open_to, pool_of, sure_room_s


class KeptRooms:
    """A room is given up only if its job starts, or if something that goes first explains it."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self._started: set[str] = set()  # in this round, though the start may be handed back
        self._taken: set[int] = set()  # servers, by those of them that were first

    def decided(self, decision: Decision) -> None:
        if isinstance(decision, Start):
            self._started.add(decision.job)
            if decision.standing and decision.standing.first_s is not None:
                self._taken.update(decision.placement.servers)
        elif isinstance(decision, RoomKept) and not decision.servers:
            job = self._site.state.by_state["queued"].get(decision.job)
            if job and job.room and job.id not in self._started:
                assert self._is_excused(job), "queue: a room was given up for nothing"

    def end_round(self) -> None:
        self._started, self._taken = set(), set()

    def _is_excused(self, job: Job) -> bool:
        state = self._site.state
        tasks = (task for number in job.room for task in state.servers[number].tasks)
        staying = [state.jobs[t.job] for t in tasks if t.job not in self._started]
        servers = {number for each in staying for number in each.placement.servers}
        if not set(open_to(state, job)).difference(self._taken).issuperset(job.room):
            return True
        if not all(state.servers[number].usable for number in servers):
            return True
        if any(each.state != "stopping" or each.latest.partly_released for each in staying):
            return True
        if staying:
            return any(self._is_due(each) for each in self._rivals(job))
        return self._lacks_quota(job) or any(self._delays(job, j) for j in self._rivals(job))

    def _rivals(self, job: Job) -> list[Job]:
        """Those of its pool that may have been first in this round."""
        state = self._site.state
        others = (*state.by_state["queued"].values(), *map(state.jobs.__getitem__, self._started))
        return [each for each in others if pool_of(state, each) == pool_of(state, job)]

    def _is_due(self, first: Job) -> bool:
        state, standing = self._site.state, first.standing
        latest_s = standing.latest_start_s if standing else None
        if latest_s is not None:
            return latest_s <= state.ledger.uptime_s
        return not state.ledger.cluster.max_delay_s

    def _delays(self, job: Job, first: Job) -> bool:
        state, now_s = self._site.state, self._site.state.ledger.uptime_s
        if first.id == job.id or first.id in self._started:
            return False
        claims = claims_in(state)
        own = [(killed_s(job, now_s), state.ledger.cluster.accelerators_per_server)]
        sure_s = sure_room_s(state, first, claims)
        with_it = [tasks + own * (number in job.room) for number, tasks in enumerate(claims)]
        return sure_s == math.inf or sure_room_s(state, first, with_it) > sure_s

    def _lacks_quota(self, job: Job) -> bool:
        state, tenant = self._site.state, job.spec.tenant
        own = (each for each in state.by_state["queued"].values() if each.spec.tenant == tenant)
        wanted = state.held_by[tenant] + sum(each.accelerators for each in own)
        return wanted > state.ledger.quotas.get(tenant, math.inf)
