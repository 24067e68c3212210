"""What is known of the entries that were voided, because they raised. See `replication.voiding`."""

from collections.abc import Sequence

from msgspec import Struct


class Source(Struct, frozen=True, array_like=True):
    """Where a command or a chore came from, in terms that its repeats share. See `core.bars`."""

    kind: str  # of the command, the planner's decision or the chore
    party: str  # the user or server behind it; empty for the scheduler's own
    subject: str  # such as "job 12"
    reporter: int | None = None  # the server, if the command is its agent's report


class Void(Struct, frozen=True, array_like=True):
    """The entry before this one counts as if it had never been written."""

    error: str  # its type and place, but not its text, which every user could read
    sources: tuple[Source, ...]


class Bar(Struct, frozen=True, array_like=True):
    source: Source
    error: str
    position: int  # of the entry that was voided
    until_s: float  # an uptime; the record stays for longer, to be shown


def in_force(bars: Sequence[Bar], now_s: float, kind: str | None) -> list[Bar]:
    if not bars or bars[-1].until_s <= now_s:
        return []
    return [bar for bar in bars if bar.until_s > now_s and kind in (None, bar.source.kind)]
