"""Keeps strangers at a shim's TCP port from getting a thread, or a place among the handshakes.

A caller's first bytes, its TLS greeting, must ask for a server name that is made from the attempt's
key. The kernel holds back callers that have sent nothing, until it runs out of room for them. Those
that then get through wait here, where the address that has most loses its oldest.
"""

import select
import socket
from collections import Counter
from contextlib import suppress

from hocket.agent.timeouts import STEP_CONNECTION_S

MOST_SILENT = 128

_GREETING_BYTES = 4096
_UNRECOGNIZED_NAME = bytes([21, 3, 3, 0, 2, 2, 112])  # a fatal alert of TLS


class StepPort:
    def __init__(self, listener: socket.socket, name: str) -> None:
        self._listener = listener
        self._name = name.encode()
        self._silent: dict[int, tuple[socket.socket, str]] = {}  # with its address, oldest first
        self._poll = select.poll()
        self._poll.register(listener, select.POLLIN)
        listener.setblocking(False)
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, int(STEP_CONNECTION_S))

    def accept(self) -> socket.socket:
        """The next caller that may go on. Raises `OSError` once the listener is shut down."""
        while True:
            ready = {descriptor for descriptor, _ in self._poll.poll()}
            for descriptor in ready & self._silent.keys():
                if self._admits(caller := self._take(descriptor)):
                    return caller
            with suppress(BlockingIOError, ConnectionError):
                caller, address = self._listener.accept()
                self._hold(caller, address[0])

    def _admits(self, caller: socket.socket) -> bool:
        """Any other is told so, since it may be of the job that had this port before."""
        with suppress(OSError):
            caller.setblocking(False)
            if self._name in caller.recv(_GREETING_BYTES, socket.MSG_PEEK):
                return True
            caller.recv(_GREETING_BYTES)
            caller.send(_UNRECOGNIZED_NAME)
        caller.close()
        return False

    def _hold(self, caller: socket.socket, address: str) -> None:
        if len(self._silent) >= MOST_SILENT:
            counts = Counter(of for _, of in self._silent.values())
            self._take(max(self._silent, key=lambda it: counts[self._silent[it][1]])).close()
        self._silent[caller.fileno()] = caller, address
        self._poll.register(caller, select.POLLIN)

    def _take(self, descriptor: int) -> socket.socket:
        self._poll.unregister(descriptor)
        return self._silent.pop(descriptor)[0]
