"""What Linux lets a process ask about its parent and its descendants."""

import ctypes
import signal

_SET_PARENT_DEATH_SIGNAL = 1
_SET_CHILD_SUBREAPER = 36

_prctl = ctypes.CDLL(None).prctl


def adopt_orphans() -> None:
    """Any descendant whose parent dies becomes a child of this process."""
    if _prctl(_SET_CHILD_SUBREAPER, 1, 0, 0, 0):
        raise OSError("this kernel has no subreapers")


def die_with_parent() -> None:
    _prctl(_SET_PARENT_DEATH_SIGNAL, signal.SIGKILL, 0, 0, 0)
