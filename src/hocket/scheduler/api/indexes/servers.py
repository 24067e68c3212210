"""Servers in groups that look alike, and by their addresses."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from hocket.model import hostlist, words
from hocket.model.api import ServerState
from hocket.model.calendar import numbers_in
from hocket.model.listings import GroupQuery, ServerGroup, SetAside
from hocket.scheduler.api import server_views
from hocket.scheduler.api.indexes.index import Index
from hocket.scheduler.core.state.state import Changes
from hocket.scheduler.replica import Replica

SERVERS_A_PAGE = 128


class Look(NamedTuple):
    pool: str
    state: ServerState
    set_aside: SetAside
    rest: tuple[object, ...]


class _Page(NamedTuple):
    """Of one group's servers."""

    look: Look
    number: int


@dataclass
class _Group:
    look: Look
    count: int = 0
    pages: dict[int, set[int]] = field(default_factory=dict)  # its servers
    lists: dict[int, tuple[str, ...]] = field(default_factory=dict)  # by page, as in `ServerGroup`
    view: ServerGroup | None = None


class ServerGroups(Index[int | _Page]):
    """A change to a server costs the writing of two pages of names at most."""

    def __init__(self, replica: Replica, query: GroupQuery) -> None:
        super().__init__(replica)
        self._query = query

    def views(self) -> list[ServerGroup]:
        return sorted(map(self._view, self._groups.values()), key=lambda it: it.first.server)

    def alone(self, number: int, with_reason: bool) -> ServerGroup:
        """A group of one server, which is not removed."""
        view = server_views.view(self._replica, number, with_reason)
        set_aside = self._group_of[number].look.set_aside
        return ServerGroup(view, 1, view.address or view.name, set_aside, view.name, str(number))

    def looks(self, is_wanted: Callable[[Look], bool], numbers: Iterable[int]) -> list[int]:
        """Those of these servers that have such a look."""
        return [n for n in numbers if (group := self._group_of.get(n)) and is_wanted(group.look)]

    def count(self, is_wanted: Callable[[Look], bool]) -> int:
        return sum(group.count for look, group in self._groups.items() if is_wanted(look))

    def numbers(self, is_wanted: Callable[[Look], bool], first: int) -> Iterator[int]:
        """In order."""
        groups = [group.pages for look, group in self._groups.items() if is_wanted(look)]
        for page in range(first // SERVERS_A_PAGE, len(self.state.servers) // SERVERS_A_PAGE + 1):
            yield from sorted(n for pages in groups for n in pages.get(page, ()) if n >= first)

    def _begin(self) -> Iterable[int]:
        self._groups: dict[Look, _Group] = {}
        self._group_of: dict[int, _Group] = {}
        self._unwritten: dict[_Page, None] = {}
        self._pools, self._begun = self.state.ledger.cluster.pools, server_views.begun(self.state)
        return range(len(self.state.servers))

    def _touched(self, changes: Changes) -> Iterable[int] | None:
        before, self._begun = self._begun, server_views.begun(self.state)
        entries = [it for it in before + self._begun if (it in before) != (it in self._begun)]
        if self._pools != self.state.ledger.cluster.pools or not all(it.servers for it in entries):
            return None
        return set(changes.replaced_servers).union(
            *(numbers_in(it.servers or "") for it in entries)
        )

    def _renew(self, part: int | _Page) -> None:
        if isinstance(part, _Page):
            self._write(part)
        else:
            self._regroup(part)
        if not self._stale:  # so a page is written once, after all of its servers have moved
            self._stale, self._unwritten = dict.fromkeys(self._unwritten), {}

    def _regroup(self, number: int) -> None:
        page = number // SERVERS_A_PAGE
        if old := self._group_of.pop(number, None):
            old.count -= 1
            old.pages[page].remove(number)
            self._unwritten[_Page(old.look, page)] = None
        if not self.state.servers[number].removed:
            if (group := self._groups.get(look := self._look(number))) is None:
                group = self._groups[look] = _Group(look)
            group.count += 1
            group.pages.setdefault(page, set()).add(number)
            self._group_of[number] = group
            self._unwritten[_Page(look, page)] = None

    def _look(self, number: int) -> Look:
        state, query = self.state, self._query
        server, pool = state.servers[number], state.ledger.cluster.pool_of(number)
        slots, cores = server.busy_slots, pool.cores_per_server or server.machine.cores
        width = pool.accelerators_per_server
        busy = server_views.given_out(state, number) if query.use or not width else (0, 0.0)
        rest = (
            server.replica is None,
            bool(server.tasks),
            bool(server.orphans),
            slots == width if width else busy[0] == cores,
            query.reason and server_views.reason(self._replica, number),
            query.size and (cores, pool.memory_gib or server.machine.memory_gib),
            query.use and (slots, *busy),
        )
        set_aside: SetAside = ""
        for entry in self._begun:
            if set_aside != "maint" and server_views.first_with([entry], number, pool.name):
                set_aside = "maint" if entry.maintenance else "reserved"
        return Look(pool.name, server.state, set_aside, rest)

    def _write(self, page: _Page) -> None:
        if (group := self._groups.get(page.look)) is None:
            return
        state, group.view = self.state, None
        if numbers := sorted(group.pages.get(page.number, ())):
            hosts = [state.servers[n].address or state.server_name(n) for n in numbers]
            lists: tuple[str, ...] = (hostlist.shortest(hosts),)
            if self._query.names:
                names = hostlist.shortest(list(map(state.server_name, numbers)))
                lists += names, words.ranges(numbers)
            group.lists[page.number] = lists
            self._spend(len(numbers) * len(lists) // 4)
        else:
            group.pages.pop(page.number, None)
            group.lists.pop(page.number, None)
        if not group.count:
            del self._groups[page.look]

    def _view(self, group: _Group) -> ServerGroup:
        if group.view is None:
            pages = sorted(group.lists)
            first = server_views.view(self._replica, min(group.pages[pages[0]]), self._query.reason)
            hosts, *more = map(",".join, zip(*map(group.lists.__getitem__, pages), strict=True))
            group.view = ServerGroup(first, group.count, hosts, group.look.set_aside, *more)
        return group.view


class Addresses(Index[int]):
    def servers_of(self, host: str) -> set[int]:
        """Those that have it as their name or their address, and are not removed."""
        state = self.state
        named = [state.server_numbers[host]] if host in state.server_numbers else []
        return {n for n in (*named, *self._servers.get(host, ())) if not state.servers[n].removed}

    def _begin(self) -> Iterable[int]:
        self._servers = defaultdict[str, tuple[int, ...]](tuple)
        self._addresses: dict[int, str] = {}
        return range(len(self.state.servers))

    def _touched(self, changes: Changes) -> Iterable[int]:
        servers = self.state.servers
        return (
            n for n, old in changes.replaced_servers.items() if old.address != servers[n].address
        )

    def _renew(self, part: int) -> None:
        if (old := self._addresses.pop(part, "")) and (
            others := tuple(n for n in self._servers.pop(old) if n != part)
        ):
            self._servers[old] = others
        if address := self.state.servers[part].address:
            self._addresses[part] = address
            self._servers[address] += (part,)
