"""How a job's shims agree on its marker and on its loops' numbers, by which those are joined.

The first server chooses. Its word goes down a tree, at once and then ever more rarely. It lists
when its latest bursts ended, which is one moment for all servers. Each numbers its own by those.
"""

from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from hocket.agent.shim.orders import Json

ENDS_TOLD = 8

_CHILDREN = 16

End = tuple[int, int]  # a loop's number, and when its burst ended by the job's clock


class Agreement(NamedTuple):
    serial: int  # a later word has a higher one
    key: int
    quiet_us: int
    loop_us: int
    may_hold: bool
    ends: tuple[End, ...]

    @classmethod
    def from_json(cls, body: Json) -> "Agreement":
        serial, key, quiet_us, loop_us = (int(body[name]) for name in cls._fields[:4])
        ends = tuple((int(number), int(at_us)) for number, at_us in body["ends"][:ENDS_TOLD])
        return cls(serial, key, quiet_us, loop_us, bool(body["may_hold"]), ends)

    def offset(self, own: Iterable[End]) -> int | None:
        """What to add to these loops' numbers. None unless two of them are listed.

        Loops may have shortened since the marker was chosen. So only the nearest end counts, and
        the one loop after the last that is listed may seem to be that one.
        """
        votes = Counter[int]()
        for own_number, own_us in own if self.ends else ():
            apart_us, number = min((abs(at_us - own_us), number) for number, at_us in self.ends)
            if 2 * apart_us < self.loop_us:
                votes[number - own_number] += 1
        return next((offset for offset, count in votes.most_common(1) if count > 1), None)


def children_of(node_rank: int, servers: int) -> list[int]:
    first = node_rank * _CHILDREN + 1
    return list(range(first, min(first + _CHILDREN, servers)))
