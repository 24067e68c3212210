"""What an array's record keeps about its elements. See `elements`."""

from msgspec import Struct
from msgspec.structs import replace

from hocket.model.api import JobState
from hocket.model.arrays import Indices
from hocket.model.job_control import JobUpdate


class Dropped(Struct, frozen=True, array_like=True, gc=False):
    """Elements of an array that were cancelled before they had records."""

    indices: Indices
    at_s: float
    uptime_s: float
    reason: str
    terms: JobUpdate | None = None  # theirs, since the array's may yet be updated


class Progress(Struct, frozen=True, omit_defaults=True, gc=False):
    unmade: Indices  # the elements that wait, and have no record yet
    ended: dict[JobState, int] = {}
    dropped: Dropped | None = None
    first_failed: str = ""  # an element
    exit_code: int | None = None  # of that element
    started_s: float | None = None
    finished_s: float = 0.0  # the latest of its elements that have records
    shared_bytes: int = 0  # of the array's size, which its elements do not count again
    doubt: str = ""  # why a restore holds the unmade elements, if it does
    stopping_from: int | None = None  # the index that its cancellation has yet to reach

    @property
    def dropped_count(self) -> int:
        return self.dropped.indices.count if self.dropped else 0

    def kind_of(self, index: int) -> str | None:
        """Elements of one kind differ only in their ids. None for one that got a record."""
        if index in self.unmade:
            return "unmade"
        return "dropped" if self.dropped and index in self.dropped.indices else None

    def with_ended(self, state: JobState, count: int) -> "Progress":
        return replace(self, ended=self.ended | {state: self.ended.get(state, 0) + count})
