"""An index of one array's unfinished elements, of those that have records."""

from bisect import bisect_left, insort
from collections import Counter, defaultdict

from hocket.model.api import JobState
from hocket.scheduler.core.state.job import PLACED, Job

ROOM_KEPT = 100  # an array is sure of room for the records of so many admitted elements


class ArrayIndex:
    def __init__(self) -> None:
        self.by_state: defaultdict[JobState, set[int]] = defaultdict(set)  # indices
        self.queued_at: Counter[int] = Counter()  # by priority, of those that wait for a place
        self.ready: list[tuple[int, int]] = []  # the turns of those held only for their array
        self.kept_bytes = 0  # as last counted

    def __len__(self) -> int:
        return sum(map(len, self.by_state.values()))

    @property
    def admitted(self) -> int:
        """How many count against the array's limit."""
        return len(self.by_state["queued"]) + sum(len(self.by_state[name]) for name in PLACED)

    @property
    def claiming(self) -> int:
        """How many wait only for borrowers to leave."""
        return len(self.by_state["queued"]) - self.queued_at.total()

    def room_kept(self, array: Job) -> int:
        """For how many of its unmade elements."""
        return min(array.progress.unmade.count, max(0, ROOM_KEPT - self.admitted))

    def note(self, old: Job | None, new: Job) -> None:
        if old:
            self.by_state[old.state].remove(old.index)
            self.queued_at[old.spec.priority] -= waits_for_a_place(old)
            if old.is_ready:
                del self.ready[bisect_left(self.ready, turn(old, old.index))]
        if not new.is_finished:
            self.by_state[new.state].add(new.index)
            self.queued_at[new.spec.priority] += waits_for_a_place(new)
            if new.is_ready:
                insort(self.ready, turn(new, new.index))


def waits_for_a_place(element: Job) -> bool:
    """One that claims lent slots is still queued, but the planner has placed it."""
    return element.state == "queued" and not element.claim


def unmade_state(array: Job) -> JobState:
    """That of its elements that wait, and have no records."""
    return "held" if array.progress.doubt else array.state


def element_bytes(array: Job) -> int:
    """What the record of one of its elements costs."""
    return array.size_bytes - array.progress.shared_bytes


def turn(job: Job, index: int) -> tuple[int, int]:
    """Elements join the queue by priority, and then by index."""
    return -job.spec.priority, index
