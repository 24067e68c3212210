"""Automatic fencing does no harm. Each sentence is one wrong fence."""

from collections.abc import Iterator
from itertools import pairwise

from tests.faults.checkers.jobs import DESTROYING, SILENCING
from tests.faults.checkers.plans import accepts_on
from tests.faults.history import History

STALLED_S = 10.0


def no_wrong_fence(history: History) -> Iterator[str]:
    if history.setup.fencing:
        yield from _fenced_alive(history)
        yield from _switched_off_wrongly(history)
        yield from _switched_off_with_a_live_rack(history)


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


def _switched_off_with_a_live_rack(history: History) -> Iterator[str]:
    """In a rack that is silent as a whole, only jobs that have stalled elsewhere may be killed."""
    rack_of = history.setup.rack_of
    for off in history.power_offs:
        rack = {server for server, its in enumerate(rack_of) if its == rack_of[off.server]}
        since_s = off.at_s - off.silent_s
        silent = {
            server
            for fault in history.faults
            if fault.kind in DESTROYING | SILENCING
            if fault.began_s <= since_s and fault.ended_s >= off.at_s
            for server in fault.servers
        }
        if len(rack) == 1 or not rack <= silent:
            continue
        for process in history.processes:
            it = process.started
            if it.server == off.server and it.at_s < off.at_s < process.last_sign_s + 1.0:
                gang = history.gang(it.key, it.attempt)
                others = [each for each in gang if each.started.server not in silent]
                loops_s = (loop.at_s for each in others for loop in each.loops)
                if not others or any(0 < off.at_s - at_s < STALLED_S for at_s in loops_s):
                    yield f"server {off.server} was switched off with its rack, under {process}"
