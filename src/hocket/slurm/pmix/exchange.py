"""What srun does with each word of its step's PMIx servers. No I/O and no clock.

As under Slurm and mpirun, a step is killed once a task has left in a way for which the others
would wait for ever. Tasks that never use PMIx are left alone.
"""

import itertools
import zlib
from collections import defaultdict, deque
from collections.abc import Iterator

from hocket.slurm.pmix.messages import (
    Deserted,
    Fence,
    Fetch,
    FromServer,
    Joined,
    Left,
    Reply,
    ToServer,
)

Letter = tuple[int, ToServer | None]  # for a node's server; none ends it


class Exchange:
    def __init__(self, ranks: list[list[int]]) -> None:
        """`ranks` is by node."""
        self.node_of = {rank: node for node, own in enumerate(ranks) for rank in own}
        self.running = [len(own) for own in ranks]  # tasks, by node
        self._fences = defaultdict[tuple[int, ...], dict[int, deque[Fence]]](dict)  # then by node
        self._numbers = itertools.count()
        self._fetches: dict[int, tuple[int, Fetch]] = {}  # that were passed on, with who asked
        self.has_joined = False
        self._absent: int | None = None
        self._unfinished: int | None = None

    @property
    def why_broken(self) -> str:
        if self._unfinished is not None:
            return f"task {self._unfinished} has ended without MPI_Finalize"
        if self.has_joined and self._absent is not None:
            return f"task {self._absent} has ended without MPI_Init, which others have called"
        return ""

    def hear(self, node: int, message: FromServer) -> Iterator[Letter]:
        match message:
            case Joined():
                self.has_joined = True
            case Left():
                yield from self._note_leaving(node, message)
            case Deserted(rank) if len(self.node_of) > 1 and self._unfinished is None:
                self._unfinished = rank
            case Fence():
                yield from self._add_to_fence(node, message)
            case Fetch(_, rank) if rank in self.node_of and self.running[self.node_of[rank]]:
                self._fetches[number := next(self._numbers)] = node, message
                yield self.node_of[rank], Fetch(number, rank)
            case Fetch(request):
                yield node, Reply(request, None)
            case Reply(number, packed) if number in self._fetches:
                asker, fetch = self._fetches.pop(number)
                yield asker, Reply(fetch.request, packed)

    def _note_leaving(self, node: int, left: Left) -> Iterator[Letter]:
        if not left.has_joined and self._absent is None:
            self._absent = left.rank
        if left.has_joined and not left.has_finalized and self._unfinished is None:
            self._unfinished = left.rank
        self.running[node] -= 1
        if not self.running[node]:
            yield node, None
            for number, (_, fetch) in list(self._fetches.items()):
                if self.node_of[fetch.rank] == node:
                    yield from self.hear(node, Reply(number, None))

    def _add_to_fence(self, node: int, fence: Fence) -> Iterator[Letter]:
        if not self.node_of.keys() >= {*fence.ranks}:
            yield node, Reply(fence.request, None)
            return
        arrived = self._fences[fence.ranks]
        arrived.setdefault(node, deque()).append(fence)
        if len(arrived) < (len({self.node_of[it] for it in fence.ranks}) or len(self.running)):
            return
        parts = {each: waiting.popleft() for each, waiting in arrived.items()}
        if later := {each: waiting for each, waiting in arrived.items() if waiting}:
            self._fences[fence.ranks] = later
        else:
            del self._fences[fence.ranks]
        packed = zlib.compress(b"".join(part.data for part in parts.values()), 1)
        yield from ((each, Reply(part.request, packed)) for each, part in parts.items())
