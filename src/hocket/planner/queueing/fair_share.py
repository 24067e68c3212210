"""Fair share: within a priority, the tenant that has had least goes first, and then its user.

A user's *level* is their decayed usage, plus a charge in advance for their running jobs. A tenant's
is the sum of its users' levels, divided by its shares. Levels act in three ways:

- **Order.** A waiting job is charged in advance too, so users who are level take turns. A user's
  next job is passed over only for the site's maximum wait.
- **Claims.** Packing need not follow the order, so a higher level makes a claim much weaker.
- **Backfill.** Small jobs need no claim to get servers. So a user who holds more than they are due
  starts nothing while others' jobs that are ahead in the order lack room.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping
from itertools import chain
from operator import is_
from typing import Any, NamedTuple

from hocket.model.job import Request
from hocket.model.planning import UsageCounted
from hocket.planner.queueing.promise import Promises, counted_wait_s
from hocket.planner.queueing.queue import (
    EVERYBODY,
    FRONTS_KEPT,
    LONGEST_FRONT,
    Place,
    Queue,
    User,
    user_of,
)
from hocket.planner.slots import Slots

CONSIDERED = 1000  # jobs, shared between tenants and then users, but at least one from each line
ADVANCE_S = 3600.0  # that a job is charged in advance, or a tenth of the half-life if that is less
STEEPNESS = 10.0  # a level 1% above the lowest takes about so many percent off a claim
EXCESS = 1.2  # times what they are due: a user who holds more gives way

_ByUser = Mapping[User, list[Request]]
_Turn = tuple[int, float, float, Place, Request]  # -priority, its tenant's level, and its user's


class _Turns(NamedTuple):
    """One tenant's, and all that they follow from."""

    fronts: list[list[Request]]  # by user
    charges: object
    in_order: list[_Turn]


class FairShare:
    def __init__(self, queue: Queue, promises: Promises, slots: Slots, pool: str) -> None:
        self._queue, self._promises, self._slots, self._pool = queue, promises, slots, pool
        self._site = UsageCounted(False, math.inf, math.inf, {}, {})
        self._held: Counter[User] = Counter()
        self._weights: dict[User, float] = {}
        self._charged_s: tuple[dict[User, float], dict[str, float]] | None = None
        self._turns: dict[str, dict[tuple[int, int], _Turns]] = {}  # by tenant, and as fronts are

    @property
    def is_on(self) -> bool:
        return self._site.on

    def note(self, counted: UsageCounted) -> None:
        if counted.on != self._site.on:
            self._queue.split_by_user(counted.on)
        self._site, self._weights, self._charged_s = counted, {}, None

    def hold(self, request: Request, sign: int) -> None:
        self._held[user_of(request)] += sign * request.accelerators
        self._charged_s = None

    def weight(self, request: Request) -> float:
        """Of its claim, as of the last `admit`."""
        return self._weights.get(user_of(request), 1.0) if self._weights else 1.0

    def front(self, depth: int, now_s: float) -> list[Request]:
        """The foremost jobs, in order. One may come twice."""
        queue = self._queue
        if not self._site.on:
            if len(users := queue.users) <= (EVERYBODY in users):
                return queue.front(depth)
            # It was on until a moment ago, and some jobs are still in their users' lines.
            fronts = (queue.front(depth, LONGEST_FRONT // len(users), user) for user in users)
            return sorted(chain.from_iterable(fronts), key=queue.place)
        tenants, turns = defaultdict[str, list[User]](list), list[_Turn]()
        for user in queue.users:
            tenants[user[0]].append(user)
        users_s, tenants_s = self._charges_s()
        self._turns = {tenant: self._turns.get(tenant, {}) for tenant in tenants}
        for tenant, own in tenants.items():
            size = depth, CONSIDERED // len(tenants) // len(own)
            charges_s = {user: users_s[user] for user in own}
            turns += self._turns_of(tenant, size, tenants_s[tenant], charges_s)
        return self._passed_over(now_s) + [turn[-1] for turn in sorted(turns)]

    def _turns_of(
        self, tenant: str, size: tuple[int, int], charged_s: float, users_s: dict[User, float]
    ) -> list[_Turn]:
        """They are worked out again only for a tenant whose jobs or usage have changed."""
        queue, advance_s, known = self._queue, self._advance_s, self._turns[tenant]
        fronts, shares = (
            [queue.front(*size, it) for it in users_s],
            self._site.shares.get(tenant, 1),
        )
        charges, old = (charged_s, users_s, shares, advance_s), known.get(size)
        if old and old.charges == charges and all(map(is_, old.fronts, fronts)):
            return old.in_order
        own, turns = [], []
        for front, level_s in zip(fronts, users_s.values(), strict=True):
            for job in front:
                own.append((-job.priority, level_s, queue.place(job), job))
                level_s += advance_s * job.accelerators
        for priority, level_s, place, job in sorted(own):
            turns.append((priority, charged_s / shares, level_s, place, job))
            charged_s += advance_s * job.accelerators
        if size not in known and len(known) >= FRONTS_KEPT:
            del known[next(iter(known))]
        known[size] = _Turns(fronts, charges, turns)
        return turns

    def note_next(self, jobs: Iterable[Request], now_s: float) -> None:
        """Begins the maximum wait of each user's foremost job, also in each reservation.

        That is before quotas are claimed, since a job can lose those by fair share alone.
        """
        seen = set[tuple[User, str | None]]()
        for job in jobs if self._site.on else ():
            queue = user_of(job), job.reservation if job.reserved else None
            if queue not in seen and (job.reserved or not self._slots.is_choosy(job)):
                seen.add(queue)
                if self._promises.standing(job.name).next_s is None:
                    self._promises.change(job.name, next_s=now_s)

    def admit(
        self, eligible: Iterable[Request], have_rooms: Container[str], depth: int, now_s: float
    ) -> Iterable[Request]:
        """Of the jobs that could start, in order, those that packing may choose from."""
        if not self._site.on:
            return eligible
        jobs, own = list(eligible), defaultdict[User, list[Request]](list)
        for job in jobs:
            own[user_of(job)].append(job)
        self._weigh(own, now_s)
        owed = self._promises.promised(self._queue) + self._passed_over(now_s)
        owed += (job for job in jobs if job.name in have_rooms)
        return self._admitted(
            self._without_rivals(jobs, now_s), own, depth, {job.name for job in owed}
        )

    def _without_rivals(self, jobs: list[Request], now_s: float) -> Iterator[Request]:
        """A reservation has no first job, so packing could pass over an overdue one for ever."""
        overdue, taken = {job.name for job in self._passed_over(now_s)}, set[str | None]()
        for job in jobs:
            if not (job.reserved and job.reservation in taken):
                yield job
                if job.reserved and job.name in overdue and self._slots.has_wanted_room(job):
                    taken.add(job.reservation)

    def _admitted(
        self, jobs: Iterable[Request], own: _ByUser, depth: int, exempt: set[str]
    ) -> Iterator[Request]:
        """The first few of each line and every user's next, unless their user must give way."""
        excessive, room = self._excessive(own), self._slots.free_accelerators
        lines = Counter[object]()
        for job in jobs:
            if (user := user_of(job)) not in excessive:
                room -= 0 if self._slots.is_choosy(job) else job.accelerators
            elif room < 0 and job.name not in exempt:
                continue
            lines[line := self._queue.line_of(job)] += 1
            if lines[line] <= depth or job is own[user][0] or job.name in exempt:
                yield job

    def _passed_over(self, now_s: float) -> list[Request]:
        return self._promises.next_since(self._queue, now_s - self._site.max_wait_s)

    def _excessive(self, own: _ByUser) -> set[User]:
        wants = defaultdict[str, Counter[User]](Counter)
        for user in sorted({*own, *(+self._held)}):
            wants[user[0]][user] = self._held[user] + sum(j.accelerators for j in own.get(user, ()))
        totals = {tenant: users.total() for tenant, users in wants.items()}
        capacity = self._slots.largest * self._slots.width
        return {
            user
            for tenant, tenants_due in _shared_out(capacity, totals, self._site.shares)
            for user, due in _shared_out(tenants_due, wants[tenant], {})
            if self._held[user] > EXCESS * due
        }

    @property
    def _advance_s(self) -> float:
        return min(ADVANCE_S, self._site.half_life_s / 10)

    def _charges_s(self) -> tuple[dict[User, float], dict[str, float]]:
        """By user and by tenant. They are added in one order, so that every leader rounds alike."""
        if self._charged_s:
            return self._charged_s
        users_s, tenants_s = defaultdict[User, float](float), defaultdict[str, float](float)
        for (pool, tenant, name), used_s in self._site.usage_s.items():
            users_s[tenant, name] += used_s * (pool == self._pool)
        for user in sorted({*users_s, *self._held}):
            users_s[user] += self._advance_s * self._held[user]
            tenants_s[user[0]] += users_s[user]
        self._charged_s = users_s, tenants_s
        return self._charged_s

    def _weigh(self, own: _ByUser, now_s: float) -> None:
        """A claim grows with its wait. That is to count only between one user's jobs."""
        users_s, tenants_s = self._charges_s()
        shares, least_s = self._site.shares, self._advance_s  # so that no level is 0
        tenants = {t: (tenants_s[t] + least_s) / shares.get(t, 1) for t, _ in own}
        lowest, lowest_in = min(tenants.values(), default=1.0), dict[str, float]()
        for user in sorted(own, key=users_s.__getitem__):
            tenant, level = user[0], users_s[user] + least_s
            above = tenants[tenant] / lowest * level / lowest_in.setdefault(tenant, level)
            waited_s = max(counted_wait_s(job, now_s) for job in own[user])
            self._weights[user] = (1 + math.log(above)) ** -STEEPNESS / waited_s


def _shared_out(
    total: float, wants: Mapping[Any, int], shares: Mapping[Any, int]
) -> Iterator[tuple[Any, float]]:
    """What each is due: a part by their shares, and of what the others do not want."""
    left = sum(shares.get(each, 1) for each in wants)
    for each in sorted(wants, key=lambda each: wants[each] / shares.get(each, 1)):
        due = min(wants[each], total * shares.get(each, 1) / left)
        total, left = total - due, left - shares.get(each, 1)
        yield each, due
