"""Lets Hocket stop a training loop between two steps. Standard library only.

    stops = Stops(any_of=lambda flag: comm.allreduce(flag, MPI.LOR))
    for step in range(load_checkpoint(), steps):
        train_one_step()
        stops.save_if_asked(lambda: save_checkpoint(step + 1))

When any process is asked, all save at the same step and then *park*: they wait to be killed, and go
on only if the stop is called off. So no `finally`, and no line after the loop, takes a stop for the
end of training. `hocket.gate.pytorch_saving` has the form for PyTorch.

They also save, and train on, as often as Hocket advises: see `hocket.gate.save_timer`.

SIGTERM asks for the save too, and the processes then exit with 143. In a job see `outer_signal`.
"""

import gc
import math
import os
import signal
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, NamedTuple, NoReturn

from hocket.gate.flushing import close_archives, find_archives, flush_output
from hocket.gate.outer_signal import OuterSignal, Stage
from hocket.gate.pace import Pace
from hocket.gate.printing import print_traceback, say
from hocket.gate.save_timer import SaveTimer
from hocket.gate.saving import AnyOf, collective
from hocket.gate.shim_socket import ShimSocket, connect
from hocket.gate.warning_signal import WarningSignal, in_main_thread

PARKED_POLL_S = 0.05
USUAL_SAVE_LIMIT_S = 300.0
SLOW_SAVE = 3  # times the save limit, or what the job's saves have taken
SHARE_FOR_A_TRY = 1 / 3  # of a forced end's time: two tries, and `--after-save`

_PEER_FAILED = "another of its processes did not save; the job's log says why"
_PEER_LOST = "another of its processes was lost while they saved"
_ONE_AT_A_TIME = (
    "this process already has an open `Stops` or `SaveOnSignal`, and only one could save; "
    "use one whose `save` saves everything, or `close` the first"
)

_made: "list[weakref.ref[Stops]]" = []


class Ask(NamedTuple):
    force: bool  # the job ends whatever the answer, as at a cancellation or a time limit
    due_s: float = 0.0  # when this process's time ends, on the monotonic clock; 0: it is unknown


class _Said(NamedTuple):
    state: str
    ask: int = 0
    error: str = ""
    objection: str = ""
    saving: bool = False
    stall_s: float = 0.0
    saved_from_s: float = 0.0
    must_close: bool = False
    stranded: bool = False
    ends_s: float = 0.0
    kept_s: float = 0.0
    last_save: str = ""


class Stops:
    def __init__(self, any_of: AnyOf | None = None) -> None:
        """Make it just before the loop: from now on Hocket counts on this process to save.

        `any_of` gives every process the logical or of all their flags. One process needs none.
        It raises if another is open, since a stop would run only one's `save`.
        """
        self._any_of = collective(any_of)
        self._refuse_another()
        self._objection = ""
        self._is_closed = False
        self._seen_ask = 0  # the shim's number for the last that `asked` has returned
        self._is_forced = False  # likewise
        self._again_by_s = 0.0  # a second try at a forced save must begin by then
        self._timer, self._is_saving = SaveTimer(), False
        self._pace = Pace()
        self._kept_s = 0.0  # the work until then is in a checkpoint
        self._last_save = ""  # or "open", "failed" or "whole"; only a whole one is copied
        self._if_it_returns: str | None = "whole"  # what `saving` makes of that; None: as before
        self._before_ask, self._if_declined = "", "failed"  # what that was, and would become
        self._saved_from_s = 0.0  # while it is parked after a save that began unasked
        self._archives: list[Any] = []  # which it has open while it is parked
        self._has_seen_the_signal = False
        self._thread = threading.get_ident()  # that used it last
        self._register()
        _made.append(weakref.ref(self, _made.remove))

    def save_if_asked(self, save: Callable[[], object]) -> None:
        """Every process calls this after the same steps. After a stop's save it rarely returns.

        It does if the stop is called off, as when `save` has raised an error in any process.
        `save` needs no barrier. If the others wait at one for a process that has failed, that
        process exits with 1 after three save limits, as if its error had not been caught.
        If the end cannot be declined, all call `save` a second time after an error in any.
        """
        ask, is_due = self.asked_or_due()
        if ask:
            self._park(_failure_of(save), save if ask.force else None)
        elif is_due:
            began_s = time.monotonic()
            with self.saving():
                has_failed = self._has_any_failed(_failure_of(save))  # so each measures the slowest
                if has_failed:
                    self.note_failed_save()
            if not has_failed and self.asked_during_save(began_s):
                self.park()

    def asked_during_save(self, began_s: float) -> Ask | None:
        """`asked`, after an advised save. That is the stop's too, since a second might not fit."""
        can_count_it = self._shim and self._shim.save_limit_s
        if ask := None if self._any_of(not can_count_it) else self.asked():
            self._saved_from_s = began_s
        return ask

    def _has_any_failed(self, failure: str) -> bool:
        """The others may wait for this process inside their `save`, where nothing can free them."""
        limit_s = (self._shim.save_limit_s if self._shim else 0) or USUAL_SAVE_LIMIT_S
        timer = threading.Timer(SLOW_SAVE * max(limit_s, self._timer.stall_s), _crash, [failure])
        if failure and not self._is_forced:
            timer.start()
        try:
            return bool(self._any_of(bool(failure)))
        finally:
            timer.cancel()

    def note_saved(self) -> None:
        """Every process calls this after a save of the job's own, which puts the next off.

        Among jobs that borrow, one that has just saved is evicted first.
        """
        self._timer.restart()
        self._kept_s, self._last_save = time.monotonic(), "whole"
        self._say(*self._said[:3])

    def note_failed_save(self, has_spoiled: bool = True) -> None:
        """Within `saving`, if no checkpoint comes of it, and yet no error is raised."""
        self._if_it_returns = "failed" if has_spoiled else None

    def note_nothing_spoiled(self) -> None:
        """Before `park`, if this process's save has spoiled no file. A decline then fails none."""
        if not self._is_forced:
            self._if_declined = self._before_ask

    def note_steps_left(self, steps: float) -> None:
        """Lets Hocket plan for the job's end. Call it after each step, at least in rank 0.

        It is no collective, and a wrong figure only makes the plans worse.
        """
        said_s = self._pace.ends_s
        with suppress(TypeError, ValueError, OverflowError):  # such as None, for "not known"
            self._pace.note(float(steps), time.monotonic())
        if self._pace.ends_s != said_s:
            self._say(*self._said[:3])

    def put_off(self, most_s: float) -> None:
        """Every process calls this if it does not make the advised save now."""
        self._timer.restart(most_s)

    @contextmanager
    def saving(self) -> Iterator[None]:
        """Times a save after which training goes on, and keeps it from being taken for a hang."""
        before, after, self._if_it_returns = self._last_save, "failed", "whole"
        began_s, self._is_saving, self._last_save = time.monotonic(), True, "open"
        self._say(*self._said[:3])
        try:
            yield
            self._timer.note_stall(time.monotonic() - began_s)
            after = self._if_it_returns or before
            if self._if_it_returns == "whole":
                self._kept_s = began_s
        finally:
            self._last_save, self._is_saving = after, False
            self._say(*self._said[:3])
            self._timer.restart()

    def asked(self) -> Ask | None:
        """Whether to save now. It is a collective, and after an `Ask` each process must `park`."""
        return self._agree(is_due=False)[0]

    def asked_or_due(self) -> tuple[Ask | None, bool]:
        """`asked`, and if there is no ask, whether the advised time to save has come for any."""
        return self._agree(self._timer.is_due)

    def _agree(self, is_due: bool) -> tuple[Ask | None, bool]:
        if self._pid != os.getpid() and not self._is_closed:
            self._register()  # this fork trains
        self._thread = threading.get_ident()
        is_asked = force = self._has_seen_the_signal = self._signal.has_come
        if shim := self._shim:
            shim.receive()
            if not shim.ask and self._said[0] == "failed":
                self._say("ready")
            is_new, self._seen_ask = shim.ask not in (0, self._seen_ask), shim.ask
            is_asked, force = is_asked or is_new, force or (is_new and shim.force)
        if not self._any_of(is_asked or is_due):
            return None, False
        if not self._any_of(is_asked):
            return None, True
        self._is_forced = bool(self._any_of(force))
        due_s, now_s = shim.due_s if shim and shim.ask else 0.0, time.monotonic()
        self._again_by_s = now_s + (due_s - now_s) * SHARE_FOR_A_TRY if due_s else math.inf
        if self._is_forced and shim and not shim.ask:  # it will look at the checkpoint only later
            self._saved_from_s = now_s
        if self._last_save != "open":
            self._before_ask = self._last_save
        self._last_save, self._if_declined = "open", "failed"
        self._say(*self._said[:3])
        return Ask(self._is_forced, due_s), False

    def park(self, failure: str = "") -> None:
        """Says that this process has saved, and waits. It returns if the stop is called off.

        A `failure`, as "cause; cure", declines the stop for all processes. If the ask was forced
        they wait all the same, and the save is shown as failed.
        """
        self._park(failure, None)

    def _park(self, failure: str, save_again: Callable[[], object] | None) -> None:
        flush_output()
        self._archives = find_archives()
        if not (shim := self._shim):
            close_archives(self._archives)
            with suppress(Exception):  # a peer may have left as soon as all had saved
                failure = _PEER_FAILED if self._any_of(bool(failure)) else ""
            leave(1 if failure else 128 + self._signal.number)
        if failure and not save_again:
            self._say("failed", self._seen_ask, failure)
        try:
            with self._said_once_it_is_late(failure if save_again else ""):
                has_failed = self._has_any_failed(failure)
            may_try_again = has_failed and save_again and self.has_time_to_save_again()
        except BaseException:
            self._answer_until_killed(shim, failure or _PEER_LOST)
        if may_try_again and save_again:
            self.park(_failure_of(save_again))
            return
        self._last_save = self._if_declined if has_failed else "whole"
        if not has_failed:
            self._stay_while_any_is_asked(shim)
            self._seen_ask = 0
        elif self._is_forced:
            self._answer_until_killed(shim, failure or _PEER_FAILED)
        self._archives, self._saved_from_s = [], 0.0
        self._say(*self._said[:3]) if has_failed else self._say("ready")

    def has_time_to_save_again(self) -> bool:
        """A collective, for a forced end whose save has failed. There will be no other chance."""
        return not self._any_of(time.monotonic() >= self._again_by_s)

    @contextmanager
    def _said_once_it_is_late(self, failure: str) -> Iterator[None]:
        """The shim kills a trainer that has failed, but must not wait long for a stuck one."""
        left_s = min(self._again_by_s - time.monotonic(), threading.TIMEOUT_MAX)
        timer = threading.Timer(left_s, self._say, ["failed", self._seen_ask, failure])
        if failure:
            timer.start()
        try:
            yield
        finally:
            timer.cancel()

    def set_objection(self, objection: str) -> None:
        """Has Hocket decline stops without asking, for this "cause; cure". Empty lifts that."""
        self._objection = objection
        self._say(*self._said[:3])

    def close(self) -> None:
        """For a process that goes on after its training. Hocket then declines stops at once."""
        self._is_closed = True
        if self._shim:
            self._shim.close()
        if self._signal.is_caught and in_main_thread():
            self._signal.release()

    def _refuse_another(self) -> None:
        """Threads that agree by `any_of` are ranks, and may have one each."""

        def is_open(it: "Stops | None") -> bool:
            if it is None or it._is_closed or it._pid != os.getpid():
                return False
            return it._thread == threading.get_ident() or self._any_of is bool

        if any(is_open(it()) for it in _made.copy()):
            gc.collect()  # only garbage may refer to it
            if any(is_open(it()) for it in _made.copy()):
                raise RuntimeError(_ONE_AT_A_TIME)

    def _register(self) -> None:
        self._pid, self._shim, self._said = os.getpid(), connect(), _Said("")
        self._signal = (
            OuterSignal(self._stage, _close_files_and_leave) if self._shim else WarningSignal()
        )
        if in_main_thread():
            self._signal.catch()
        self._say("ready")

    def _stage(self) -> Stage:
        if self._is_saving or (self._shim and self._shim.ask):
            return "saving"
        if not self._has_seen_the_signal:
            return "unseen"
        return "saved" if self._is_closed or self._said.state != "ready" else "saving"

    def _say(self, state: str, ask: int = 0, error: str = "", stranded: bool = False) -> None:
        of_saves = self._is_saving, self._timer.stall_s, self._saved_from_s
        news = _Said(state, ask, error, self._objection, *of_saves, bool(self._archives), stranded)
        news = news._replace(
            ends_s=self._pace.ends_s, kept_s=self._kept_s, last_save=self._last_save
        )
        if self._shim and not self._is_closed and news != self._said:
            self._said = news
            self._shim.send(**news._asdict())

    def _stay_while_any_is_asked(self, shim: ShimSocket) -> None:
        """A process answers an ask only while its own flag is sure to keep all of them parked.

        A thread answers too, since a collective may block for ever once a peer's server is lost.
        """
        lock, is_over, flag = threading.Lock(), threading.Event(), False

        def answer() -> bool:
            self._hear_while_parked(shim)
            self._say("parked", shim.ask)
            return shim.ask > 0 or self._has_seen_the_signal

        def answer_meanwhile() -> None:
            while not is_over.wait(PARKED_POLL_S):
                with lock:
                    if flag:
                        answer()

        (thread := threading.Thread(target=answer_meanwhile, daemon=True)).start()
        with suppress(BaseException):  # a peer was killed, and no `finally` of the script may run
            while not is_over.is_set():
                with lock:
                    flag = answer()
                if self._any_of(flag):
                    time.sleep(PARKED_POLL_S)
                else:
                    is_over.set()
        is_called_off = is_over.is_set()
        is_over.set()
        thread.join()
        if not is_called_off:
            self._answer_until_killed(shim)

    def _hear_while_parked(self, shim: ShimSocket) -> None:
        shim.receive()
        if shim.is_final:
            close_archives(self._archives)
            self._archives = []

    def _answer_until_killed(self, shim: ShimSocket, failure: str = "") -> NoReturn:
        while True:
            with suppress(BaseException):  # from a signal's handler
                self._hear_while_parked(shim)
                stranded = not (shim.ask or self._is_forced)
                self._say("failed" if failure else "parked", shim.ask, failure, stranded)
                time.sleep(PARKED_POLL_S)


def _failure_of(save: Callable[[], object]) -> str:
    try:
        save()
    except Exception as error:
        print_traceback()
        return f"its save raised {type(error).__name__}: {error}; the job's log has more"
    return ""


def _crash(failure: str) -> None:
    say(f"the other processes never left their save, and {failure}")
    _close_files_and_leave(1)


def _close_files_and_leave(code: int = 128 + signal.SIGTERM) -> None:
    with suppress(Exception):
        flush_output()
        close_archives(find_archives())
    leave(code)


def leave(code: int) -> NoReturn:
    """Exits as a signal would, without running any more of the script."""
    os._exit(code)
