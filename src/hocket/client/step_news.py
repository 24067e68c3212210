"""What a job's process tells the shim on the job's first server about the steps that it starts.

    open      before its first step starts
    over      once it has seen each of them end, or has ended it; with any that were out of reach
    refused   a step could not start, because the job is ending
    lost      a step's server has gone, or the wait for its start was given up
    warned    it has had the job's warning, and asks whether that is because the job has finished
    finished  that it has; this is for the other servers, whose time limit then fails nothing

So whether the job has succeeded does not rest on its script's care with exit codes. A process that
is killed leaves its steps open, and then a server that is found lost counts as having had work.
"""

import math
import secrets
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from hocket.client.cuts import Standstill
from hocket.client.errors import OutcomeUnknown, Refused, Unavailable
from hocket.client.steps import Ask, Step, WaitsOn
from hocket.client.timeouts import STEP_CUT_NEWS_S, STEP_NEWS_S, STEP_UNREACHED_S
from hocket.model import routes, steps
from hocket.model.routes import Gives, Route, Takes

_MOST_UNREACHED = 32


class Teller:
    """One for each process. It is thread-safe."""

    def __init__(self, send: Callable[[str, steps.News], object]) -> None:
        self._send = send
        self._lock = threading.Lock()
        self._open: set[str] = set()
        self._name = ""
        self._told_of_cut_s = -math.inf
        self._standstill: Standstill | None = None
        self.unreached: set[int] = set()  # node ranks, since it last said `over`

    def opening(self, step: str) -> None:
        """Raises `Refused` if the job is ending. Each further try to start a step asks again."""
        with self._lock:
            if not self._open:
                self._name = secrets.token_hex(16)
            if not self._open or step in self._open:
                self._tell(steps.News("open"))
            self._open.add(step)

    def over(self, step: str) -> None:
        with self._lock, suppress(Refused):
            was_last = self._open == {step}
            self._open.discard(step)
            if was_last:
                self._standstill = None
                unreached, self.unreached = self.unreached, set()
                self._tell(steps.News("over", unreached=tuple(sorted(unreached))[:_MOST_UNREACHED]))

    def cut_from(self, node_rank: int) -> None:
        self._standstill = Standstill(node_rank, time.monotonic())
        self._tell_of_cut(node_rank)

    def note_events(self, events: list[steps.Output | steps.Ended]) -> None:
        """A cut is told again with each failure that it explains."""
        if standstill := self._standstill:
            for event in events:
                if isinstance(event, steps.Output):
                    standstill.note_output(time.monotonic())
                elif event.code and standstill.explains_failure(time.monotonic()):
                    self._tell_of_cut(standstill.node_rank)

    def _tell_of_cut(self, node_rank: int) -> None:
        """It is an `over` in nobody's name, which a shim from before an upgrade passes over."""
        with self._lock, suppress(Refused, OutcomeUnknown):
            if time.monotonic() >= self._told_of_cut_s + STEP_CUT_NEWS_S:
                try:
                    self._send("nobody", steps.News("over", cut_from=node_rank))
                finally:
                    self._told_of_cut_s = time.monotonic()

    def cut_short(self, news: steps.News) -> None:
        """Returns once the job has been signalled."""
        with self._lock, suppress(Refused):
            self._tell(news)

    def _tell(self, news: steps.News) -> None:
        """It waits for as long as the shim is there, which is as long as the job is."""
        while True:
            try:
                self._send(self._name, news)
                return
            except Refused as refusal:
                if refusal.code not in ("retry_later", "unavailable"):
                    raise
            except OutcomeUnknown:
                pass
            time.sleep(STEP_NEWS_S)


class OwnStep(Step):
    """A step whose start and end are told."""

    def __init__(
        self, teller: Teller, ask: Ask, attempt: int, node_rank: int, abandoned_after_s: float
    ) -> None:
        super().__init__(self._ask_and_tell, attempt, node_rank, abandoned_after_s)
        self._teller, self._ask_shim = teller, ask
        self._unanswered_since_s = math.inf

    def _ask_and_tell(
        self, route: Route[Takes, Gives], given: Takes, within_s: float, *, step: str
    ) -> Gives:
        if route is routes.START_STEP:
            self._teller.opening(step)
        if route is routes.READ_STEP:
            self._unanswered_since_s = min(self._unanswered_since_s, time.monotonic())
        answer = self._ask_shim(route, given, within_s, step=step)
        if time.monotonic() > self._unanswered_since_s + STEP_UNREACHED_S:
            self._teller.unreached.add(self.node_rank)
        if route is routes.READ_STEP:
            self._unanswered_since_s = math.inf
        if isinstance(answer, steps.StepEvents):
            self._teller.note_events(answer.events)
        if route is routes.END_STEP or (isinstance(answer, steps.StepEvents) and answer.complete):
            self._teller.over(step)
        return answer

    def _persist(self, route: Route[Takes, Gives], given: Takes, waits_on: WaitsOn) -> Gives:
        try:
            return super()._persist(route, given, waits_on)
        except (Refused, OutcomeUnknown) as error:
            if not self._closed.is_set():
                self._tell_of(error, is_start=route is routes.START_STEP)
            raise

    def _tell_of(self, error: Refused | OutcomeUnknown, is_start: bool) -> None:
        """A request that was wrong in itself is the job's own affair."""
        is_away = isinstance(error, Unavailable | OutcomeUnknown) or steps.SHUT_DOWN in str(error)
        is_gone = isinstance(error, Refused) and error.code in ("conflict", "not_found")
        if is_start and steps.ENDING in str(error):
            self._teller.cut_short(steps.News("refused", self.node_rank))
        elif is_away or (is_gone and not is_start):
            self._teller.cut_short(steps.News("lost", self.node_rank))
        elif is_start:
            self._teller.over(self.name)
