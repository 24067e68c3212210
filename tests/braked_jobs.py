"""Notices the brake on preemption in this process, since it would hide the loops that it slows."""

import logging

_SEEN: list[str] = []


def _note(record):
    _SEEN.append(record.getMessage())
    return True


def take():
    seen, _SEEN[:] = _SEEN[:], []
    return seen


_LOG = logging.getLogger("hocket.planner.stops.brake")
_LOG.setLevel(logging.WARNING)
_LOG.addFilter(_note)
