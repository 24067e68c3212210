"""What a job's process tells the shim on the job's first server about the steps that it starts.

    open      before its first step starts
    over      once it has seen each of them end, or has ended it; with their first failure
    refused   a step could not start, because the job is ending
    lost      a step's server has gone, or the wait for its start was given up
    warned    it has had the job's warning, and asks whether that is because the job has finished
    finished  that it has; this is for the other servers, whose time limit then fails nothing
    asking    which servers a job with `--no-kill` has lost, whether the job has been signalled, and
              for an srun on another server the number of its step; it also tells of lost output

So whether the job has succeeded does not rest on its script's care with exit codes. A process that
is killed leaves its steps open, and then a server that is found lost counts as having had work.
"""

import os
import secrets
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from hocket.client.errors import OutcomeUnknown, Refused, StepLost, Unavailable
from hocket.client.standstill import Standstill
from hocket.client.steps import Ask, Step, WaitsOn
from hocket.client.timeouts import STEP_NEWS_S
from hocket.model import routes, steps
from hocket.model.routes import Gives, Route, Takes

NO_SHIM, SERVER_LOST = "the job has ended on", "its server was lost"


class ComponentEnded(Refused):
    def __init__(self, part: int) -> None:
        super().__init__("conflict", f"component {part} has ended")


def has_ended(part: int) -> bool:
    """Whether the script is to go on without this component. See `core.state.parts.placed`."""
    lines = Path(os.environ[steps.PARTS_VARIABLE]).read_text("utf-8").splitlines()
    return not any(line.startswith(f"{part} ") for line in lines)


def is_of_an_end(error: Exception) -> bool:
    """Whether a step failed for the job's end or a lost server, which the shim is told of."""
    causes = steps.ENDING, steps.SHUT_DOWN, NO_SHIM, SERVER_LOST
    is_away = isinstance(error, Unavailable | OutcomeUnknown | StepLost)
    return is_away or (isinstance(error, Refused) and any(it in str(error) for it in causes))


class Teller:
    """One for each process. It is thread-safe."""

    def __init__(
        self,
        send: Callable[[str, steps.News], steps.Heard],
        goes_on: Callable[[int], bool] = lambda _: False,
    ) -> None:
        """`goes_on`: whether a component itself says that it is not being ended."""
        self._send, self._goes_on = send, goes_on
        self._parts: set[int] = set()
        self._lock = threading.Lock()
        self._open: set[str] = set()
        self._name = "asking"
        self._standstill = Standstill(time.monotonic())
        self._over = steps.News("over")

    def opening(self, step: str, part: int) -> None:
        """Raises `Refused` if the job is ending. Each further try to start a step asks again."""
        with self._lock:
            if not self._open:
                self._name = secrets.token_hex(16)
                self._standstill, self._over = Standstill(time.monotonic()), steps.News("over")
                self._parts = set()
            parts = self._parts | {part} - {0}
            if not self._open or step in self._open or parts != self._parts:
                self.tell(steps.News("open", parts=tuple(parts)))
            self._open.add(step)
            self._parts = parts

    def over(self, step: str) -> tuple[int, ...]:
        """After the last, it returns the later components in which others still have steps."""
        with self._lock, suppress(Refused):
            was_last = self._open == {step}
            self._open.discard(step)
            if was_last:
                return self.tell(self._over).parts
        return ()

    def await_peers_in(self, parts: Iterable[int]) -> None:
        """A step may have ended only because its peer in one of these was ended."""
        for part in parts:
            self.await_word_of(part, self._goes_on)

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
            self.tell(news)

    def await_word_of(self, part: int, goes_on: Callable[[int], bool] = lambda _: False) -> None:
        """A component cannot know whether it ends alone or with the script, which must not go on
        meanwhile. So this returns once it has ended alone, or the script has been signalled.
        """
        with self._lock, suppress(Refused):
            while not (
                has_ended(part) or goes_on(part) or self.tell(steps.News("asking")).is_signalled
            ):
                time.sleep(STEP_NEWS_S)

    def tell(self, news: steps.News) -> steps.Heard:
        """It waits for as long as the shim is there, which is as long as the job is."""
        while True:
            try:
                return self._send(self._name, news)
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
        outlives_servers: bool = False,
    ) -> None:
        super().__init__(self._ask_and_tell, attempt, node_rank, abandoned_after_s)
        self._teller, self._ask_shim, self.part = teller, ask, part
        self._outlives_servers = outlives_servers
        self._told_rank = steps.IN_ANOTHER_PART if part else node_rank
        self._parts_at_work: tuple[int, ...] = ()  # as its process's last step ended

    def events(self) -> Iterator[steps.Output | steps.Ended]:
        yield from super().events()
        self._teller.await_peers_in(self._parts_at_work)

    def _ask_and_tell(
        self, route: Route[Takes, Gives], given: Takes, within_s: float, *, step: str
    ) -> Gives:
        if route is routes.START_STEP:
            self._teller.opening(step, self.part)
        answer = self._ask_shim(route, given, within_s, step=step)
        if isinstance(answer, steps.StepEvents):
            self._teller.note_events(answer)
            if answer.complete:
                self._parts_at_work = self._teller.over(step)
        elif route is routes.END_STEP:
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
        if self.part and (steps.ENDING in str(error) or has_ended(self.part)):
            self._teller.await_word_of(self.part)
            self._teller.over(self.name)
            raise ComponentEnded(self.part) from None
        if is_start and steps.ENDING in str(error):
            self._teller.cut_short(steps.News("refused", self._told_rank))
        elif is_away or (is_gone and not is_start):
            has_no_shim = any(it in str(error) for it in (NO_SHIM, steps.SHUT_DOWN))
            self._teller.cut_short(steps.News("lost", self._told_rank, is_gone=has_no_shim))
            if self._outlives_servers:
                self._teller.over(self.name)
        elif is_start:
            self._teller.over(self.name)
