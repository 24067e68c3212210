"""When stopping jobs pays.

There are three reasons, and all but the first are weighed in server-seconds:

- **Priority.** A job that has no room stops jobs of a lower priority.
- **Room.** A waiting job may stop smaller ones by the rule that lets it take a poor hole: once the
  servers that it would fill have stood idle for as long as the stops and the placement would cost.
- **Placement.** A running job is moved when what it loses and inflicts, over the time that it is
  expected to run on, is more than the move would cost.

A job is only ever stopped for a larger one or a higher priority, so stops cannot go in circles.
"""

import math
from collections import defaultdict
from collections.abc import Callable

import numpy as np

from hocket.model.job import Request
from hocket.model.planning import Stop, StopReason
from hocket.planner.estimation.estimator import Estimator
from hocket.planner.estimation.run_times import Departures
from hocket.planner.network.senders import Network, Sender
from hocket.planner.placement.placer import Placer, Shape
from hocket.planner.planner import Job
from hocket.planner.queueing.fairness import Fairness, groups_of
from hocket.planner.queueing.selection import TOLERANCE, Selector
from hocket.planner.queueing.window import Entry, Window
from hocket.planner.slots import Slots
from hocket.planner.stops.eviction import Eviction, Evictor, Occupant
from hocket.planner.stops.rooms import Rooms

CAUTION = 2.0  # a stop must gain this many times what it costs, since the gain is only expected
MEND_CAUTION = 1.0
SLACK = 0.0
RESERVED = 1.0
RETRY_S = 120.0  # before a waiting job looks for jobs to stop again
REVIEW_S = 600.0  # before a running job's placement is looked at again
TRIES = 2  # of each, in one call
ROOM, MEND = 1, 1


class Mover:
    def __init__(
        self,
        slots: Slots,
        network: Network,
        estimator: Estimator,
        departures: Departures,
        placer: Placer,
        window: Window,
        selector: Selector,
        rooms: Rooms,
        fairness: Fairness,
    ) -> None:
        self._fairness = fairness
        self._slots, self._network, self._estimator = slots, network, estimator
        self._departures, self._placer = departures, placer
        self._window, self._selector, self._rooms = window, selector, rooms
        self._evictor = Evictor(slots, network, placer)
        self._stoppable: dict[str, Job] = {}  # of the running jobs
        self._reviewed_s: dict[str, float] = {}

    def started(self, job: Job) -> None:
        if job.request.stoppable:
            self._stoppable[job.request.name] = job

    def gone(self, name: str) -> None:
        self._stoppable.pop(name, None)
        self._reviewed_s.pop(name, None)

    def stops(self) -> list[Stop]:
        """For one purpose at most, whose room is then kept."""
        if not self._stoppable:
            return []
        for entry in self._claimants() if ROOM else ():
            if stops := self._make_room(entry):
                return stops
        for job, sender in self._losers() if MEND else ():
            if stops := self._mend(job, sender):
                return stops
        return []

    def _claimants(self) -> list[Entry]:
        """The job that servers are kept for, and the first of the size tried longest ago."""
        now_s, reservation = self._window.now_s, self._selector.reservation
        firsts = {e.request.accelerators: e for e in reversed(self._window.entries)}.values()
        waiting = sorted(firsts, key=lambda entry: (entry.stops_tried_s, -entry.servers))
        waiting[:0] = [reservation.entry] if reservation else []
        fresh = (entry for entry in waiting if abs(now_s - entry.stops_tried_s) >= RETRY_S)
        return list(dict.fromkeys(fresh))[:TRIES]

    def _make_room(self, entry: Entry) -> list[Stop]:
        request, window, slots = entry.request, self._window, self._slots
        entry.stops_tried_s = window.now_s
        idle = self._idle_for(entry)
        if entry.servers > sum(map(len, idle)) and (
            lower := self._occupants(request, lambda other: other.priority < request.priority)
        ):
            shape = window.shape(entry)
            options = self._evictor.options(shape, idle, lower)
            if best := min(options, key=lambda each: _cost_s(shape, each), default=None):
                return self._carry_out(request.name, shape, best, "priority")
        if request.accelerators < slots.width or not (smaller := self._smaller(request)):
            return []
        shape = window.shape(entry)
        options = (each for each in self._evictor.options(shape, idle, smaller) if each.occupants)
        best = max(options, key=lambda each: self._gain_s(entry, shape, each), default=None)
        if best and self._gain_s(entry, shape, best) >= 0:
            return self._carry_out(request.name, shape, best, "room")
        return []

    def _gain_s(self, entry: Entry, shape: Shape, eviction: Eviction) -> float:
        """What waiting has cost so far, less what these stops and this placement would."""
        draft, now_s = eviction.draft, self._window.now_s
        filled = entry.servers - sum(occupant.used for occupant in eviction.occupants)
        taken = zip(draft.racks.tolist(), draft.pieces.tolist(), strict=True)
        servers = [server for rack, count in taken for server in eviction.offered[rack][:count]]
        free = np.array([self._slots.free_on(server) for server in servers])
        idle_s = free @ self._selector.unused_s(entry, servers) / max(1, free.sum())
        waited_s = self._selector.overdue_s(entry) + RESERVED * max(
            0.0, now_s - entry.reserving_since_s
        )
        spent_s = filled * idle_s + entry.servers * waited_s
        excess = max(0.0, draft.cost - shape.ideal - TOLERANCE * entry.servers)
        return float(spent_s - excess * shape.job.run_s - eviction.cost_s)

    def _losers(self) -> list[tuple[Job, Sender]]:
        """Jobs that could be moved, and lose time to the network or make others lose it."""
        now_s, losers = self._window.now_s, []
        for name, sender in self._network.senders.items():
            job = self._stoppable.get(name)
            hindered = sender.node.rivals or sender.node.loop_ms > 1.01 * sender.job.loop_ms
            stale = abs(now_s - self._reviewed_s.get(name, -math.inf)) >= REVIEW_S
            if (
                job
                and hindered
                and stale
                and sender.paths.known
                and job.profile
                and self._may_stop(job)
            ):
                losers.append((job, sender))
        return sorted(losers, key=lambda each: -each[1].node.servers)[:TRIES]

    def _mend(self, job: Job, sender: Sender) -> list[Stop]:
        request, servers, now_s = job.request, job.placement.servers, self._window.now_s
        self._reviewed_s[request.name] = now_s
        features = self._estimator.features(request, now_s - job.started_s)
        own_cost_s = self._stop_cost_s(request)
        loss = self._network.loss_in_place(sender, features.run_s)
        if loss * features.run_s <= MEND_CAUTION * own_cost_s:
            return []
        with self._network.without([request.name]):
            shape, idle = self._placer.shape(features), self._idle_for(None)
            for server in servers:
                idle[self._network.cluster.rack_of[server]].insert(0, server)
            options = self._evictor.options(shape, idle, self._smaller(request))
            best = min(options, key=lambda each: _cost_s(shape, each), default=None)
            staying_s = (loss + self._placer.cost_where_it_is(shape, servers)) * features.run_s
            if best is None or staying_s - _cost_s(shape, best) <= MEND_CAUTION * own_cost_s:
                return []
            if (loss - best.draft.lost) * features.run_s <= own_cost_s / CAUTION:
                return []
            others = self._carry_out(request.name, shape, best, "room")
        self._rooms.stopping[request.name] = now_s
        return [Stop(request.name, "placement"), *others]

    def _carry_out(
        self, name: str, shape: Shape, eviction: Eviction, why: StopReason
    ) -> list[Stop]:
        taken = zip(eviction.draft.racks.tolist(), eviction.draft.pieces.tolist(), strict=True)
        self._rooms.keep(
            name, tuple(s for rack, count in taken for s in eviction.offered[rack][:count])
        )
        self._rooms.stopping.update(dict.fromkeys(eviction.jobs, self._window.now_s))
        return [Stop(other, why, for_job=name) for other in eviction.jobs]

    def _idle_for(self, entry: Entry | None) -> list[list[int]]:
        """By rack, the idle servers that are not kept for some other job."""
        idle = self._slots.idle_but(self._window.avoided(entry) if entry else set())
        reservation = self._selector.reservation
        if reservation is None or reservation.entry is entry:
            return [list(servers) for servers in idle]
        return [
            servers[kept:] for servers, kept in zip(idle, reservation.kept.tolist(), strict=True)
        ]

    def _smaller(self, request: Request) -> list[Occupant]:
        """Of the sizes that can afford to wait again."""
        servers_for, slack = self._network.cluster.servers_for, self._fairness.slack

        def yields(other: Request) -> bool:
            return (
                other.accelerators < request.accelerators
                and other.priority <= request.priority
                and slack(groups_of(servers_for(other.accelerators), 0)[0]) >= SLACK
            )

        return self._occupants(request, yields)

    def _occupants(self, claimant: Request, yields: Callable[[Request], bool]) -> list[Occupant]:
        width, occupants = self._slots.width, []
        sharing: defaultdict[int, list[Request]] = defaultdict(list)
        for job in self._stoppable.values():
            request, servers = job.request, job.placement.servers
            if not (yields(request) and self._may_stop(job)):
                continue
            if claimant.avoid and not set(claimant.avoid).isdisjoint(servers):
                continue
            if request.accelerators < width:
                sharing[servers[0]].append(request)
            else:
                cost_s = self._stop_cost_s(request)
                occupants.append(Occupant((request.name,), servers, len(servers), cost_s))
        for server, requests in sharing.items():
            held = sum(request.accelerators for request in requests)
            if held + self._slots.free_on(server) == width:
                names = tuple(request.name for request in requests)
                cost_s = sum(map(self._stop_cost_s, requests))
                occupants.append(Occupant(names, (server,), held / width, cost_s))
        return occupants

    def _may_stop(self, job: Job) -> bool:
        servers = job.placement.servers
        return (
            self._window.now_s - job.started_s > self._network.cluster.min_run_s
            and job.request.name not in self._rooms.stopping
            and self._slots.kept.isdisjoint(servers)
            and self._slots.are_usable(servers)
        )

    def _stop_cost_s(self, request: Request) -> float:
        return CAUTION * self._estimator.stop_s(request) * request.accelerators / self._slots.width


def _cost_s(shape: Shape, eviction: Eviction) -> float:
    return eviction.draft.cost * shape.job.run_s + eviction.cost_s
