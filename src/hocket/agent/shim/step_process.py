"""One process of a step: opening its terminal or its pipes, and reading them to their end."""

import os
import select
import termios
import time
from collections.abc import Iterator, Mapping
from contextlib import ExitStack
from dataclasses import dataclass
from typing import NamedTuple

from hocket.agent.shim.orders import Json
from hocket.agent.shim.spawn import Stdio
from hocket.agent.timeouts import STEP_DRAIN_S

MOST_IN_A_PIPE_BYTES = 1 << 20

Opened = tuple[Stdio, dict[int, str], int | None]  # the process's ends, then our readers and writer


@dataclass
class StepProcess:
    number: int
    pid: int
    mark: str  # in the variables of its descendants, if it has GPUs
    variables: Mapping[str, str]  # that its client gave it
    code: int | None = None  # once it has been reaped, after which its id may be another's
    reaped_s: float = 0.0
    ended_s: float = 0.0  # the same moment by the job's clock, to compare with other servers'


class Untaken(NamedTuple):
    """Output that a step's client is not known to have."""

    variables: Mapping[str, str]  # of its process
    stream: str
    data: bytes


def open_terminal(stack: ExitStack, window: Json) -> Opened:
    master, slave = _closed_by(stack, *os.openpty())
    (writer,) = _closed_by(stack, os.dup(master))
    os.fchmod(slave, 0o600)
    os.set_blocking(master, False)
    termios.tcsetwinsize(master, (window["rows"], window["columns"]))
    return (slave, slave, slave), {master: "stdout"}, writer


def open_pipes(stack: ExitStack, has_input: bool) -> Opened:
    stdout, their_stdout = _closed_by(stack, *os.pipe())
    stderr, their_stderr = _closed_by(stack, *os.pipe())
    stdin, writer = os.pipe()
    if has_input:
        os.set_blocking(writer, False)
        _closed_by(stack, writer)
    else:
        os.close(writer)
    _closed_by(stack, stdin)
    os.set_blocking(stdout, False)
    os.set_blocking(stderr, False)
    streams = {stdout: "stdout", stderr: "stderr"}
    return (stdin, their_stdout, their_stderr), streams, writer if has_input else None


def _closed_by(stack: ExitStack, *descriptors: int) -> tuple[int, ...]:
    for descriptor in descriptors:
        stack.callback(os.close, descriptor)
    return descriptors


def drain(
    streams: dict[int, str], process: StepProcess, most_bytes: int
) -> Iterator[tuple[int, bytes]]:
    """A process's output until its streams close, in pieces of at most `most_bytes`.

    What it leaves running may hold them open. So shortly after its exit, only what they may have
    held at that time is still read.
    """
    poll, still_open, left_bytes = select.poll(), len(streams), MOST_IN_A_PIPE_BYTES * len(streams)
    for descriptor in streams:
        poll.register(descriptor, select.POLLIN)
    while still_open and left_bytes > 0:
        is_late = process.code is not None and time.monotonic() > process.reaped_s + STEP_DRAIN_S
        if not (ready := poll.poll(0 if is_late else 1000 * STEP_DRAIN_S)) and is_late:
            return
        for descriptor, _ in ready:
            try:
                data = os.read(descriptor, most_bytes)
            except BlockingIOError:
                continue
            except OSError:  # as a terminal ends
                data = b""
            if data:
                left_bytes -= len(data) * is_late
                yield descriptor, data
            else:
                poll.unregister(descriptor)
                still_open -= 1
