"""Commands on their way from this replica into the log.

A proposal is addressed to one epoch, and only that epoch's leader may append it. So when the next
epoch appears in the log without it, it will never be committed, and can be sent to the new leader
with no risk of acting twice. Its result comes from this replica's own reading of the log.

A command that the store would not take, or that no replica could read back, would stop each leader
in turn. So it is read back here, and refused.
"""

import asyncio
import itertools
import logging
from collections.abc import Callable, Container, Iterable

from msgspec import MsgspecError, Raw, msgpack

from hocket.model.api import Problem
from hocket.scheduler.core.bars import BARRED
from hocket.scheduler.core.state.commands import Command, Proposal, Refused, Result
from hocket.scheduler.core.state.state import Changes
from hocket.scheduler.replication.waiting import Waiting

UNKNOWN = Problem("unknown", "the request may or may not take effect; it is safe to look or retry")
_VOIDED = Problem(
    "unavailable", "this replica is starting afresh, after another's request met a bug"
)
_NO_ROOM = Problem("retry_later", "more is being submitted than the log can take")
MOST_A_FORWARD = 128
FORWARD_BYTES = 16 << 20  # well within what a peer reads
MOST_COMMAND_BYTES = 1_550_000  # etcd takes a write of 1.5 MiB

logger = logging.getLogger(__name__)

_read_back = msgpack.Decoder(Proposal).decode


class RefusedByTheLog(Refused):
    """A proposal's own result, which holds even if this replica has halted since."""


def _encoded(proposal: Proposal) -> Raw | Problem:
    try:
        _read_back(data := msgpack.encode(proposal))
    except (MsgspecError, OverflowError, UnicodeError) as error:
        return Problem("malformed", f"the log cannot hold this: {str(error)[:200]}")
    if len(data) > MOST_COMMAND_BYTES:
        return Problem("too_large", f"the log cannot hold a change of {len(data):,} bytes")
    return Raw(data)


class Proposals:
    def __init__(self, first_ticket: int, forward: Callable[[list[Raw]], None]) -> None:
        self._tickets = itertools.count(first_ticket)
        self._forward = forward
        self._epoch = 0
        self._pending: dict[int, tuple[Waiting, asyncio.Future[Result]]] = {}
        self._unsent: dict[int, None] = {}

    def __len__(self) -> int:
        return len(self._pending)

    def propose(self, command: Command, limit_s: float | None) -> asyncio.Future[Result]:
        """The command's result, or `UNKNOWN` when the time is up."""
        loop = asyncio.get_running_loop()
        ticket, result = next(self._tickets), loop.create_future()
        if isinstance(encoded := _encoded(Proposal(ticket, command)), Problem):
            logger.error("Refused a %s, because %s.", type(command).__name__, encoded.message)
            result.set_result(encoded)
            return result
        self._pending[ticket] = Waiting.from_now(encoded), result
        if not self._unsent:
            loop.call_soon(self._flush)
        self._unsent[ticket] = None
        if limit_s is not None:
            timer = loop.call_later(limit_s, self._settle, ticket, UNKNOWN)
            result.add_done_callback(lambda _: self._withdraw(ticket, timer))
        return result

    def changed(self, epoch: int, changes: Changes | None) -> None:
        results = changes.results if changes else dict.fromkeys(self._pending, UNKNOWN)
        for ticket, result in results.items():
            self._settle(ticket, result)
        if epoch != self._epoch:
            self._epoch = epoch
            self._unsent = dict.fromkeys(self._pending)
            self._flush()

    def turned_away(self, epoch: int, tickets: Iterable[int]) -> None:
        """Once a later epoch has begun, they may have been sent to its leader."""
        for ticket in tickets if epoch == self._epoch else ():
            self._settle(ticket, _NO_ROOM)

    def give_up(self, barred: Container[int] | None) -> None:
        """This replica has halted. If that entry was voided, these are the tickets to blame.

        A void ends its epoch, so nothing that is pending here will then take effect.
        """
        for ticket in list(self._pending):
            refusal = UNKNOWN if barred is None else BARRED if ticket in barred else _VOIDED
            self._settle(ticket, refusal)

    def _flush(self) -> None:
        unsent = [self._pending[ticket][0] for ticket in self._unsent if ticket in self._pending]
        self._unsent.clear()
        some, size_bytes = list[Raw](), 0
        for proposal in map(Waiting.passed_on, unsent):
            if len(some) == MOST_A_FORWARD or size_bytes > FORWARD_BYTES:
                self._forward(some)
                some, size_bytes = [], 0
            some.append(proposal)
            size_bytes += len(proposal)
        if some:
            self._forward(some)

    def _withdraw(self, ticket: int, timer: asyncio.TimerHandle) -> None:
        """Forgets a proposal that nobody waits for any more, so that no later leader gets it."""
        timer.cancel()
        self._pending.pop(ticket, None)

    def _settle(self, ticket: int, result: Result) -> None:
        if (pending := self._pending.pop(ticket, None)) and not pending[1].done():
            pending[1].set_result(result)
