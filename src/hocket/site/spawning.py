"""Starting a program in a session of its own, with no moment in which it is in ours.

`os.posix_spawn` cannot do that in a Python that was built for an old glibc, as conda-forge's is.
So the call is made through the C library under every Python.
"""

import ctypes
import os
from collections.abc import Collection, Mapping, Sequence
from contextlib import ExitStack

_DEFAULT_SIGNALS, _BLOCKED_SIGNALS, _NEW_SESSION = 0x04, 0x08, 0x80  # POSIX_SPAWN_SET...
_Opaque = ctypes.c_long * 128  # room for any of the library's structures

_libc = ctypes.CDLL(None)


def spawn_in_new_session(
    command: Sequence[str],
    environment: Mapping[str, str],
    files: Mapping[int, int],
    blocked_signals: Collection[int] = (),
    default_signals: Collection[int] = (),
) -> int:
    """Returns its id. `files` has our descriptor for each of its own, which are set in order."""
    actions, attributes, pid = _Opaque(), _Opaque(), ctypes.c_int()
    with ExitStack() as stack:
        _check(_libc.posix_spawn_file_actions_init(actions))
        stack.callback(_libc.posix_spawn_file_actions_destroy, actions)
        _check(_libc.posix_spawnattr_init(attributes))
        stack.callback(_libc.posix_spawnattr_destroy, attributes)
        for its, ours in files.items():
            _check(_libc.posix_spawn_file_actions_adddup2(actions, ours, its))
        _check(_libc.posix_spawnattr_setsigmask(attributes, _signal_set(blocked_signals)))
        _check(_libc.posix_spawnattr_setsigdefault(attributes, _signal_set(default_signals)))
        flags = _DEFAULT_SIGNALS | _BLOCKED_SIGNALS | _NEW_SESSION
        _check(_libc.posix_spawnattr_setflags(attributes, flags))
        words = _strings(command)
        variables = _strings([f"{name}={value}" for name, value in environment.items()])
        _check(
            _libc.posix_spawnp(ctypes.byref(pid), words[0], actions, attributes, words, variables)
        )
    return pid.value


def _signal_set(numbers: Collection[int]) -> ctypes.Array[ctypes.c_long]:
    signals = _Opaque()
    _libc.sigemptyset(signals)
    for number in numbers:
        _libc.sigaddset(signals, int(number))
    return signals


def _strings(texts: Sequence[str]) -> ctypes.Array[ctypes.c_char_p]:
    return (ctypes.c_char_p * (len(texts) + 1))(*map(os.fsencode, texts))


def _check(error: int) -> None:
    if error:
        raise OSError(error, os.strerror(error))
