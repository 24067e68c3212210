"""A step starts at most once, ends with its attempt, and loses or repeats no byte.

Steps that `srun` starts are their job's processes, which P1 to P3 judge.
"""

import zlib
from collections.abc import Iterator

from hocket.model.api import FINISHED, PENDING
from tests.faults.history import History, Process
from tests.faults.records import Exec, Stepped
from tests.faults.step_probe import EVERY, code_of, input_of


def steps_belong_to_their_attempts(history: History) -> Iterator[str]:
    for name, signs in list(history.signs_of_step.items()):
        if signs:
            yield from (f"step {name} {complaint}" for complaint in _life(history, signs))
    for step in history.execs:
        signs = history.signs_of_step[step.name]
        for complaint in (*_outcome(history, step, signs), *_streams(step, signs)):
            yield f"step {step.name} {complaint}"


def _life(history: History, signs: list[Stepped]) -> Iterator[str]:
    first, last_s = signs[0], max(sign.at_s for sign in signs)
    if (starts := sum(sign.what == "started" for sign in signs)) > 1:
        yield f"started {starts} times"
    views = (c.seen for c in history.calls_of[first.key] if c.seen and c.answered_s < last_s)
    if any(
        (seen.attempt, seen.state in FINISHED | PENDING) > (first.attempt, False) for seen in views
    ):
        yield "still ran when its attempt was shown as over"
    for process in history.processes:
        it = process.started
        is_there = it.server == first.server and first.at_s < it.at_s < last_s
        if is_there and set(it.slots) & set(first.slots) and not _is_host(process, first):
            yield f"still ran on its slot when {process} started"
            break


def _is_host(process: Process, sign: Stepped) -> bool:
    return (process.started.key, process.started.attempt) == (sign.key, sign.attempt)


def _outcome(history: History, step: Exec, signs: list[Stepped]) -> Iterator[str]:
    hosts = [p for p in history.processes_of[step.key] if signs and _is_host(p, signs[0])]
    if any(sign.key != step.key for sign in signs):
        yield "ran in another job"
    if signs and step.outcome == "refused":
        yield "was refused, and ran"
    if any(p.exited and p.exited.code > 128 and p.exited.at_s < step.sent_s for p in hosts):
        yield "started after its task had been told to end"
    is_whole = step.outcome == "ended" and step.code is not None and step.code < 128
    if is_whole and (step.code != code_of(step.name) or not any(s.what == "exited" for s in signs)):
        yield f"was said to have exited with {step.code}, which it did not"
    if not is_whole and any(loop.at_s > step.ended_s for p in hosts for loop in p.loops):
        yield f"came back as {step.outcome}, with code {step.code}, while its attempt ran on"


def _streams(step: Exec, signs: list[Stepped]) -> Iterator[str]:
    """What arrived is the start of what was sent. With an exit code, all that was echoed has."""
    sent = input_of(step.name)
    echoed_bytes = max((sign.echoed_bytes for sign in signs), default=0)
    if step.code is not None and step.code < 128:
        echoed_bytes = len(sent)
    for stream, (size, crc), every in ("output", step.stdout, 1), ("errors", step.stderr, EVERY):
        if size > len(sent[::every]) or crc != zlib.crc32(sent[::every][:size]):
            yield f"gave {size} bytes of {stream} that are not the ones that were sent"
        elif step.code is not None and size < len(sent[:echoed_bytes:every]):
            yield f"ended with only {size} bytes of its {stream}"
