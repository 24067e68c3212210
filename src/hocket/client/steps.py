"""A step as its client holds it, whether through a replica or from inside the job.

with client.start_step(job, StepSpec(("nvidia-smi",))) as step:
    for event in step.events():
        print(event)
"""

import queue
import secrets
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from typing import Any, Protocol, Self

from hocket.client.errors import OutcomeUnknown, Refused, StepLost, Unavailable
from hocket.client.timeouts import FIRST_POLL_S, STEP_END_S, STEP_FULL_S, STEP_RETRY_S
from hocket.model import routes, steps
from hocket.model.routes import Gives, Route, Takes
from hocket.model.spec import Window
from hocket.model.steps import Ended, Output, StepSignal, StepSpec

__all__ = ["Ended", "Output", "Step", "StepLost", "StepSpec", "Window", "merged"]


WaitsOn = Callable[[Exception], bool]


class Ask(Protocol):
    def __call__(
        self, route: Route[Takes, Gives], given: Takes, within_s: float, *, step: str
    ) -> Gives: ...


class Step:
    """Its methods may be called from different threads. Close it, or use it in a `with`.

    Once it has started, it waits out replicas, agents and servers for as long as they are away, as
    its shim does. It raises `StepLost` when it is told that the step or its task has gone.
    """

    def __init__(
        self,
        ask: Ask,
        attempt: int,
        node_rank: int,
        abandoned_after_s: float,
        name: str = "",
    ) -> None:
        self.name = name or secrets.token_hex(16)
        self.node_rank = node_rank
        self.failed_s: dict[int, float] = {}  # by process, once its end has been read
        self._ask = ask
        self._where: dict[str, Any] = {"attempt": attempt, "node_rank": node_rank}
        self._patience_s = abandoned_after_s
        self._next_event = self._written_bytes = 0
        self._writing = threading.Lock()
        self._closed = threading.Event()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def start(self, spec: StepSpec, waits_on: WaitsOn = lambda _: False) -> Self:
        """After each `abandoned_after_s` with no answer, `waits_on` is given the error."""
        self._persist(routes.START_STEP, steps.StartStep(spec, **self._where), waits_on)
        return self.keep_alive()

    def keep_alive(self) -> Self:
        """From now on the step is not abandoned while this process lives, even if it is busy."""
        threading.Thread(target=self._keep_alive, daemon=True).start()
        return self

    def events(self) -> Iterator[Output | Ended]:
        """Its output and exits in order, until all its processes have ended. Then it is closed."""
        while True:
            request = steps.ReadStep(self._next_event, **self._where)
            if (page := self._call(routes.READ_STEP, request)) is None:
                return
            self.failed_s |= page.failed_s
            for event in page.events:
                self._next_event += 1
                yield event
            if page.complete:
                self.close()

    def write(self, data: bytes, close: bool = False) -> bool:
        """Returns once its first process has been given the data. False if it takes no more."""
        with self._writing:
            start, pause_s = self._written_bytes, 0.0
            while True:
                at = self._written_bytes
                part = data[at - start : at - start + steps.MAX_WRITE_BYTES]
                is_last = at + len(part) == start + len(data)
                request = steps.WriteStep(at, part, close and is_last, **self._where)
                if (written := self._call(routes.WRITE_STEP, request)) is None:
                    return False
                self._written_bytes = written.offset
                if written.closed or written.offset == start + len(data):
                    return not written.closed
                pause_s = 0.0 if written.offset > at else min(2 * pause_s + 0.01, STEP_FULL_S)
                time.sleep(pause_s)

    def close_input(self) -> None:
        self.write(b"", close=True)

    def signal(self, signal: StepSignal, process: int | None = None) -> None:
        """Signals the group of one of its processes, or of each."""
        key = secrets.token_hex(16)
        self._call(routes.SIGNAL_STEP, steps.SignalStep(signal, process, key, **self._where))

    def resize(self, window: Window) -> None:
        self._call(routes.SIGNAL_STEP, steps.SignalStep(window=window, **self._where))

    def close(self) -> None:
        """Whatever still runs gets SIGHUP, and then SIGKILL."""
        if not self._closed.is_set():
            self._closed.set()
            with suppress(Refused, OutcomeUnknown):  # it will be abandoned instead
                self._ask(routes.END_STEP, steps.ToStep(**self._where), STEP_END_S, step=self.name)

    def _keep_alive(self) -> None:
        with suppress(StepLost):
            while not self._closed.wait(self._patience_s / 4):
                self._call(routes.SIGNAL_STEP, steps.SignalStep(**self._where))

    def _call(self, route: Route[Takes, Gives], given: Takes) -> Gives | None:
        """None once the step has been closed."""
        try:
            return None if self._closed.is_set() else self._persist(route, given, lambda _: True)
        except (Refused, OutcomeUnknown) as error:
            if self._closed.is_set():
                return None
            raise StepLost(f"the step on node rank {self.node_rank} is lost: {error}") from None

    def _persist(self, route: Route[Takes, Gives], given: Takes, waits_on: WaitsOn) -> Gives:
        since_s = time.monotonic()
        doubt: OutcomeUnknown | None = None
        while True:
            try:
                return self._ask(route, given, STEP_RETRY_S, step=self.name)
            except (Unavailable, OutcomeUnknown) as error:
                doubt = error if isinstance(error, OutcomeUnknown) else doubt
                if is_long := time.monotonic() > since_s + self._patience_s:
                    since_s = time.monotonic()
                if (is_long and not waits_on(error)) or self._closed.wait(FIRST_POLL_S):
                    raise doubt or error from None
            except Refused as refusal:
                if doubt:
                    raise OutcomeUnknown(f"{refusal}; it may have run before that") from None
                raise


def merged(some: Iterable[Step], to_the_end: bool = False) -> Iterator[tuple[Step, Output | Ended]]:
    """The events of several steps as they come, until all have ended or one is lost.

    `some` may be slow to give them. With `to_the_end`, an error waits until the others have ended.
    """
    arrived: queue.Queue[tuple[Step, Output | Ended] | Exception | None] = queue.Queue(64)

    def follow(step: Step) -> None:
        try:
            for event in step.events():
                arrived.put((step, event))
        except Exception as error:
            arrived.put(error)

    def follow_all() -> None:
        threads = []
        try:
            for step in some:
                (thread := threading.Thread(target=follow, args=[step], daemon=True)).start()
                threads.append(thread)
        except Exception as error:
            arrived.put(error)
        for thread in threads:
            thread.join()
        arrived.put(None)

    threading.Thread(target=follow_all, daemon=True).start()
    errors = []
    for item in iter(arrived.get, None):
        if not isinstance(item, Exception):
            yield item
        elif to_the_end:
            errors.append(item)
        else:
            raise item
    if errors:
        raise errors[0]
