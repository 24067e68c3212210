"""This process's standard input, for a thread that passes it on."""

import errno
import os
import select
import signal
import time

from hocket.model.steps import MAX_WRITE_BYTES

_LOOK_AGAIN_S = 0.2


def read_input() -> bytes:
    """Empty at its end. In the background of a terminal, it waits to be in the foreground."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTTIN])  # which would stop every thread
    while True:
        select.select([0], [], [])
        try:
            return os.read(0, MAX_WRITE_BYTES)
        except BlockingIOError:  # another program has made it non-blocking, and was faster
            continue
        except OSError as error:
            if not (error.errno == errno.EIO and os.isatty(0)):  # as one that is hung up is not
                raise
            time.sleep(_LOOK_AGAIN_S)
