"""Servers that are being emptied for one job, and the jobs that are leaving.

The log keeps each room, so the next planner is told of it. A room is given up as soon as it could
not be ready: when one of its servers fails, or a job on it is not leaving after all.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from hocket.model.job import Request
from hocket.model.planning import RoomKept, Waiting
from hocket.planner.planner import Job
from hocket.planner.queueing.queue import Queue
from hocket.planner.slots import Slots

LONGEST_S = 1800.0  # a room is given up so long after its jobs should have left it


class Leaving(NamedTuple):
    job: Job
    since_s: float
    saving: bool  # a checkpoint, to run again

    @property
    def killed_s(self) -> float:
        return self.since_s + max(self.job.request.grace_s, self.job.request.save_limit_s)


@dataclass(slots=True)
class _Room:
    servers: tuple[int, ...]
    logged: bool
    span_s: tuple[float, float] | None = None  # from its stops until its jobs must have left


class Rooms:
    def __init__(self, slots: Slots) -> None:
        self._slots = slots
        self._rooms: dict[str, _Room] = {}
        self._given_up: list[str] = []
        self.leaving: dict[str, Leaving] = {}

    def __contains__(self, name: object) -> bool:
        return name in self._rooms

    def __iter__(self) -> Iterator[str]:
        return iter(list(self._rooms))

    def __len__(self) -> int:
        return len(self._rooms)

    def servers_of(self, name: str) -> tuple[int, ...]:
        return self._rooms[name].servers if name in self._rooms else ()

    def note_leaving(self, job: Job, since_s: float, saving: bool) -> None:
        self.leaving.setdefault(job.request.name, Leaving(job, since_s, saving))

    def note_staying(self, name: str) -> None:
        """The next `release` gives up the rooms that needed this job to leave."""
        self.leaving.pop(name, None)

    def slots_being_left(self) -> Counter[int]:
        """By server. A job with a server that is not usable may never be seen to leave."""
        placements = (leaving.job.placement for leaving in self.leaving.values())
        leaving = (at for at in placements if self._slots.are_usable(at.servers))
        return Counter(server for at in leaving for server in at.servers for _ in at.slots)

    def keep(self, name: str, servers: tuple[int, ...], logged: bool = False) -> None:
        self._drop(name)
        if servers and self._slots.kept.isdisjoint(servers):
            self._rooms[name] = _Room(servers, logged)
            for server in servers:
                self._slots.set_kept(server, True)

    def give_up(self, name: str) -> tuple[int, ...]:
        if name in self._rooms and self._rooms[name].logged:
            self._given_up.append(name)
        return self._drop(name)

    def release(self, queue: Queue, now_s: float) -> Iterator[tuple[str, tuple[int, ...]]]:
        """The rooms that are ready, each with its job. Those that cannot be are given up."""
        slots, being_left = self._slots, self.slots_being_left() if self._rooms else Counter()
        for name, room in list(self._rooms.items()):
            request, leaving = queue.get(name), self.leaving.get(name)
            since_s, until_s = room.span_s = room.span_s or self._span_s(room, now_s)
            wanted = min(slots.width, request.accelerators) if request else slots.width
            if (
                not (request or (leaving and leaving.saving))
                or not slots.are_usable(room.servers)
                or not since_s - LONGEST_S <= now_s <= until_s + LONGEST_S
                or any(slots.free_on(s) + being_left[s] < wanted for s in room.servers)
            ):
                self.give_up(name)
            elif request and all(slots.free_on(server) >= wanted for server in room.servers):
                yield name, self.give_up(name)

    def among(self, front: Iterable[Request], queue: Queue) -> tuple[Request, ...]:
        """A stopped job that has a room goes early, to get back the part of a quota it held."""
        have_rooms = list(filter(None, map(queue.get, self._rooms)))
        return *(request for request in have_rooms if request.stops), *front, *have_rooms

    def why_no_room(self, name: str) -> Waiting:
        """It may be behind some job for which slots are kept that are free already."""
        if name in self._rooms:
            return Waiting("stops")
        free_on = self._slots.free_on
        holders = (n for n, room in self._rooms.items() if any(map(free_on, room.servers)))
        return next((Waiting("behind", behind=other) for other in holders), Waiting("slots"))

    def news(self) -> list[RoomKept]:
        """What the log has not been told."""
        news, self._given_up = [RoomKept(name, ()) for name in self._given_up], []
        for name, room in self._rooms.items():
            if not room.logged:
                room.logged = True
                news.append(RoomKept(name, room.servers))
        return news

    def _span_s(self, room: _Room, now_s: float) -> tuple[float, float]:
        """Its stops date a room, so that a new planner does not wait for it all over again."""
        servers = set(room.servers)
        own = [e for e in self.leaving.values() if not servers.isdisjoint(e.job.placement.servers)]
        since_s = max((each.since_s for each in own), default=now_s)
        return since_s, max((each.killed_s for each in own), default=now_s)

    def _drop(self, name: str) -> tuple[int, ...]:
        servers = self._rooms.pop(name).servers if name in self._rooms else ()
        for server in servers:
            self._slots.set_kept(server, False)
        return servers
