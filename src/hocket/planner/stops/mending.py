"""Making whole the room of a job that has kept its servers, and starting it there.

With nothing missing it starts in place. Otherwise the cheapest of these is taken, by what the job
would lose there for the rest of its run, and what the stops and the wait for them would cost:

- idle servers, or those of smaller jobs that are stopped, take the ranks that are vacant
- it is placed afresh, on any of those and its own. That is dear to work out, so it is tried only if
  no swap gives a fair place.

If none is to be had, a resizable job goes on with the servers that it has, unless it would end
sooner by waiting. Any other starts on what other such jobs keep. Failing that too, it waits, and
takes servers as they come free, before any other job.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from hocket.planner.compiled import Ints
from hocket.planner.estimation.estimator import Estimator
from hocket.planner.network.senders import Network
from hocket.planner.packing.patience import SLIGHT
from hocket.planner.packing.selection import EFFORT, Choice, Selector
from hocket.planner.packing.window import LEAST_EFFORT, Entry
from hocket.planner.placement.placer import Candidate
from hocket.planner.planner import Job
from hocket.planner.queueing.promise import Promise
from hocket.planner.queueing.queue import Queue
from hocket.planner.stops.eviction import Evictor
from hocket.planner.stops.mover import URGENT_RETRY_S, Mover
from hocket.planner.stops.occupants import Occupant
from hocket.planner.stops.rooms import Rooms, urgency
from hocket.planner.stops.swaps import Offers


class _Option(NamedTuple):
    total_s: float  # in server-seconds
    candidate: Candidate
    occupants: list[Occupant]

    @property
    def jobs(self) -> list[Job]:
        return [job for occupant in self.occupants for job in occupant.jobs]


class Mender:
    def __init__(
        self, selector: Selector, rooms: Rooms, mover: Mover, network: Network, estimator: Estimator
    ) -> None:
        self._selector, self._rooms, self._mover = selector, rooms, mover
        self._slots, self._window, self._placer = selector.slots, selector.window, selector.placer
        self._network, self._estimator = network, estimator
        self._evictor = Evictor(network, selector)
        self._promise: Promise | None = None  # as of the last start
        self._most_effort = 0  # in this call, for finding jobs to stop
        self._tried: tuple[object, float] = None, -math.inf  # where and when no takeover was found

    def starts(self, queue: Queue) -> Iterator[Choice]:
        self._most_effort = self._window.effort + EFFORT
        self._promise = self._selector.review() if self._rooms.kept else None
        if self._promise:
            unfit = [queue.get(name) for name in self._rooms.kept if not self._window.get(name)]
            self._rooms.give_way(self._promise, filter(None, unfit))
        while True:
            for entry in self._waiting():
                candidate = self._mend(entry)
                if choice := Choice(entry, candidate) if candidate else self._smaller(entry):
                    yield choice
                    self._promise = self._selector.review()
            if not (choice := self._take_over(queue)):
                return
            yield choice
            self._promise = self._selector.review()

    def _waiting(self) -> list[Entry]:
        entries = (
            self._window.up_to(entry, len(self._rooms.servers_of(name)))
            for name in self._rooms.kept
            if (entry := self._window.get(name))
        )
        return sorted(entries, key=lambda each: urgency(each.request))

    def _take_over(self, queue: Queue) -> Choice | None:
        window, (tried, tried_s) = self._window, self._tried
        waiting = {entry.request.name: entry for entry in self._waiting()}
        scene = self._slots.changes, list(waiting), len(queue)
        is_due = scene != tried or abs(window.now_s - tried_s) >= URGENT_RETRY_S
        if len(self._rooms.kept) < 2 or not is_due:
            return None
        requests = (entry.request for entry in waiting.values())
        for job, sound, vacant, offered in self._rooms.takeovers(requests, queue):
            entry, offers = waiting[job.name], Offers(self._network.cluster, offered)
            options = self._swapped(entry, offers, vacant)
            if not options and window.effort < self._most_effort:
                window.effort += LEAST_EFFORT + entry.servers
                options += self._afresh(entry, sound, offered, [])
            if options:
                return Choice(entry, options[0].candidate)
        self._tried = scene, window.now_s
        return None

    def _swapped(self, entry: Entry, offers: Offers, vacant: set[int]) -> list[_Option]:
        servers, segment = self._rooms.servers_of(entry.request.name), entry.request.segment
        whole = (swap for swap in offers.swaps(servers, vacant, segment) if swap.is_whole)
        return list(filter(None, (self._priced(entry, s.servers, s.occupants) for s in whole)))

    def _mend(self, entry: Entry) -> Candidate | None:
        name, servers = entry.request.name, self._rooms.servers_of(entry.request.name)
        vacant = self._rooms.vacancies(entry.request)
        sound = self._rooms.sound(name, vacant)
        if entry.servers != len(servers) or not self._is_allowed(entry, sound):
            self._rooms.give_up(name)
        elif vacant:
            return self._fill(entry, sound, vacant)
        elif self._rooms.is_empty(name):
            if option := self._priced(entry, servers, []):
                return option.candidate
            self._rooms.give_up(name)
        return None

    def _fill(self, entry: Entry, sound: list[int], vacant: set[int]) -> Candidate | None:
        name, window = entry.request.name, self._window
        is_due = abs(window.now_s - entry.stops_tried_s) >= URGENT_RETRY_S
        is_thorough = is_due and window.effort < self._most_effort
        has_news = self._slots.idle_servers and entry.mended_at != self._slots.changes
        if not (is_thorough or has_news):
            return None
        occupants = self._occupants(entry, sound) if is_thorough else []
        idle = self._slots.idle_but(self._rooms.avoided(entry.request))
        cluster, servers = self._network.cluster, self._rooms.servers_of(name)
        lent_s = self._selector.sparer.prices_s(len(vacant), window.now_s)
        offers, segment = Offers(cluster, idle, occupants, lent_s), entry.request.segment
        options = self._swapped(entry, offers, vacant)
        is_worth_it = bool(options) or (is_thorough and len(offers) >= len(vacant))
        if is_worth_it and not any(self._is_fair(entry, each) for each in options):
            options += self._afresh(entry, sound, idle, occupants)
        if best := min(options, key=lambda each: each.total_s, default=None):
            self._rooms.mend(name, tuple(best.candidate.servers.tolist()))
            self._mover.stop_for(entry.request, best.jobs)
            return best.candidate if self._rooms.is_empty(name) else None
        for swap in Offers(cluster, idle).swaps(servers, vacant, segment):
            if not swap.is_whole:
                self._rooms.mend(name, swap.servers)
        entry.mended_at = self._slots.changes
        return None

    def _smaller(self, entry: Entry) -> Choice | None:
        """A job with a range, on those of its servers that are ready and any that are idle."""
        request, slots = entry.request, self._slots
        if request.fewest == request.accelerators or request.name not in self._rooms.kept:
            return None
        if not (vacant := self._rooms.vacancies(request)):
            return None
        sound = self._rooms.sound(request.name, vacant)
        room = slots.most_for(request, self._within_reach(entry, sound))
        smaller = self._window.up_to(entry, room)
        if (
            not smaller.servers <= room < entry.servers
            or any(slots.free_on(server) < slots.width for server in sound)
            or self._window.effort >= self._most_effort
            or not self._selector.ends_sooner(entry, smaller, room)
        ):
            return None
        self._window.effort += LEAST_EFFORT + smaller.servers
        idle = slots.idle_but(self._rooms.avoided(request))
        options = self._afresh(smaller, sound, idle, [])
        return next((Choice(smaller, option.candidate) for option in options), None)

    def _within_reach(self, entry: Entry, sound: list[int]) -> Ints:
        """By rack, the servers that it can have with no stop."""
        idle = self._slots.idle_counts_but(self._rooms.avoided(entry.request))
        return idle + np.bincount(self._slots.rack_of[sound], minlength=len(idle))

    def _occupants(self, entry: Entry, sound: list[int]) -> list[Occupant]:
        """Those that are expected to have left before the room expires."""
        now_s = entry.stops_tried_s = self._window.now_s
        left_s = self._rooms.kept[entry.request.name].until_s - now_s
        self._window.effort += LEAST_EFFORT + self._mover.search_effort
        if not self._mover.may_stop_for(entry.request):
            return []
        yielding = self._mover.yielding(entry.request, now_s)
        in_time = [each for each in yielding if self._save_s([each]) < left_s]
        if (
            self._slots.most_for(entry.request, reach := self._within_reach(entry, sound))
            >= entry.servers
        ):
            return in_time
        return self._mover.stoppable.lowest_first(entry.request, in_time, reach)

    def _afresh(
        self, entry: Entry, sound: list[int], idle: Sequence[list[int]], occupants: list[Occupant]
    ) -> Iterator[_Option]:
        shape, offered = self._window.shape(entry), [list[int]() for _ in idle]
        for server in (*sound, *(server for own in idle for server in own)):
            offered[self._network.cluster.rack_of[server]].append(server)
        evictions = sorted(
            self._evictor.options(shape, offered, occupants),
            key=lambda each: each.total_s(shape) + entry.servers * self._save_s(each.occupants),
        )
        for eviction in evictions[:1]:
            with self._network.without(job.request.name for job in eviction.jobs):
                placed = self._placer.on(shape, eviction.servers)
            if placed and (
                option := self._priced(entry, placed.servers.tolist(), eviction.occupants)
            ):
                yield option

    def _priced(
        self, entry: Entry, servers: Sequence[int], occupants: list[Occupant]
    ) -> _Option | None:
        if not self._is_allowed(entry, servers):
            return None
        shape = self._window.shape(entry)
        with self._network.without(job.request.name for each in occupants for job in each.jobs):
            if (candidate := self._placer.as_ordered(shape, servers)) is None:
                return None
        stops_s = sum(each.cost_s for each in occupants) + entry.servers * self._save_s(occupants)
        stops_s += self._selector.sparer.cost_s(servers, self._window.now_s)
        return _Option(candidate.draft.cost * shape.job.run_s + stops_s, candidate, occupants)

    def _is_fair(self, entry: Entry, option: _Option) -> bool:
        """The leeway in a fair cost is for fragments, and must not hide a bad order of ranks."""
        shape, draft = self._window.shape(entry), option.candidate.draft
        excess = max(draft.cost - shape.fair_cost, draft.lost - shape.sure_loss * entry.servers)
        return excess <= SLIGHT * entry.servers

    def _is_allowed(self, entry: Entry, servers: Sequence[int]) -> bool:
        return not self._promise or self._promise.allows(entry.request, list(servers))

    def _save_s(self, occupants: list[Occupant]) -> float:
        requests = (job.request for each in occupants for job in each.jobs)
        return max(map(self._estimator.save_s, requests), default=0.0)
