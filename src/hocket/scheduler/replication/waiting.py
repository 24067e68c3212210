"""A proposal on its way into the log. Whoever keeps one adds to it for how long.

A report tells how long ago a task began or ended, so any wait that is not counted dates it late.
"""

from typing import NamedTuple

from msgspec import Raw, Struct, msgpack

from hocket.scheduler.timeouts import now_s


class _Unopened(Struct, array_like=True):
    """A `Proposal`, whose command is not decoded."""

    ticket: int
    command: Raw
    waited_s: float = 0.0


_decode = msgpack.Decoder(_Unopened).decode


class Waiting(NamedTuple):
    proposal: Raw
    since_s: float

    @classmethod
    def from_now(cls, proposal: Raw) -> "Waiting":
        return cls(proposal, now_s())

    def passed_on(self) -> Raw:
        proposal = _decode(self.proposal)
        proposal.waited_s += now_s() - self.since_s
        return Raw(msgpack.encode(proposal))
