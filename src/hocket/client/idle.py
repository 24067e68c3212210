"""Connections that are kept open between requests."""

import os
from collections import deque
from typing import Generic, Protocol, TypeVar


class _Closable(Protocol):
    def close(self) -> None: ...


Connection = TypeVar("Connection", bound=_Closable)


class Idle(Generic[Connection]):
    """Each serves only the process that made it. It is thread-safe.

    A fork copies a connection with its keys, so either process could read the other's answer.
    Closing the copy sends nothing, and leaves the original open.
    """

    def __init__(self) -> None:
        self._kept: deque[tuple[int, Connection]] = deque()

    def put(self, connection: Connection) -> None:
        self._kept.append((os.getpid(), connection))

    def take(self) -> Connection | None:
        while True:
            try:
                pid, connection = self._kept.pop()
            except IndexError:
                return None
            if pid == os.getpid():
                return connection
            connection.close()

    def close(self) -> None:
        while connection := self.take():
            connection.close()
