"""Learns when gloo's collectives end, with no Python on gloo's own threads.

A callback there needs the GIL. So it deadlocks a program that frees its group, and aborts one that
is exiting. Instead a thread of ours waits for each collective in turn, in short stretches, so that
it can be stopped before Python ends.
"""

import threading
from collections.abc import Callable
from contextlib import suppress
from datetime import timedelta
from queue import Empty, SimpleQueue
from typing import Any, ClassVar

_STRETCH = timedelta(milliseconds=100)
_IDLE_S = 10.0  # after which its thread ends


class Waiter:
    """For one group, whose collectives end in about the order of their calls."""

    _active: ClassVar[set["Waiter"]] = set()
    _is_exiting = False

    def __init__(self) -> None:
        self._works = SimpleQueue[tuple[Any, Callable[[], None]] | None]()
        self._lock = threading.Lock()
        self._thread: threading.Thread | None = None

    def add(self, work: Any, done: Callable[[], None]) -> None:
        with self._lock:
            if Waiter._is_exiting:
                return
            if self._thread is None:
                thread = threading.Thread(target=self._run, name="hocket-tap", daemon=True)
                thread.start()
                self._thread = thread
                Waiter._active.add(self)
            self._works.put((work, done))

    @classmethod
    def stop_all(cls) -> None:
        """Collectives that are still under way go unrecorded."""
        cls._is_exiting = True
        for waiter in list(cls._active):
            waiter._works.put(None)
            if thread := waiter._thread:
                thread.join()

    def _run(self) -> None:
        while self._await_next():
            pass

    def _await_next(self) -> bool:
        try:
            if (taken := self._works.get(timeout=_IDLE_S)) is None:
                return False
        except Empty:
            with self._lock:
                if self._works.empty():
                    self._thread = None
                    Waiter._active.discard(self)
                return self._thread is not None
        work, done = taken
        while not (work.is_completed() or Waiter._is_exiting):
            with suppress(RuntimeError):  # the stretch is over, or the job learns of it by its wait
                work.wait(_STRETCH)
        if work.is_completed():
            done()
        return True
