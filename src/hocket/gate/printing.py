"""All that the library prints. A log on a full disk must not end the training."""

import sys
import traceback
from contextlib import suppress


def say(text: str) -> None:
    with suppress(OSError, ValueError):  # the second, if it is closed
        print(f"hocket: {text}", file=sys.stderr)


def print_traceback() -> None:
    with suppress(OSError, ValueError):
        traceback.print_exc()
