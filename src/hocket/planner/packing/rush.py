"""Many small jobs at once, where room is plenty: they start in order, and none is weighed.

Choosing the next job takes milliseconds, and each choice looks at the whole site. An array that
takes thousands of servers back cannot wait for that. So once a call has made its usual starts, it
goes on with the jobs of the highest priority that fit in a rack at their full size:

- They take at most half of the room that the other jobs in the window could do without, and
  nothing that is promised to the first job or held for the head.
- Those in the window go first. The jobs behind them follow, a line at a time in turn, if all that
  wait have room and quota, or are one user's. So nobody's turn under fair share is lost.
"""

import math
from collections import Counter, deque
from collections.abc import Callable, Container, Iterator
from itertools import filterfalse, islice

from hocket.model.job import Request
from hocket.model.server_set import ServerSet
from hocket.planner.compiled import Ints
from hocket.planner.lending.cheapest import Cheapest
from hocket.planner.lending.search import Site
from hocket.planner.masks import flags_of
from hocket.planner.packing.selection import Choice, Selector
from hocket.planner.packing.window import Entry
from hocket.planner.placement.placer import Candidate
from hocket.planner.queueing.promise import Promises
from hocket.planner.queueing.queue import Queue, UsersLine, user_of

LEAST_JOBS = 24  # beyond the usual starts: fewer are chosen one by one
LEAST_ROOM = 128  # servers that are left to the usual choice
EFFORT = 768  # of one call, in starts, each of which takes about 0.5 ms
PRICING_EFFORT = 16  # likewise, of pricing all the servers that are open to a job
SHARED_TRIED = 2  # part-used servers, beside the one that the last small job went to


class Rush:
    def __init__(
        self,
        selector: Selector,
        queue: Queue,
        promises: Promises,
        site: Site,
        quota_left: Callable[[str], float],
    ) -> None:
        self._selector, self._window, self._slots = selector, selector.window, selector.slots
        self._queue, self._promises, self._site = queue, promises, site
        self._quota_left = quota_left
        self._lines: dict[UsersLine, Request] = {}  # with the first of each
        self._cheapest: dict[ServerSet, Cheapest] = {}  # by the servers that are closed
        self._holes: dict[tuple[ServerSet, int], list[int]] = {}  # likewise, and by size
        self._shared: list[int] = []  # the server that the last small job went to
        self._effort = 0

    def note_lines(self) -> None:
        """Before the usual starts, which may leave none of a line in the window."""
        self._lines = {}
        if self._slots.room > LEAST_ROOM:
            for entry in self._window.entries:
                self._lines.setdefault(self._queue.line_with(entry.request), entry.request)

    def choices(
        self, have_rooms: Container[str], lacks_quota: Callable[[str], bool]
    ) -> Iterator[Choice]:
        """Each must be started before the next is asked for."""
        slots, window = self._slots, self._window
        if not self._lines or len(self._promises.promised(self._queue)) > 1:
            return
        foremost = [entry.request for entry in window.entries]
        contenders = list(filterfalse(slots.is_shut_out, (*self._lines.values(), *foremost)))
        priority = max((it.priority for it in contenders), default=0)

        def may_rush(job: Request) -> bool:
            is_plain = not (job.is_tentative or slots.is_choosy(job))
            is_free = job.name not in have_rooms and not lacks_quota(job.tenant)
            is_small = job.accelerators <= slots.rack_size * slots.width
            is_in_turn = job.priority == priority and not slots.is_shut_out(job)
            return is_plain and is_free and is_small and is_in_turn

        others = [job for job in foremost if not (may_rush(job) or slots.is_shut_out(job))]
        needed = sum(slots.servers_for(job.accelerators) for job in others)
        if (room := (slots.room - LEAST_ROOM - 2 * needed) // 2) <= 0:
            return
        is_alone = len(set(map(user_of, contenders))) == 1
        jobs = list(islice(self._in_order(foremost, may_rush, is_alone), EFFORT))
        if len(jobs) >= LEAST_JOBS:
            yield from self._placed(jobs, room)

    def _in_order(
        self, foremost: list[Request], may_rush: Callable[[Request], bool], is_alone: bool
    ) -> Iterator[Request]:
        """Those in the window, and then those behind. `is_alone`: one user has them all."""
        yield from filter(may_rush, foremost)
        queue, slots, seen = self._queue, self._slots, {job.name for job in foremost}
        claimed = Counter[str]()
        for job in foremost:
            claimed[job.tenant] += job.accelerators
        all_fit = queue.accelerators - self._window.beyond_quotas <= slots.room * slots.width
        turns = deque(
            (line, 0)
            for line, first in self._lines.items()
            if is_alone
            or (all_fit and queue.by_tenant[first.tenant] <= self._quota_left(first.tenant))
        )
        while turns:
            line, place = turns.popleft()
            if not ((behind := queue.in_line(line, place)) and may_rush(behind)):
                continue
            if behind.name not in seen:
                if claimed[behind.tenant] + behind.accelerators > self._quota_left(behind.tenant):
                    continue
                claimed[behind.tenant] += behind.accelerators
                yield behind
            turns.append((line, place + 1))

    def _placed(self, jobs: list[Request], room: int) -> Iterator[Choice]:
        """Up to the first that could delay a job that it may not. Some may find no rack."""
        slots, window, borrowers = self._slots, self._window, self._site.borrowers
        promise, held = self._selector.review(), self._selector.held_for_the_head()
        promises = [it for it in (promise, promise and window.above) if it]
        wanted = min(room, math.ceil(sum(job.accelerators for job in jobs) / slots.width))
        self._cheapest, self._shared, self._effort, taken = {}, [], 0, set[int]()
        self._holes = {}
        for job in jobs:
            entry = window.get(job.name) or Entry(job, slots.servers_for(job.accelerators))
            most = min([room, *(it.spare_for(job) for it in promises)])
            if len(taken) + entry.servers > most or self._effort >= EFFORT:
                break
            if (candidate := self._place(entry, held, wanted)) is None:
                continue
            servers, self._effort = candidate.servers.tolist(), self._effort + 1
            there = borrowers.jobs_in(borrowers.rows_on(servers).tolist())
            wide = [it for it in there if len(it.placement.servers) > 1]
            wide = [it for it in wide if not borrowers.is_leaving(it.request.name)]
            with self._site.placer.only_changing(servers[0]):
                yield Choice(entry, candidate)
            taken.update(servers)
            for each in self._cheapest.values():
                each.follow(servers, [server for it in wide for server in it.placement.servers])
            if job.accelerators < slots.width:
                self._shared = servers
        self._cheapest, self._holes = {}, {}

    def _hole(self, closed: ServerSet, size: int, held: Ints) -> int | None:
        """The fullest part-used server on which a small job would evict nobody."""
        slots, borrowers = self._slots, self._site.borrowers
        if (holes := self._holes.get((closed, size))) is None:
            vacant = borrowers.vacant_slots()
            is_hole = (size <= vacant) & (vacant < slots.width) & ~flags_of(closed, len(vacant))
            servers = is_hole.nonzero()[0]
            holes = servers[vacant[servers].argsort(kind="stable")][::-1].tolist()
            self._holes[closed, size], self._effort = holes, self._effort + 1
        while holes:
            server, rack = holes[-1], slots.rack_of[holes[-1]]
            is_held = slots.is_idle[server] and slots.idle_counts[rack] <= held[rack]
            if slots.free_counts[server] - borrowers.lent[server] >= size and not is_held:
                return int(server)
            holes.pop()
        return None

    def _place(self, entry: Entry, held: Ints, wanted: int) -> Candidate | None:
        """A small job joins others, unless its part of another server would cost less."""
        slots, window, size = self._slots, self._window, entry.request.accelerators
        closed, costs_s = slots.avoided(entry.request), self._site.borrowers.costs_s(window.now_s)
        shared = [it for it in self._shared if slots.free_counts[it] >= size]
        shared += islice(slots.shared_with_room(size), SHARED_TRIED)
        cost_s, server = min(
            (
                (self._site.borrowers.cheapest_slots(it, size, costs_s)[0], it)
                for it in dict.fromkeys(shared)
                if it not in closed
            ),
            key=lambda option: option[0],
            default=(math.inf, 0),
        )
        if cost_s <= size:  # any borrowers there are leaving
            return Candidate.on_one_server(server)
        if size < slots.width and (hole := self._hole(closed, size, held)) is not None:
            return Candidate.on_one_server(hole)
        if closed not in self._cheapest:
            is_open = slots.is_idle & ~flags_of(closed, len(slots.is_idle))
            most = slots.idle_counts - held
            self._cheapest[closed] = Cheapest(self._site, is_open, most, wanted, window.now_s)
            self._effort += PRICING_EFFORT
        apart = self._cheapest[closed].place(window.features(entry))
        if cost_s < math.inf and not (apart and apart[1] * size / slots.width < cost_s):
            return Candidate.on_one_server(server)
        return apart[0] if apart else None
