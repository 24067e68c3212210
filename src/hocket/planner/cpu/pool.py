"""One pool's CPU jobs: their queue, and which start when.

They go by priority, then by fair share in core-hours if that is on, and then by submission. Any job
that fits may pass those that do not. So that no large one starves, the foremost that was passed
*keeps* the servers that are nearest to holding it. Another starts there only if its priority is
higher, or its time limit ends before those servers could be empty. Nothing is kept from trainings.
"""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from hocket.model import hostlist
from hocket.model.calendar import Reservation
from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Start, UsageCounted, Waiting
from hocket.model.pool import Pool
from hocket.model.resources import ServerSize
from hocket.model.usage import cores_of
from hocket.planner.cpu.room import BLOCK, Numbers, Room, kind_of
from hocket.planner.queueing.calendar import Calendar
from hocket.planner.queueing.fair_share import ADVANCE_S
from hocket.planner.queueing.queue import Queue, User, user_of

DEPTH = 32  # jobs of each line that are considered
CONSIDERED = 256  # in all, but at least one from each line
STARTS_A_CALL = 32
REVIEW_S = 1.0  # between searches of the whole pool for servers to keep
REVIEWED = 16  # kinds of job, for the first that trainings leave room for


class _Queue(Queue):
    def line_of(self, request: Request) -> tuple[int, int, str]:
        """Sizes are rounded to powers of two, so that there are few lines."""
        size = request.cores.bit_length(), int(request.memory_gib).bit_length()
        whose = request.owner if request.exclude or request.avoid else ""
        kind = f"{size} {request.may_run_again} {whose} {hash(request.closed)}"
        return request.priority, request.servers.bit_length(), kind


@dataclass(eq=False, slots=True)
class _Holder:
    """A running job of either kind."""

    request: Request
    servers: Numbers
    slots: int
    started_s: float

    @property
    def killed_s(self) -> float:
        return self.request.killed_s(self.started_s)


class CpuPool:
    def __init__(self, pool: Pool, min_run_s: float) -> None:
        self.queue = _Queue()
        self.is_due = False  # something has changed that may let a job start
        self._name = pool.name
        self._room = Room(ServerSize.of(pool))
        self._calendar = Calendar(0, min_run_s)
        self._servers: list[int] = []  # the cluster's numbers, by the pool's own
        self._own: dict[int, int] = {}
        self._by_name: dict[str, int] = {}
        self._holders: dict[str, _Holder] = {}
        self._on: list[tuple[_Holder, ...]] = []  # by server
        self._resized: dict[int, tuple[int, float]] = {}  # since the last decision
        self._site = UsageCounted(False, math.inf, math.inf, {}, {})
        self._cores: Counter[User] = Counter()  # that running CPU jobs hold
        self._keeper: Request | None = None
        self._kept: frozenset[int] = frozenset()
        self._emptied_s = math.inf  # when time limits will have emptied those
        self._kept_s = self._sought_s = -math.inf  # when those were chosen, and a keeper sought

    def add_servers(self, cluster: Cluster, servers: list[int], usable: bool) -> None:
        for server in servers:
            self._own[server] = self._by_name[cluster.server_name(server)] = len(self._servers)
            self._servers.append(server)
            self._on.append(())
        self._room.add_servers(len(servers), usable)
        self._calendar.note(self._calendar.entries, len(self._servers))

    def note_calendar(self, reservations: Iterable[Reservation]) -> None:
        own = tuple(each.within(self._name, self._own) for each in reservations)
        self._calendar.note(own, len(self._servers))

    def set_limit(self, name: str, time_limit_s: float | None) -> None:
        if holder := self._holders.get(name):
            holder.request = replace(holder.request, time_limit_s=time_limit_s)
            self._keeper, self._kept, self.is_due = None, frozenset(), True

    def set_usable(self, server: int, usable: bool) -> None:
        self._room.set_usable(self._own[server], usable)
        self.is_due = True

    def resize(self, server: int, cores: int, memory_gib: float) -> None:
        self._resized[self._own[server]] = cores, memory_gib
        self.is_due = True

    def note_usage(self, counted: UsageCounted) -> None:
        if counted.on != self._site.on:
            self.queue.split_by_user(counted.on)
        self._site = counted

    def add(self, request: Request) -> None:
        self.queue.add(self._calendar.marked(request))
        self.is_due = True

    def run(self, request: Request, placement: Placement, started_s: float) -> None:
        self.forget(request.name)
        servers = np.fromiter(map(self._own.__getitem__, placement.servers), np.int64)
        holder = _Holder(request, servers, len(placement.slots), started_s)
        self._holders[request.name] = holder
        self._count(holder, +1)

    def forget(self, name: str) -> None:
        self.queue.discard(name)
        self._calendar.forget(name)
        if holder := self._holders.pop(name, None):
            self._count(holder, -1)
        if self._keeper and self._keeper.name == name:
            self._keeper, self._kept = None, frozenset()
        self.is_due = True

    def decide(self, now_s: float) -> list[Start]:
        for due in filter(
            None, map(self.queue.get, self._calendar.advance(now_s, self.queue.names))
        ):
            self.add(due)
            if due is self._keeper:
                self._keeper = self.queue.get(due.name)
        is_stale = now_s >= self._kept_s + REVIEW_S
        is_due, self.is_due = self.is_due or (self._keeper and is_stale), False
        if not (is_due and len(self.queue)):
            return []
        self._apply_sizes()
        if self._keeper and is_stale:
            self._review([self._keeper], now_s)
        starts: list[Start] = []
        passed, unheard = set[object](), list[Request]()  # the latter may yet keep servers
        for request in self._in_order():
            if self._likeness(request, now_s) in passed or self._is_shut_out(request):
                continue
            servers = self._room.find(request, self._barred(request, now_s))
            if servers and unheard:
                self._keep_for_one_of(unheard, now_s)
                servers, unheard = self._room.find(request, self._barred(request, now_s)), []
            if not servers:
                passed.add(self._likeness(request, now_s))
                unheard.append(request)
                continue
            placement = Placement(tuple(self._servers[own] for own in servers), ())
            self.run(request, placement, now_s)
            starts.append(Start(request.name, placement, Plan(), None))
            if len(starts) == STARTS_A_CALL:
                break
        return starts

    def explain(self, request: Request) -> Waiting:
        self._apply_sizes()
        barred, keeper = self._never(request), self._keeper
        if self._room.nearest(request, barred, ()) is None:
            return Waiting("trainings")
        if self._room.find(request, barred) is None:
            could_borrow = self._room.find(replace(request, may_run_again=True), barred)
            return Waiting("margin" if could_borrow else "cores")
        is_behind = keeper and keeper.name != request.name
        return Waiting("behind", behind=keeper.name) if keeper and is_behind else Waiting("new")

    def _count(self, holder: _Holder, sign: int) -> None:
        self._room.hold(request := holder.request, holder.servers, holder.slots, sign)
        for server in holder.servers.tolist():
            others = [each for each in self._on[server] if each is not holder]
            self._on[server] = (*others, holder) if sign > 0 else tuple(others)
        if not holder.slots:
            self._cores[user_of(request)] += sign * _all_cores(request)

    def _apply_sizes(self) -> None:
        alike = defaultdict[tuple[int, float], list[int]](list)
        while self._resized:
            server, size = self._resized.popitem()
            alike[size].append(server)
        for size, servers in alike.items():
            self._room.resize(servers, *size)
            for server in servers:
                for holder in self._on[server]:
                    self._room.hold(holder.request, np.array([server]), holder.slots, +1)

    def _never(self, request: Request) -> list[Collection[int]]:
        if not (request.exclude or request.avoid):
            return [request.closed]
        names = hostlist.excluded(request.exclude) if request.exclude else ()
        excluded = {self._by_name[name] for name in names if name in self._by_name}
        avoided = excluded.union(self._own[n] for n in request.avoid if n in self._own)
        has_others = self._room.usable_but(avoided | request.closed) >= request.servers
        return [avoided if has_others else excluded, request.closed]

    def _is_shut_out(self, request: Request) -> bool:
        return len(self._servers) - len(request.closed) < request.servers

    def _barred(self, request: Request, now_s: float) -> list[Collection[int]]:
        return [*self._never(request), () if self._may_use_kept(request, now_s) else self._kept]

    def _may_use_kept(self, request: Request, now_s: float) -> bool:
        keeper = self._keeper
        if not keeper or keeper.name == request.name or request.priority > keeper.priority:
            return True
        return request.reserved or request.killed_s(now_s) <= self._emptied_s < math.inf

    def _likeness(self, request: Request, now_s: float) -> object:
        """If one job finds no room, then nor would another for which this is the same."""
        restrictions = request.exclude, request.avoid, self._may_use_kept(request, now_s)
        return kind_of(request), request.servers, restrictions, request.closed

    def _keep_for_one_of(self, passed: list[Request], now_s: float) -> None:
        """A job that keeps servers gives them up only for a higher priority."""
        keeper = self._keeper
        rivals = [each for each in passed if not keeper or each.priority > keeper.priority]
        if rivals and (now_s >= self._sought_s + REVIEW_S or len(self._servers) <= BLOCK):
            self._sought_s = now_s
            self._review([*rivals[:REVIEWED], *filter(None, [keeper])], now_s)

    def _review(self, candidates: list[Request], now_s: float) -> None:
        """Keeps servers for the first of these that trainings leave room for."""
        self._kept_s = now_s
        keeper, kept, self._keeper, self._kept = self._keeper, self._kept, None, frozenset()
        for each in candidates:
            if found := self._room.nearest(each, self._never(each), kept if each is keeper else ()):
                self._keeper, self._kept = each, frozenset(found)
                break
        if self._kept and self._kept != kept:
            ends_s = (it.killed_s for own in self._kept for it in self._on[own] if not it.slots)
            self._emptied_s = max(ends_s, default=now_s)

    def _in_order(self) -> Iterator[Request]:
        """The foremost jobs. Their order follows the starts that are made meanwhile."""
        queue, site, users = self.queue, self._site, list(self.queue.users)
        fronts = {user: queue.front(DEPTH, CONSIDERED // len(users), user)[::-1] for user in users}
        advance_s, pool = min(ADVANCE_S, site.half_life_s / 10), cores_of(self._name)
        levels_s = Counter[object]()  # by user, and by tenant

        def charge(user: User, core_s: float) -> None:
            for holder in user, user[0]:
                levels_s[holder] += round(core_s)

        def place(user: User) -> tuple[object, ...]:
            job, tenant_s = fronts[user][-1], levels_s[user[0]] / site.shares.get(user[0], 1)
            return -job.priority, tenant_s, levels_s[user], queue.place(job)

        for (of, tenant, name), used_s in site.usage_s.items() if site.on else ():
            charge((tenant, name), used_s * (of == pool))
        for user, cores in self._cores.items() if site.on else ():
            charge(user, advance_s * cores)
        keeper = self._keeper
        fronts = {user: [job for job in own if job is not keeper] for user, own in fronts.items()}
        heap = sorted((place(user), user) for user in users if fronts[user])
        while heap:
            was, user = heapq.heappop(heap)
            if keeper and keeper.priority >= fronts[user][-1].priority:
                yield keeper
                keeper = None
            if was == place(user):
                yield (job := fronts[user].pop())
                charge(user, advance_s * _all_cores(job) * (queue.get(job.name) is None))
            if fronts[user]:
                heapq.heappush(heap, (place(user), user))
        yield from filter(None, [keeper])


def _all_cores(request: Request) -> int:
    return request.servers * (request.cores or 1)
