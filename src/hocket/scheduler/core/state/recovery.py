"""What is still in doubt since the store was last restored. `core.recovery` has the rules."""

from msgspec import Struct

from hocket.model.messages import EndStamp


class Gap(Struct, frozen=True, array_like=True, gc=False):
    """What a server may know, and the log does not."""

    since: EndStamp  # the ends that its agent has kept, from this one on
    first_job: int  # the lowest number that the backup had not given out


class Recovery(Struct):
    at_s: int = 0  # when the store was last restored; 0 if it never was
    uptime_s: float = 0.0
    gap: Gap | None = None  # for a server that the backup lacks
    keys_in_doubt: bool = False  # until an operator trusts them
    quotas_in_doubt: bool = False  # until all servers have first been heard
    # The `at_s` of the backup, until it is known that no replaced machine can register.
    machines_in_doubt_since_s: int | None = None
    witnesses: tuple[int, ...] = ()  # replicas that have kept their revocations since then
    superseded: tuple[int, ...] = ()  # servers that moved since the backup, until heard there
    unlisted: tuple[int, ...] = ()  # servers whose agents have called, though the backup lacks them
    untold_attempt: int = 0  # the highest that any server has left out of `Status.released`
    # Jobs that were made from tickets, and of which another may come once they have left the state.
    revived: dict[str, None] = {}
    skipped: tuple[tuple[int, int], ...] = ()  # the ranges of job numbers that restores jumped over
