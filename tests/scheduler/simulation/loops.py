"""An event loop for each node, all on one simulated clock, so that a node can be paused alone."""

import asyncio
import heapq
import itertools
import random
from collections.abc import Callable
from contextvars import Context
from typing import Any, TypeVarTuple

Arguments = TypeVarTuple("Arguments")


class Timeline:
    def __init__(self, seed: int) -> None:
        self.now_s = 0.0
        self.random = random.Random(seed)
        self.failure: BaseException | None = None
        self.early_s: dict[float, float] = {}  # by a date that other clocks gave: its error
        self._order = itertools.count()
        self._events: list[tuple[float, int, Loop, asyncio.Handle]] = []

    def add(self, at_s: float, loop: "Loop", handle: asyncio.Handle) -> None:
        heapq.heappush(self._events, (max(at_s, self.now_s), next(self._order), loop, handle))

    def run_until(self, end_s: float) -> None:
        try:
            while self._events and self._events[0][0] <= end_s:
                self.now_s, _, loop, handle = heapq.heappop(self._events)
                loop.run_or_keep(handle)
                if self.failure:
                    raise self.failure
            self.now_s = end_s
        finally:
            asyncio._set_running_loop(None)

    def chance(self, probability: float) -> bool:
        return self.random.random() < probability


class Loop(asyncio.BaseEventLoop):
    def __init__(self, timeline: Timeline) -> None:
        super().__init__()
        self._timeline = timeline
        self._kept: list[asyncio.Handle] | None = None

    def pause(self) -> None:
        self._kept = self._kept or []

    def resume(self) -> None:
        kept, self._kept = self._kept or [], None
        for handle in kept:
            self._timeline.add(0.0, self, handle)

    def run_or_keep(self, handle: asyncio.Handle) -> None:
        if self._kept is not None:
            self._kept.append(handle)
        elif not handle.cancelled():
            asyncio._set_running_loop(self)
            handle._run()

    def time(self) -> float:
        return self._timeline.now_s

    def call_soon(
        self,
        callback: Callable[[*Arguments], object],
        *args: *Arguments,
        context: Context | None = None,
    ) -> asyncio.Handle:
        return self.call_at(0.0, callback, *args, context=context)

    def call_at(
        self,
        when: float,
        callback: Callable[[*Arguments], object],
        *args: *Arguments,
        context: Context | None = None,
    ) -> asyncio.TimerHandle:
        handle = asyncio.TimerHandle(when, callback, args, self, context)
        self._timeline.add(when, self, handle)
        return handle

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        self._timeline.failure = context.get("exception") or RuntimeError(context["message"])

    def watch(self, task: "asyncio.Task[None]") -> "asyncio.Task[None]":
        """Makes the run fail if this task does."""
        task.add_done_callback(lambda _: task.cancelled() or task.result())
        return task

    def __del__(self) -> None:
        """It owns nothing that must be closed."""
