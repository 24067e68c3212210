"""Replaces the broken servers of a reservation by count.

The leader searches, in steps, and the log only checks what it found. After a search that found too
few, the next tries only the servers that have changed since.
"""

from collections.abc import Iterable

from hocket.model import words
from hocket.model.calendar import Reservation, numbers_in
from hocket.scheduler.core.calendar import changes, choosing
from hocket.scheduler.core.calendar.choosing import Steps
from hocket.scheduler.core.state import calendar
from hocket.scheduler.core.state.commands import MendReservation
from hocket.scheduler.core.state.state import Changes, State

SILENCE_S = 30.0  # a server that is silent for less may only be reconnecting
MOST_SWAPS = 2000  # in one command
MOST_CHANGED = 100_000  # servers and jobs, after which the next search tries all


class _News:
    """What has changed since a search began."""

    def __init__(self) -> None:
        self.servers: set[int] = set()
        self.jobs: set[str] = set()

    def candidates(self, state: State) -> Steps[list[int]]:
        for some in choosing.in_steps(list(self.jobs)):
            for job in filter(None, map(state.jobs.get, some)):
                self.servers.update(job.placement.servers if job.is_placed else ())
            yield
        return sorted(self.servers)


class Mender:
    def __init__(self) -> None:
        self._terms: object = None
        self._since_in_vain: dict[str, _News] = {}  # by entry

    def changed(self, changes: Changes | None) -> None:
        for name, news in list(self._since_in_vain.items()):
            if (
                changes is None
                or changes.saves
                or len(news.servers) + len(news.jobs) > MOST_CHANGED
            ):
                del self._since_in_vain[name]
            else:
                news.servers.update(changes.replaced_servers)
                news.jobs.update(changes.replaced)

    def search(self, state: State) -> Steps[list[MendReservation]]:
        ledger, found = state.ledger, []
        if self._terms != (terms := (ledger.calendar, ledger.stops, ledger.origin_s, ledger.epoch)):
            self._terms, self._since_in_vain = terms, {}
        for entry in filter(_is_mended, ledger.calendar):
            if swaps := (yield from self._swaps(state, entry)):
                found.append(MendReservation(entry.name, swaps))
        return found

    def _swaps(self, state: State, entry: Reservation) -> Steps[tuple[tuple[int, int], ...]]:
        numbers, broken = numbers_in(entry.servers or ""), list[int]()
        for some in choosing.in_steps(sorted(numbers)):
            broken += (number for number in some if _is_broken(state, number))
            yield
        news = self._since_in_vain.pop(entry.name, None)
        if not broken:
            return ()
        self._since_in_vain[entry.name] = _News()
        among = (yield from news.candidates(state)) if news else range(len(state.servers))
        free_s, fit = dict[str, float](), list[int]()
        for some in choosing.with_tasks_in_steps(state, among):
            fit += _fit(state, entry, some, free_s)
            yield
        found = yield from choosing.choose(state, entry, fit, min(len(broken), MOST_SWAPS), numbers)
        if found:
            self._since_in_vain.pop(entry.name, None)
        return tuple(zip(broken, found, strict=False))


def mend(state: State, command: MendReservation) -> None:
    """Makes those of the swaps that are still right."""
    entry = next((it for it in state.ledger.calendar if it.name == command.name), None)
    if not (entry and _is_mended(entry)):
        return
    numbers, swaps = set(numbers_in(entry.servers or "")), []
    fit = set(_fit(state, entry, (new for _, new in command.swaps), {}))
    fit -= choosing.of_rivals(state, entry)
    for old, new in command.swaps:
        if old in numbers and _is_broken(state, old) and new in fit and new not in numbers:
            numbers ^= {old, new}
            swaps.append(f"{state.server_name(new)} for {state.server_name(old)}")
    if swaps:
        changes.amend(state, (*state.ledger.calendar, changes.on_servers(state, entry, numbers)))
        state.changes.notes.append(f"The reservation {entry.name} gets {words.listing(swaps)}.")


def _is_mended(entry: Reservation) -> bool:
    return entry.by_count and not entry.maintenance


def _fit(
    state: State, entry: Reservation, numbers: Iterable[int], free_s: dict[str, float]
) -> list[int]:
    """Those that it may have, that work, and that are free before it ends.

    `free_s` keeps the date of each job that has been judged.
    """

    def is_gone_in_time(name: str) -> bool:
        if name not in free_s:
            free_s[name] = calendar.free_s(state, state.jobs[name])
        return free_s[name] < entry.end_s

    allowed = choosing.candidates(state, entry, next(iter(entry.sizes)), numbers)
    servers = ((number, state.servers[number]) for number in allowed)
    return [
        number
        for number, server in servers
        if server.usable and all(is_gone_in_time(task.job) for task in server.tasks)
    ]


def _is_broken(state: State, number: int) -> bool:
    if (server := state.servers[number]).usable:
        return False
    is_away = number in state.silent and state.ledger.uptime_s < server.silent_since_s + SILENCE_S
    return not (is_away or server.check == "awaited")
