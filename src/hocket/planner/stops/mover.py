"""When stopping jobs pays.

There are three reasons, and the last two are weighed in server-seconds:

- **Priority.** A job that has no room stops jobs of a lower priority.
- **Room.** A waiting job may stop smaller ones, once the servers that it would fill have stood
  idle for as long as the stops and the placement would cost.
- **Placement.** A running job is moved when what it loses and inflicts, over the time that it is
  expected to run on, is more than the move would cost.

A job gives way only to a larger one or a higher priority, so stops cannot go in circles. Jobs of a
size that already waits too long are stopped only for a priority.
"""

import math
from collections import Counter

import numpy as np

from hocket.model.job import Request
from hocket.model.planning import Stop, StopReason
from hocket.planner.estimation.estimator import Estimator
from hocket.planner.network.senders import Network, Sender
from hocket.planner.placement.placer import Shape
from hocket.planner.planner import Job
from hocket.planner.queueing.fairness import Fairness, size_group
from hocket.planner.queueing.selection import Selector
from hocket.planner.queueing.window import Entry
from hocket.planner.stops.eviction import Eviction, Evictor
from hocket.planner.stops.occupants import CAUTION, Occupant, Stoppable
from hocket.planner.stops.rooms import Rooms

RETRY_S = 120.0  # before a waiting job looks for jobs to stop again
URGENT_RETRY_S = 5.0  # the same, if it outranks some
REVIEW_S = 600.0  # before a running job's placement is looked at again
TRIES = 2  # waiting jobs, and as many running ones, in one call
MOST_STOPPED = 32  # for one job, unless it has a higher priority


class Mover:
    def __init__(
        self,
        selector: Selector,
        rooms: Rooms,
        network: Network,
        estimator: Estimator,
        fairness: Fairness,
    ) -> None:
        self._selector, self._rooms, self._network = selector, rooms, network
        self._slots, self._window, self._placer = selector.slots, selector.window, selector.placer
        self._estimator, self._fairness = estimator, fairness
        self._stoppable = Stoppable(self._slots, rooms, estimator, network.cluster.min_run_s)
        self._evictor = Evictor(network, self._placer)
        self._reviewed_s: dict[str, float] = {}

    def started(self, job: Job) -> None:
        if job.request.stoppable:
            self._stoppable.jobs[job.request.name] = job

    def gone(self, name: str) -> None:
        self._stoppable.jobs.pop(name, None)
        self._reviewed_s.pop(name, None)

    def stops(self) -> list[Stop]:
        """For one purpose at most, whose room is then kept."""
        if not self._stoppable.jobs:
            return []
        for entry in self._claimants():
            entry.stops_tried_s = self._window.now_s
            if stops := self._preempt(entry) or self._make_room(entry):
                return stops
        for job, sender in self._hindered():
            self._reviewed_s[job.request.name] = self._window.now_s
            if stops := self._move(job, sender):
                return stops
        return []

    def _claimants(self) -> list[Entry]:
        """The job that servers are kept for, then the first of each size, by turns."""
        window, reservation = self._window, self._selector.reservation
        entries = [entry for entry in window.entries if not entry.has_room]
        firsts = {entry.request.accelerators: entry for entry in reversed(entries)}.values()
        waiting = sorted(firsts, key=lambda e: (-e.request.priority, e.stops_tried_s, -e.servers))
        if reservation and reservation.entry in entries:
            waiting = list(dict.fromkeys([reservation.entry, *waiting]))
        lowest = min(job.request.priority for job in self._stoppable.jobs.values())
        return [
            entry
            for entry in waiting
            if abs(window.now_s - entry.stops_tried_s)
            >= (URGENT_RETRY_S if entry.request.priority > lowest else RETRY_S)
        ][:TRIES]

    def _preempt(self, entry: Entry) -> list[Stop]:
        request, idle, slots = entry.request, self._idle_for(entry), self._slots
        leaving = self._rooms.slots_being_left()
        soon = sum(count for server, count in leaving.items() if server not in slots.kept)
        if request.accelerators <= slots.width * sum(map(len, idle)) + soon:
            return []
        lower = self._stoppable.occupants(
            request, lambda other: other.priority < request.priority, self._window.now_s
        )
        if not lower:
            return []
        shape = self._window.shape(entry)
        options = self._evictor.options(shape, idle, lower)
        best = min(options, key=lambda each: each.total_s(shape), default=None)
        return self._carry_out(request.name, best, "priority") if best else []

    def _make_room(self, entry: Entry) -> list[Stop]:
        request = entry.request
        if request.accelerators < self._slots.width or not (smaller := self._smaller(request)):
            return []
        shape = self._window.shape(entry)
        if shape.is_wasteful and not entry.is_due:
            return []
        options = self._evictor.options(shape, self._idle_for(entry), smaller)
        gains_s = [(self._gain_s(entry, shape, o), o) for o in options if self._is_bearable(o)]
        gain_s, best = max(gains_s, key=lambda each: each[0], default=(-1.0, None))
        return self._carry_out(request.name, best, "room") if best and gain_s >= 0 else []

    def _gain_s(self, entry: Entry, shape: Shape, eviction: Eviction) -> float:
        """What waiting has cost so far, less what these stops and this placement would."""
        if not eviction.occupants:
            return -math.inf
        selector, servers = self._selector, list(eviction.servers)
        free = np.array([self._slots.free_on(server) for server in servers])
        idle_s = free @ selector.unused_s(entry, servers) / max(1, free.sum())
        filled = entry.servers - sum(occupant.used for occupant in eviction.occupants)
        reserved_s = max(0.0, self._window.now_s - entry.reserving_since_s)
        spent_s = filled * idle_s + entry.servers * (selector.overdue_s(entry) + reserved_s)
        excess_s = max(0.0, eviction.draft.cost - shape.fair_cost) * shape.job.run_s
        return float(spent_s - excess_s - eviction.stops_s)

    def _hindered(self) -> list[tuple[Job, Sender]]:
        """Jobs that could be moved, and lose time to the network or make others lose it."""
        now_s, stoppable = self._window.now_s, self._stoppable
        hindered = [
            (job, sender)
            for name, sender in self._network.senders.items()
            if sender.paths.known and sender.is_hindered
            if abs(now_s - self._reviewed_s.get(name, -math.inf)) >= REVIEW_S
            if (job := stoppable.jobs.get(name)) and job.profile and stoppable.may_stop(job, now_s)
        ]
        return sorted(hindered, key=lambda each: -each[1].node.servers)[:TRIES]

    def _move(self, job: Job, sender: Sender) -> list[Stop]:
        request, servers, now_s = job.request, job.placement.servers, self._window.now_s
        features = self._estimator.features(request, now_s - job.started_s)
        left_s, own_stop_s = features.run_s, self._stoppable.cost_s(request)
        loss = self._network.loss_in_place(sender, left_s)
        if loss * left_s <= own_stop_s:
            return []
        shape, idle = self._placer.shape(features), self._idle_for(None)
        for server in servers:
            idle[self._network.cluster.rack_of[server]].insert(0, server)
        with self._network.without([request.name]):
            options = self._evictor.options(shape, idle, self._smaller(request))
            bearable = [option for option in options if self._is_bearable(option)]
        if (best := min(bearable, key=lambda each: each.total_s(shape), default=None)) is None:
            return []
        staying_s = (loss + self._placer.footprint_of(shape, servers)) * left_s
        gain_now_s = (loss - best.draft.lost) * left_s  # which alone must cover the stops
        stops_s = own_stop_s + best.stops_s
        if staying_s - best.total_s(shape) <= own_stop_s or gain_now_s <= stops_s / CAUTION:
            return []
        self._rooms.note_leaving(job, now_s, saving=True)
        return [Stop(request.name, "placement"), *self._carry_out(request.name, best, "room")]

    def _carry_out(self, name: str, eviction: Eviction, reason: StopReason) -> list[Stop]:
        self._rooms.keep(name, eviction.servers)
        for job in eviction.jobs:
            self._rooms.note_leaving(job, self._window.now_s, saving=True)
        return [Stop(job.request.name, reason, for_job=name) for job in eviction.jobs]

    def _idle_for(self, entry: Entry | None) -> list[list[int]]:
        """By rack, the idle servers that are not kept for some other job."""
        idle = self._slots.idle_but(self._window.avoided(entry) if entry else set())
        reservation = self._selector.reservation
        if reservation is None or reservation.entry is entry:
            return [list(servers) for servers in idle]
        return [servers[kept:] for servers, kept in zip(idle, reservation.kept, strict=True)]

    def _smaller(self, request: Request) -> list[Occupant]:
        sizes = {job.request.accelerators for job in self._stoppable.jobs.values()}
        patient = {size for size in sizes if size < request.accelerators and self._slack(size) > 0}

        def yields(other: Request) -> bool:
            return other.accelerators in patient and other.priority <= request.priority

        return self._stoppable.occupants(request, yields, self._window.now_s)

    def _is_bearable(self, eviction: Eviction) -> bool:
        """Whether the jobs' groups can afford to have so many more waiting."""
        sizes = Counter(job.request.accelerators for job in eviction.jobs)
        few = sizes.total() <= MOST_STOPPED
        return few and all(count < self._slack(size) + 1 for size, count in sizes.items())

    def _slack(self, accelerators: int) -> float:
        return self._fairness.may_be_stopped(size_group(accelerators / self._slots.width))
