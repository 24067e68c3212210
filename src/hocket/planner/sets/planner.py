"""Adds sets to the planners of single jobs, which hear only of their `groups`.

A set is unknown to them until all its parts wait. If it is one group, it then waits like one job.

With several groups, one at a time is in a queue. When that gets a place, the place is only noted,
and the next group is queued at once. If all get one, the set starts. If one does not, the places
are given back, and the set waits in that group's queue. So it holds nothing meanwhile. Such a group
is *tentative*: since its set may not start, no job is stopped or replanned for it, and since nobody
knows when the set will begin, the group is not backfilled.

Two busy queues could then pass a set back and forth for ever. So a group *keeps* its place while a
later one waits, if it has once had no room when a later one had. All sets have their groups in one
order, so no two wait for each other's servers.

No queue can stand for the quota of several groups. So while that does not hold them all, the set
*rests* outside the queues, and is tried again now and then. Small jobs could keep a quota too full
for ever. So a set that has long rested *gathers* it: each group keeps its place, and with that its
part of the quota. Only one set of a tenant does so at a time, and it rests again if another job is
ahead of it for the quota. So nothing waits for a part that is kept for something that waits for it.

A reservation's CPU parts may have a place that borrowers are on. Those are evicted once all groups
have places, which the set keeps until they have gone. It begins again if they linger, or if
it loses a server.

Noted places are not in the log. A new planner begins where the log has the set's standing.
"""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from itertools import islice

from msgspec.structs import replace

from hocket.model.cluster import Cluster
from hocket.model.job import OVERDUE_S, SILENCE_S, Request
from hocket.model.planning import (
    Decision,
    Explanation,
    Fact,
    Forecast,
    JobView,
    Replan,
    RoomKept,
    ServerView,
    SiteView,
    Standing,
    Start,
    Waiting,
)
from hocket.planner.cpu.planner import Trainings, WithCpuJobs
from hocket.planner.sets.groups import Group, groups_of

ANSWER_S = 5.0  # a busy planner has so long to place the next group
REST_S = 30.0
WATCHED = 64  # resting sets, which are tried as soon as enough of their quota is free
PASSED_S = 3600.0  # before a set gathers its quota, which leaves servers idle
LONGEST_KEPT_S = 6 * 3600.0  # since the group that is waited for may never fit


@dataclass(eq=False, slots=True)
class _Set:
    views: dict[str, JobView] = field(default_factory=dict)  # of the parts that wait
    groups: list[Group] = field(default_factory=list)  # once all do
    places: dict[int, Start] = field(default_factory=dict)  # by group
    queued: int | None = None  # that group; none once the set's start has been decided
    asked_s: float = -math.inf  # when that was queued
    keeping: set[int] = field(default_factory=set)  # the groups that keep a place
    passed_since_s: float = math.inf  # when it first rested for its quota

    @property
    def tenant(self) -> str:
        return self.groups[0].request.tenant

    @property
    def accelerators(self) -> int:
        return sum(group.request.accelerators for group in self.groups)

    @property
    def spans_gpu_queues(self) -> bool:
        return sum(bool(group.request.accelerators) for group in self.groups) > 1


class WithSets(WithCpuJobs):
    def __init__(self, trainings: Trainings, cluster: Cluster) -> None:
        super().__init__(trainings, cluster)
        self._cluster = cluster
        self._sets: dict[str, _Set] = {}  # by number
        self._set_of: dict[str, str] = {}  # by waiting part
        self._with_places: dict[_Set, None] = {}
        self._evicting: dict[_Set, float] = {}  # those that have all their places, until when
        self._lost_s: dict[int, float] = {}  # by unusable server, when no set waits for it any more
        self._resting: dict[_Set, float] = {}  # until when
        self._over_quota: dict[_Set, None] = {}  # of those, the ones that running jobs keep out
        self._unjudged: dict[_Set, None] = {}  # queued since the last round, whatever the quota
        self._now_s = -math.inf
        self._gathering: dict[str, _Set] = {}  # by tenant
        self._unplanned: set[str] = set()  # parts that were started with no plan of their own
        self._is_asking = False  # a queue has changed since the last decision

    @property
    def busy(self) -> bool:
        return super().busy or self._is_asking

    def tell(self, fact: Fact) -> None:
        if isinstance(fact, JobView) and (fact.together or fact.job in self._set_of):
            self._follow(fact)
            return
        super().tell(fact)
        if isinstance(fact, ServerView):
            self._follow_servers(fact)
        if isinstance(fact, SiteView) and fact.quotas:
            queued = (it for it in self._sets.values() if it.queued is not None)
            self._unjudged |= dict.fromkeys(it for it in queued if it.tenant in fact.quotas)

    def decide(self, now_s: float) -> list[Decision]:
        self._now_s = now_s
        self._wake_those_within_quota()
        unjudged, self._unjudged = self._unjudged, {}
        over = [it for it in unjudged if not it.places and self._is_over_quota(it)]
        given_up = [each for waiting in over for each in self._rest(waiting)]
        decisions, self._is_asking = super().decide(now_s), False
        if not self._sets:
            return decisions
        is_at_rest = not super().busy
        decisions = [own for each in decisions for own in self._for_the_log(each, now_s)]
        for waiting in list(self._evicting):
            decisions += self._start_or_evict(waiting, now_s)
        for waiting in list(self._with_places):
            if waiting.asked_s + ANSWER_S <= now_s or (is_at_rest and not self._is_asking):
                decisions += self._give_back(waiting, now_s)
        rested = next(iter(self._resting), None)  # one at a time, or they would meet again
        if rested and self._resting[rested] <= now_s and not self._is_asking:
            self._wake(rested)
        return given_up + decisions

    def explain(self, name: str) -> Explanation | None:
        if name not in self._set_of:
            return super().explain(name)
        waiting = self._sets[self._set_of[name]]
        if waiting.queued is None:
            groups = (it for it in waiting.groups if it.request.accelerators)
            names = tuple(part.name for group in groups for part in group.parts)
            whole = Waiting("quota", parts=names, accelerators=waiting.accelerators)
            return whole if waiting in self._resting else None
        group = waiting.groups[waiting.queued]
        if not isinstance(why := super().explain(group.name), Waiting):
            return None
        if group.request.is_tentative:  # one queue's promise does not start the set
            why = replace(why, first=False, latest_start_s=None)
        names = tuple(part.name for part in group.parts)
        return replace(why, parts=names, accelerators=group.request.accelerators)

    def forecast(self, backlogs: Mapping[str, int]) -> Forecast:
        starts_s = super().forecast(backlogs).starts_s
        for name in starts_s.keys() & self._set_of.keys():
            starts_s |= dict.fromkeys(self._sets[self._set_of[name]].views, starts_s[name])
        return Forecast(starts_s)

    def _follow_servers(self, view: ServerView) -> None:
        if view.usable:
            for server in view.servers:
                self._lost_s.pop(server, None)
        else:
            lost_s = -math.inf if view.silent_s is None else view.silent_s + SILENCE_S
            self._lost_s |= dict.fromkeys(view.servers, lost_s)

    def _has_lost_a_server(self, waiting: _Set, now_s: float) -> bool:
        starts = (each for it in waiting.places.values() for each in (it, *it.others))
        servers = (server for each in starts for server in each.placement.servers)
        return any(self._lost_s.get(server, math.inf) <= now_s for server in servers)

    def _follow(self, view: JobView) -> None:
        name, number = view.job, view.together.set if view.together else self._set_of[view.job]
        waiting = self._sets.setdefault(number, _Set())
        known = waiting.views.pop(name, None)
        if not known:
            super().tell(JobView(name, ended=view.ended))
        is_same = known and (known.request, known.together) == (view.request, view.together)
        if not is_same or (waiting.queued is None and waiting not in self._resting):
            self._dissolve(waiting)
        if not view.together:
            self._let_go(view, waiting)
            return
        waiting.views[name], self._set_of[name] = replace(view, ended=None), number
        if waiting.queued is not None:
            if name == waiting.groups[waiting.queued].name:
                self._enqueue(waiting, waiting.queued)
        elif view.together.parts == len(waiting.views) and waiting not in self._resting:
            self._assemble(waiting)

    def _let_go(self, view: JobView, waiting: _Set) -> None:
        """Of a part that no longer waits with its set."""
        number = self._set_of.pop(view.job)
        if not waiting.views:
            del self._sets[number]
        super().tell(view)
        if view.placed and view.job in self._unplanned:
            super().tell(SiteView(stale_plans=(view.job,)))
        self._unplanned.discard(view.job)

    def _assemble(self, waiting: _Set) -> None:
        views = waiting.views
        if len({view.together for view in views.values()}) > 1:  # more news is on its way
            return
        waiting.groups = groups_of(
            filter(None, (it.request for it in views.values())), self._cluster
        )
        self._begin(waiting)

    def _begin(self, waiting: _Set) -> None:
        logged = [waiting.views[group.name] for group in waiting.groups]
        self._enqueue(waiting, next((n for n, view in enumerate(logged) if _has_earned(view)), 0))

    def _wake(self, waiting: _Set) -> None:
        del self._resting[waiting]
        self._consider_gathering(waiting)
        if self._is_over_quota(waiting):
            self._stay_out(waiting)
        else:
            self._over_quota.pop(waiting, None)
            self._begin(waiting)
        self._is_asking = True

    def _wake_those_within_quota(self) -> None:
        """Before later jobs take it. Of each tenant one is woken, or they would meet."""
        woken = set[str]()
        for waiting in list(islice(self._over_quota, WATCHED)):
            if waiting.tenant not in woken and not self._is_over_quota(waiting):
                woken.add(waiting.tenant)
                self._wake(waiting)

    def _dissolve(self, waiting: _Set) -> None:
        self._leave_the_queues(waiting)
        waiting.groups = []

    def _leave_the_queues(self, waiting: _Set) -> None:
        for group in waiting.groups:
            self._withdraw(group)
        waiting.places, waiting.queued = {}, None
        for each in self._with_places, self._resting, self._over_quota, self._unjudged:
            each.pop(waiting, None)
        self._evicting.pop(waiting, None)
        self._stop_gathering(waiting)

    def _withdraw(self, group: Group) -> None:
        for name in group.holders:
            super().tell(JobView(name))

    def _enqueue(self, waiting: _Set, index: int) -> None:
        group, waiting.queued, self._unjudged[waiting] = waiting.groups[index], index, None
        view = waiting.views[group.name]
        super().tell(JobView(group.name, group.request, standing=view.standing, room=view.room))

    def _for_the_log(self, decision: Decision, now_s: float) -> Iterator[Decision]:
        if (name := getattr(decision, "job", "")) not in self._set_of:
            yield decision
            return
        waiting = self._sets[self._set_of[name]]
        if isinstance(decision, Start):
            yield from self._note_place(waiting, decision, now_s)
        elif not isinstance(decision, Replan):
            yield decision

    def _note_place(self, waiting: _Set, start: Start, now_s: float) -> Iterator[Decision]:
        assert waiting.queued is not None
        groups, places = waiting.groups, waiting.places
        places[waiting.queued] = start
        if lacking := [index for index in range(len(groups)) if index not in places]:
            self._with_places[waiting], waiting.asked_s, self._is_asking = None, now_s, True
            self._enqueue(waiting, lacking[0])
            return
        self._with_places.pop(waiting, None)
        grace_s = max(self._cpu.grace_s(group.name) for group in groups)
        waiting.queued, self._evicting[waiting] = None, now_s + grace_s + OVERDUE_S
        yield from self._start_or_evict(waiting, now_s)

    def _start_or_evict(self, waiting: _Set, now_s: float) -> Iterator[Decision]:
        groups, places = waiting.groups, waiting.places
        is_overdue = now_s >= self._evicting[waiting]
        if is_overdue or (len(groups) > 1 and self._has_lost_a_server(waiting, now_s)):
            self._leave_the_queues(waiting)
            self._begin(waiting)
            self._is_asking = True
            return
        evictions = [self._cpu.evict_for(group.name) for group in groups]
        if any(stops is not None for stops in evictions):
            yield from (stop for stops in evictions for stop in stops or ())
            return
        del self._evicting[waiting]
        first, *others = (it for n, group in enumerate(groups) for it in group.starts(places[n]))
        self._unplanned.update(name for group in groups for name in group.unplanned)
        yield replace(first, others=tuple(others))

    def _give_back(self, waiting: _Set, now_s: float) -> Iterator[Decision]:
        """The queued group has no room just now."""
        queued = waiting.queued
        assert queued is not None
        why = self.explain(waiting.groups[queued].name)
        request = waiting.groups[queued].request
        placed = [waiting.groups[index].request for index in waiting.places]
        lacks_quota = isinstance(why, Waiting) and why.reason == "quota"
        if lacks_quota and self._gathering.get(request.tenant) is waiting:
            is_in_time = now_s <= waiting.asked_s + LONGEST_KEPT_S
            lacks_quota = not (is_in_time and self._can_gather(waiting, request))
        if lacks_quota and any(it.accelerators for it in placed):
            yield from self._rest(waiting)
            return
        if max(waiting.places) > queued:
            waiting.keeping.add(queued)
        kept = {index for index in waiting.keeping & waiting.places.keys() if index < queued}
        if kept and (now_s > waiting.asked_s + LONGEST_KEPT_S or lacks_quota):
            waiting.keeping, kept = waiting.keeping - kept, set()
        for index in sorted(waiting.places.keys() - kept):
            view = waiting.views[waiting.groups[index].name]
            self._withdraw(waiting.groups[index])
            del waiting.places[index]
            self._is_asking = True
            yield from _given_up(view)
        if not kept:
            del self._with_places[waiting]

    def _consider_gathering(self, waiting: _Set) -> None:
        is_due = self._now_s >= waiting.passed_since_s + PASSED_S
        if not (is_due and waiting.accelerators <= self._quota(waiting)):
            return
        if self._gathering.setdefault(waiting.tenant, waiting) is waiting:
            earlier = enumerate(waiting.groups[:-1])
            waiting.keeping |= {index for index, group in earlier if group.request.accelerators}

    def _quota(self, waiting: _Set) -> float:
        return self.trainings.site_quotas.get(waiting.tenant, math.inf)

    def _is_over_quota(self, waiting: _Set) -> bool:
        """Of a set with no places. One that gathers needs only a quota that could hold it."""
        if not waiting.spans_gpu_queues or (quota := self._quota(waiting)) == math.inf:
            return False
        gathers = self._gathering.get(waiting.tenant) is waiting
        return waiting.accelerators > quota - (
            0 if gathers else self.trainings.held[waiting.tenant]
        )

    def _can_gather(self, waiting: _Set, queued: Request) -> bool:
        """Whether the quota could hold the whole set, and only running jobs are in its way."""
        held = self.trainings.held[waiting.tenant]
        return waiting.accelerators <= self._quota(waiting) < held + queued.accelerators

    def _stop_gathering(self, waiting: _Set) -> None:
        if waiting in self._gathering.values():
            self._gathering = {of: it for of, it in self._gathering.items() if it is not waiting}
            waiting.keeping, waiting.passed_since_s = set(), math.inf

    def _rest(self, waiting: _Set) -> Iterator[Decision]:
        for group in waiting.groups:
            yield from _given_up(waiting.views[group.name])
        self._leave_the_queues(waiting)
        self._stay_out(waiting)

    def _stay_out(self, waiting: _Set) -> None:
        waiting.passed_since_s = min(waiting.passed_since_s, self._now_s)
        self._resting[waiting], self._is_asking = self._now_s + REST_S, True
        if self._is_over_quota(waiting):
            self._over_quota[waiting] = None


def _given_up(view: JobView) -> Iterator[Decision]:
    yield from [Standing(view.job)] * (view.standing not in (None, Standing(view.job)))
    yield from [RoomKept(view.job, ())] * bool(view.room)


def _has_earned(view: JobView) -> bool:
    return bool(view.room) or view.standing not in (None, Standing(view.job))
