"""The ends of a server's latest tasks, which a restored backup may not know of."""

from collections.abc import Container, Iterable

from hocket.agent.core.events import KeptEnd, TaskId
from hocket.model.messages import MAX_KEPT_ENDS, EndStamp

PAGE_ENDS = 32  # so that no entry of the log has much to do
PAGE_BYTES = 32 * 1024  # of tickets, beside the first


class KeptEnds:
    def __init__(self) -> None:
        self.by_task: dict[TaskId, KeptEnd] = {}  # the oldest first

    def keep(self, ends: Iterable[KeptEnd]) -> None:
        for end in ends:
            self.by_task[end.task] = end
            if len(self.by_task) > MAX_KEPT_ENDS:
                del self.by_task[next(iter(self.by_task))]

    def page(
        self, since: EndStamp, in_the_log: Container[TaskId]
    ) -> tuple[list[KeptEnd], EndStamp | None]:
        """The next few, and where the page after that begins, if there is one.

        The last page also has those that the log takes to be running, since release 0.4 gave its
        ends no stamps.
        """
        due = sorted((it for it in self.by_task.values() if _stamp(it) >= since), key=_stamp)
        size_bytes = 0
        for count, end in enumerate(due):
            if count == PAGE_ENDS or size_bytes > PAGE_BYTES:
                return due[:count], _stamp(end)
            size_bytes += len(end.ticket)
        earlier = (it for it in self.by_task.values() if _stamp(it) < since)
        return [*(it for it in earlier if it.task in in_the_log), *due], None


def _stamp(end: KeptEnd) -> EndStamp:
    return (*end.floor, *end.task)
