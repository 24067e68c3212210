"""What a job's process tells the shim on the job's first server about the steps that it starts.

    open      before its first step starts
    over      once it has seen each of them end, or has ended it; with their first failure
    refused   a step could not start, because the job is ending
    lost      a step's server has gone, or the wait for its start was given up
    warned    it has had the job's warning, and asks whether that is because the job has finished
    finished  that it has; this is for the other servers, whose time limit then fails nothing
    asking    which servers are lost, if the job has `--no-kill` and so is not ended for that

So whether the job has succeeded does not rest on its script's care with exit codes. A process that
is killed leaves its steps open, and then a server that is found lost counts as having had work.
"""

import secrets
import threading
import time
from collections.abc import Callable, Container
from contextlib import suppress

from hocket.client.errors import OutcomeUnknown, Refused, Unavailable
from hocket.client.standstill import Standstill
from hocket.client.steps import Ask, Step, WaitsOn
from hocket.client.timeouts import STEP_NEWS_S
from hocket.model import routes, steps
from hocket.model.routes import Gives, Route, Takes


class Teller:
    """One for each process. It is thread-safe."""

    def __init__(self, send: Callable[[str, steps.News], object]) -> None:
        self._send = send
        self._lock = threading.Lock()
        self._open: set[str] = set()
        self._name = ""
        self._standstill = Standstill(time.monotonic())
        self._over = steps.News("over")

    def opening(self, step: str) -> None:
        """Raises `Refused` if the job is ending. Each further try to start a step asks again."""
        with self._lock:
            if not self._open:
                self._name = secrets.token_hex(16)
                self._standstill, self._over = Standstill(time.monotonic()), steps.News("over")
            if not self._open or step in self._open:
                self._tell(steps.News("open"))
            self._open.add(step)

    def over(self, step: str) -> None:
        with self._lock, suppress(Refused):
            was_last = self._open == {step}
            self._open.discard(step)
            if was_last:
                self._tell(self._over)

    def note_events(self, page: steps.StepEvents) -> None:
        if any(isinstance(event, steps.Output) for event in page.events):
            self._standstill.note_output(time.monotonic())
        if failed_s := min(page.failed_s.values(), default=0.0):
            quiet_s = self._standstill.quiet_s(time.monotonic())
            with self._lock:
                if not 0 < self._over.failed_s < failed_s:
                    self._over = steps.News("over", failed_s=failed_s, quiet_s=quiet_s)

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
        self,
        teller: Teller,
        ask: Ask,
        attempt: int,
        node_rank: int,
        abandoned_after_s: float,
        part: int = 0,
        lost_servers: Callable[[], Container[int]] | None = None,
    ) -> None:
        super().__init__(self._ask_and_tell, attempt, node_rank, abandoned_after_s)
        self._teller, self._ask_shim, self.part = teller, ask, part
        self._lost_servers = lost_servers
        self._told_rank = steps.IN_ANOTHER_PART if part else node_rank

    def _ask_and_tell(
        self, route: Route[Takes, Gives], given: Takes, within_s: float, *, step: str
    ) -> Gives:
        if route is routes.START_STEP:
            self._teller.opening(step)
        try:
            answer = self._ask_shim(route, given, within_s, step=step)
        except (Unavailable, OutcomeUnknown):
            if self._lost_servers and self.node_rank in self._lost_servers():
                raise Refused("conflict", "its server was lost") from None
            raise
        if isinstance(answer, steps.StepEvents):
            self._teller.note_events(answer)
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
            self._teller.cut_short(steps.News("refused", self._told_rank))
        elif is_away or (is_gone and not is_start):
            self._teller.cut_short(steps.News("lost", self._told_rank))
            if self._lost_servers:
                self._teller.over(self.name)
        elif is_start:
            self._teller.over(self.name)
