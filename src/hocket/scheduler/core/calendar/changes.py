"""An operator's changes to the calendar. None of them kills a job, or takes one off the queue."""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from itertools import islice

from msgspec.structs import replace

from hocket.model import dates, hostlist, words
from hocket.model.api import Done
from hocket.model.arrays import id_order
from hocket.model.calendar import MOST_RESERVATIONS, Reservation, binding, numbers_in
from hocket.model.calendar_api import MOST_NAMES, NewReservation, ReservationChange
from hocket.model.spec import DEFAULT_TENANT
from hocket.scheduler.core.calendar import choosing, loan_review
from hocket.scheduler.core.calendar.choosing import Steps
from hocket.scheduler.core.state import calendar, pools
from hocket.scheduler.core.state.commands import ChangeReservation, Refused, Reserve, Unreserve
from hocket.scheduler.core.state.job import Job
from hocket.scheduler.core.state.state import State

MOST_JUDGED = 1_000  # jobs, for an answer; every replica stands still for 20 microseconds each


def reserve(state: State, command: Reserve) -> Done:
    return _enter(state, choosing.at_once(_reserved(state, command)))


def change(state: State, command: ChangeReservation) -> Done:
    return _enter(state, choosing.at_once(_changed(state, command)))


def with_choice(
    state: State, command: Reserve | ChangeReservation
) -> Steps[Reserve | ChangeReservation]:
    """A command that gives a count, with its servers. If it is to be refused, the log says so."""
    steps = _reserved(state, command) if isinstance(command, Reserve) else _changed(state, command)
    try:
        entry = yield from steps
    except Refused:
        return replace(command, chosen="")
    return replace(command, chosen=entry.servers)


def _reserved(state: State, command: Reserve) -> Steps[Reservation]:
    new = command.reservation
    if any(each.name == new.name for each in state.ledger.calendar):
        raise Refused("conflict", f"{new.name} is in the calendar already; change or remove it")
    if len(state.ledger.calendar) >= MOST_RESERVATIONS:
        raise Refused("conflict", f"the calendar already has {MOST_RESERVATIONS} entries")
    if new.end_s is None and new.duration_s is None:
        raise Refused("malformed", "give an end or a duration")
    first_job = state.ledger.next_job
    entry = Reservation(new.name, 0.0, 0.0, maintenance=new.maintenance, first_job=first_job)
    entry = replace(entry, ends_allocation=new.ends_allocation and new.maintenance)
    entry = _with_terms(state, entry, new)
    return (yield from _with_servers(state, entry, new, command.chosen))


def _changed(state: State, command: ChangeReservation) -> Steps[Reservation]:
    old, asked = calendar.named(state, command.name), command.change
    if asked == ReservationChange():
        raise Refused("malformed", "say what is to change")
    entry = _with_terms(state, old, asked)
    if asked.servers or asked.count:
        pool = None if asked.servers else old.pool or next(iter(old.sizes), None)
        new = NewReservation(old.name, servers=asked.servers, pool=pool, count=asked.count)
        had = frozenset[int]() if asked.servers else choosing.servers_of(state, old)
        bound = old.among if old.pod is None else old.servers  # a pod's entry has all of the pod
        among = None if asked.servers else bound
        entry = replace(entry, among=among)
        entry = yield from _with_servers(state, entry, new, command.chosen, had)
    return entry


def unreserve(state: State, command: Unreserve) -> Done:
    old = calendar.named(state, command.name)
    amend(state, (each for each in state.ledger.calendar if each is not old))
    rest = " Any jobs that wait for it join the common queue." * bool(old.tenants or old.users)
    return Done(f"The calendar no longer has {old.title}.{rest}")


def amend(state: State, entries: Iterable[Reservation]) -> None:
    if state.ledger.loan_review:
        raise Refused("retry_later", "the calendar's last change is still being applied to jobs")
    before = state.ledger.calendar
    put(state, entries)
    loan_review.begin(state, before)


def put(state: State, entries: Iterable[Reservation]) -> None:
    """Of those that share a name, the last counts."""
    by_name = {each.name: each for each in entries}
    state.ledger.calendar = tuple(sorted(by_name.values(), key=lambda it: (it.start_s, it.name)))
    past = state.ledger.past_calendar
    state.ledger.past_calendar = tuple(each for each in past if each.name not in by_name)


def on_servers(state: State, entry: Reservation, numbers: Collection[int]) -> Reservation:
    cluster = state.ledger.cluster
    pools = cluster.pool_numbers or bytes(len(state.servers))
    counts = Counter(dict.fromkeys(map(pools.__getitem__, numbers), 0))
    counts.update(map(pools.__getitem__, choosing.of_pool(state, None, numbers)))
    sizes = {cluster.pools[pool].name: counts[pool] for pool in sorted(counts)}
    return replace(entry, servers=words.ranges(numbers), pool=None, sizes=sizes)


def follow_servers(state: State) -> None:
    """Mends the entries, after a server has been added or removed, or the pods have changed.

    An entry keeps a removed server's number, so that one which is added under its name succeeds it.
    """
    for old in state.ledger.calendar:
        if old.servers is not None and (entry := _followed(state, old)) != old:
            put(state, (*state.ledger.calendar, entry))


def _followed(state: State, entry: Reservation) -> Reservation:
    def successors(numbers: Iterable[int]) -> set[int]:
        return {state.server_numbers[state.server_name(number)] for number in numbers}

    numbers = successors(had := choosing.servers_of(state, entry))
    if entry.among is not None:
        entry = replace(entry, among=words.ranges(successors(numbers_in(entry.among))))
    is_mended = entry.by_count and not entry.maintenance  # `mending` replaces its servers
    if is_mended or entry.ends_allocation:
        return on_servers(state, entry, had)
    if entry.pod is not None:
        numbers.update(_in_pod(state, choosing.of_pool(state, entry.pod_pool), entry.pod))
    for rival in choosing.rivals(state, entry) if numbers != had else ():
        numbers -= choosing.servers_of(state, rival)
    return on_servers(state, entry, numbers)


def _in_pod(state: State, numbers: Iterable[int], pod: int) -> list[int]:
    cluster = state.ledger.cluster
    return [number for number in numbers if cluster.pod_of and cluster.place_of(number)[1] == pod]


def in_the_way(state: State, entry: Reservation) -> list[str]:
    """The jobs that may still be on its servers once it has begun, and that nothing will stop."""
    there = _jobs_on(state, entry)
    staying = (
        job for job in there if is_in_the_way(state, entry, job, calendar.free_s(state, job))
    )
    known = sorted((job.id for job in staying), key=id_order)
    return known + sorted(forgotten_on(state, entry).difference(known))


def _jobs_on(state: State, entry: Reservation) -> Iterator[Job]:
    if entry.servers is None and entry.pool is None:
        yield from state.placed()
        return
    seen = set[str]()
    for number in choosing.servers_of(state, entry):
        for task in state.servers[number].tasks:
            if task.job not in seen:
                seen.add(task.job)
                yield state.jobs[task.job]


def is_in_the_way(state: State, entry: Reservation, job: Job, free_s: float) -> bool:
    """Of a job that is on its servers until that date."""
    if entry.ends_allocation:  # for which no job is stopped
        free_s = calendar.killed_s(state, job)
    if free_s <= max(entry.start_s, state.ledger.date_s):
        return False
    return not job.spec.reservation or any(binding(calendar.own(state, job.request), [entry]))


def forgotten_on(state: State, entry: Reservation) -> set[str]:
    """The jobs that a restore has left on its servers."""
    there = (number for number in state.orphans if calendar.has_any(state, entry, [number]))
    return set[str]().union(*(state.servers[number].spared for number in there))


def _with_terms(
    state: State, old: Reservation, asked: NewReservation | ReservationChange
) -> Reservation:
    now_s = state.ledger.date_s
    if asked.end_s is not None and asked.duration_s is not None:
        raise Refused("malformed", "give an end or a duration, but not both")
    start_s = usual_start_s(state, old) if asked.start_s is None else asked.start_s
    edits = asked if isinstance(asked, ReservationChange) else ReservationChange()
    is_by_duration = bool(asked.duration_s or edits.longer_by_s)
    end_was_given = not is_by_duration and (asked.end_s is not None or old.end_was_given)
    if (end_s := asked.end_s) is None:
        lasts_s = asked.duration_s or old.end_s - old.start_s
        end_s = old.end_s if end_was_given and edits.keep_given_end else start_s + lasts_s
    end_s += edits.longer_by_s
    if end_s <= max(start_s, now_s):
        when = "has passed" if end_s <= now_s else "is not after its start"
        raise Refused("malformed", f"its end, {dates.in_utc(end_s)}, {when}")
    given = {"tenants": asked.tenants, "users": asked.users, "reason": asked.reason}
    entry = replace(old, **{field: it for field, it in given.items() if it is not None})
    entry = replace(
        entry,
        tenants=_edited(entry.tenants, edits.add_tenants, edits.remove_tenants),
        users=_edited(entry.users, edits.add_users, edits.remove_users),
    )
    if not (entry.maintenance or entry.tenants or entry.users):
        raise Refused(
            "malformed", "say for which tenants or users it is, or that it is maintenance"
        )
    if (known := state.ledger.tenants) or state.ledger.fair_share.on:
        named = {*(asked.tenants or ()), *edits.add_tenants}
        for tenant in sorted(named - known - {DEFAULT_TENANT}):
            raise Refused("not_found", f"there is no tenant {tenant}")
    return replace(entry, start_s=start_s, end_s=end_s, end_was_given=end_was_given)


def usual_start_s(state: State, entry: Reservation) -> float:
    """One that has no end yet is new."""
    return entry.start_s if entry.end_s else state.ledger.date_s


def _edited(
    names: tuple[str, ...], added: tuple[str, ...], removed: tuple[str, ...]
) -> tuple[str, ...]:
    names += tuple(name for name in dict.fromkeys(added) if name not in names)
    for name in sorted(set(removed) - set(names)):
        raise Refused("conflict", f"{name} is not among those whom the reservation is for")
    if len(names := tuple(name for name in names if name not in removed)) > MOST_NAMES:
        raise Refused("conflict", f"a reservation can name {MOST_NAMES} users, and as many tenants")
    return names


def _with_servers(
    state: State,
    entry: Reservation,
    new: NewReservation,
    chosen: str | None,
    had: frozenset[int] = frozenset(),
) -> Steps[Reservation]:
    cluster, entry = state.ledger.cluster, replace(entry, by_count=bool(new.count), pod=None)
    pool = pools.named(cluster, meant_pool(state, new)).name if new.pool or new.count else None
    if not (new.servers or new.count or new.pod is not None):
        return replace(entry, servers=None, pool=pool, sizes={})
    if new.servers:
        numbers = choosing.candidates(state, entry, pool, sorted(_listed(state, new.servers)))
    else:
        only = had | numbers_in(chosen) if chosen and new.pod is None else None
        numbers = choosing.candidates(state, entry, pool, only)
    yield
    if new.pod is not None:
        numbers = _in_pod(state, numbers, new.pod)
    if not (new.servers or new.count):
        entry = of_whole_pod(state, entry, new.pod, pool)
    if new.count and (new.servers or new.pod is not None):
        entry = replace(entry, among=words.ranges(numbers))
    if new.count and chosen is not None:
        numbers = _checked(state, entry, numbers, new.count, had, numbers_in(chosen))
    elif new.count:
        own = sorted(had.intersection(numbers))
        kept = frozenset((yield from choosing.choose(state, entry, own, new.count, frozenset())))
        more = yield from choosing.choose(state, entry, numbers, new.count - len(kept), kept)
        numbers = [*kept, *more]
    yield
    if len(numbers) < (new.count or 1):
        found = f"only {words.count(len(numbers), 'server')}" if numbers else "no server"
        raise Refused("impossible", f"{found} of those that it asks for can be had then")
    return on_servers(state, entry, numbers)


def _checked(
    state: State,
    entry: Reservation,
    among: list[int],
    count: int,
    had: frozenset[int],
    chosen: frozenset[int],
) -> list[int]:
    """The chosen servers, or, if too few were found, all that can be had."""
    free = set(among) - choosing.of_rivals(state, entry)
    if not chosen and len(free) < count:
        return list(free)
    if (
        len(chosen) != count
        or not chosen <= free
        or len(chosen & had) < min(count, len(had & free))
    ):
        raise Refused("retry_later", "the calendar changed while its servers were being chosen")
    return list(chosen)


def meant_pool(state: State, new: NewReservation) -> str | None:
    """The one that it names, or else the only one with any of its servers, or else the default."""
    if new.pool or not (new.servers or new.pod is not None):
        return new.pool
    numbers = sorted(_listed(state, new.servers)) if new.servers else choosing.of_pool(state, None)
    numbers = numbers if new.pod is None else _in_pod(state, numbers, new.pod)
    names = {state.ledger.cluster.pool_of(number).name for number in numbers}
    return names.pop() if len(names) == 1 else None


def of_whole_pod(
    state: State, entry: Reservation, pod: int | None, pool: str | None
) -> Reservation:
    return replace(entry, pod=pod, pod_pool=pool)


def share_a_pool(state: State, entry: Reservation, rival: Reservation) -> bool:
    """Whether both would take in the same new servers."""
    is_alike = entry.pool == rival.pool or None in (entry.pool, rival.pool)
    return entry.servers is None and rival.servers is None and is_alike


def _listed(state: State, servers: str) -> set[int]:
    try:
        names = pools.hosts_in(state, servers, max(hostlist.MOST_NAMES, len(state.servers)))
    except ValueError as error:
        raise Refused("malformed", f"servers: {error}") from None
    for name in names:
        if name not in state.server_numbers or state.servers[state.server_numbers[name]].removed:
            raise Refused("not_found", f"there is no server {name}")
    return {state.server_numbers[name] for name in names}


def _enter(state: State, entry: Reservation) -> Done:
    rivals = choosing.rivals(state, entry)
    servers = choosing.servers_of(state, entry) if rivals else frozenset[int]()
    for rival in rivals:
        if shared := servers & choosing.servers_of(state, rival):
            has = f"has {state.server_name(min(shared))} {rival.period}"
            raise Refused("conflict", f"{rival.title} {has}")
        if share_a_pool(state, entry, rival):
            has = f"has any new server of that pool {rival.period}"
            raise Refused("conflict", f"{rival.title} {has}")
    amend(state, (*state.ledger.calendar, entry))
    size = sum(calendar.size_in(state, entry, pool.name) for pool in state.ledger.cluster.pools)
    told = f"The calendar has {entry.title}: {words.count(size, 'server')}"
    told += f", {entry.period}."
    if next(islice(_jobs_on(state, entry), MOST_JUDGED, None), None):
        told += " `hocket calendar` shows which of its servers' many jobs may run into it."
    elif jobs := in_the_way(state, entry):
        told += f" {words.count(len(jobs), 'job')} may run into it, and will not be stopped: "
        told += f"{words.listing(jobs)}."
    if unheard := sorted(n for n in state.unheard if calendar.has_any(state, entry, [n])):
        names = words.listing(list(map(state.server_name, unheard)))
        told += f" Any job may still run on {names}, unheard since the restore."
    if entry.start_s > state.ledger.date_s and any(
        calendar.size_in(state, entry, pool.name) and not pool.limit_if_none_s
        for pool in state.ledger.cluster.pools
    ):
        told += (
            " Until then, a job with no time limit starts there only if it can save or restart;"
            " `hocket pool --usual-limit` gives such jobs one."
        )
    return Done(told)
