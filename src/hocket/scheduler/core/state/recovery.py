"""What is still in doubt since the store was last restored. `core.recovery` has the rules."""

from msgspec import Struct

from hocket.model.arrays import Indices
from hocket.model.messages import EndStamp
from hocket.scheduler.core.state.spent import Payer, Spent


class Gap(Struct, frozen=True, array_like=True, gc=False):
    """What a server may know, and the log does not."""

    since: EndStamp  # the ends that its agent has kept, from this one on
    first_job: int  # the lowest number that the backup had not given out
    is_awaited: bool = True  # false while its server is fenced, which ends only the wait
    is_late: bool = False  # the log has gone on without it


class Unopened(Struct, frozen=True, gc=False):
    """The tickets that a server has shown, and that no key at hand could open."""

    gap: Gap  # which has them all
    keys: tuple[str, ...]  # the names of those that would


class ClosedJob(Struct, array_like=True):
    """A job whose forgotten attempts are no longer awaited. See `attempts.late_tickets`."""

    payer: Payer
    known: int  # the attempts up to this one are paid for
    last: int  # those after this one are not forgotten
    paid: set[str]  # tasks of those in between
    elements: Indices | None = None  # if it stands for those of an array that had no records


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
    revived: dict[int, int] = {}  # the job numbers that were made from tickets, 64 bits to a word
    ticket_keys: tuple[str, ...] = ()  # the names of those that `Unopened` tickets have needed
    first_added: int | None = None  # the number of servers that the backup had
    misplaced: tuple[int, ...] = ()  # later ones, that have run jobs which do not fit their pool
    skipped: tuple[tuple[int, int], ...] = ()  # the ranges of job numbers that restores jumped over
    closed: dict[str, ClosedJob] = {}  # by job, oldest first
    found_usage: dict[str, Spent] = {}  # by tenant: used before a restore, and counted after it

    def lacks(self, number: int) -> bool:
        """Whether a restore may have forgotten a job of this number, which has not come back."""
        is_skipped = any(first <= number < end for first, end in self.skipped)
        return is_skipped and not self.has_revived(number)

    def has_revived(self, number: int) -> bool:
        return bool(self.revived.get(number // 64, 0) >> number % 64 & 1)

    def note_revived(self, number: int) -> None:
        self.revived[number // 64] = self.revived.get(number // 64, 0) | 1 << number % 64
