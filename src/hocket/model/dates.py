"""Dates as people type them."""

import time
from datetime import datetime, timedelta

from hocket.model import patterns
from hocket.model.errors import HocketError

_NOW = patterns.lazy(r"now(?:([-+][0-9]{1,9})(s|seconds?|m|minutes?|h|hours?|d|days?|w|weeks?)?)?")
_UNITS_S = {"s": 1, "m": 60, "h": 3600, "d": 86_400, "w": 7 * 86_400}
_DAYS_AHEAD = {"yesterday": -1, "today": 0, "midnight": 0, "tomorrow": 1}
_TIME_OF_DAY = patterns.lazy(r"[0-9]{2}:[0-9:]+")


def parse_date(text: str) -> float:
    """Unix seconds. A date with no zone is local, and a day stands for its beginning."""
    word, today = text.strip().lower(), datetime.now().astimezone().date()
    if step := _NOW.fullmatch(word):
        return time.time() + int(step[1] or 0) * _UNITS_S[(step[2] or "s")[0]]
    if word in _DAYS_AHEAD:
        word = str(today + timedelta(_DAYS_AHEAD[word]))
    elif _TIME_OF_DAY.fullmatch(word):
        word = f"{today}T{word}"
    try:
        return datetime.fromisoformat(word.upper()).timestamp()
    except (ValueError, OverflowError):
        examples = "2026-03-31, 2026-03-31T14:00, 14:00, today or now-7days"
        raise HocketError(f"{text!r} is not a date such as {examples}") from None


def parse_next_date(text: str) -> float:
    """As `parse_date`, but a time of day that has passed is tomorrow's."""
    word = text.strip().lower()
    word = {"midnight": "00:00", "noon": "12:00"}.get(word, word)
    if (at_s := parse_date(word)) > time.time() or not _TIME_OF_DAY.fullmatch(word):
        return at_s
    return parse_date(f"{datetime.now().astimezone().date() + timedelta(1)}T{word}")


def in_utc(at_s: float) -> str:
    """For the scheduler's sentences, which are the same on every replica.

    Time limits can add up to a date after 9999, which `datetime` refuses.
    """
    return time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime(round(at_s, 6)))


def parse_period(since: str | None, until: str | None) -> tuple[float | None, float | None]:
    since_s, until_s = (None if text is None else parse_date(text) for text in (since, until))
    if since_s is not None and until_s is not None and since_s > until_s:
        raise HocketError(f"the period ends ({until}) before it begins ({since})")
    return since_s, until_s
