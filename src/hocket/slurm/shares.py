"""Shares a job's nodes among its steps, so that `srun ... &` in a loop uses them all, and waits.

Every srun of a batch script runs on the job's first server. There it holds a lock on one byte of a
file for each GPU, or other unit of a `Share`, that its step has. The kernel releases those however
srun ends. A step takes all that it needs at once, so no two wait for each other.
"""

import fcntl
import itertools
import time
from collections.abc import Callable, Sequence
from functools import cache
from typing import BinaryIO, NamedTuple

from hocket.slurm.streams import say

LOOK_AGAIN_S = 0.5
MOST_OF_A_KIND = 1 << 12
_LONGEST_GAP = 8
_BYTES_A_PART = 1 << 40
_FIRST_NODES = 32  # their bytes must not move: a running srun holds its locks across an upgrade

Taken = dict[int, list[int]]  # by node rank, the GPUs' places among the job's


class Share(NamedTuple):
    """Of one node."""

    gpus: int
    cpus: int
    steps: int  # as its shim counts them
    processes: int


class Shares:
    def __init__(
        self,
        file: BinaryIO,
        wholes: Sequence[Share],
        spreads: bool = True,
        part: int = 0,
        check: Callable[[], None] = lambda: None,
    ) -> None:
        """The locks last until the file is closed. `wholes` is what the job has on each node.

        Unless it `spreads`, a step takes the first nodes that can hold it, however busy. A step in
        several parts of a heterogeneous job must take its shares in the order of those.
        `check` is called at each turn of a wait, and raises if that is in vain.
        """
        self._file = file
        self._wholes = wholes
        self._spreads, self._check = spreads, check
        self._first = 1 + part * _BYTES_A_PART

    def take(self, candidates: Sequence[int], needs: Sequence[Share]) -> Taken | None:
        """Meets each need on another of these nodes, or else takes nothing at all."""
        fcntl.lockf(self._file, fcntl.LOCK_EX, 1, 0)  # one srun at a time
        choices = [candidates]
        if self._spreads and len(needs) < len(candidates) and not (needs[0].gpus or needs[0].cpus):
            choices.insert(0, self._least_busy(candidates, len(needs)))  # nothing else spreads it
        for nodes in choices:
            taken: Taken = {}
            for node in nodes:
                if (gpus := self._take_on(node, needs[len(taken)])) is not None:
                    taken[node] = gpus
                if len(taken) == len(needs):
                    fcntl.lockf(self._file, fcntl.LOCK_UN, 1, 0)
                    return taken
            self.give_back()
        fcntl.lockf(self._file, fcntl.LOCK_UN, 1, 0)
        return None

    def give_back(self) -> None:
        fcntl.lockf(self._file, fcntl.LOCK_UN, 0, self._first)

    def wait_for(self, candidates: Sequence[int], *choices: Sequence[Share]) -> Taken:
        """Meets the first of these lists of needs that can be met."""

        def take() -> Taken | None:
            return next(filter(None, (self.take(candidates, each) for each in choices)), None)

        if (taken := take()) is None:
            needs = choices[0]
            wanted = "GPUs" if needs[0].gpus else "CPUs" if needs[0].cpus else ""
            what = f"other steps' {wanted}; --overlap shares them"
            say(f"srun: waiting for {what if wanted else 'other steps to end'}")
        while taken is None:
            time.sleep(LOOK_AGAIN_S)
            self._check()
            taken = take()
        return taken

    def _least_busy(self, candidates: Sequence[int], count: int) -> list[int]:
        """So many of the nodes with the fewest steps, in the job's order."""
        steps_on = cache(self._steps_on)
        idle = [*itertools.islice(itertools.filterfalse(steps_on, candidates), count)]
        return idle if len(idle) == count else sorted(sorted(candidates, key=steps_on)[:count])

    def _steps_on(self, node: int) -> int:
        """Each step takes the first free unit, so the count stops at a long gap."""
        kind, count, last_held = Share._fields.index("steps"), 0, -1
        for unit in range(self._wholes[node].steps):
            if unit > last_held + _LONGEST_GAP:
                break
            if self._lock(byte := self._byte(node, kind, unit)):
                self._unlock([byte])
            else:
                count, last_held = count + 1, unit
        return count

    def _take_on(self, node: int, need: Share) -> list[int] | None:
        """Returns the GPUs. A need for more than the node has is met by all of it."""
        found, held = [], []
        for kind, (wanted, whole) in enumerate(zip(need, self._wholes[node], strict=True)):
            units = range(min(whole, MOST_OF_A_KIND))
            free = (unit for unit in units if self._lock(self._byte(node, kind, unit)))
            found.append([*itertools.islice(free, wanted)])
            held += [self._byte(node, kind, unit) for unit in found[-1]]
            if len(found[-1]) < min(wanted, len(units)):
                self._unlock(held)
                return None
        return found[0]

    def _byte(self, node: int, kind: int, unit: int) -> int:
        """The kernel searches all of a file's locks for each new one, but merges neighbours.

        So in a wide job, the bytes of one unit on all nodes lie side by side.
        """
        units, place = len(Share._fields) * MOST_OF_A_KIND, kind * MOST_OF_A_KIND + unit
        if node < _FIRST_NODES:
            return self._first + node * units + place
        return self._first + _FIRST_NODES * units + place * len(self._wholes) + node

    def _lock(self, byte: int) -> bool:
        try:
            fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, byte)
        except (BlockingIOError, PermissionError):
            return False
        return True

    def _unlock(self, held: list[int]) -> None:
        for byte in held:
            fcntl.lockf(self._file, fcntl.LOCK_UN, 1, byte)
