"""Reading the log's head together with its last entry, so that a wrong bit in it is noticed.

Every append is guarded on the head. A member that has it wrong fails all those guards, so it would
answer from the past while etcd counts it as up to date.
"""

from collections.abc import Awaitable, Callable

from hocket.model.formats import FormatMismatch
from hocket.store.client import Item, Range, TxnResult, WrongPast
from hocket.store.layout import HEAD_KEY, Damaged, entry_key, head_value, start_of_entry


async def read_head(read: Callable[..., Awaitable[TxnResult]], near: int) -> int:
    """The last entry's position. It takes one read if `near` is that, or just before it."""
    limit = 4
    while True:
        end = Range(entry_key(near), entry_key(10**19), limit)
        found, entries = (await read(Range(HEAD_KEY), end)).ranges
        head = found[0].value if found else b""
        position = int(digits) if (digits := head.partition(b" ")[2]).isdigit() else 0
        if 0 < len(entries) < limit:
            is_right = entries[-1].key == entry_key(position) and _names(head, entries[-1])
        elif position == near:
            is_right = not (found or entries)
        else:
            near, limit = position, 2 * limit  # so that it overtakes a log that grows
            continue
        if not is_right:
            raise WrongPast("its log does not end where its head says")
        return position


def _names(head: bytes, last: Item) -> bool:
    try:
        entry = start_of_entry(last.key, last.value)
    except (Damaged, FormatMismatch):  # a replica that needs this entry reports that
        return True
    return head == head_value(entry.epoch, entry.position)
