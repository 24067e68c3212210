"""What is known of the entries that were voided, because they raised. See `replication.voiding`."""

from msgspec import Struct


class Source(Struct, frozen=True, array_like=True):
    """Where a command came from, in terms that its repeats share. See `core.bars`."""

    kind: str  # of the command, or of the planner's decision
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
