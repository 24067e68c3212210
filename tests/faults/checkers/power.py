"""Automatic fencing does no harm. Each sentence is one wrong fence."""

from collections.abc import Iterator
from itertools import pairwise

from tests.faults.checkers.jobs import DESTROYING, SILENCING
from tests.faults.checkers.plans import accepts_on
from tests.faults.history import History


def no_wrong_fence(history: History) -> Iterator[str]:
    if history.setup.fencing:
        yield from _fenced_alive(history)
        yield from _switched_off_wrongly(history)


def _fenced_alive(history: History) -> Iterator[str]:
    """One run of an agent takes a second incarnation only when it finds that it was fenced."""
    for server in list(history.verdicts_on):
        for old, new in pairwise(verdict.incarnation for verdict in accepts_on(history, server)):
            if old != new and old.partition(".")[0] == new.partition(".")[0]:
                yield f"server {server} was fenced while its agent lived"


def _switched_off_wrongly(history: History) -> Iterator[str]:
    for off in history.power_offs:
        what, by_s = (
            f"server {off.server} was switched off at {off.at_s:.0f}",
            off.at_s - off.silent_s,
        )
        faults = history.struck([off.server], off.at_s, off.at_s, DESTROYING | SILENCING)
        new_jobs = (
            process
            for process in history.processes
            if process.started.server == off.server and process.started.at_s < off.at_s
            if not process.exited and process.last_sign_s > off.at_s - 1.0
            if any(call.sent_s > by_s for call in history.calls_of[process.started.key][:1])
        )
        if not any(fault.began_s <= by_s for fault in faults):
            yield f"{what}, though nothing had kept it silent for {off.silent_s:g} s"
        elif any(w.began_s < off.at_s < w.ended_s for w in history.windows("no power-offs")):
            yield f"{what}, against the limits"
        elif victim := next(new_jobs, None):
            yield f"{what}, under a new job: {victim}"
