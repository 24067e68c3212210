"""Usage between two dates: the difference of two readings.

Between one hourly reading and the next, usage is taken to have grown evenly.
"""

from bisect import bisect_right
from collections.abc import Iterable, Mapping
from datetime import UTC, datetime
from typing import Any

from msgspec.structs import asdict

from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.history_marks import Reading
from hocket.scheduler.core.state.spent import Spent
from hocket.scheduler.history.keeper import Keeper
from hocket.scheduler.history.queries import Queries

Totals = dict[tuple[str, str], Spent]  # by tenant and user

_NOTHING = Spent()


async def in_period(
    history: Keeper, so_far: Totals, since_s: float | None, until_s: float | None
) -> Totals:
    """For those that `so_far` has."""
    first = {} if since_s is None else await _as_of(history, so_far, since_s)
    last = so_far if until_s is None else await _as_of(history, so_far, until_s)
    return {key: _sum([(1, last[key]), (-1, first.get(key, _NOTHING))]) for key in so_far}


async def _as_of(history: Keeper, so_far: Totals, at_s: float) -> Totals:
    now_s, marks = history.state.ledger.at_s, history.state.ledger.history
    if at_s >= now_s:
        return so_far
    recent_s = {serial: reading.at_s for serial, reading in marks.readings.items()}

    def with_stored(queries: Queries) -> list[Reading]:
        serials = _around(queries.dates_of_readings() | recent_s, at_s, now_s)
        return [marks.readings.get(serial) or queries.reading(serial) for serial in serials]

    if marks.days:
        readings = await history.ask("lookups", with_stored)
    else:
        readings = [marks.readings[serial] for serial in _around(recent_s, at_s, now_s)]
    earlier = [one for one in readings if one.at_s <= at_s]
    later = [one for one in readings if one.at_s > at_s]
    end_s, end = (later[0].at_s, _totals(later[0], so_far)) if later else (now_s, so_far)
    if not earlier and any(spent != _NOTHING for spent in end.values()):
        first = datetime.fromtimestamp(end_s + 60, UTC).strftime("%Y-%m-%d %H:%M UTC")
        raise Refused(
            "conflict", f"usage is known by date only from {first}; give a later date, or none"
        )
    if not earlier:
        return end
    start = _totals(earlier[-1], so_far)
    share = (at_s - earlier[-1].at_s) / (end_s - earlier[-1].at_s)
    return {key: _sum([(1 - share, start[key]), (share, end[key])]) for key in so_far}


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
    return {(tenant, user): spent.get(user, {}).get(tenant, _NOTHING) for tenant, user in keys}


def _sum(parts: list[tuple[float, Spent]]) -> Spent:
    sums: dict[str, Any] = {}
    for name, zero in asdict(_NOTHING).items():
        total = max(0.0, sum(weight * getattr(spent, name) for weight, spent in parts))
        sums[name] = round(total) if isinstance(zero, int) else total
    return Spent(**sums)
