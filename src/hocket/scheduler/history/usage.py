"""Usage between two dates: the difference of two readings.

Between one hourly reading and the next, usage is taken to have grown evenly.
"""

from collections.abc import Iterable
from datetime import UTC, datetime
from typing import Any

from msgspec.structs import asdict

from hocket.scheduler.core.state.commands import Refused
from hocket.scheduler.core.state.history_marks import Reading
from hocket.scheduler.core.state.spent import Spent
from hocket.scheduler.history.keeper import Keeper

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
    ledger = history.state.ledger
    now_s, readings = ledger.at_s, list(ledger.history.readings.values())
    if at_s >= now_s:
        return so_far
    if ledger.history.days:
        readings += await history.ask("lookups", lambda queries: queries.readings_around(at_s))
    readings.sort(key=lambda reading: reading.at_s)
    earlier = [one for one in readings if one.at_s <= at_s]
    later = [one for one in readings if at_s < one.at_s <= now_s]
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


def _totals(reading: Reading, keys: Iterable[tuple[str, str]]) -> Totals:
    spent = reading.spent
    return {(tenant, user): spent.get(user, {}).get(tenant, _NOTHING) for tenant, user in keys}


def _sum(parts: list[tuple[float, Spent]]) -> Spent:
    sums: dict[str, Any] = {}
    for name, zero in asdict(_NOTHING).items():
        total = max(0.0, sum(weight * getattr(spent, name) for weight, spent in parts))
        sums[name] = round(total) if isinstance(zero, int) else total
    return Spent(**sums)
