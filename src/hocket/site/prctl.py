"""The settings of Linux's prctl(2) that concern a process's parent, descendants and title."""

import ctypes
import os
import signal

STEP_CLIENT_TITLE = "srun"  # by which a shim knows a process that stands for steps
PMIX_SERVER_TITLE = "hocket-pmix"  # and one that they need until their end

_SET_PARENT_DEATH_SIGNAL = 1
_DROP_CAPABILITY = 24
_SET_NAME, _GET_NAME, _TITLE_BYTES = 15, 16, 16
_SET_CHILD_SUBREAPER = 36
_CAP_SYS_RESOURCE = 24

_prctl = ctypes.CDLL(None).prctl


def adopt_orphans() -> None:
    """Makes this process a subreaper: any descendant whose parent dies becomes its child."""
    if _prctl(_SET_CHILD_SUBREAPER, 1, 0, 0, 0):
        raise OSError("this kernel has no subreapers")


def die_with_parent() -> None:
    _prctl(_SET_PARENT_DEATH_SIGNAL, signal.SIGKILL, 0, 0, 0)


def forbid_raising_limits() -> None:
    """Keeps the programs that root runs from here on from raising their hard limits."""
    _prctl(_DROP_CAPABILITY, _CAP_SYS_RESOURCE, 0, 0, 0)


def name_thread(title: str) -> str:
    """Sets the title that `ps` and a shim see, if this is the main thread. Returns the old one."""
    old = ctypes.create_string_buffer(_TITLE_BYTES)
    _prctl(_GET_NAME, old, 0, 0, 0)
    _prctl(_SET_NAME, os.fsencode(title), 0, 0, 0)
    return os.fsdecode(old.value)
