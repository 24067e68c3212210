"""For work on what jobs write. A fault in it costs that work, and never the shared process."""

import logging
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from typing import TypeVarTuple

Arguments = TypeVarTuple("Arguments")

logger = logging.getLogger(__name__)

_faults = Counter[str]()


@contextmanager
def contained(purpose: str) -> Iterator[None]:
    """A fault that lasts is logged ever more rarely, so that it fills no disk."""
    try:
        yield
    except Exception:
        _faults[purpose] += 1
        if _faults[purpose].bit_count() == 1:
            logger.exception("Cannot %s (failure %d).", purpose, _faults[purpose])


async def contained_call(
    purpose: str, work: Callable[[*Arguments], Awaitable[object]], *arguments: *Arguments
) -> None:
    with contained(purpose):
        await work(*arguments)
