"""One pool's CPU jobs: their queue, and which start when.

They go by priority, then by fair share in core-hours if that is on, and then by submission. Any job
that fits may pass those that do not. So that no large one starves, the foremost that was passed
*keeps* the servers that are nearest to holding it. Another starts there only if its priority is
higher, or its time limit ends before those servers could be empty. Nothing is kept from trainings.
A reservation's jobs have a keeper of their own, and no other binds them.

A set's parts wait as one job, which has the others `beside` it.
"""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass
from itertools import chain

import numpy as np
from msgspec.structs import replace

from hocket.model import fit
from hocket.model.calendar import Reservation
from hocket.model.cluster import Cluster
from hocket.model.fleet import Fleet
from hocket.model.job import EVICTING_SLACK_S, Request
from hocket.model.plan import Placement, Plan
from hocket.model.planning import (
    JobView,
    Placed,
    ServerView,
    Standing,
    Start,
    Stop,
    UsageCounted,
    Waiting,
)
from hocket.model.pool import Pool
from hocket.model.resources import ServerSize
from hocket.model.server_set import NONE, ServerSet
from hocket.model.usage import cores_of
from hocket.planner.cpu.holder import Holder
from hocket.planner.cpu.loans import Loans, Places, Recall, recall_of
from hocket.planner.cpu.reach import islands_by_server
from hocket.planner.cpu.room import BLOCK, Kind, Room, kind_of
from hocket.planner.masks import all_of
from hocket.planner.queueing.calendar import Calendar, OwnEntries
from hocket.planner.queueing.fair_share import ADVANCE_S
from hocket.planner.queueing.kinds import Kinds
from hocket.planner.queueing.queue import Line, Queue, User, own_masks, user_of

DEPTH = 32  # jobs of each line that are considered
CONSIDERED = 256  # in all, but at least one from each line
STARTS_A_CALL = 32
EFFORT = 1000  # of one call, see `Room.effort`: about a quarter of a second
REVIEW_S = 1.0  # between searches of the whole pool for servers to keep
REVIEWED = 16  # kinds of job, for the first that trainings leave room for


class _Queue(Queue):
    def line_of(self, request: Request) -> Line:
        """Each size has its own, or jobs that cannot fit would hide one that can."""
        whose = request.owner if request.exclude or request.avoid else ""
        closed, within = own_masks(request)
        rest = kind_of(request), whose, within, request.needs_runtime, len(request.beside)
        return request.priority, request.servers, rest, closed


@dataclass(eq=False, slots=True)
class _Keeper:
    request: Request
    servers: frozenset[int]
    emptied_s: float  # when time limits will have emptied those
    chosen_s: float


class CpuPool:
    def __init__(self, pool: Pool, min_run_s: float) -> None:
        self.is_due = False  # something has changed that may let a job start
        self.loans = Loans()
        self._name, self._lends = pool.name, bool(pool.accelerators_per_server)
        self._room = Room(ServerSize.of(pool))
        self._scene = fit.Scene(pool, Fleet())
        self._calendar = Calendar(self._scene, min_run_s)
        self.queue = _Queue(Kinds(self._calendar))
        self._parts_turn_s = math.inf  # when a pause ends, or the phase of a part beside another
        self._servers: list[int] = []  # the cluster's numbers, by the pool's own
        self._own: dict[int, int] = {}
        self._own_entries = OwnEntries(pool.name, self._own)
        self._holders: dict[str, Holder] = {}
        self._uncounted: dict[Holder, None] = {}  # trainings, until a CPU job needs the room
        self._on: list[tuple[Holder, ...]] = []  # by server
        self._resized: dict[int, tuple[int, float]] = {}  # since the last decision
        self._site = UsageCounted(False, math.inf, math.inf, {}, {})
        self._cores: Counter[User] = Counter()  # that running CPU jobs hold
        self._relinked: Cluster | None = None  # as it is now, if its links have changed
        self._next_s: dict[str, float] = {}  # by job, since when it has been its user's next
        self._keepers: dict[str | None, _Keeper] = {}  # by reservation
        self._sought_s: dict[str | None, float] = {}  # likewise, if one was sought just now
        self._failed = set[object]()  # likenesses, while it takes several calls to try all
        self._may_fit_now = False  # those, since something has changed meanwhile
        self._evicted_s = -math.inf  # when borrowers were last looked through
        self._evictions_are_put_off = False

    @property
    def busy(self) -> bool:
        return bool(self.queue and (self.is_due or self._failed or self.queue.is_behind))

    def add_servers(self, cluster: Cluster, servers: list[int], usable: bool) -> None:
        own = range(len(self._servers), len(self._servers) + len(servers))
        self._own.update(zip(servers, own, strict=True))
        self._servers += servers
        self._on += [()] * len(servers)
        self._scene.fleet.add(zip(own, map(cluster.server_name, servers), strict=True))
        self._own_entries = OwnEntries(self._name, self._own)
        self._room.add_servers(len(servers), usable)
        self.relink(cluster)
        self._note_entries(self._calendar.entries)

    def relink(self, cluster: Cluster) -> None:
        self._relinked, self.is_due = cluster, True

    def note_time(self, now_s: float) -> None:
        self._calendar.now_s = max(self._calendar.now_s, now_s)

    def note_calendar(self, reservations: Iterable[Reservation]) -> None:
        self._note_entries(self._own_entries.of(reservations))
        self.loans.has_news = True

    def _note_entries(self, entries: tuple[Reservation, ...]) -> None:
        if entries or self._calendar.entries:
            self._calendar.note(entries)
            self.queue.kinds.doubt_all()
            self.is_due = True

    def unlent(self) -> set[int]:
        return self.loans.unlent(self._calendar.entries)

    def follow_server(self, server: int, view: ServerView) -> None:
        self._room.set_usable(own := self._own[server], view.usable)
        if self._scene.fleet.equip(own, view.cores, view.memory_gib, view.has_runtime):
            self._resized[own] = view.cores, view.memory_gib
        self.is_due = True

    def note_usage(self, counted: UsageCounted) -> None:
        if counted.on != self._site.on:
            self.queue.split_by_user(counted.on)
        self._site = counted

    def follow_job(self, view: JobView) -> None:
        """Of a training, only where it runs matters."""
        name, waiting = view.job, view.waiting
        if view.request and view.placed:
            self._follow_holder(view.request, placed := view.placed)
            self._holders[name].is_leaving = placed.stopping_s is not None or bool(placed.still_on)
        elif not waiting or waiting.accelerators:
            if name in self._holders or name in self.queue.names:
                self._forget(name)
        else:
            if not self.queue.has(waiting):
                self._forget(name)
                self._add(waiting)
            self._next_s.pop(name, None)
            if view.standing and view.standing.next_s is not None:
                self._next_s[name] = view.standing.next_s

    def _follow_holder(self, request: Request, placed: Placed) -> None:
        holder, placement = self._holders.get(request.name), placed.placement
        if placed.still_on:
            placement = replace(placement, servers=placed.still_on)
        is_same = holder and holder.request.may_run_again == request.may_run_again
        if not (holder and is_same and holder.placement == placement):
            self.run(request, placement, placed.started_s)
            return
        if holder.request.time_limit_s != request.time_limit_s and not holder.slots:
            self._keepers, self.is_due = {}, True
        limit_s, ran_s = request.time_limit_s, request.ran_s
        holder.request = replace(holder.request, time_limit_s=limit_s, ran_s=ran_s)
        holder.started_s = placed.started_s

    def _add(self, request: Request) -> None:
        self.queue.add(request)
        self.is_due = True

    def run(self, request: Request, placement: Placement, started_s: float) -> None:
        holder = Holder(request, placement, started_s)
        if request.name in self._holders or not placement.slots:
            self._forget(request.name)
        self._holders[request.name], self.is_due = holder, True
        if self._lends:
            self.loans.add(holder)
        if placement.slots:
            self._uncounted[holder] = None
        else:
            self._count([holder], +1)

    def _forget(self, name: str) -> None:
        self.queue.discard(name)
        self._next_s.pop(name, None)
        self.loans.forget(name)
        if holder := self._holders.pop(name, None):
            self.loans.remove(holder)
        if holder in self._uncounted:
            del self._uncounted[holder]
        elif holder:
            self._count([holder], -1)
        self._keepers = {key: it for key, it in self._keepers.items() if it.request.name != name}
        self.is_due = True

    def decide(self, now_s: float) -> list[Start | Stop | Standing]:
        self._catch_up(now_s)
        for reservation, keeper in list(self._keepers.items()):
            keeper.request = self.queue.get(keeper.request.name) or keeper.request
            if _reservation(keeper.request) != reservation:
                del self._keepers[reservation]
        stale = [it.request for it in self._keepers.values() if now_s >= it.chosen_s + REVIEW_S]
        failed, self._failed = self._failed, set()
        self._may_fit_now = bool(failed) and (self._may_fit_now or self.is_due)
        is_due, self.is_due = self.is_due or failed or stale or self._evictions_are_put_off, False
        if not (is_due and len(self.queue)):
            return []
        self._update_room()
        for request in stale:
            self._review([request], now_s)
        self._evictions_are_put_off = False
        starts, stops = list[Start](), list[Stop]()
        passed, unheard = set[object](), list[Request]()  # the latter may yet keep servers
        most_effort = self._room.effort + EFFORT
        for request in self._in_order(now_s):
            if (likeness := self._likeness(request, now_s)) in passed or self._is_shut_out(request):
                continue
            if likeness in failed:
                passed.add(likeness)
                unheard.append(request)
                continue
            if self._room.effort >= most_effort:
                self._failed = failed | passed
                break
            if (found := self._find(request, now_s)) and unheard:
                self._keep_for_one_of(unheard, now_s)
                found, unheard = self._find(request, now_s), []
            start = (
                self._start_all(request, found, now_s) if found else self._on_loans(request, now_s)
            )
            if not start:
                passed.add(self._likeness(request, now_s))
                unheard.append(request)
                stops += self.evict_for(request.name) or ()
                continue
            starts.append(start)
            if len(starts) == STARTS_A_CALL:
                break
        self.is_due |= self._may_fit_now and not self._failed
        return [*starts, *stops, *self._note_next(now_s)]

    def _catch_up(self, now_s: float) -> None:
        self._calendar.now_s = now_s
        self.is_due |= self.queue.is_behind
        for name in self.queue.catch_up(self.loans.waiting):
            self.loans.forget(name)
        self.queue.judge_its_front(now_s)
        if self._parts_turn_s <= now_s:
            self.is_due, self._parts_turn_s = True, math.inf

    def evict_for(self, name: str) -> list[Stop] | None:
        """None if no borrower is in its way."""
        if (untold := self.loans.take_back(name)) is None:
            return None
        return [Stop(borrower.request.name, "reservation", name) for borrower in untold]

    def _on_loans(self, request: Request, now_s: float) -> Start | None:
        """Notes which borrowers must leave. Only a tentative group takes its place before that."""
        if not (recall := self._recall_for(request, now_s)):
            return None
        found = {name: [self._own[it] for it in own] for name, own in recall.places.items()}
        start = self._start_all(request, found, now_s) if request.is_tentative else None
        self.loans.note(request.name, recall)
        return start

    def _recall_for(self, request: Request, now_s: float) -> Recall | None:
        if is_paused := _is_paused(request, now_s):
            self._parts_turn_s = min(self._parts_turn_s, request.spares_until_s)
        if is_paused or not (request.reserved and self.loans.borrowers):
            self.loans.forget(request.name)
            return None
        if len(self._servers) > BLOCK and 0 < now_s - self._evicted_s < REVIEW_S:
            self._evictions_are_put_off = True
            return None
        self._evicted_s = now_s
        self.loans.forget(request.name)

        parts, closed = (request, *request.beside), dict[float, ServerSet]()

        def is_near(borrower: Holder) -> bool:
            """It has a server that will still be open to the job when its grace is over."""
            servers = [self._own[it] for it in borrower.placement.servers]
            if request.closed.issuperset(servers):
                return False
            gone_s = now_s + (not borrower.is_leaving) * (
                borrower.request.grace_s + EVICTING_SLACK_S
            )
            if gone_s not in closed:
                closed[gone_s] = NONE.union(*(self._calendar.closed_to(it, gone_s) for it in parts))
            return not closed[gone_s].issuperset(servers)

        def find() -> Places:
            found = self._find(request, now_s) or {}
            return {name: [self._servers[own] for own in its] for name, its in found.items()}

        return recall_of(list(filter(is_near, self.loans.borrowers)), self._count, find)

    def _parts(self, request: Request) -> list[Request]:
        for part in request.beside:
            self._parts_turn_s = min(self._parts_turn_s, self._calendar.next_turn_s(part))
        return [request, *map(self._calendar.marked, request.beside)]

    def _find(self, request: Request, now_s: float) -> dict[str, list[int]] | None:
        parts = self._parts(request)
        barred = ([*self._never(it), self._kept_from(it, request.name, now_s)] for it in parts)
        return self._room.find_all(list(zip(parts, barred, strict=True)))

    def _start_all(self, request: Request, found: dict[str, list[int]], now_s: float) -> Start:
        first, *others = [self._start(it, found[it.name], now_s) for it in self._parts(request)]
        return replace(first, others=tuple(others))

    def _start(self, request: Request, servers: list[int], now_s: float) -> Start:
        placement = Placement(tuple(self._servers[own] for own in servers), ())
        self.run(request, placement, now_s)
        return Start(request.name, placement, Plan(), None)

    def _note_next(self, now_s: float) -> Iterator[Standing]:
        """Begins the maximum wait of each user's foremost job."""
        for user in self.queue.users if self._site.on else ():
            if (name := self._front_of(user)[0].name) not in self._next_s:
                self._next_s[name] = now_s
                yield Standing(name, next_s=now_s)

    def _front_of(self, user: User) -> list[Request]:
        return self.queue.front(DEPTH, CONSIDERED // len(self.queue.users), user)

    def explain(self, request: Request) -> Waiting:
        self._update_room()
        parts = [(it, self._never(it)) for it in self._parts(request)]
        keeper = self._keepers.get(_reservation(request))
        if any(self._room.nearest(it, barred, ()) is None for it, barred in parts):
            return Waiting("trainings")
        if self._room.find_all(parts) is None:
            borrowing = [(replace(it, may_run_again=True), barred) for it, barred in parts]
            return Waiting("margin" if self._room.find_all(borrowing) else "cores")
        if keeper and keeper.request.name != request.name:
            return Waiting("behind", behind=keeper.request.name)
        return Waiting("new")

    def _count(self, holders: Iterable[Holder], sign: int) -> None:
        alike = defaultdict[tuple[Kind, int], list[int]](list)
        for holder in holders:
            request, servers = holder.request, holder.placement.servers
            held = alike[kind_of(request), holder.slots]
            for own in map(self._own.__getitem__, servers):
                held.append(own)
                on = self._on[own]
                self._on[own] = (
                    (*on, holder) if sign > 0 else tuple(it for it in on if it != holder)
                )
            if not holder.slots:
                self._cores[user_of(request)] += sign * len(servers) * (request.cores or 1)
        for (kind, slots), held in alike.items():
            self._room.hold(kind, np.array(held), slots, sign)

    def _update_room(self) -> None:
        if cluster := self._relinked:
            self._room.islands, self._relinked = islands_by_server(cluster, self._servers), None
        alike = defaultdict[tuple[int, float], list[int]](list)
        while self._resized:
            server, size = self._resized.popitem()
            alike[size].append(server)
        for size, servers in alike.items():
            self._room.resize(servers, *size)
            for server in servers:
                for holder in self._on[server]:
                    self._room.hold(kind_of(holder.request), np.array([server]), holder.slots, +1)
        self._count(self._uncounted, +1)
        self._uncounted = {}

    def _never(self, request: Request) -> list[Collection[int]]:
        named = ServerSet(few=fit.barred(request, self._scene, "names"))
        excluded = named | all_of(fit.bars(request, self._scene, "equipment"))
        if not request.avoid:
            return [excluded, request.closed]
        avoided = excluded.union(self._own[n] for n in request.avoid if n in self._own)
        has_others = self._room.usable_but(request.closed | avoided) >= request.servers
        return [avoided if has_others else excluded, request.closed]

    def _is_shut_out(self, request: Request) -> bool:
        return any(len(self._servers) - len(it.closed) < it.servers for it in self._parts(request))

    def _kept_from(self, request: Request, queued_as: str, now_s: float) -> frozenset[int]:
        keeper = self._keepers.get(_reservation(request))
        if not keeper or keeper.request.name == queued_as:
            return frozenset()
        is_higher = request.priority > keeper.request.priority
        is_gone_in_time = request.killed_s(now_s) <= keeper.emptied_s < math.inf
        return frozenset() if is_higher or is_gone_in_time else keeper.servers

    def _likeness(self, request: Request, now_s: float) -> object:
        """If one job finds no room, then nor would another for which this is the same."""
        return _is_paused(request, now_s), tuple(
            (kind_of(it), it.servers, _restrictions(it), self._kept_from(it, request.name, now_s))
            for it in self._parts(request)
        )

    def _keep_for_one_of(self, passed: list[Request], now_s: float) -> None:
        """In each reservation. A keeper gives up its servers only for a higher priority."""
        self._sought_s = {key: s for key, s in self._sought_s.items() if now_s < s + REVIEW_S}
        for reservation in dict.fromkeys(map(_reservation, passed)):
            rivals = [each for each in passed if _reservation(each) == reservation]
            if keeper := self._keepers.get(reservation):
                rivals = [each for each in rivals if each.priority > keeper.request.priority]
            if rivals and (reservation not in self._sought_s or len(self._servers) <= BLOCK):
                self._sought_s[reservation] = now_s
                self._review(rivals[:REVIEWED] + ([keeper.request] if keeper else []), now_s)

    def _review(self, candidates: list[Request], now_s: float) -> None:
        """Keeps servers for the first that trainings leave room for. They share a reservation."""
        old = self._keepers.pop(reservation := _reservation(candidates[0]), None)
        for each in candidates:
            kept = old.servers if old and each is old.request else ()
            if servers := self._nearest(each, kept):
                ends_s = (it.killed_s for own in servers for it in self._on[own] if not it.slots)
                emptied_s = (
                    old.emptied_s if old and old.servers == servers else max(ends_s, default=now_s)
                )
                self._keepers[reservation] = _Keeper(each, servers, emptied_s, now_s)
                return

    def _nearest(self, request: Request, kept: Collection[int]) -> frozenset[int]:
        """The servers to keep for a job. None are kept for parts that cannot fit side by side."""
        room, parts = self._room, self._parts(request)
        if request.beside and not room.could_hold(parts):
            return frozenset()
        alike, chosen = defaultdict[object, list[Request]](list), frozenset[int]()
        for part in parts:
            alike[kind_of(part), _restrictions(part)].append(part)
        for first, *others in alike.values():
            whole = replace(first, servers=room.servers_for([first, *others])) if others else first
            never = self._never(first)
            apart = room.nearest(whole, [*never, chosen], kept) if chosen else None
            if not (servers := apart or room.nearest(whole, never, kept)):
                return frozenset()
            chosen = chosen.union(servers)
        return chosen

    def _in_order(self, now_s: float) -> Iterator[Request]:
        """The foremost jobs. Their order follows the starts that are made meanwhile."""
        queue, site, users = self.queue, self._site, list(self.queue.users)
        fronts = {user: self._front_of(user)[::-1] for user in users}
        advance_s, pool = min(ADVANCE_S, site.half_life_s / 10), cores_of(self._name)
        levels_s = Counter[object]()  # by user, and by tenant

        def charge(user: User, core_s: float) -> None:
            for holder in user, user[0]:
                levels_s[holder] += round(core_s)

        def place(user: User) -> tuple[object, ...]:
            job, tenant_s = fronts[user][-1], levels_s[user[0]] / site.shares.get(user[0], 1)
            next_s = self._next_s.get(job.name, math.inf)
            owed_s = next_s if next_s <= now_s - site.max_wait_s else math.inf
            return -job.priority, owed_s, tenant_s, levels_s[user], queue.place(job)

        for (of, tenant, name), used_s in site.usage_s.items() if site.on else ():
            charge((tenant, name), used_s * (of == pool))
        for user, cores in self._cores.items() if site.on else ():
            charge(user, advance_s * cores)
        keepers = sorted((it.request for it in self._keepers.values()), key=lambda it: it.priority)
        names = {keeper.name for keeper in keepers}
        least = queue.least_priority(chain.from_iterable(fronts.values()))
        fronts = {
            user: [it for it in own if it.name not in names and it.priority >= least]
            for user, own in fronts.items()
        }
        heap = sorted((place(user), user) for user in users if fronts[user])
        while heap:
            was, user = heapq.heappop(heap)
            while keepers and keepers[-1].priority >= fronts[user][-1].priority:
                yield keepers.pop()
            if was == place(user):
                yield (job := fronts[user].pop())
                charge(user, advance_s * _all_cores(job) * (queue.get(job.name) is None))
            if fronts[user]:
                heapq.heappush(heap, (place(user), user))
        yield from reversed(keepers)


def _reservation(request: Request) -> str | None:
    return request.reservation if request.reserved else None


def _is_paused(request: Request, now_s: float) -> bool:
    """It keeps crashing, or its set does, so it evicts nobody."""
    return request.spares_until_s > max(0.0, now_s)


def _restrictions(request: Request) -> object:
    return request.exclude, request.avoid, request.closed, request.needs_runtime


def _all_cores(request: Request) -> int:
    return sum(it.servers * (it.cores or 1) for it in (request, *request.beside))
