"""Joins this process's input, output and signals to a step, as ssh does to a remote command."""

import os
import select
import signal
import termios
import threading
import time
import tty
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from typing import cast

from hocket.client.client import Client
from hocket.client.errors import OutcomeUnknown, StillRunning, Unavailable
from hocket.client.own_input import read_input
from hocket.client.steps import Output, Step, StepLost, Window
from hocket.client.timeouts import OUTAGE_S, QUIET_WAIT_S, TWICE_WITHIN_S
from hocket.model.errors import HocketError, complain
from hocket.model.steps import MAX_WRITE_BYTES, StepSignal

ESCAPE = b"\r~."  # typed on a terminal, it hangs up

_STDIN, _STDOUT, _STDERR = range(3)
_FORWARDED = signal.SIGINT, signal.SIGQUIT, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2


class _HangUp(BaseException):
    """Its argument is the number of the signal that caused it."""


def own_window(wanted: bool | None) -> Window | None:
    """The size of the terminal to ask for, if any."""
    if not (os.isatty(_STDIN) and os.isatty(_STDOUT) if wanted is None else wanted):
        return None
    for descriptor in _STDIN, _STDOUT:
        with suppress(termios.error):
            return Window(*termios.tcgetwinsize(descriptor))
    return Window(24, 80)


def await_start(client: Client, job: str, on_waiting: Callable[[], object]) -> Step:
    """An interactive job's step. Whatever ends the wait cancels the job."""
    ending = signal.SIGHUP, signal.SIGTERM
    before = {number: signal.signal(number, signal.default_int_handler) for number in ending}
    try:
        with suppress(StillRunning):
            return client.attach(job, QUIET_WAIT_S)
        on_waiting()
        return client.attach(job)
    except KeyboardInterrupt:
        signal.signal(signal.SIGHUP, signal.SIG_IGN)  # a closing terminal sends several
        _cancel(client, job)
        raise HocketError(f"job {job} is cancelled") from None
    finally:
        for number, handler in before.items():
            signal.signal(number, handler)


def _cancel(client: Client, job: str) -> None:
    """Outlasts an outage, after which the job would run with nobody there."""
    try:
        try:
            client.cancel(job)
        except (Unavailable, OutcomeUnknown):
            complain(f"The scheduler is away. Still trying to cancel job {job}; Ctrl-C gives up.")
            client.cancel(job, within_s=OUTAGE_S)
    except (Unavailable, OutcomeUnknown, KeyboardInterrupt):
        raise OutcomeUnknown(f"job {job} may still run; end it by `hocket cancel {job}`") from None


def why_it_ended(client: Client, job: str, code: int, wait_s: float = QUIET_WAIT_S) -> str:
    """The job's reason, if a signal ended its command because the job was ended."""
    if code > 128:
        with suppress(HocketError):
            with suppress(StillRunning):
                client.wait(job, wait_s)
            return client.status(job).reason
    return ""


def _show_at_once(stream: str, data: bytes) -> None:
    _write(_STDOUT if stream == "stdout" else _STDERR, data)


def attach(
    step: Step,
    has_terminal: bool,
    preface: bytes = b"",
    has_input: bool = True,
    show: Callable[[str, bytes], None] = _show_at_once,
) -> int:
    """Returns the step's exit code. If this process has to leave first, the step is hung up.

    The step reads the `preface` before any input.
    """
    is_raw = has_terminal and os.isatty(_STDIN)
    try:
        with _signals_to(step, has_terminal), step, _raw_input() if is_raw else nullcontext():
            _in_background(_send_input, step, has_terminal, is_raw, preface, has_input)
            if has_terminal:  # it may have changed while the job was queued
                _in_background(_send_window, step)
            return _show_output(step, show)
    except _HangUp as hang_up:
        return 128 + int(hang_up.args[0])
    except BrokenPipeError:
        return 128 + signal.SIGPIPE


def _show_output(step: Step, show: Callable[[str, bytes], None]) -> int:
    code = 0
    for event in step.events():
        if isinstance(event, Output):
            show(event.stream, event.data)
        else:
            code = event.code
    return code


def _write(descriptor: int, data: bytes) -> None:
    while data:
        select.select([], [descriptor], [])  # another program may have made it non-blocking
        with suppress(BlockingIOError):
            data = data[os.write(descriptor, data) :]


def _read_input() -> Iterator[bytes]:
    with suppress(OSError):
        yield from iter(read_input, b"")


def _send_input(
    step: Step, has_terminal: bool, is_typed: bool, preface: bytes, has_input: bool
) -> None:
    if (preface or not has_input) and not step.write(preface, close=not has_input):
        return
    data = b"\n"
    for data in _watching_for_escape() if is_typed else _read_input():
        if not step.write(data):
            return
    if has_terminal:
        # Within a line the first only sends that on, and a reader of lines takes one as its end.
        step.write(b"\x04" * (1 if data.endswith((b"\n", b"\r")) else 3))
    else:
        step.close_input()


def _watching_for_escape() -> Iterator[bytes]:
    """What is typed. A thread reads ahead, so that the escape works while the server is away."""
    reader, writer = os.pipe()

    def read_ahead() -> None:
        recent = ESCAPE[:1]
        for data in _read_input():
            if (recent := (recent + data)[-len(ESCAPE) :]) == ESCAPE:
                signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGHUP)
                return
            _write(writer, data)
        os.close(writer)

    _in_background(read_ahead)
    return iter(lambda: os.read(reader, MAX_WRITE_BYTES), b"")


_resizing = threading.Lock()


def _send_window(step: Step) -> None:
    with _resizing:
        if window := own_window(True):
            step.resize(window)


@contextmanager
def _raw_input() -> Iterator[None]:
    before = termios.tcgetattr(_STDIN)
    tty.setraw(_STDIN, termios.TCSADRAIN)
    try:
        yield
    finally:
        with suppress(termios.error):  # the terminal may have gone
            termios.tcsetattr(_STDIN, termios.TCSADRAIN, before)


@contextmanager
def _signals_to(step: Step, has_terminal: bool) -> Iterator[None]:
    interrupted_s = -TWICE_WITHIN_S

    def handle(number: int, _: object) -> None:
        nonlocal interrupted_s
        if number == signal.SIGWINCH:
            return _in_background(_send_window, step)
        is_second = number == signal.SIGINT and time.monotonic() < interrupted_s + TWICE_WITHIN_S
        if number == signal.SIGHUP or has_terminal or is_second:
            signal.signal(signal.SIGHUP, signal.SIG_IGN)  # a closing terminal sends several
            raise _HangUp(number)
        interrupted_s = time.monotonic() if number == signal.SIGINT else interrupted_s
        return _in_background(step.signal, cast(StepSignal, signal.Signals(number).name))

    numbers = [*_FORWARDED, signal.SIGHUP, *[signal.SIGWINCH] * has_terminal]
    wanted = (number for number in numbers if signal.getsignal(number) != signal.SIG_IGN)
    before = {number: signal.signal(number, handle) for number in wanted}
    try:
        yield
    finally:
        for number, handler in before.items():
            signal.signal(number, handler)


def _in_background(work: Callable[..., object], *arguments: object) -> None:
    def run() -> None:
        with suppress(StepLost):  # whoever reads the step's output is told too
            work(*arguments)

    threading.Thread(target=run, daemon=True).start()
