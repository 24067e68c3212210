"""Tells a cut in the network from a shim that is slow, or from a pause of this process.

The other server's kernel acknowledges packets whatever its shim does. So while an answer is late,
this one is told to send a probe each second, and is asked how many have gone unanswered.
"""

import select
import socket
import struct
import time
from collections.abc import Callable

from hocket.client.timeouts import (
    STEP_CUT_POLL_S,
    STEP_HANGS_S,
    STEP_LAST_WORDS_S,
    STEP_LATE_S,
    STEP_SETTLES_S,
)

_TCP_INFO = struct.Struct("2xBB96xI")  # unanswered retransmissions and probes; all retransmissions
_PROBING = {"TCP_KEEPIDLE": 1, "TCP_KEEPINTVL": 1, "TCP_KEEPCNT": 127}  # so it ends no connection


class CutWatch:
    """Of the way to one server. It calls `tell` during a cut, and once more when that is over."""

    def __init__(self, tell: Callable[[], None]) -> None:
        self._tell = tell
        self._was_cut = False

    def connected(self, connection: socket.socket) -> None:
        self._was_cut |= _counts(connection)[-1] > 1
        for option, value in _PROBING.items():
            connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, option), value)

    def await_answer(self, connection: socket.socket, within_s: float) -> None:
        """Returns when there is something to read, or raises `TimeoutError`."""
        deadline_s, poll = time.monotonic() + within_s, select.poll()
        poll.register(connection, select.POLLIN)
        if poll.poll(1000 * STEP_LATE_S):
            return
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)  # the first goes at once
        while not poll.poll(1000 * STEP_CUT_POLL_S):
            if time.monotonic() > deadline_s:
                raise TimeoutError("timed out")
            if max(_counts(connection)[:2]) > 1:
                self._was_cut = True
                self._tell()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)

    def answered(self) -> None:
        if self._was_cut:
            self._was_cut = False
            self._tell()


class Standstill:
    """A cut may hang a collective, which fails much later. Output shows that the work went on."""

    def __init__(self, node_rank: int, cut_s: float) -> None:
        self.node_rank = node_rank
        self._since_s = cut_s + STEP_SETTLES_S
        self._until_s = 0.0

    def note_output(self, now_s: float) -> None:
        if now_s > self._since_s:
            self._until_s = self._until_s or now_s

    def explains_failure(self, now_s: float) -> bool:
        until_s = self._until_s or now_s
        quiet_s = until_s - self._since_s
        return quiet_s < STEP_HANGS_S and now_s - until_s <= min(quiet_s, STEP_LAST_WORDS_S)


def _counts(connection: socket.socket) -> tuple[int, ...]:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    return _TCP_INFO.unpack(info)
