"""What a shim and its agent tell each other about stops, the time limit and warnings.

The agent sends all that it wants, and the answer is all that the shim has to report. It asks when
its orders change, when the shim rings its bell, and when it adopts the task. So neither a lost
request nor a new agent needs a rule of its own.
"""

import os
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple

from hocket.agent.shim.orders import BELL, Json
from hocket.agent.shim.parts_file import rewrite
from hocket.agent.shim.signals import wake_main_thread
from hocket.agent.shim.time_limit import TimeLimit

NEWS = b"n"  # what the bell gets when the report has changed
_MOST_LETTERS = 512


class Wanted(NamedTuple):
    trainer: str = ""  # the job's `--trainer`
    stop: int = 0  # the number of the stop that is proposed, if any
    serial: int = 0  # the monotonic clock, since requests may overtake each other
    has_heard: bool = False  # from the scheduler, since the shim said that it `is_at_limit`


class Report(NamedTuple):
    is_held: bool = False  # for good
    answered: int = 0  # the latest stop that it has prepared for, or declined
    declined: str = ""  # why; empty if it has prepared
    objection: str | None = None  # why it would decline a stop now; none until it has looked
    warning: str | None = None  # what may be a mistake of its submitter's; none: it never had one
    is_saving: bool = False  # unasked, and within its save limit
    save_stall_s: float = 0.0  # what such a save takes; 0 until that is known
    expected_run_s: float = 0.0  # by the steps that its trainer says are left; 0: it has not said
    saved_run_s: float = 0.0  # how much of a borrower's run is in a checkpoint, if it has said
    limit_version: int | None = None  # of its time limit; none: a shim of release 0.3 does not say
    is_at_limit: bool = False  # and needs to know that it has missed no extension
    needs_s: float | None = None  # more, to end its task; see `executor.overdue`


class StopOrders:
    def __init__(self, trainer: str, limit: TimeLimit, parts_file: str | None = None) -> None:
        self.limit, self._parts_file = limit, parts_file
        self.wanted, self.report = Wanted(trainer), Report()
        self.needs_s: Callable[[], float] = float
        self._lock = threading.Lock()

    @property
    def unanswered_stop(self) -> int:
        return 0 if (stop := self.wanted.stop) == self.report.answered else stop

    def exchange(self, body: Json) -> Json:
        """On the request's own thread."""
        with self._lock:
            self.limit.change(*body.pop("limit", (0, None)))
            parts = body.pop("parts", None)
            if body["serial"] > self.wanted.serial:
                if parts and self._parts_file:
                    rewrite(self._parts_file, parts)
                self.wanted = self.wanted._replace(**body)
                wake_main_thread()
        return self.report._replace(
            limit_version=self.limit.version, needs_s=self.needs_s()
        )._asdict()

    def tell(self, **news: Any) -> None:
        news = {name: readable(it) if isinstance(it, str) else it for name, it in news.items()}
        if (report := self.report._replace(**news)) != self.report:
            self.report = report
            ring(NEWS)


def readable(text: str) -> str:
    """For a text of which the job has chosen some."""
    return "".join(letter if letter.isprintable() else " " for letter in text[:_MOST_LETTERS])


def ring(byte: bytes = b"!") -> None:
    with suppress(BrokenPipeError, BlockingIOError):  # no agent is listening
        os.write(BELL, byte)
