"""The signals that a shim takes. They are blocked from birth, and its main thread waits for them.

STOP: end the job within its grace; see `ending`. SAVE: end it within its save limit, and say in the
outcome whether it saved. SIGTERM, which a shutdown sends, is like STOP, but the job then counts as
lost however well it exits, and the shim does not linger.
BEGIN: every server of the job has its shim, so its processes may start; see `peers`.
GIVE_UP: any shim that the job still lacks will never come, and no word of a silent one.
EVICTED: it precedes a STOP after which the job will run again; see `evictions`.
"""

import os
import signal

from hocket.site.signal_wait import take_signal

STOP = signal.SIGUSR1
SAVE = signal.SIGUSR2
BEGIN = signal.SIGURG
GIVE_UP = signal.SIGWINCH
EVICTED = signal.SIGXFSZ  # which Python ignores, and so does a shim of release 0.5
SIGNALS = (signal.SIGCHLD, STOP, SAVE, signal.SIGTERM)

_taken: set[int] = set()


def await_signal(limit_s: float) -> int | None:
    if caught := take_signal(SIGNALS, limit_s):
        _taken.add(caught.number)
    return caught.number if caught else None


def waiting_orders() -> set[int]:
    """The orders to end the task that have come, and that the main thread has yet to take."""
    return {number for number in signal.sigpending() if number in SIGNALS} - {signal.SIGCHLD}


def orders_so_far() -> set[int]:
    """All that have come. The job may have acted on a SIGTERM before the shim has taken its own."""
    return (waiting_orders() | _taken) - {signal.SIGCHLD}


def is_shutting_down() -> bool:
    return signal.SIGTERM in orders_so_far()


def is_evicted() -> bool:
    return EVICTED in signal.sigpending()


def has_given_up() -> bool:
    return GIVE_UP in signal.sigpending()


def wake_main_thread() -> None:
    os.kill(os.getpid(), signal.SIGCHLD)
