"""Notices a task that has stopped looping. A job is hung when all its servers say so.

A stall is seen on the spot and reported, and is never inferred from reports that do not come. Time
counts only while the agent is running and connected. So a task that waits for a network that is
down is not blamed, and has its full time again once the network is back and TCP has tried again.

A pause is another matter: it is learned whole, whoever was away meanwhile. One that is learned too
long only delays a verdict, and one that is learned too short ends a sound job.

What has been seen is noted in the launch table, so the next agent counts on from there.
"""

import logging
import math
import time
from collections.abc import Callable, Iterable
from functools import partial
from typing import Protocol

from hocket.agent.core.events import TaskId, TaskLooped, TaskStalled
from hocket.agent.shim.launch_table import StallNote
from hocket.agent.telemetry.loading import Loading, Received
from hocket.agent.telemetry.loops import Progress, gate_progress, longest_loop_s, tapped_progress
from hocket.agent.telemetry.still_gate import Doing, StillGate
from hocket.agent.timeouts import ABSENCE_S, TCP_BACKOFF_S
from hocket.model.messages import PING_EVERY_S, Launch

TIMES_LONGEST_PAUSE = 4

log = logging.getLogger(__name__)


class Tasks(Protocol):
    def gate_file(self, name: TaskId) -> bytes | None:
        """The file's contents. None if the task does not run, or the file cannot be read."""

    def is_saving(self, name: TaskId) -> bool:
        """Whether its trainer says that it saves, which is no stall."""

    def pids(self, name: TaskId) -> set[int]: ...

    def stall_note(self, name: TaskId) -> StallNote | None: ...

    def keep_stall_note(self, name: TaskId, note: StallNote) -> None: ...


class Watch:
    """Watches one task for a stall. It has no I/O and no clock."""

    def __init__(
        self, least_s: float, note: StallNote | None, since_s: float, first_s: float = 0.0
    ) -> None:
        """`note` is an earlier agent's, and this one has run since `since_s`.

        `first_s` is the limit until the task is known to loop, if there is one.
        """
        self.longest_pause_s = note.longest_pause_s if note else 0.0  # 0 until it is known to loop
        # How long it has stalled; 0 while it makes progress.
        self.stalled_s = note.stalled_s if note else 0.0
        self._least_s, self._first_s = least_s, first_s
        self._token = note.token if note else None
        self._moved_s = note and since_s - note.quiet_s  # none at first, so start-up is no pause
        self._paused_s = self._moved_s  # when it last did move, where `_moved_s` is also put off
        self._looked_s = self._judged_s = since_s
        self._was_blind = note is not None  # since it last moved

    def note(self, has_gate: bool, transfers: int) -> StallNote | None:
        """What the next agent needs to go on watching. That agent counts traffic from 0."""
        if self._token is None or self._moved_s is None:
            return None
        token, quiet_s = self._token if has_gate else transfers, self._looked_s - self._moved_s
        return StallNote(token, quiet_s, self.longest_pause_s, self.stalled_s)

    def look(
        self, progress: Progress | None, now_s: float, recorded_s: Callable[[], float]
    ) -> None:
        """Takes in the task's progress. With none, it is busy in another way or cannot be seen.

        `recorded_s` gives the longest pause that the task itself has recorded.
        """
        is_back = now_s - self._looked_s > ABSENCE_S
        seen_until_s, self._looked_s = self._looked_s if is_back else now_s, now_s
        self._was_blind |= is_back
        if progress is None:
            self.excuse(now_s)
            self._paused_s, self.stalled_s = self._moved_s, 0.0
        elif progress.token != self._token:
            is_start_up = self._first_s and not (self._token or self.longest_pause_s)
            since_s = seen_until_s if is_start_up or self._paused_s is None else self._paused_s
            if progress.is_habit:
                pauses_s = seen_until_s - since_s, recorded_s() if self._was_blind else 0.0
                self.longest_pause_s = max(self.longest_pause_s, *pauses_s, PING_EVERY_S)
            self._token, self.stalled_s, self._was_blind = progress.token, 0.0, False
            self._moved_s = self._paused_s = now_s

    def excuse(self, now_s: float) -> None:
        """It gets its full time again."""
        self._moved_s = None if self._moved_s is None else now_s

    def judge(self, now_s: float) -> None:
        if now_s - self._judged_s > ABSENCE_S:
            self.excuse(now_s)
        self._judged_s = now_s
        limit_s = max(self._least_s, TIMES_LONGEST_PAUSE * self.longest_pause_s)
        limit_s = limit_s if self.longest_pause_s else self._first_s
        if limit_s and self._moved_s is not None and now_s - self._moved_s > limit_s:
            self.stalled_s = limit_s


class Stalls:
    def __init__(
        self,
        tasks: Tasks,
        traffic_of: Callable[[TaskId], Progress | None],
        now_s: float,
        received: Received = dict,
    ) -> None:
        """A task's gate shows its progress. While it has none open, its traffic may."""
        self._tasks = tasks
        self._traffic_of = traffic_of
        self._received = received
        self._began_s = now_s
        self._watches: dict[TaskId, Watch] = {}
        self._loading: dict[TaskId, Loading] = {}  # restarts that have yet to loop
        self._gates: dict[TaskId, StillGate] = {}
        self._cut_s: float | None = None  # when one began, until the next look
        self._excused_until_s = -math.inf

    def note_cut(self, since_s: float) -> None:
        """The network may have been down since then."""
        self._cut_s = since_s if self._cut_s is None else self._cut_s

    def look(
        self, launches: Iterable[Launch], now_s: float, is_connected: bool = True
    ) -> list[TaskLooped | TaskStalled]:
        """Looks at every task, and returns those that have begun to loop, stalled or resumed."""
        watches, self._watches, news = self._watches, {}, list[TaskLooped | TaskStalled]()
        loading, self._loading = self._loading, {}
        self._gates = {name: it for name, it in self._gates.items() if name in watches}
        if self._cut_s is not None and is_connected:
            self._excused_until_s = now_s + min(now_s - self._cut_s, TCP_BACKOFF_S)
            self._cut_s = None
        for launch in launches:
            name = TaskId(launch.job, launch.attempt)
            progress, has_gate = self._progress(name, launch)
            if not (progress or name in watches or now_s > self._began_s + ABSENCE_S):
                continue  # a new agent takes a moment to begin measuring
            watch = self._watches[name] = watches.get(name) or Watch(
                launch.spec.hung_after_s,
                self._tasks.stall_note(name),
                self._began_s,
                launch.first_loops_within_s,
            )
            stalled_s, had_looped = watch.stalled_s, name in watches and watch.longest_pause_s
            is_busy = self._tasks.is_saving(name)
            if progress and launch.first_loops_within_s and not watch.longest_pause_s:
                pids = partial(self._tasks.pids, name)
                self._loading[name] = loading.get(name) or Loading(pids, self._received)
                is_busy |= self._loading[name].has_advanced()
            watch.look(None if is_busy else progress, now_s, partial(self._recorded_s, name))
            if now_s < self._excused_until_s:
                watch.excuse(now_s)
            if is_connected:
                watch.judge(now_s)
            if watch.longest_pause_s and not had_looped:
                news.append(TaskLooped(name, ungated=not has_gate))
            if progress and (note := watch.note(has_gate, progress.transfers)):
                self._tasks.keep_stall_note(name, note)
            if watch.stalled_s != stalled_s:
                log.info("Saw that %s %s.", name, "has stalled" if watch.stalled_s else "goes on")
                news.append(TaskStalled(name, watch.stalled_s))
        return news

    def _recorded_s(self, name: TaskId) -> float:
        return longest_loop_s(self._tasks.gate_file(name) or b"")

    def _progress(self, name: TaskId, launch: Launch) -> tuple[Progress | None, bool]:
        """None if it cannot be seen. Also says whether the gate shows it."""
        if (contents := self._tasks.gate_file(name)) is None:
            return None, False
        by_gate, by_traffic = gate_progress(contents), self._traffic_of(name)
        if by_gate:
            doing = self._doing(name, by_gate.token)
            if by_traffic and doing != "holds the gate":
                return by_traffic._replace(is_habit=by_gate.is_habit), False
            return None if doing == "computes" else by_gate, True
        by_traffic = tapped_progress(contents, by_traffic, time.monotonic())
        if by_traffic is None and launch.first_loops_within_s and not launch.ungated:
            return Progress(0, is_habit=False), False
        return by_traffic, False

    def _doing(self, name: TaskId, token: int) -> Doing:
        if (gate := self._gates.get(name)) and gate.token == token:
            return gate.latest()
        self._gates[name] = StillGate(token, partial(self._tasks.pids, name))
        return "holds the gate"
