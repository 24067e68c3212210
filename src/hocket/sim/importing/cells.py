"""The values in a log's cells. Each reader raises `ValueError` for one that no job could have."""

import math
import re
from datetime import UTC, datetime

LONGEST_S = 1e9
LATEST_S = datetime(2100, 1, 1, tzinfo=UTC).timestamp()

# What Slurm and its databases store for "unknown" and "unlimited".
_NO_VALUES = {float(2**bits - less) for bits in (16, 31, 32, 63, 64) for less in (1, 2)}
_CLOCK = re.compile(r"(?:(\d+):)?(\d+):([\d.]+)")
_WITH_DAYS = re.compile(r"(\d+)(?:-| days?,? )(\d+)(?::(\d+)(?::([\d.]+))?)?")


def moment_s(text: str, unit_s: float = 1.0) -> float:
    """A number of units, or an ISO date and time."""
    if re.match(r"\d{4}-\d\d|\d{8}T", text):
        moment = datetime.fromisoformat(text)
        seconds = moment.replace(tzinfo=moment.tzinfo or UTC).timestamp()
    else:
        seconds = number(text) * unit_s
    if not 0 <= seconds < LATEST_S * max(1.0, unit_s):  # spreadsheets count days from 1900
        raise ValueError(f"{text!r} is no time from 1970 to 2100, in seconds or as an ISO date")
    return seconds


def span_s(text: str, unit_s: float = 1.0) -> float:
    if (seconds := _span_s(text, unit_s)) > LONGEST_S:
        raise ValueError(f"{text!r} is longer than any job")
    return seconds


def limit_s(text: str, unit_s: float = 1.0) -> float | None:
    """Logs have many words for none: UNLIMITED, Partition_Limit, -1, 4294967295."""
    seconds = _span_s(text, unit_s) if re.search(r"\d", text) else 0.0
    return seconds if 0 < seconds <= LONGEST_S else None


def _span_s(text: str, unit_s: float) -> float:
    """A number of units, or Slurm's [HOURS:]MINUTES:SECONDS or DAYS-HOURS[:MINUTES[:SECONDS]]."""
    if unit_s == 3600 and re.fullmatch(r"\d+:\d+", text):  # HOURS:MINUTES
        text += ":00"
    if found := _CLOCK.fullmatch(text) or _WITH_DAYS.fullmatch(text):
        parts = zip(reversed(found.groups("0")), (1, 60, 3600, 86_400), strict=False)
        return sum(float(part) * part_s for part, part_s in parts)
    return number(text) * unit_s


def size(text: str) -> float:
    """A count of accelerators, processors or servers. Slurm writes 1,024 as 1K."""
    count = number(text[:-1]) * 1024 if text.endswith("K") else number(text)
    if count in _NO_VALUES or count > 2**32:
        raise ValueError(f"{text!r} is no job's size")
    return count


def gib(text: str) -> float:
    """Memory as Slurm writes it: 900G, or a number of MiB."""
    amount = text.rstrip("KMGTP")
    return max(0.0, number(amount) * 1024.0 ** ("KMGTP".index(text[len(amount) :] or "M") - 2))


def number(text: str) -> float:
    try:
        if math.isfinite(value := float(text)):
            return value
    except ValueError:
        pass
    raise ValueError(f"{text!r} is not a number, an ISO date or a time such as 1:30:00")
