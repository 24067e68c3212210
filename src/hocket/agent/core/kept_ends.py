"""The ends of a server's latest tasks, which a restored backup may not know of.

They are told in pages, with the submissions of the jobs that the backup lacks. Those of the tasks
that the server still has come after all the ends.

An end is kept for `ENDS_KEPT_S`, unless later ones need its room. The last `LEAST_KEPT` always are.
"""

from bisect import bisect_left, insort
from collections.abc import Iterable, Mapping
from operator import attrgetter
from typing import NamedTuple

from hocket.agent.core.events import KeptEnd, TaskId
from hocket.model.arrays import split_id
from hocket.model.messages import EndStamp

LEAST_KEPT, MOST_KEPT, MOST_KEPT_BYTES = 2000, 50_000, 256 << 20
PAGE_ENDS = 32  # so that no entry of the log has much to do
PAGE_BYTES = 32 * 1024  # of tickets and submissions, beside the first
LAST_PAGE_BYTES = 192 * 1024  # with the tickets of the tasks that the server still has
_AFTER_ANY_JOB = "~"

Papers = tuple[bytes, bytes]  # a ticket, and the submission or nothing


class Page(NamedTuple):
    ends: list[KeptEnd]
    submissions: tuple[Papers, ...]
    next_page: EndStamp | None  # where that begins, if there is one


class _Item(NamedTuple):
    stamp: EndStamp
    task: TaskId
    papers: Papers
    end: KeptEnd | None = None


def has_room(count: int, size_bytes: int) -> bool:
    return count <= LEAST_KEPT or (count <= MOST_KEPT and size_bytes <= MOST_KEPT_BYTES)


class KeptEnds:
    def __init__(self) -> None:
        self.by_task: dict[TaskId, KeptEnd] = {}  # the oldest first
        self.are_unread = False  # those on the disk, without which no page would be whole
        self._by_stamp: list[KeptEnd] = []
        self._size_bytes = 0

    def keep(self, ends: Iterable[KeptEnd]) -> None:
        for end in ends:
            self.drop(end.task)
            self.by_task[end.task] = end
            insort(self._by_stamp, end, key=_stamp)
            self._size_bytes += _size_bytes(end)
            while not has_room(len(self.by_task), self._size_bytes):
                self.drop(next(iter(self.by_task)))

    def recall(self, earlier: Iterable[KeptEnd]) -> None:
        """Those on the disk, which are older than any that it has kept meanwhile."""
        self.keep([*earlier, *self.by_task.values()])
        self.are_unread = False

    def drop(self, task: TaskId) -> None:
        if end := self.by_task.pop(task, None):
            del self._by_stamp[bisect_left(self._by_stamp, _stamp(end), key=_stamp)]
            self._size_bytes -= _size_bytes(end)

    def page(
        self,
        since: EndStamp,
        first_job: int,
        in_the_log: Iterable[TaskId],
        present: Mapping[TaskId, Papers],
    ) -> Page:
        """The next few.

        The last page also has the ends that the log takes to be running, since release 0.4 gave
        its ends no stamps.
        """
        ends, tickets, size_bytes = list[KeptEnd](), dict[bytes, bytes](), 0  # by submission
        next_page, due = None, self._due(since, first_job, present)
        for count, (stamp, task, (ticket, submission), end) in enumerate(due):
            if count == PAGE_ENDS or size_bytes > PAGE_BYTES:
                next_page = stamp
                break
            ends += [end] if end else []
            size_bytes += len(ticket)
            if submission and submission not in tickets and _is_since(task, first_job):
                tickets[submission] = ticket
                size_bytes += len(ticket) + len(submission)
        size_bytes += sum(len(ticket) for ticket, _ in present.values())
        if tickets and not next_page and size_bytes > LAST_PAGE_BYTES:
            next_page = (*due[-1].stamp[:3], due[-1].task.attempt + 1)
        if not next_page:
            of_the_log = filter(None, map(self.by_task.get, sorted(in_the_log)))
            ends[:0] = (it for it in of_the_log if _stamp(it) < since)
        return Page(ends, tuple((ticket, it) for it, ticket in tickets.items()), next_page)

    def _due(
        self, since: EndStamp, first_job: int, present: Mapping[TaskId, Papers]
    ) -> list[_Item]:
        """At least a page of them, and the first of the next."""
        first = bisect_left(self._by_stamp, since, key=_stamp)
        ends = self._by_stamp[first : first + PAGE_ENDS + 1]
        items = [_Item(_stamp(it), it.task, (it.ticket, it.submission), it) for it in ends]
        floor = max([since[:2], *(it.floor for it in self._by_stamp[-1:])])
        for task, papers in present.items():
            if papers[1] and _is_since(task, first_job):
                items.append(_Item((*floor, _AFTER_ANY_JOB + task.job, task.attempt), task, papers))
        return sorted((it for it in items if it.stamp >= since), key=attrgetter("stamp"))


def _size_bytes(end: KeptEnd) -> int:
    return len(end.ticket) + len(end.submission)


def _stamp(end: KeptEnd) -> EndStamp:
    return (*end.floor, *end.task)


def _is_since(task: TaskId, first_job: int) -> bool:
    return int(split_id(task.job)[0]) >= first_job
