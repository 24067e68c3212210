"""Numbers, times and states as people read them."""

import time
from collections.abc import Sequence

import typer

_COLOURS = {
    "green": ("running", "succeeded", "up", "leader"),
    "yellow": ("held", "starting", "stopping", "drained", "degraded", "unregistered"),
    "red": ("failed", "silent", "fenced", "down", "unreachable"),
}
_COLOUR_OF = {state: colour for colour, states in _COLOURS.items() for state in states}


def coloured(state: str) -> str:
    return typer.style(state, fg=_COLOUR_OF.get(state))


def printable(text: str) -> str:
    """Another user's text, made unable to steer a terminal."""
    return "".join(each if each.isprintable() else repr(each)[1:-1] for each in text)


def count(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


def listing(items: Sequence[object], most: int = 6) -> str:
    """Such as "a, b and c", or "a, b and 7 more"."""
    names = [str(item) for item in items]
    if len(names) > most:
        names[most - 1 :] = [f"{len(names) - most + 1} more"]
    return " and ".join(filter(None, [", ".join(names[:-1]), *names[-1:]]))


def percent(share: float) -> str:
    return f"{share:.1%}"


def rate(gbps: float) -> str:
    return f"{gbps * 1000:.4g} Mbit/s" if 0 < gbps < 1 else f"{round(gbps, 1):g} Gbit/s"


def ms(milliseconds: float) -> str:
    return f"{milliseconds:,.0f} ms" if abs(milliseconds) >= 10 else f"{milliseconds:.1f} ms"


def duration(seconds: float) -> str:
    """In its two largest units, and in the form that `--time-limit` takes."""
    minutes, seconds = divmod(max(0, round(seconds)), 60)
    hours, minutes = divmod(minutes, 60)
    days, hours = divmod(hours, 24)
    if days:
        return f"{days}d{hours:02}h"
    if hours:
        return f"{hours}h{minutes:02}m"
    return f"{minutes}m{seconds:02}s" if minutes else f"{seconds}s"


def since(moment_s: float) -> str:
    return duration(time.time() - moment_s)


def clock(moment_s: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(moment_s))
