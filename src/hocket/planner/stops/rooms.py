"""Servers that are being emptied for one job, and the jobs that are leaving."""

from collections.abc import Iterator
from dataclasses import dataclass

from hocket.model.planning import RoomKept
from hocket.planner.slots import Slots

LONGEST_S = 1800.0  # a room that is not ready by then is given up


@dataclass(slots=True)
class Room:
    servers: tuple[int, ...]
    since_s: float | None = None
    told: bool = False  # whether the scheduler has it in its log


class Rooms:
    def __init__(self, slots: Slots) -> None:
        self._slots = slots
        self._rooms: dict[str, Room] = {}
        self._given_up: list[str] = []
        self.stopping: dict[str, float] = {}  # since when, by job

    def __contains__(self, name: str) -> bool:
        return name in self._rooms

    def __iter__(self) -> Iterator[str]:
        return iter(list(self._rooms))

    def keep(self, name: str, servers: tuple[int, ...], told: bool = False) -> None:
        self.release(name)
        if servers and self._slots.kept.isdisjoint(servers):
            self._rooms[name] = Room(servers, told=told)
            for server in servers:
                self._slots.set_kept(server, True)

    def release(self, name: str) -> tuple[int, ...]:
        servers = self._rooms.pop(name).servers if name in self._rooms else ()
        for server in servers:
            self._slots.set_kept(server, False)
        return servers

    def give_up(self, name: str) -> tuple[int, ...]:
        if self._rooms[name].told:
            self._given_up.append(name)
        return self.release(name)

    def is_ready(self, name: str) -> bool:
        slots = self._slots
        return all(slots.free_on(server) == slots.width for server in self._rooms[name].servers)

    def is_spoilt(self, name: str, now_s: float) -> bool:
        room = self._rooms[name]
        room.since_s = now_s if room.since_s is None else room.since_s
        broken = not self._slots.are_usable(room.servers)
        return broken or abs(now_s - room.since_s) > LONGEST_S

    def news(self) -> list[RoomKept]:
        """What the scheduler must keep for the next planner. It keeps rooms of queued jobs only."""
        news, self._given_up = [RoomKept(name, ()) for name in self._given_up], []
        for name, room in self._rooms.items():
            if not room.told and name not in self.stopping:
                room.told = True
                news.append(RoomKept(name, room.servers))
        return news
