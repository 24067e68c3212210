"""A trainer's connection to its server's shim, over which it is asked to save.

Each side sends one JSON object a line. A line is the sender's whole state, so only the last counts.
"""

import json
import os
import select
import socket
import time
import weakref
from contextlib import suppress

from hocket.gate.printing import say

SOCKET_VARIABLE = "HOCKET_STOPS"
MOST_LETTERS = 512  # of a text in a message

_open: "weakref.WeakSet[ShimSocket]" = weakref.WeakSet()


class ShimSocket:
    """The process is registered as a trainer for as long as this is open."""

    def __init__(self, path: str) -> None:
        self.ask = 0  # the number of the shim's request to save; 0: there is none
        self.force = False  # that request cannot be declined
        self.due_s = 0.0  # by when it must be answered, on the monotonic clock
        self.is_final = False  # this process is about to be killed
        self.save_limit_s = 0.0  # 0: the job has none, or a shim of release 0.3 does not say
        self._socket = socket.socket(socket.AF_UNIX)
        self._close = weakref.finalize(self, self._socket.close)
        self._close.atexit = False  # it stays a trainer until it has exited
        self._socket.connect(path)
        self._poll = select.poll()
        self._poll.register(self._socket, select.POLLIN)
        self._unread = b""
        _open.add(self)

    def send(self, state: str, ask: int = 0, **more: str | float) -> None:
        fields = {key: _line(it) if isinstance(it, str) else it for key, it in more.items()}
        message = {"state": state, "ask": ask} | fields
        with suppress(OSError):  # a shim that has died takes its job with it
            line = json.dumps(message, ensure_ascii=False) + "\n"
            self._socket.sendall(line.encode(), socket.MSG_NOSIGNAL)

    def receive(self) -> None:
        """Brings the shim's word up to date, without waiting."""
        while self._poll.poll(0):
            data = b""
            with suppress(ConnectionError):
                data = self._socket.recv(4096)
            if not data:
                self._poll.unregister(self._socket)
            *lines, self._unread = (self._unread + data).split(b"\n")
            if lines:
                message = json.loads(lines[-1])
                self.ask, self.force = message["ask"], message["force"]
                self.due_s = time.monotonic() + message.get("left_s", 0.0)
                self.is_final = message.get("is_final", False)
                self.save_limit_s = message.get("save_limit_s", 0.0)

    def close(self) -> None:
        self._poll = select.poll()
        self._close()
        self.ask, self.force = 0, False


def connect() -> ShimSocket | None:
    """None outside Hocket."""
    if not (path := os.environ.get(SOCKET_VARIABLE)):
        return None
    try:
        return ShimSocket(path)
    except OSError as error:
        say(f"only a signal can ask this process to save: {path}: {error}")
        return None


def _line(text: str) -> str:
    return "".join(letter if letter.isprintable() else " " for letter in text[:MOST_LETTERS])


def _close_in_child() -> None:
    """A data loader's worker is no trainer, and must not keep its parent registered."""
    for each in list(_open):
        each.close()


os.register_at_fork(after_in_child=_close_in_child)
