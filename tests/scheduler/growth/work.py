"""Work, counted in lines of Python, which no busy machine changes."""

import gc
import sys
from collections.abc import Callable


def work_of(action: Callable[[], object]) -> int:
    """A comprehension counts once for each of its items. A copy that is made in C counts once."""
    lines = 0

    def count(frame, event, argument):
        nonlocal lines
        lines += event == "line"
        return count

    before, collects = sys.gettrace(), gc.isenabled()
    gc.disable()  # or the finalizers of any garbage would count
    sys.settrace(count)
    try:
        action()
    finally:
        sys.settrace(before)
        if collects:
            gc.enable()
    return lines
