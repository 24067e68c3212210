"""A second thread, which tells the other replicas that this one is busy and not hung.

A replica greets from its event loop, so in a long turn it falls silent. The watcher then sends a
*pulse* in each heartbeat in which the loop's thread has made progress: it has gone on to another
callback, or the entry that it applies has changed more records. Neither can last for ever within
one turn. So a thread that is blocked or goes round in circles sends none, nor does a process that
is stopped.

The connections between replicas belong to the loop. Pulses have their own, for one stall each.
"""

import asyncio
import logging
import socket
import ssl
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from types import FrameType
from typing import NoReturn

from hocket.model.formats import STATE
from hocket.model.frames import frame
from hocket.scheduler.replication.peers import Pulse
from hocket.scheduler.timeouts import ELECTION_S, HEARTBEAT_S, PEER_SILENT_S, STALL_S

logger = logging.getLogger(__name__)

PULSES = "pulses"  # the name by which TLS tells such a connection from the usual one


class Line:
    """To one other replica. It has a thread, so that one that does not answer delays no other."""

    def __init__(self, host: str, port: int, context: ssl.SSLContext) -> None:
        self._address, self._context = (host, port), context
        self._socket: socket.socket | None = None
        self._thread = ThreadPoolExecutor(1)
        self._sending: Future[None] | None = None

    def send(self, pulse: Pulse) -> None:
        if not self._sending or self._sending.done():
            self._sending = self._thread.submit(self._send, frame(pulse, STATE))

    def hang_up(self) -> None:
        if self._sending:
            self._sending = None
            self._thread.submit(self._close)

    def _send(self, data: bytes) -> None:
        try:
            if not self._socket:
                self._socket = socket.create_connection(self._address, PEER_SILENT_S)
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
                self._socket = self._context.wrap_socket(self._socket)
            self._socket.sendall(data)
        except OSError:
            self._close()

    def _close(self) -> None:
        if self._socket:
            self._socket.close()
        self._socket = None


class Watcher:
    def __init__(self, lines: Sequence[Line], applied: Callable[[], object]) -> None:
        """`applied` changes as an entry is applied. The watcher's thread calls it."""
        self._lines, self._applied = lines, applied
        self._ran_s = time.monotonic()  # when the loop last turned
        self._thread = threading.get_ident()
        self._clock = time.pthread_getcpuclockid(self._thread)
        self._depth = 0  # of the loop's callbacks, in that thread's stack
        self._over = threading.Event()

    async def run(self) -> NoReturn:
        asyncio.get_running_loop().call_soon(self._begin)
        try:
            while True:
                self._ran_s = time.monotonic()
                await asyncio.sleep(HEARTBEAT_S)
        finally:
            self._over.set()

    def _begin(self) -> None:
        self._depth = len(_stack(sys._getframe())) - 1
        threading.Thread(target=self._watch, name="watcher", daemon=True).start()

    def _watch(self) -> None:
        """It wakes a little before a stall would begin, to have something to compare with."""
        while not self._over.is_set():
            ran_s = self._ran_s
            if (left_s := ran_s + STALL_S - HEARTBEAT_S / 2 - time.monotonic()) > 0:
                self._over.wait(left_s)
            else:
                self._see_through(ran_s)

    def _see_through(self, ran_s: float) -> None:
        """One stall."""
        places, pause_s = Counter[str](), HEARTBEAT_S / 2
        (before, _), used_s = self._look(), time.clock_gettime(self._clock)
        while not self._over.wait(pause_s) and self._ran_s == ran_s:
            progress, place = self._look()
            pulse = Pulse(time.clock_gettime(self._clock) - used_s)
            for line in self._lines if progress != before else ():
                line.send(pulse)
            before, used_s, pause_s = progress, used_s + pulse.worked_s, HEARTBEAT_S
            places[place] += 1
        for line in self._lines:
            line.hang_up()
        if places and (took_s := time.monotonic() - ran_s) > ELECTION_S:
            ((place, _),) = places.most_common(1)
            logger.info("Was held up for %.1f s, mostly in %s.", took_s, place)

    def _look(self) -> tuple[object, str]:
        """What changes with any progress, and where the thread is."""
        stack = _stack(sys._current_frames().get(self._thread))[self._depth :]
        codes = [each.f_code for each in stack if "hocket" in each.f_code.co_filename]
        place = " > ".join(f"{Path(it.co_filename).stem}.{it.co_name}" for it in codes[:8])
        return (stack[:1], self._applied()), place or "no code of Hocket's"


def _stack(innermost: FrameType | None) -> list[FrameType]:
    frames = []
    while innermost:
        frames.append(innermost)
        innermost = innermost.f_back
    return frames[::-1]
