"""An index of one array's unfinished elements, of those that have records."""

from bisect import bisect_left, insort
from collections import defaultdict

from hocket.model.api import JobState
from hocket.scheduler.core.records import PLACED, Job


class ArrayIndex:
    def __init__(self) -> None:
        self.by_state: defaultdict[JobState, set[int]] = defaultdict(set)  # indices
        self.ready: list[int] = []  # those that are held only for their array, in order

    def __len__(self) -> int:
        return sum(map(len, self.by_state.values()))

    @property
    def admitted(self) -> int:
        """How many count against the array's limit."""
        return len(self.by_state["queued"]) + sum(len(self.by_state[name]) for name in PLACED)

    def note(self, index: int, old: Job | None, new: Job) -> None:
        if old:
            self.by_state[old.state].remove(index)
            if old.is_ready:
                del self.ready[bisect_left(self.ready, index)]
        if not new.is_finished:
            self.by_state[new.state].add(index)
            if new.is_ready:
                insort(self.ready, index)
