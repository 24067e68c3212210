"""How a shim's main thread waits while its job ends."""

import math
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from hocket.agent.shim.children import Children
from hocket.agent.shim.freezer import Freezer
from hocket.agent.shim.orders import Orders
from hocket.agent.shim.pauses import PAUSES
from hocket.agent.shim.signals import SAVE, await_signal, orders_so_far
from hocket.agent.timeouts import ENDING_POLL_S, SHIM_POLL_S


class Waiting:
    def __init__(self, orders: Orders, children: Children, freezer: Freezer) -> None:
        self._unpaused_deadline_s = math.inf
        self.meanwhile: Callable[[], object] = lambda: None
        self._end_of_grace_s = math.inf  # which counts from the first order
        self._orders, self._children, self._freezer = orders, children, freezer

    @property
    def deadline_s(self) -> float:
        """By which the job must be gone, once it is told to end. A pause puts it off."""
        return self._unpaused_deadline_s + PAUSES.total_s()

    @deadline_s.setter
    def deadline_s(self, at_s: float) -> None:
        self._unpaused_deadline_s = at_s - PAUSES.total_s()

    @property
    def left_s(self) -> float:
        """A job whose container has ended gets no time, since its files may be gone."""
        has_lost_container = bool(self._orders["container"]) and not self._children.runtime
        return 0.0 if has_lost_container else max(0.0, self._unpaused_deadline_s - _unpaused_s())

    def end_within(self, limit_s: float) -> None:
        self._unpaused_deadline_s = min(self._unpaused_deadline_s, _unpaused_s() + limit_s)

    def leave_at_least(self, least_s: float) -> None:
        self._unpaused_deadline_s = max(self._unpaused_deadline_s, _unpaused_s() + least_s)

    def heed_orders(self) -> None:
        """A cancellation, a shutdown or a borrower's eviction leaves the job only its grace."""
        harmless = set() if self._orders["is_lent"] else {SAVE}
        if self._end_of_grace_s == math.inf and orders_so_far() - harmless:
            self._end_of_grace_s = _unpaused_s() + self._orders["grace_s"]
            self.end_within(self._orders["grace_s"])

    @contextmanager
    def aside(self, limit_s: float, meanwhile: Callable[[], object]) -> Iterator[None]:
        """For work that has a limit of its own. It gives no borrower more than its one grace."""
        self.heed_orders()
        before_s, was_meanwhile = self._unpaused_deadline_s, self.meanwhile
        most_s = self._end_of_grace_s if self._orders["is_lent"] else math.inf
        self._unpaused_deadline_s, self.meanwhile = min(_unpaused_s() + limit_s, most_s), meanwhile
        try:
            yield
        finally:
            self._unpaused_deadline_s = min(before_s, self._end_of_grace_s)
            self.meanwhile = was_meanwhile

    @contextmanager
    def uncounted(self) -> Iterator[None]:
        """For the shim's own work before a warning, which on a busy server can outlast a grace."""
        self.heed_orders()
        began_s = _unpaused_s()
        yield
        self._unpaused_deadline_s += _unpaused_s() - began_s

    def until(self, is_so: Callable[[], object], limit_s: float = math.inf) -> bool:
        """False if the limit or the deadline comes first."""
        until_s, pause_s = _unpaused_s() + limit_s, ENDING_POLL_S
        while True:
            self.heed_orders()
            self._children.reap()
            self.meanwhile()
            if is_so():
                return True
            if (left_s := min(self.left_s, until_s - _unpaused_s())) <= 0:
                return False
            await_signal(min(pause_s, left_s))
            self._freezer.keep_frozen()
            pause_s = min(1.2 * pause_s, SHIM_POLL_S)


def _unpaused_s() -> float:
    return time.monotonic() - PAUSES.total_s()
