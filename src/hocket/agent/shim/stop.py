"""The phases of a stop on one server. `saving` says what becomes of each process.

1. **Hold,** if the job has several servers. Its processes agree on the step at which they save, so
   a trainer may leave as soon as any server's is signalled. So every shim first holds its wrappers,
   and rings for its agent. The scheduler orders the signal once all have, or are gone. The job
   trains on meanwhile, for however long that takes. At its time limit a shim holds unasked, which
   makes the scheduler tell the others. It asks them itself too, since the limit needs nobody.
   Without the scheduler's order, as after a cancellation, it asks its `peers` itself.
2. **Save.** The trainers are signalled, and have the save limit to leave.
3. **Wind up.** Services and wrappers are ended, and the checkpoint is looked at.

What is left then is a bystander, which the shim ends as after any job.
Standard library only, for the shim.
"""

import math
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, Protocol

from hocket.agent.shim.batch_folder import asks_for_requeue
from hocket.agent.shim.checkpoint_path import CheckpointPath
from hocket.agent.shim.children import Children
from hocket.agent.shim.errands import read_files
from hocket.agent.shim.orders import Orders
from hocket.agent.shim.outcome import ExitRecord, Saved
from hocket.agent.shim.process_tree import Branch, Process
from hocket.agent.shim.saving import Save, Scripts, log_end
from hocket.agent.shim.signals import HOLD, SAVE, STOP, orders_so_far
from hocket.agent.shim.standstill import go_on_unagreed, handlers, not_to_be_warned, patience_s
from hocket.agent.shim.steps import Steps
from hocket.agent.timeouts import CHECKPOINT_SCAN_S, HOLD_AT_LIMIT_S, PEERS_WAIT_S, WATCHDOG_S

_UNEXPLAINED = ExitRecord(
    cause="lost", code=None, detail="its trainer left, perhaps on another server's word"
)


class Pause(Protocol):
    def __call__(self, for_peers: bool = False) -> None: ...


class Waiting(NamedTuple):
    """The shim's way to wait, under the deadline by which the job must be gone."""

    pause: Pause
    end_within: Callable[[float], None]
    left_s: Callable[[], float]


class Stop:
    def __init__(self, orders: Orders, children: Children, steps: Steps, waiting: Waiting) -> None:
        self._orders, self._children, self._steps, self._waiting = orders, children, steps, waiting
        self.signalled_at = 0  # in its log
        self._limit_s = orders["save_limit_s"] or 0.0
        self._began_s = time.monotonic()
        self._checkpoint: CheckpointPath | None = None
        self._save = Save(
            orders["warning_signal"],
            children.running,
            bool(orders["checkpoint"]),
            steps.own_groups(),
            self._read_files,
        )

    def let_save(self, limit_at_s: float, say_held: Callable[[], None]) -> Saved:
        """Empty if the job ends by itself before any process can take the signal."""
        save, number = self._save, self._orders["warning_signal"]
        self._children.save = save
        self._steps.signal_outsiders(number)
        if self._orders["has_peers"]:
            if not self._hold(limit_at_s, say_held):
                self._await_peers()
            self._steps.peers.recall_messenger()
            if _has_only_its_grace():
                self._waiting.end_within(self._orders["grace_s"])
        checkpoint = self._look_at_checkpoint()
        self._waiting.end_within(self._limit_s)
        self.signalled_at = log_end(Path(self._orders["log_folder"]))
        is_over = self._await_trainers(checkpoint)
        self._steps.signal_outsiders(signal.SIGKILL)
        if self._has_ended_first():
            return {}
        if not is_over:
            has_none = f"none of its processes handles {signal.Signals(number).name}"
            return Saved(save="too_late", fault="" if save.has_trainers else has_none)
        fault = save.fault()
        self._steps.have_saved = not fault
        self._wind_up()
        if save.wrappers.are_ending:
            return Saved(save="too_late", fault=fault or "its script's trap did not end")
        if fault:
            return Saved(save="failed", fault=fault)
        has_changed = checkpoint.has_changed(max(self._waiting.left_s(), WATCHDOG_S))
        how = "in_time" if save.has_trainers else "no_trainer"
        return Saved(save=how, checkpoint_changed=has_changed)

    def survivors(self) -> dict[Process, int]:
        """For a job that gets only its warning, on which its trainers will save and exit with 0."""
        return self._save.survivors(self._children.of_the_job(), self._waiting.left_s())

    def survivors_above(self, branches: list[Branch]) -> dict[Process, int]:
        return dict(self._save.wrappers.survivors(branches, self._waiting.left_s()))

    def _hold(self, limit_at_s: float, say_held: Callable[[], None]) -> bool:
        """A server whose trainers have yet to start keeps the others waiting for half the limit.

        Returns whether the others have agreed. At the time limit they are asked as soon as this one
        is held, since any wait is then taken from the save.
        """
        peers, until_s, has_asked = self._steps.peers, math.inf, False
        while orders_so_far() <= {HOLD} and (now_s := time.monotonic()) < until_s:
            if now_s >= limit_at_s and until_s == math.inf:
                self._waiting.end_within(self._limit_s)
                until_s = now_s + min(self._limit_s / 4, HOLD_AT_LIMIT_S)
            self._look_at_checkpoint()  # first, so that all which a chosen trainer writes counts
            if not self._advance(may_signal=False) or self._save.is_over:
                break
            is_held = self._save.is_held and self._children.guard.is_lifted
            if is_held or now_s > self._began_s + self._limit_s / 2:
                say_held()
            if is_held and peers and now_s >= limit_at_s:
                if not has_asked:
                    peers.ask("hold")
                    has_asked = True
                if peers.have_agreed():
                    return True
            self._waiting.pause(for_peers=True)
        return False

    def _await_peers(self) -> None:
        """Without their word, only trainers that have no wrappers are signalled."""
        peers, number = self._steps.peers, self._orders["warning_signal"]
        began_s = time.monotonic()
        until_s = began_s + min(PEERS_WAIT_S, self._limit_s / 4)
        if self._children.guard.departed():  # so it is not held, and nothing is signalled
            return
        with peers.asking("hold"):
            while peers and SAVE not in orders_so_far() and self._advance(may_signal=False):
                if self._save.is_over or peers.have_agreed():
                    return
                if (now_s := time.monotonic()) > until_s:
                    branches = handlers(self._children.of_the_job(), number)
                    trainers = not_to_be_warned(branches, peers)
                    is_over = _has_only_its_grace() and now_s > began_s + patience_s(self._orders)
                    if is_over or not trainers:
                        go_on_unagreed(self._steps, trainers)
                        return
                self._waiting.pause(for_peers=True)

    def _await_trainers(self, checkpoint: CheckpointPath) -> bool:
        """Whether they have left in time.

        If what is left may be a trainer that is still starting, the checkpoint decides. Only what
        is written soon counts, since such a process might later be in the middle of writing it.
        The last look is for a folder too large for the brief ones.
        """
        save, doubt_ends_s, has_looked_long = self._save, math.inf, False
        while self._advance(may_signal=True):
            if save.is_over:
                return True
            if not (save.may_be_over and save.has_trainers):
                doubt_ends_s, has_looked_long = math.inf, False  # for a trainer that came later
            else:
                doubt_ends_s = min(doubt_ends_s, time.monotonic() + CHECKPOINT_SCAN_S)
                left_s = min(doubt_ends_s - time.monotonic(), self._waiting.left_s())
                if left_s > 0 and checkpoint.has_changed(left_s):
                    return True
                if left_s <= 0 and not has_looked_long:
                    has_looked_long = True
                    if checkpoint.has_changed(self._waiting.left_s() / 2, doubt_ends_s):
                        return True
            self._waiting.pause()
        return False

    def _wind_up(self) -> None:
        half_s = time.monotonic() + self._waiting.left_s() / 2
        while self._waiting.left_s() > 0:
            self._children.reap()
            if self._save.wind_up(is_patient=time.monotonic() < half_s):
                return
            self._waiting.pause()

    def _advance(self, may_signal: bool) -> bool:
        """False if there is no more to wait for."""
        self._children.reap()
        if self._waiting.left_s() <= 0 or self._has_ended_first():
            return False
        if not self._has_lifted_guard(is_patient=not may_signal and orders_so_far() <= {HOLD}):
            return not self._children.failure
        has_waited = time.monotonic() > self._began_s + self._limit_s / 10
        scripts: Scripts = "any" if has_waited or _has_only_its_grace() else "likely"
        self._save.advance(self._children.of_the_job(), may_signal, scripts)
        if self._save.is_found:
            self._steps.peers.is_held.set()
        self._steps.news.holds_back = not (self._save.has_begun and self._save.is_found)
        return True

    def _has_lifted_guard(self, is_patient: bool) -> bool:
        """A trainer that has left already has finished, but only if the other servers say so."""
        children = self._children
        if is_patient:
            children.tend_guard()
        if not children.guard.departed():
            children.guard.forget()  # one that leaves just now has finished like any in a stop
            children.guard.lift(children.reap)
            return True
        if children.guard.is_lifted or not is_patient or self._steps.peers.ended_by is not None:
            children.failure = _UNEXPLAINED.copy()
        return False

    def _has_ended_first(self) -> bool:
        children = self._children
        has_ended = children.failure or not children.workers()
        return not self._save.has_begun and bool(
            has_ended or asks_for_requeue(self._orders["batch"])
        )

    def _look_at_checkpoint(self) -> CheckpointPath:
        if self._checkpoint is None:
            limit_s = min(self._limit_s, self._waiting.left_s()) / 4
            self._checkpoint = CheckpointPath(self._orders, limit_s)
        return self._checkpoint

    def _read_files(self, paths: list[str]) -> str:
        return read_files(self._orders, paths, min(CHECKPOINT_SCAN_S, self._waiting.left_s() / 4))


def _has_only_its_grace() -> bool:
    return not orders_so_far().isdisjoint((STOP, signal.SIGTERM))
