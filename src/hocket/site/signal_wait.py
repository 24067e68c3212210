"""Waiting for a blocked signal, for a limited time. Standard library only, for the shim.

Python's `signal.sigtimedwait` makes up a signal from uninitialised memory, if the process is paused
until the time has run out. So this calls the C library's.
"""

import ctypes
from collections.abc import Iterable

_libc = ctypes.CDLL(None)


class Caught(ctypes.Structure):
    """Linux's siginfo_t."""

    class _Sender(ctypes.Union):
        _fields_ = ("pid", ctypes.c_int), ("rest", ctypes.c_long * 32)

    _anonymous_ = ("sender",)
    _fields_ = (
        ("number", ctypes.c_int),
        ("errno", ctypes.c_int),
        ("code", ctypes.c_int),  # above 0 if the kernel sent it
        ("sender", _Sender),
    )


def take_signal(numbers: Iterable[int], limit_s: float) -> Caught | None:
    """None if the time runs out, or if the wait is interrupted."""
    wanted, caught = (ctypes.c_ulong * 32)(), Caught()
    for number in numbers:
        _libc.sigaddset(wanted, number)
    limit = (ctypes.c_long * 2)(*divmod(round(max(limit_s, 0) * 1e9), 10**9))
    return caught if _libc.sigtimedwait(wanted, ctypes.byref(caught), limit) > 0 else None
