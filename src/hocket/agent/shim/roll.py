"""What one shim knows about all the shims of its job, and with which of them it shares that.

A set of node ranks is the bits of an integer: 2 KiB for 16,384 servers. Knowledge only grows, so
two rolls are merged by their union, in any order and any number of times. A shim exchanges rolls
with the servers at a distance of 1, 4, 16 and so on in each direction: 14 for 16,384 servers. News
reaches all of them in about 10 rounds, and finds its way around any that are silent or gone.
"""

from typing import NamedTuple

from hocket.agent.shim.orders import Json

_STRIDE = 4
_FLAGS = "must_save", "was_asked", "is_torn", "has_written", "has_finished"


class Roll(NamedTuple):
    there: int = 0  # whose shims have started
    held: int = 0  # where no script can go on, whatever its trainer does
    gone: int = 0  # whose tasks have ended
    ended_by: int | None = None  # a server that ends the job, for a cause of its own
    must_save: bool = False  # the job is at its time limit, or its stop has been agreed
    was_asked: bool = False  # a stop was still proposed as the job ended for another cause
    # The rest is for `after_save`.
    copiers: int = 0  # that are ending, and will tell of their saves
    judged: int = 0  # that have done so
    copied: int = 0  # that are through with their last copy
    is_torn: bool = False  # a save has failed somewhere, or was cut short
    has_written: bool = False  # a trainer was seen to write, before any copy began
    has_finished: bool = False  # the script has ended well, by its own will

    def merged(self, other: "Roll") -> "Roll":
        return Roll(
            self.there | other.there,
            self.held | other.held,
            self.gone | other.gone,
            other.ended_by if self.ended_by is None else self.ended_by,
            self.must_save or other.must_save,
            self.was_asked or other.was_asked,
            self.copiers | other.copiers,
            self.judged | other.judged,
            self.copied | other.copied,
            self.is_torn or other.is_torn,
            self.has_written or other.has_written,
            self.has_finished or other.has_finished,
        )

    def to_json(self) -> Json:
        sets = [f"{ranks:x}" for ranks in (self.there, self.held, self.gone)]
        copies = [f"{ranks:x}" for ranks in (self.copiers, self.judged, self.copied)]
        flags = {name: getattr(self, name) for name in _FLAGS}
        return {"sets": sets, "copies": copies, "ended_by": self.ended_by, **flags}

    @classmethod
    def from_json(cls, body: Json, servers: int) -> "Roll":
        there, held, gone = (int(ranks, 16) & everyone(servers) for ranks in body["sets"])
        ended_by = None if body["ended_by"] is None else int(body["ended_by"])
        if ended_by is not None and not 0 <= ended_by < servers:
            raise ValueError("the node rank is out of bounds")
        copies = body.get("copies", "000")  # a shim of release 0.5 has none
        copiers, judged, copied = (int(ranks, 16) & everyone(servers) for ranks in copies)
        flags: Json = {name: bool(body.get(name)) for name in _FLAGS}
        return cls(
            there, held, gone, ended_by, copiers=copiers, judged=judged, copied=copied, **flags
        )

    def neighbours(self, own: int, servers: int) -> set[int]:
        """One that is gone is replaced by the next one beyond it."""
        if not (left := everyone(servers) & ~self.gone & ~(1 << own)):
            return set()
        found, distance = set(), 1
        while distance < servers:
            ahead, behind = (own + distance) % servers, (own - distance) % servers
            later = left >> ahead << ahead or left
            earlier = left & everyone(behind + 1) or left
            found |= {(later & -later).bit_length() - 1, earlier.bit_length() - 1}
            distance *= _STRIDE
        return found


def everyone(servers: int) -> int:
    return (1 << servers) - 1
