"""Which servers a reservation gets, if it asks only for so many.

That takes a look at every server and job. So it is done in steps, between which the state may
change, by the replica that proposes the command. The log only checks the choice.
"""

import heapq
from collections import Counter, defaultdict
from collections.abc import Generator, Iterable, Iterator, Sequence
from typing import TypeVar

from hocket.model.calendar import Reservation, numbers_in
from hocket.scheduler.core.state import calendar
from hocket.scheduler.core.state.state import State

ITEMS_A_STEP = 1500  # of about 2 microseconds, such as servers
ITEMS_A_TASK = 3  # whose job may have to be judged

Item = TypeVar("Item")
Steps = Generator[None, None, Item]  # it yields after each, and returns its answer


def in_steps(items: Sequence[Item]) -> Iterator[Sequence[Item]]:
    return (items[first : first + ITEMS_A_STEP] for first in range(0, len(items), ITEMS_A_STEP))


def with_tasks_in_steps(state: State, numbers: Sequence[int]) -> Iterator[Sequence[int]]:
    servers, first, items = state.servers, 0, 0
    for end, number in enumerate(numbers, 1):
        items += 1 + ITEMS_A_TASK * len(servers[number].tasks)
        if items >= ITEMS_A_STEP or end == len(numbers):
            yield numbers[first:end]
            first, items = end, 0


def at_once(steps: Steps[Item]) -> Item:
    while True:
        try:
            next(steps)
        except StopIteration as end:
            answer: Item = end.value
            return answer


def rivals(state: State, reservation: Reservation) -> list[Reservation]:
    """Those with which it may share no server."""
    during = _during(state, reservation)
    return [each for each in during if not (each.maintenance or reservation.maintenance)]


def of_rivals(state: State, reservation: Reservation) -> frozenset[int]:
    return frozenset[int]().union(*(servers_of(state, it) for it in rivals(state, reservation)))


def _during(state: State, reservation: Reservation) -> list[Reservation]:
    others = (each for each in state.ledger.calendar if each.name != reservation.name)
    return [each for each in others if each.overlaps(reservation.start_s, reservation.end_s)]


def of_pool(state: State, pool: str | None, numbers: Iterable[int] | None = None) -> list[int]:
    """Of these servers, or of all. With no pool, those of every pool."""
    cluster, servers = state.ledger.cluster, state.servers
    known = range(len(servers))
    there = [
        n for n in (known if numbers is None else numbers) if n in known and not servers[n].removed
    ]
    is_named = [pool in (None, each.name) for each in cluster.pools]
    if not (pools := cluster.pool_numbers):
        return there if is_named[0] else []
    return [n for n in there if is_named[pools[n]]]


def servers_of(state: State, reservation: Reservation) -> frozenset[int]:
    if reservation.servers is None:
        return frozenset(of_pool(state, reservation.pool))
    return numbers_in(reservation.servers)


def candidates(
    state: State, reservation: Reservation, pool: str | None, numbers: Iterable[int] | None = None
) -> list[int]:
    """Of these servers, or of all."""
    found, among = of_pool(state, pool, numbers), reservation.among
    return found if among is None else list(filter(numbers_in(among).__contains__, found))


def choose(
    state: State, reservation: Reservation, among: Sequence[int], count: int, kept: frozenset[int]
) -> Steps[list[int]]:
    """At most so many, to join those that it has `kept`. `among` is in order.

    Those come first that work, have no maintenance meanwhile, are free in time, and lie near the
    others.
    """
    if not (among and count):
        return []
    start_s = max(reservation.start_s, state.ledger.date_s)
    taken = kept | of_rivals(state, reservation)
    is_soon = start_s < state.ledger.date_s + state.ledger.most_save_limit_s
    repairs = (each for each in _during(state, reservation) if each.maintenance)
    in_repair = frozenset[int]().union(*(numbers_in(each.servers or "") for each in repairs))
    free_s: dict[str, float] = {}
    by_flaws = defaultdict[tuple[bool, bool, float, bool], list[int]](list)
    for some in with_tasks_in_steps(state, among):
        yield
        for number in (each for each in some if each not in taken):
            server, last_s = state.servers[number], start_s
            for task in server.tasks:
                if task.job not in free_s:
                    free_s[task.job] = _free_s(state, task.job, reservation)
                last_s = max(last_s, free_s[task.job])
            is_busy = is_soon and bool(server.tasks)
            by_flaws[not server.usable, number in in_repair, last_s, is_busy].append(number)
    yield
    rack_of = state.ledger.cluster.rack_of
    place = _racks_in_order(state, by_flaws.get((False, False, start_s, False), ()), kept)
    heapq.heapify(flaws := list(by_flaws))
    chosen: list[int] = []
    while flaws and len(chosen) < count:
        yield
        chosen += sorted(by_flaws.pop(heapq.heappop(flaws)), key=lambda n: place[rack_of[n]])
    return chosen[:count]


def _racks_in_order(state: State, flawless: Iterable[int], kept: frozenset[int]) -> dict[int, int]:
    """By rack, its place. The pods and racks of `kept` come first, and then those with most."""
    cluster = state.ledger.cluster
    in_rack = Counter(map(cluster.rack_of.__getitem__, flawless))
    in_rack.update(dict.fromkeys(cluster.racks_of(kept), cluster.servers))
    in_pod, pod_of = Counter[int](), cluster.pod_of or [0] * cluster.racks
    for rack, servers in in_rack.items():
        in_pod[pod_of[rack]] += servers
    places = sorted((-in_pod[pod], pod, -in_rack[rack], rack) for rack, pod in enumerate(pod_of))
    return {rack: place for place, (*_, rack) in enumerate(places)}


def _free_s(state: State, job_id: str, reservation: Reservation) -> float:
    job = state.jobs[job_id]
    return 0.0 if reservation.is_meant_by(job.request) else calendar.free_s(state, job)
