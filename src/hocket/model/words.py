"""Numbers, durations and lists as people read them."""

from collections.abc import Iterable, Sequence
from itertools import groupby


def printable(text: str) -> str:
    """Another's text, with escapes for the control characters that could steer a terminal."""
    if text.isprintable():
        return text
    return "".join(each if each.isprintable() else repr(each)[1:-1] for each in text)


def count(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


def listing(items: Sequence[object], most: int = 6) -> str:
    """A list in words, such as "a, b and c", or "a, b and 7 more"."""
    names = [str(item) for item in items]
    if len(names) > most:
        names[most - 1 :] = [f"{len(names) - most + 1} more"]
    return " and ".join(filter(None, [", ".join(names[:-1]), *names[-1:]]))


def ranges(numbers: Iterable[int]) -> str:
    """Such as "0-3,7"."""
    runs = groupby(enumerate(sorted(numbers)), lambda each: each[1] - each[0])
    spans = ([number for _, number in run] for _, run in runs)
    return ",".join(f"{span[0]}-{span[-1]}" if span[1:] else str(span[0]) for span in spans)


def percent(share: float) -> str:
    return f"{share:.1%}"


def rate(gbps: float) -> str:
    return f"{gbps * 1000:.3g} Mbit/s" if 0 < gbps < 0.9995 else f"{round(gbps, 1):g} Gbit/s"


def size(gib: float) -> str:
    """An amount of memory in the form that `--memory` takes, rounded down."""
    return f"{int(gib * 1024)}M" if gib < 1 else f"{int(gib * 100 + 1e-6) / 100:.10g}G"


def resources(cores: int | None, memory_gib: float | None, is_a_share: bool = False) -> str:
    """Such as "8 cores and 64G of memory", without either that is not given.

    Of a GPU job's share, its server may keep up to an eighth for CPU jobs.
    """
    least = f"{size(memory_gib * 7 / 8)} to " if memory_gib and is_a_share else ""
    parts = cores and count(cores, "core"), memory_gib and f"{least}{size(memory_gib)} of memory"
    return listing([part for part in parts if part])


def spare_slots(job: str, accelerators: int, spare: int) -> str:
    asked = count(accelerators, "accelerator")
    return (
        f"Job {job} asks for more cores or memory than come with {asked}, "
        f"so it reserves {accelerators + spare} and is charged for them."
    )


def ms(milliseconds: float) -> str:
    return f"{milliseconds:,.0f} ms" if abs(milliseconds) >= 10 else f"{milliseconds:.1f} ms"


def duration(seconds: float) -> str:
    """A duration in its two largest units, in the form that `--time-limit` takes."""
    minutes, seconds = divmod(max(0, round(seconds)), 60)
    hours, minutes = divmod(minutes, 60)
    days, hours = divmod(hours, 24)
    if days:
        return f"{days}d{hours:02}h"
    if hours:
        return f"{hours}h{minutes:02}m"
    return f"{minutes}m{seconds:02}s" if minutes else f"{seconds}s"


def roughly(seconds: float) -> str:
    """A duration in one unit, of a minute at least, for what is not known any better."""
    if (minutes := max(1, round(seconds / 60))) < 90:
        return f"{minutes}m"
    return f"{round(minutes / 60)}h" if minutes < 48 * 60 else f"{round(minutes / 1440)}d"


def in_state(state: str) -> str:
    """The rest of "job 12 ...", as in "is queued" or "has failed"."""
    return f"has {state}" if state in ("succeeded", "failed") else f"is {state}"
