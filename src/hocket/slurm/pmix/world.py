"""srun's side of a step's PMIx servers: it starts them, and carries their messages."""

import os
import secrets
import threading
import time
from collections.abc import Callable, Container, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from queue import SimpleQueue
from typing import get_args

from hocket.client.steps import Output, Step, StepLost, StepSpec
from hocket.model.batch import WarningSignal
from hocket.model.errors import HocketError
from hocket.site.slurm_commands import PYTHON_VARIABLE
from hocket.slurm.layout import Task
from hocket.slurm.pmix.exchange import Exchange
from hocket.slurm.pmix.messages import (
    FROM_SERVER,
    Exited,
    Failed,
    Ready,
    Setup,
    ToServer,
    line_of,
)
from hocket.slurm.streams import say

AT_ONCE = 32
LAST_EXITS_S = 2.0  # as a job ends, a server's end may be heard of before its tasks'
LAST_WRITES_S = 2.0  # a server whose input is not closed by then is killed by its shim

# A job's warnings go to all its steps, and the tasks need their server while they save.
_DEAF = f"trap '' {' '.join(name.removeprefix('SIG') for name in get_args(WarningSignal))}"
_COMMAND = "/bin/sh", "-c", f'{_DEAF}; exec "${PYTHON_VARIABLE}" -EP -m hocket.slurm.pmix.server'


class NoServer(HocketError):
    """A node cannot serve PMIx, so no task has been started."""


class World:
    def __init__(self, tasks: Sequence[Task], kill: Callable[[], None]) -> None:
        """`kill` ends the step's tasks."""
        by_node: dict[tuple[int, int], list[Task]] = {}
        for task in tasks:
            by_node.setdefault((task.part, task.node_rank), []).append(task)
        self._firsts = [own[0] for own in by_node.values()]
        self._ranks = [sorted(task.rank for task in own) for own in by_node.values()]
        self._exchange, self._lock = Exchange(self._ranks), threading.Lock()
        self._outboxes = [SimpleQueue[ToServer | None]() for _ in by_node]
        self._running = [{*own} for own in self._ranks]
        self._writers = threading.Semaphore(AT_ONCE)  # each has a copy of a whole fence
        self._steps: dict[Step, threading.Thread] = {}  # each with its writer
        self._kill, self._is_over = kill, False

    def open(
        self, start: Callable[[Task, StepSpec], Step], as_root: Container[int]
    ) -> dict[int, dict[str, str]]:
        """Starts the servers. Returns the variables that each task needs, by rank.

        `as_root` has the components whose tasks take themselves for root.
        """
        hosts = [first.host for first in self._firsts]
        if len({*hosts}) < len(hosts):
            raise NoServer("--mpi=pmix cannot join two components that share a node")
        # Whoever knows the namespace can connect, so no other user may guess it.
        namespace = f"hocket.{secrets.token_hex(16)}"
        own = (it for it in os.environ if it.startswith("PMIX_MCA_") or it == "LD_LIBRARY_PATH")
        spec = StepSpec(_COMMAND, {it: os.environ[it] for it in own}, workdir="/", input=True)

        def open_one(node: int) -> Future[Ready]:
            step = start(first := self._firsts[node], spec)
            self._outboxes[node].put(
                Setup(namespace, hosts, self._ranks, node, first.part in as_root)
            )
            ready = Future[Ready]()
            self._steps[step] = threading.Thread(target=self._write, args=[node, step], daemon=True)
            self._steps[step].start()
            threading.Thread(target=self._read, args=[node, step, ready], daemon=True).start()
            return ready

        with ThreadPoolExecutor(AT_ONCE) as starters:
            answers = list(starters.map(open_one, range(len(hosts))))
        return {rank: it for ready in answers for rank, it in ready.result().variables.items()}

    def note_exit(self, rank: int) -> None:
        self._running[node := self._exchange.node_of[rank]].discard(rank)
        self._outboxes[node].put(Exited(rank))

    def close(self) -> None:
        self._is_over, until_s = True, time.monotonic() + LAST_WRITES_S
        for outbox in self._outboxes:
            outbox.put(None)
        for writer in self._steps.values():
            writer.join(until_s - time.monotonic())
        with ThreadPoolExecutor(AT_ONCE) as closers:
            list(closers.map(Step.close, self._steps))

    def _write(self, node: int, step: Step) -> None:
        with suppress(StepLost):  # its reader is told too
            for message in iter(self._outboxes[node].get, None):
                with self._writers:
                    step.write(line_of(message))
            step.close_input()

    def _read(self, node: int, step: Step, ready: Future[Ready]) -> None:
        where = f"the PMIx server on {self._firsts[node].host}"
        try:
            for message in map(FROM_SERVER.decode, _lines(step)):
                if isinstance(message, Failed):
                    ready.set_exception(NoServer(f"{where} has not started: {message.why}"))
                    return
                if isinstance(message, Ready):
                    ready.set_result(message)
                with self._lock:
                    for other, letter in self._exchange.hear(node, message):
                        self._outboxes[other].put(letter)
                self._give_up(self._exchange.why_broken)
            error: HocketError = HocketError(f"{where} has ended")
        except StepLost as loss:
            error = loss
        if not ready.done():
            ready.set_exception(error)
            return
        time.sleep(LAST_EXITS_S)
        if self._running[node] and self._exchange.has_joined:
            self._give_up(str(error))

    def _give_up(self, why: str) -> None:
        with self._lock:
            if not why or self._is_over:
                return
            self._is_over = True
        say(f"srun: error: {why}, so the step is killed unless its job is ending")
        self._kill()


def _lines(step: Step) -> Iterator[bytes]:
    pieces: list[bytes] = []
    for event in step.events():
        if isinstance(event, Output) and event.stream == "stderr":
            say(event.data.decode(errors="replace").rstrip("\n"))
        elif isinstance(event, Output):
            *ends, rest = event.data.split(b"\n")
            for end in ends:
                yield b"".join([*pieces, end])
                pieces.clear()
            pieces.append(rest)
