"""Usage between two dates: the difference of two readings.

Between one hourly reading and the next, usage is taken to have grown evenly. What was counted
late is first taken out of that, and then added by its own dates: see `core.state.corrections`.
"""

import math
from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator, Mapping
from datetime import UTC, datetime
from typing import Any, NamedTuple

from msgspec.structs import asdict

from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.history_marks import Correction, Reading
from hocket.scheduler.core.state.spent import NO_USAGE, Spent
from hocket.scheduler.history.keeper import Keeper
from hocket.scheduler.history.queries import Queries

Totals = dict[tuple[str, str], Spent]  # by tenant and user


class _Point(NamedTuple):
    """A reading, or the present."""

    serial: float
    at_s: float
    totals: Totals


class _Known(NamedTuple):
    dates_s: Mapping[int, float]  # of the readings, by serial
    corrected: Mapping[int, float]
    read: Callable[[int], Reading]
    now: _Point
    pending: tuple[Correction, ...]  # for the next reading


async def in_period(
    history: Keeper, so_far: Totals, since_s: float | None, until_s: float | None
) -> Totals:
    """For those that `so_far` has."""
    ledger = history.state.ledger
    marks, pending = ledger.history, tuple(ledger.corrections.values())
    now = _Point(math.inf, ledger.at_s, so_far)
    recent_s = {serial: it.at_s for serial, it in marks.readings.items() if it.has_usage}

    def between(dates_s: Mapping[int, float], read: Callable[[int], Reading]) -> Totals:
        known = _Known(dates_s, marks.corrected, read, now, pending)
        first = {} if since_s is None else _as_of(known, since_s)
        last = so_far if until_s is None else _as_of(known, until_s)
        return {key: _sum([(1, last[key]), (-1, first.get(key, NO_USAGE))]) for key in so_far}

    def with_stored(queries: Queries) -> Totals:
        dates_s = queries.dates_of_readings() | recent_s
        return between(dates_s, lambda it: marks.readings.get(it) or queries.reading(it))

    if marks.days and any(it is not None and it < now.at_s for it in (since_s, until_s)):
        return await history.ask("lookups", with_stored)
    return between(recent_s, marks.readings.__getitem__)


def _as_of(known: _Known, at_s: float) -> Totals:
    now = known.now
    if at_s >= now.at_s:
        return now.totals
    serials = _around(known.dates_s, at_s, now.at_s)
    points = [_Point(n, known.dates_s[n], _totals(known.read(n), now.totals)) for n in serials]
    start = next((it for it in points if it.at_s <= at_s), None)
    end = next((it for it in points if it.at_s > at_s), now)
    if not start and any(spent != NO_USAGE for spent in end.totals.values()):
        first = datetime.fromtimestamp(end.at_s + 60, UTC).strftime("%Y-%m-%d %H:%M UTC")
        raise Refused(
            "conflict", f"usage is known by date only from {first}; give a later date, or none"
        )
    if not start:
        return end.totals
    share = (at_s - start.at_s) / (end.at_s - start.at_s)
    parts = {key: [(1 - share, start.totals[key]), (share, end.totals[key])] for key in now.totals}
    for serial, late in _corrections(known, start, end, at_s):
        weight = late.share_before(at_s) - share * (serial <= end.serial)
        if weight and (key := (late.tenant, late.user)) in parts:
            parts[key].append((weight, late.spent))
    return {key: _sum(own) for key, own in parts.items()}


def _corrections(
    known: _Known, start: _Point, end: _Point, at_s: float
) -> Iterator[tuple[float, Correction]]:
    """Those after the start that are in the end's totals, or may be of earlier dates than this."""
    for serial, earliest_s in known.corrected.items():
        matters = start.serial < serial and (serial <= end.serial or earliest_s <= at_s)
        if matters and serial in known.dates_s:  # or it was given up
            yield from ((serial, it) for it in known.read(serial).corrections)
    yield from ((known.now.serial, it) for it in known.pending)


def _around(dates_s: Mapping[int, float], at_s: float, now_s: float) -> list[int]:
    """The serials of the last reading up to this date and of the first after it, if they exist."""
    serials = _rightly_dated(dates_s, now_s)
    after = bisect_right(serials, at_s, key=dates_s.__getitem__)
    return serials[max(0, after - 1) : after + 1]


def _rightly_dated(dates_s: Mapping[int, float], now_s: float) -> list[int]:
    """The longest row of readings whose dates rise up to now. A wrong clock dated the others."""
    firsts: list[int] = []  # of the row of each length that begins latest
    following: dict[int, int] = {}
    for serial in sorted(dates_s, reverse=True):
        if dates_s[serial] <= now_s:
            length = bisect_right(firsts, -dates_s[serial], key=lambda first: -dates_s[first])
            if length:
                following[serial] = firsts[length - 1]
            firsts[length : length + 1] = [serial]
    row = firsts[-1:]
    while row and row[-1] in following:
        row.append(following[row[-1]])
    return row


def _totals(reading: Reading, keys: Iterable[tuple[str, str]]) -> Totals:
    spent = reading.spent
    return {(tenant, user): spent.get(user, {}).get(tenant, NO_USAGE) for tenant, user in keys}


def _sum(parts: list[tuple[float, Spent]]) -> Spent:
    sums: dict[str, Any] = {}
    for name, zero in asdict(NO_USAGE).items():
        total = max(0.0, sum(weight * getattr(spent, name) for weight, spent in parts))
        sums[name] = round(total) if isinstance(zero, int) else total
    return Spent(**sums)
