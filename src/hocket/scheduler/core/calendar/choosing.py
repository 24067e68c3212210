"""Which servers a reservation gets, if it asks only for so many."""

import heapq
from collections import Counter
from collections.abc import Iterable

from hocket.model.calendar import Reservation, numbers_in
from hocket.scheduler.core.state import calendar
from hocket.scheduler.core.state.state import State


def rivals(state: State, reservation: Reservation) -> list[Reservation]:
    """Those with which it may share no server."""
    during = _during(state, reservation)
    return [each for each in during if not (each.maintenance or reservation.maintenance)]


def _during(state: State, reservation: Reservation) -> list[Reservation]:
    others = (each for each in state.ledger.calendar if each.name != reservation.name)
    return [each for each in others if each.overlaps(reservation.start_s, reservation.end_s)]


def of_pool(state: State, pool: str | None) -> list[int]:
    """With none, the servers of all pools."""
    cluster = state.ledger.cluster
    is_named = [pool in (None, each.name) for each in cluster.pools]
    pools = cluster.pool_numbers or [0] * cluster.servers
    return [n for n, it in enumerate(state.servers) if is_named[pools[n]] and not it.removed]


def servers_of(state: State, reservation: Reservation) -> frozenset[int]:
    if reservation.servers is None:
        return frozenset(of_pool(state, reservation.pool))
    return numbers_in(reservation.servers)


def candidates(state: State, reservation: Reservation, pool: str | None) -> list[int]:
    numbers, among = of_pool(state, pool), reservation.among
    return numbers if among is None else sorted(numbers_in(among).intersection(numbers))


def choose(
    state: State, reservation: Reservation, among: Iterable[int], count: int, kept: frozenset[int]
) -> list[int]:
    """At most so many, to join those that it has `kept`.

    Those come first that work, have no maintenance meanwhile, are free in time, and lie near the
    others.
    """
    cluster, start_s = state.ledger.cluster, max(reservation.start_s, state.ledger.date_s)
    taken = kept.union(*(servers_of(state, each) for each in rivals(state, reservation)))
    free_s = {job.id: _free_s(state, job.id, reservation) for job in state.placed()}
    is_soon = start_s < state.ledger.date_s + state.ledger.most_save_limit_s
    repairs = (each for each in _during(state, reservation) if each.maintenance)
    in_repair = frozenset[int]().union(*(numbers_in(each.servers or "") for each in repairs))
    flaws: dict[int, tuple[bool, bool, float, bool]] = {}
    for number in (each for each in among if each not in taken):
        server = state.servers[number]
        late_s = max([start_s, *(free_s[task.job] for task in server.tasks)]) - start_s
        is_busy = is_soon and bool(server.tasks)
        flaws[number] = not server.usable, number in in_repair, late_s, is_busy
    in_rack = Counter(cluster.rack_of[number] for number, own in flaws.items() if not any(own))
    in_rack.update(dict.fromkeys(cluster.racks_of(kept), cluster.servers))
    in_pod, pod_of = Counter[int](), cluster.pod_of or [0] * cluster.racks
    for rack, servers in in_rack.items():
        in_pod[pod_of[rack]] += servers
    places = [(-in_pod[pod], pod, -in_rack[rack], rack) for rack, pod in enumerate(pod_of)]
    return heapq.nsmallest(count, flaws, key=lambda n: (flaws[n], places[cluster.rack_of[n]], n))


def _free_s(state: State, job_id: str, reservation: Reservation) -> float:
    job = state.jobs[job_id]
    return 0.0 if reservation.is_meant_by(job.request) else calendar.free_s(state, job)
