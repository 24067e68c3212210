"""Telemetry is made of what jobs write. A fault in it costs a report, and never the process."""

import logging
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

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
