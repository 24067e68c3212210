"""The one kind of error that is shown to people as a sentence, without a traceback."""

import os
import sys
from contextlib import suppress


class HocketError(Exception):
    """Something that a user or an operator can fix. The message says what, in one line."""

    exit_code = 1

    def __reduce__(self) -> tuple[object, ...]:
        """Unpickling skips `__init__`, to which a subclass may give other parameters."""
        return Exception.__new__, (type(self), *self.args), vars(self)


def complain(line: str) -> None:
    """Prints a command's last words. A stream that fails must not change its exit code."""
    with suppress(OSError):
        print(line, file=sys.stderr)
    for stream in filter(None, (sys.stdout, sys.stderr)):
        try:
            stream.flush()
        except OSError:
            os.dup2(os.open(os.devnull, os.O_WRONLY), stream.fileno())
