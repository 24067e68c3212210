"""Servers that are kept for one job, and the jobs that are leaving.

The log keeps each room, so the next planner is told of it. A room is given up as soon as it could
not be ready: when one of its servers fails, or a job on it is not leaving after all. Jobs that
are smaller than a server may each have a room on the same one, as far as its slots go.

But a room of servers that a job has *kept* has *vacancies* then, which `mending` fills. It is in
the order of the job's ranks, and the log says when it has expired. A server that the calendar
closes to the job is *ceded*: it still marks its rank, but other jobs may have it.

Jobs with vacancies must not wait for each other. So one that can thereby start at once takes the
empty servers of the others, unless they have a higher priority. They get those that it replaces.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from hocket.model.job import Request
from hocket.model.planning import JobView, RoomKept, Waiting
from hocket.model.server_set import ServerSet
from hocket.planner.planner import Job
from hocket.planner.queueing.calendar import Calendar
from hocket.planner.queueing.promise import Promise, Promises
from hocket.planner.queueing.queue import Queue
from hocket.planner.slots import Slots

LONGEST_S = 1800.0  # a room is given up so long after its jobs should have left it
LATE_S = 15.0  # kept servers are given up so long after they expired, if the log has not said so


class Leaving(NamedTuple):
    job: Job
    since_s: float
    saving: bool  # a checkpoint, to run again
    unusable: frozenset[int] = frozenset()  # of its servers, as this planner stopped it
    may_decline: bool = True

    @property
    def killed_s(self) -> float:
        return self.since_s + max(self.job.request.grace_s, self.job.request.save_limit_s)


class Kept(NamedTuple):
    """Of a job whose room began as its last servers."""

    request: Request  # at the size that it had
    until_s: float


class Takeover(NamedTuple):
    """What a job with vacancies could start on now, at the cost of others like it."""

    job: Request
    sound: list[int]  # its own servers
    vacant: set[int]  # ranks
    offered: list[list[int]]  # by rack


def urgency(job: Request) -> tuple[int, int]:
    """The highest priority is mended first, and then the largest job, whose wait idles most."""
    return -job.priority, -job.accelerators


@dataclass(slots=True)
class _Room:
    servers: tuple[int, ...]
    logged: bool
    span_s: tuple[float, float] | None = None  # from its stops until its jobs must have left
    ceded: frozenset[int] = frozenset()


class Rooms:
    def __init__(self, slots: Slots, promises: Promises) -> None:
        self._slots, self._promises = slots, promises
        self.kept: dict[str, Kept] = {}
        self._rooms: dict[str, _Room] = {}
        self._parts: dict[int, dict[str, int]] = {}  # by server and job, the slots of small rooms
        self._given_up: dict[str, None] = {}
        self._overlapping: dict[str, JobView] = {}  # the log has these rooms, but not we
        self.leaving: dict[str, Leaving] = {}

    def __contains__(self, name: object) -> bool:
        return name in self._rooms

    def __iter__(self) -> Iterator[str]:
        return iter(list(self._rooms))

    def __len__(self) -> int:
        return len(self._rooms)

    def servers_of(self, name: str) -> tuple[int, ...]:
        return self._rooms[name].servers if name in self._rooms else ()

    def closed_to(self, job: Request) -> set[int]:
        """The servers on which it cannot have a room, since other jobs have."""
        is_small = job.accelerators < self._slots.width
        return self._slots.kept - self._parts.keys() if is_small else self._slots.kept

    def slots_kept_on(self, server: int) -> int:
        """For jobs that are smaller than a server."""
        return sum(self._parts.get(server, {}).values())

    def sharing_with(self, name: str) -> list[str]:
        """The other small jobs that have rooms on the same server."""
        parts = self._parts.get(self._rooms[name].servers[0], {}) if name in self._rooms else {}
        return [other for other in parts if other != name] if name in parts else []

    def emptied_s(self, name: str) -> float:
        """When all that are leaving a room's servers are sure to be gone."""
        own = self._leaving_from(self._rooms[name])
        return max((math.inf if it.may_decline else it.killed_s for it in own), default=-math.inf)

    def _leaving_from(self, room: _Room) -> list[Leaving]:
        own = set(room.servers)
        return [it for it in self.leaving.values() if not own.isdisjoint(it.job.placement.servers)]

    def follow(self, view: JobView, job: Job | None) -> bool:
        """Takes the log's word for a job's stop and its room. Returns whether that is news."""
        return self._follow_stop(view, job) | self._follow_room(view)

    def _follow_stop(self, view: JobView, job: Job | None) -> bool:
        """The next `release` gives up the rooms that needed a job to leave, if it stays."""
        known, placed = self.leaving.get(view.job), view.placed
        if not (job and placed) or placed.stopping_s is None:
            return self.leaving.pop(view.job, None) is not None
        unusable = known.unusable if known else frozenset()
        new = Leaving(job, placed.stopping_s, placed.saving, unusable, placed.may_decline)
        self.leaving[view.job] = new
        return not known or (known.saving, known.may_decline) != (new.saving, new.may_decline)

    def _follow_room(self, view: JobView, ceded: frozenset[int] = frozenset()) -> bool:
        name, kept, known = view.job, None, self.kept.get(view.job)
        if view.request and view.keeping:
            kept = Kept(view.request.at_size(view.keeping.accelerators), view.keeping.until_s)
        self._given_up.pop(name, None)
        self._overlapping.pop(name, None)
        is_moved = view.room != self.servers_of(name) or bool(kept) != bool(known)
        if is_moved:
            self._drop(name)
            if view.request:
                self.keep(view.request, view.room, logged=True, ceded=ceded)
        if view.room and name not in self._rooms:  # another job was to have some of them
            self._overlapping[name] = view
        elif kept:
            self.kept[name] = kept
            self._promises.keep(name, view.room, kept.request.killed_s(kept.until_s))
        return is_moved or kept != known

    def note_stop(self, job: Job, now_s: float) -> None:
        unusable = frozenset(self._slots.unusable.intersection(job.placement.servers))
        self.leaving.setdefault(job.request.name, Leaving(job, now_s, True, unusable))

    def slots_being_left(self, outranked_by: float = math.inf) -> Counter[int]:
        """By server. A job with a server that has gone down may never be seen to leave."""
        lower = (it for it in self.leaving.values() if it.job.request.priority < outranked_by)
        out, placed = self._slots.unusable, ((it, it.job.placement) for it in lower)
        leaving = (at for it, at in placed if out.intersection(at.servers) <= it.unusable)
        return Counter(s for at in leaving for s in at.servers if s not in out for _ in at.slots)

    def keep(
        self,
        job: Request,
        servers: tuple[int, ...],
        logged: bool = False,
        ceded: frozenset[int] = frozenset(),
    ) -> None:
        self._drop(job.name)
        if (own := [s for s in servers if s not in ceded]) and self.closed_to(job).isdisjoint(own):
            self._rooms[job.name] = _Room(servers, logged, ceded=ceded)
            if job.accelerators < self._slots.width:
                self._parts.setdefault(servers[0], {})[job.name] = job.accelerators
            for server in own:
                self._slots.set_kept(server, True)

    def retry_overlaps(self) -> None:
        """Views come one at a time, so a later one may have freed those servers."""
        for view in list(self._overlapping.values()):
            self._follow_room(view)

    def cede_closed(self, queue: Queue, calendar: Calendar) -> None:
        """It takes back those that are open again, unless they are in another room by now."""
        self._cede(queue, calendar)
        if self._overlapping:  # a new planner has heard of those rooms before any was ceded
            self.retry_overlaps()
            for view in list(self._overlapping.values()):
                if view.keeping:
                    self._cede_to(view.room, view.keeping.until_s)
                    self._follow_room(view, frozenset(self._slots.kept.intersection(view.room)))
            self._cede(queue, calendar)

    def _cede_to(self, servers: tuple[int, ...], until_s: float) -> None:
        """Of two jobs that keep one server, the later has run on it since the other lost it."""
        for room in (self._rooms[name] for name, it in self.kept.items() if it.until_s < until_s):
            for server in set(room.servers).intersection(servers) - room.ceded:
                self._slots.set_kept(server, False)
                room.ceded |= {server}

    def _cede(self, queue: Queue, calendar: Calendar) -> None:
        for name, kept in self.kept.items():
            room = self._rooms[name]
            closed = calendar.closed_to(queue.get(name) or kept.request, calendar.now_s)
            ceded = closed.intersection(room.servers) | (room.ceded & self._slots.kept)
            for server in ceded ^ room.ceded:
                self._slots.set_kept(server, server not in ceded)
            room.ceded = ceded

    def avoided(self, job: Request) -> ServerSet:
        return self._slots.avoided(job) | self._rooms[job.name].ceded

    def vacancies(self, job: Request) -> set[int]:
        """The ranks whose servers the job cannot use, or that are not being left."""
        name, avoided = job.name, self.avoided(job)
        slots, servers = self._slots, self._rooms[name].servers
        being_left = Counter[int]() if self.is_empty(name) else self.slots_being_left()
        return {
            rank
            for rank, server in enumerate(servers)
            if server in avoided
            or not slots.are_usable((server,))
            or slots.free_on(server) + being_left[server] < slots.width
        }

    def sound(self, name: str, vacant: set[int]) -> list[int]:
        return [server for rank, server in enumerate(self.servers_of(name)) if rank not in vacant]

    def give_way(self, promise: Promise, waiting: Iterable[Request]) -> None:
        """Gives up the servers of those of these jobs that could not restart there."""
        for job in waiting:
            job = job.up_to(len(self.servers_of(job.name)) * self._slots.width)
            if not promise.allows(job, self.sound(job.name, self.vacancies(job))):
                self.give_up(job.name)

    def is_empty(self, name: str) -> bool:
        return all(map(self._is_free, self._rooms[name].servers))

    def takeovers(self, eligible: Iterable[Request], queue: Queue) -> Iterator[Takeover]:
        """A job is first offered only the servers that the others cannot use, and then all."""
        slots, takers = self._slots, {job.name: job for job in eligible}
        waiting = filter(None, (takers.get(name) or queue.get(name) for name in self.kept))
        lacking = [(job, vacant) for job in waiting if (vacant := self.vacancies(job))]
        empty = [
            (server, job, rank in vacant)
            for job, vacant in lacking
            for rank, server in enumerate(self.servers_of(job.name))
            if self._is_free(server) and slots.are_usable((server,))
            if server not in self._rooms[job.name].ceded
        ]
        lacking.sort(key=lambda each: urgency(each[0]))
        for job, vacant in (each for each in lacking if each[0].name in takers):
            sound = self.sound(job.name, vacant)
            avoided = self.avoided(job)
            givers = {other.name for other, _ in lacking if self._may_lose(other, job)}
            is_spare = {
                server: is_useless
                for server, other, is_useless in empty
                if other.name in givers and server not in avoided
            }
            for more in filter(None, (list(filter(is_spare.get, is_spare)), list(is_spare))):
                offered = [list(own) for own in slots.idle_but(avoided)]
                for server in more:
                    offered[slots.rack_of[server]].append(server)
                if sum(map(len, offered)) >= len(vacant) and all(map(self._is_free, sound)):
                    yield Takeover(job, sound, vacant, offered)

    def _may_lose(self, job: Request, to: Request) -> bool:
        """A larger job does so only if the exchange cannot cost it its room."""
        if job is to or job.priority > to.priority:
            return False
        room = self._rooms[to.name]
        is_harmless = job.segment == 1 and not room.ceded and self._may_hold(job, room.servers)
        return is_harmless or urgency(to) <= urgency(job)

    def _may_hold(self, job: Request, servers: Iterable[int]) -> bool:
        return self._slots.excluded(job.exclude).isdisjoint(servers)

    def _is_free(self, server: int) -> bool:
        return self._slots.free_on(server) == self._slots.width

    def mend(self, name: str, servers: tuple[int, ...]) -> None:
        if servers != (old := self._rooms[name]).servers:
            for server in (new := set(servers)).symmetric_difference(old.servers) - old.ceded:
                self._slots.set_kept(server, server in new)
            self._rooms[name] = _Room(servers, logged=False, ceded=old.ceded & new)
            kept = self.kept[name]
            self._promises.keep(name, servers, kept.request.killed_s(kept.until_s))

    def note_start(self, name: str, servers: Iterable[int]) -> None:
        """The log is not told of servers that were kept, in case it hands the start back."""
        if name not in self.kept:
            self.give_up(name)
            return
        used, slots = set(servers), self._slots
        replaced = sorted(set(self._drop(name)) - used, key=lambda s: (slots.are_usable((s,)), s))
        for other in list(self.kept) if used & slots.kept else ():
            if taken := used.intersection(self.servers_of(other)) - self._rooms[other].ceded:
                self._exchange(other, {server: replaced.pop() for server in sorted(taken)})

    def _exchange(self, name: str, instead: dict[int, int]) -> None:
        """Keeps rooms apart. One is given up if the log or its segments would not allow that.

        A server that it had ceded marks a rank already, so the taken one stays, as a vacancy.
        """
        instead = {old: s for old, s in instead.items() if s not in self.servers_of(name)}
        job, slots, new = self.kept[name].request, self._slots, instead.values()
        is_near = all(slots.rack_of[old] == slots.rack_of[s] for old, s in instead.items())
        if (
            (job.segment == 1 or is_near)
            and self._may_hold(job, new)
            and slots.kept.isdisjoint(new)
        ):
            self.mend(name, tuple(instead.get(s, s) for s in self.servers_of(name)))
        else:
            self.give_up(name)

    def give_up(self, name: str) -> tuple[int, ...]:
        if name in self.kept or (name in self._rooms and self._rooms[name].logged):
            self._given_up[name] = None
        return self._drop(name)

    def release(
        self, queue: Queue, now_s: float, must_wait: Callable[[Request], bool] = lambda job: False
    ) -> Iterator[tuple[str, tuple[int, ...]]]:
        """The rooms that are ready, each with its job. Those that cannot be are given up."""
        slots, being_left = self._slots, self.slots_being_left() if self._rooms else Counter()
        pending = Counter[int]()  # by server, the slots of the rooms so far that stay
        for name, room in list(self._rooms.items()):
            if name in self.kept:
                if now_s > self.kept[name].until_s + LATE_S:
                    self.give_up(name)
                continue
            request, leaving = queue.get(name), self.leaving.get(name)
            since_s, until_s = room.span_s = room.span_s or self._span_s(room, now_s)
            coming = request or (leaving.job.request if leaving and leaving.saving else None)
            wanted = min(slots.width, coming.accelerators) if coming else 0
            if (
                not coming
                or not slots.are_usable(room.servers)
                or not since_s - LONGEST_S <= now_s <= until_s + LONGEST_S
                or any(slots.free_on(s) + being_left[s] < wanted + pending[s] for s in room.servers)
            ):
                self.give_up(name)
            elif (
                request
                and all(slots.free_on(server) >= wanted for server in room.servers)
                and not must_wait(request)
            ):
                yield name, self.give_up(name)
            else:
                pending[room.servers[0]] += wanted

    def among(self, front: Iterable[Request], queue: Queue) -> tuple[Request, ...]:
        """A stopped job that has a room goes early, to get back the part of a quota it held."""
        have_rooms = list(filter(None, map(queue.get, self._rooms)))
        early = (each for each in have_rooms if each.stops or each.name in self.kept)
        return *early, *front, *have_rooms

    def why_no_room(self, name: str) -> Waiting:
        """It may be behind some job for which slots are kept that are free already."""
        if name in self._rooms:
            return Waiting("stops")
        free_on = self._slots.free_on
        holders = (
            n for n, it in self._rooms.items() if any(map(free_on, {*it.servers} - it.ceded))
        )
        return next((Waiting("behind", behind=other) for other in holders), Waiting("slots"))

    def news(self) -> list[RoomKept]:
        """What the log has not been told."""
        news = [RoomKept(name, ()) for name in (*self._overlapping, *self._given_up)]
        self._overlapping, self._given_up = {}, {}
        for name, room in self._rooms.items():
            if not room.logged:
                room.logged = True
                news.append(RoomKept(name, room.servers, is_mended=name in self.kept))
        return news

    def _span_s(self, room: _Room, now_s: float) -> tuple[float, float]:
        """Its stops date a room, so that a new planner does not wait for it all over again."""
        own = self._leaving_from(room)
        since_s = max((each.since_s for each in own), default=now_s)
        return since_s, max((each.killed_s for each in own), default=now_s)

    def _drop(self, name: str) -> tuple[int, ...]:
        self._overlapping.pop(name, None)
        room = self._rooms.pop(name, _Room((), logged=False))
        for server in set(room.servers) - room.ceded:
            self._parts.get(server, {}).pop(name, None)
            if not self._parts.get(server):
                self._parts.pop(server, None)
                self._slots.set_kept(server, False)
        if self.kept.pop(name, None) is not None:
            self._promises.keep(name, ())
        return room.servers
