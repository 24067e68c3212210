"""One step: its processes' streams, and the events that its client has yet to take.

A thread for each process turns its output into events. It stops reading while the step holds
`MOST_HELD_BYTES`, so a slow client slows the process down. Once the job is ending, a client that is
away must not hold up a save. The step then holds much more, and counts what it drops beyond that.

The shim's main thread takes the steps' one lock whenever it reaps. A job can keep the reader or
writer of a pipe waiting in the kernel, so no pipe is touched under that lock, or by that thread.
"""

import binascii
import os
import signal
import termios
import threading
import time
from collections import ChainMap, deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress

from hocket.agent.shim.batch_folder import DEPUTY_OPTION
from hocket.agent.shim.launcher import past_launcher
from hocket.agent.shim.orders import Json
from hocket.agent.shim.pauses import PAUSES
from hocket.agent.shim.process_tree import MOST_DEPTH, Process, children_of, read_process, send
from hocket.agent.shim.signals import is_shutting_down
from hocket.agent.shim.spawn import Stdio
from hocket.agent.shim.step_process import StepProcess, Untaken, drain, open_pipes, open_terminal
from hocket.agent.timeouts import OUTPUT_FLUSH_S, STEP_IDLE_SHELL_S, STEP_READ_S

MOST_HELD_BYTES = 256 * 1024
PAGE_BYTES = 64 * 1024
EVENT_BYTES = 64  # what an event counts for, besides its data
SIGNAL_KEYS_KEPT = 256

MARK_VARIABLE = "HOCKET_STEP_PROCESS"  # which tells whose an orphan was

_KILL_LAUNCHERS = signal.SIGUSR1, signal.SIGUSR2  # and are not meant to end a step


class Step:
    def __init__(self, lock: threading.RLock, is_own: bool, abandoned_after_s: float) -> None:
        """`is_own`: the job itself started it, so its processes are part of the job's work."""
        self.is_own = is_own
        self.abandoned_after_s = abandoned_after_s
        self.started_s, self.heard_s = time.time(), time.monotonic()
        self.clients_node_rank = 0  # if that is inside the job
        self.hung_up_s: float | None = None
        self.room_at_end_bytes = 0  # set once its job is ending
        self.dropped_bytes = self._gap_bytes = 0  # in all, and since its client was last told
        self.has_terminal = self.was_cut_short = self._ended_in_shutdown = False
        self.command: list[str] = []
        self.leads = False  # it is a shell or a login node's srun, which start other steps
        self.servers = 0  # on which its srun has tasks
        self.keeper = 0  # of its own container, if it has one
        self.container: tuple[Json, str] | None = None  # what it asked for, and under which name
        self.processes: list[StepProcess] = []
        self.holder, self.claims = 0, frozenset[str]()  # its srun, and the GPUs that that locked
        self.strays: list[Process] = []  # its descendants that may outlive it
        self._searches = 0  # for more of those, under way
        self._changed = threading.Condition(lock)
        self._events: deque[tuple[int, Json]] = deque()  # each with its size
        self._first = self._held_bytes = self._copying = 0
        self._signal_keys: deque[str] = deque(maxlen=SIGNAL_KEYS_KEPT)
        self._writing = threading.Lock()
        self._input: int | None = None
        self._written_bytes = 0

    @property
    def running(self) -> list[StepProcess]:
        return [process for process in self.processes if process.code is None]

    @property
    def may_have_strays(self) -> bool:
        return bool(self.strays or self._searches)

    @property
    def is_complete(self) -> bool:
        return not self._copying

    @property
    def is_lost(self) -> bool:
        """Whether a shutdown has cut it short. Its exit codes then prove nothing."""
        return self._ended_in_shutdown or (bool(self.running) and is_shutting_down())

    def untaken(self) -> Iterator[Untaken]:
        with self._changed:
            events = [event for _, event in self._events if "data" in event]
        for event in events:
            variables = self.processes[event["process"]].variables
            yield Untaken(variables, event["stream"], binascii.a2b_base64(event["data"]))

    def add_process(
        self,
        fork: Callable[[Stdio], int],
        spec: Json,
        owner: tuple[int, int] | None,
        mark: str,
    ) -> None:
        """Starts its next process. Raises OSError if none was made."""
        with ExitStack() as on_failure:
            if window := spec.get("terminal"):
                theirs, streams, writer = open_terminal(on_failure, window)
            else:
                has_input = spec.get("input", False) and not self.processes
                theirs, streams, writer = open_pipes(on_failure, has_input)
            for descriptor in theirs if owner else ():  # so that it can open /dev/stdout
                os.fchown(descriptor, *owner or ())
            number = len(self.processes)
            variables = ChainMap(spec.get("processes", [{}])[number], spec.get("env", {}))
            process = StepProcess(number, fork(theirs), mark, variables)
            on_failure.pop_all()
        with self._changed:
            self.processes.append(process)
            self.has_terminal = bool(window)
            self._input = self._input if process.number else writer
            self._copying += 1
        threading.Thread(target=self._copy, args=(process, theirs, streams), daemon=True).start()

    def collected(self, pid: int, code: int, now_s: Callable[[], float]) -> None:
        for process in self.running:
            if process.pid == pid:
                self._ended_in_shutdown = is_shutting_down()
                process.code, process.reaped_s = code if code >= 0 else 128 - code, time.monotonic()
                process.ended_s = now_s() if code else 0.0
                if self.claims:
                    self._searches += in_thread(self._note_orphans, process)
                self._changed.notify_all()

    def read(self, first: int) -> Json:
        with self._changed:
            if not self._first <= first <= self._first + len(self._events):
                raise ValueError(f"the next event is number {self._first}")
            for _ in range(first - self._first):
                self._held_bytes -= self._events.popleft()[0]
            self._first = first
            self._changed.notify_all()
            self._changed.wait_for(lambda: self._events or self.is_complete, STEP_READ_S)
            if self._first != first:  # this request is old, and its repeat has overtaken it
                return {"events": []}
            page: list[Json] = []
            room_bytes = PAGE_BYTES
            for size_bytes, event in self._events:
                if (room_bytes := room_bytes - size_bytes) < 0:
                    break
                page.append(event)
            failed = (self.processes[event["process"]] for event in page if event.get("code"))
            return {
                "events": page,
                "complete": self.is_complete and room_bytes >= 0,
                "failed_s": {str(process.number): process.ended_s for process in failed},
            }

    def write(self, offset: int, data: bytes, close: bool) -> Json:
        """Gives the first process as much as it takes at once."""
        with self._writing:
            if self._input is not None and offset > self._written_bytes:
                raise ValueError(f"the input has only reached offset {self._written_bytes}")
            try:
                if self._input is not None and (news := data[self._written_bytes - offset :]):
                    self._written_bytes += os.write(self._input, news)
            except BlockingIOError:
                pass
            except OSError:  # nothing reads it any more
                self._close_input()
            if close and self._written_bytes == offset + len(data):
                self._close_input()
            return {"offset": self._written_bytes, "closed": self._input is None}

    def resize(self, window: Json) -> None:
        with self._writing:
            if self.has_terminal and self._input is not None:
                termios.tcsetwinsize(self._input, (window["rows"], window["columns"]))

    def signal(self, number: int, only: int | None = None, key: str | None = None) -> None:
        """Signals the groups of those not yet reaped, whose ids cannot have been used again."""
        inside = self._inside_launchers() if number in _KILL_LAUNCHERS else {}
        is_for_deputy = bool(key) and DEPUTY_OPTION in self.command
        if is_for_deputy:  # which must not take its client's signal for the job's warning
            inside = {leader.pid: past_launcher(leader) for leader in self._leaders()}
        with self._changed:
            if key and key in self._signal_keys:
                return
            self._signal_keys += [key] if key else []
            for process in self.running:
                if only not in (None, process.number):
                    continue
                for each in inside.get(process.pid, ()):
                    each.send(number, is_queued=is_for_deputy)
                if process.pid not in inside:
                    leads_group = os.getpgid(process.pid) == process.pid
                    send(-process.pid if leads_group else process.pid, number)

    def signal_tasks(self, number: int) -> None:
        """And not their workers, which may have no handler."""
        for process in (it for leader in self._leaders() for it in past_launcher(leader)):
            process.send(number)

    def signal_tree(self, number: int) -> None:
        """The leaders come first, or a launcher might start anew the workers that it sees die."""
        others = self._in_other_groups()
        self.signal(number)
        for process in others:
            process.send(number)

    def warn_terminal(self, number: int) -> None:
        """A shell on a terminal runs its commands in other groups, and disregards SIGTERM.

        So those are warned too, and the shell is hung up once it has none left.
        """
        for process in self._in_other_groups():
            process.send(number)
            process.send(signal.SIGCONT)
        while self.running:
            time.sleep(STEP_IDLE_SHELL_S)
            if any(each.is_shell and not any(each.children()) for each in self._leaders()):
                self.signal(signal.SIGHUP)

    def hang_up(self) -> None:
        """Sends SIGHUP, and from now on drops its output."""
        with self._changed:
            self.hung_up_s, self.was_cut_short = time.monotonic(), bool(self.running)
            if self.claims and self.running:
                in_thread(self._note_strays_and_hang_up)
            else:
                self._send_hang_up()
            self._events.clear()
            self._held_bytes = 0
            self._changed.notify_all()

    def kill_strays(self) -> None:
        with self._changed:
            strays, self.strays = self.strays, []
        if strays:
            in_thread(_kill_trees, strays)

    def _note_orphans(self, parent: StepProcess) -> None:
        """What it has left are now the shim's children, and only their variables show whose."""
        children = filter(None, map(read_process, children_of(os.getpid())))
        found = [each for each in children if f"{MARK_VARIABLE}={parent.mark}" in each.variables()]
        with self._changed:
            self.strays += found
            self._searches -= 1

    def _note_strays_and_hang_up(self) -> None:
        """A launcher that dies of the signal leaves workers that are no longer known as its."""
        found = [each for leader in self._leaders() for each in below(leader)]
        with self._changed:
            self.strays += found
        self._send_hang_up()

    def _send_hang_up(self) -> None:
        self.signal(signal.SIGHUP)
        self.signal(signal.SIGCONT)

    def _leaders(self) -> list[Process]:
        """Each is looked at before it is checked to be unreaped, so none is a stranger."""
        found = [(process, read_process(process.pid)) for process in self.running]
        with self._changed:
            return [leader for process, leader in found if leader and process.code is None]

    def _inside_launchers(self) -> dict[int, list[Process]]:
        """By the id of each that is the site's launcher, the rest of its command's group."""
        return {
            leader.pid: [
                each
                for command in commands
                for each in (command, *below(command))
                if each.group == command.group
            ]
            for leader in self._leaders()
            if (commands := past_launcher(leader)) != [leader]
        }

    def _in_other_groups(self) -> list[Process]:
        return [it for leader in self._leaders() for it in below(leader) if it.group != leader.pid]

    def _copy(self, process: StepProcess, theirs: Stdio, streams: dict[int, str]) -> None:
        for descriptor in set(theirs):
            os.close(descriptor)
        for descriptor, data in drain(streams, process, PAGE_BYTES - EVENT_BYTES):
            with self._changed:
                if self._await_room():
                    self._mark_gap(process)
                    self._add_output(process, streams[descriptor], data)
                else:
                    self._gap_bytes += len(data)
                    self.dropped_bytes += len(data)
        with self._changed:
            self._changed.wait_for(lambda: process.code is not None)
        if not process.number:
            with self._writing:
                self._close_input()
        for descriptor in streams:
            os.close(descriptor)
        with self._changed:
            self._mark_gap(process)
            self._add({"type": "ended", "process": process.number, "code": process.code}, 0)
            self._copying -= 1

    def _await_room(self) -> bool:
        """This and the rest are called under the lock. False if the output must be dropped."""
        while self._held_bytes >= (self.room_at_end_bytes or MOST_HELD_BYTES):
            heard_s = max(self.heard_s, PAUSES.woke_s())
            if self.room_at_end_bytes and time.monotonic() > heard_s + OUTPUT_FLUSH_S:
                return False
            self._changed.wait(STEP_READ_S)
        return True

    def _mark_gap(self, process: StepProcess) -> None:
        if self._gap_bytes:
            notice = f"\nhocket: {self._gap_bytes} bytes of output were lost while srun was away\n"
            self._add_output(process, "stderr", notice.encode())
            self._gap_bytes = 0

    def _add_output(self, process: StepProcess, stream: str, data: bytes) -> None:
        event = {"type": "output", "process": process.number, "stream": stream}
        self._add(event | {"data": binascii.b2a_base64(data, newline=False).decode()}, len(data))

    def _add(self, event: Json, data_bytes: int) -> None:
        if self.hung_up_s is None:
            self._events.append((EVENT_BYTES + data_bytes, event))
            self._held_bytes += EVENT_BYTES + data_bytes
            self._changed.notify_all()

    def _close_input(self) -> None:
        if self._input is not None:
            os.close(self._input)
        self._input = None


def in_thread(work: Callable[..., None], *arguments: object) -> bool:
    """For work in /proc, whose readers a process can keep waiting. The kill must not wait.

    Returns whether there was a thread to be had.
    """
    with suppress(RuntimeError):
        threading.Thread(target=work, args=arguments, daemon=True).start()
        return True
    return False


def _kill_trees(processes: list[Process]) -> None:
    for process in filter(Process.now, processes):
        for each in [process, *below(process)]:
            each.send(signal.SIGKILL)


def below(process: Process, depth: int = MOST_DEPTH) -> Iterator[Process]:
    """Its descendants. An id that was used again while they were being listed is left out."""
    children = list(process.children()) if depth else []
    still_there = set(children_of(process.pid)) if children and process.now() else set()
    for child in children:
        if child.pid in still_there:
            yield child
            yield from below(child, depth - 1)
