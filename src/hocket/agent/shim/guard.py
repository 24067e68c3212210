"""Keeps a wrapper from acting on its trainer's exit, until the job's other servers have agreed.

A trainer that is signalled tells its peers, and all save and exit with 0. On the other servers that
looks just like the end of training, and no message can be sure to come sooner. So in a job of
several servers the shim traces each wrapper that has a trainer below it. The kernel then stops the
wrapper at every signal, and so at its child's exit, even if the shim is paused. It kills the
wrapper if the shim dies. Trainers are not traced, and stay free for debuggers.

Once a trainer has left, its wrappers are kept stopped, and the other shims are asked whether their
tasks are being ended. A shim that has found its trainers also vouches for its wrappers beforehand,
so that the others can warn their trainers though it is silent. `peers` has those words.

A wrapper whose child has failed goes on at once, since the job's first failure gets the blame. And
a program that has proved brief, as gzip in a loop, is guarded again only once it has run a while.

The guard is lifted when the task is ended or stopped, since its wrappers are then held anyway.
All this is for the shim's main thread. Standard library only, for the shim.
"""

import os
import signal
import time
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

from hocket.agent.shim.orders import Orders
from hocket.agent.shim.peers import Peers
from hocket.agent.shim.process_tree import MOST_DEPTH, Branch, Process, find_handlers, read_process
from hocket.agent.shim.signals import orders_so_far
from hocket.agent.shim.tracing import (
    Fate,
    exit_awaiting,
    has_other_threads,
    ids_of,
    interrupt,
    let_go,
    parent_thread,
    resume,
    seize,
)
from hocket.agent.timeouts import (
    BRIEF_COMMAND_S,
    FIRST_LOOK_S,
    LONGEST_LOOK_S,
    PAUSING_S,
    PEERS_WAIT_S,
    STEP_CONNECTION_S,
    WRAPPER_TURN_S,
)


class _Watch(NamedTuple):
    name: str  # of the trainer
    threads: dict[int, set[int]]  # that wait above it, each with the ids of its child
    fates: dict[int, Fate]  # of those children, by the same threads


class Guard:
    def __init__(self, orders: Orders, peers: Peers) -> None:
        self.is_lifted = False
        self.look_at_s = 0.0
        self._orders, self._peers = orders, peers
        self._watched: dict[Branch, _Watch] = {}
        self._brief: set[str] = set()  # names
        self._traced: dict[int, int | None] = {}  # by thread, the status at which it is kept
        self._asked_for: list[Branch] = []
        self._said: tuple[bool, bool] | None = None
        self._has_told = False  # of a trainer, and not yet that it is idle again
        self._roots: set[int] = set()
        self._changed_s = self._asked_s = 0.0

    def departed(self) -> list[Branch]:
        """The trainers that have left, and whose wrappers may not go on yet."""
        return [branch for branch in self._watched if self.is_lifted or not branch[-1].is_alive()]

    def tend(self, roots: Callable[[], set[int]], scripts: Iterable[int]) -> None:
        """Call it often, while the task is not being ended. `scripts` are not guarded."""
        peers, now_s = self._peers, time.monotonic()
        if self._asked_for and peers.let_go_on(is_patient=now_s < self._asked_s + PEERS_WAIT_S):
            for branch in self._asked_for:
                name = self._watched.pop(branch).name
                if _age_s(branch[-1]) - (now_s - self._asked_s) < BRIEF_COMMAND_S:
                    self._brief.add(name)
            self._asked_for, self._said, self._changed_s, self.look_at_s = [], None, now_s, now_s
            self._release()
        if not self._asked_for and (departed := self.departed()):
            self._asked_for, self._asked_s = departed, now_s
            peers.ask("go on", guards=True, vouches=False)
        if now_s >= self.look_at_s:
            self._look(roots(), set(scripts))
            wait_s = min(max(FIRST_LOOK_S, (now_s - self._changed_s) / 10), LONGEST_LOOK_S)
            self.look_at_s = time.monotonic() + wait_s
        if self._said and not self._asked_for and now_s > self._asked_s + STEP_CONNECTION_S:
            peers.recall_messenger()

    def takes(self, thread: int, wait_status: int) -> bool:
        """Whether this stop or exit is that of a guarded wrapper."""
        if thread not in self._traced:
            return False
        if os.WIFSTOPPED(wait_status):
            self._traced[thread] = wait_status
            self._settle(thread)
        else:
            del self._traced[thread]
        return True

    def forget(self) -> None:
        self._watched.clear()

    def lift(self, reap: Callable[[], object], is_ending: bool = False) -> None:
        """Wrappers that may not go on are left paused, and their trainers stay `departed`.

        If the task `is_ending`, so do trainers that are on their way out, with no handler left.
        """
        if self.is_lifted:
            return
        for thread, wait_status in self._traced.items():
            if wait_status is None:
                interrupt(thread)
        leaving = [branch for branch in self._watched if is_ending and self._is_leaving(branch[-1])]
        self._watched = {branch: _Watch("", {}, {}) for branch in (*self.departed(), *leaving)}
        for branch in self._watched:
            for wrapper in _wrappers(branch):
                wrapper.send(signal.SIGSTOP)
        self.is_lifted, until_s = True, time.monotonic() + PAUSING_S
        self._release()
        while self._traced and time.monotonic() < until_s:
            time.sleep(WRAPPER_TURN_S / 10)
            reap()

    def _is_leaving(self, trainer: Process) -> bool:
        """One that is paused, and will die of its warning, cannot seem to have finished."""
        if not (now := trainer.now()) or now.is_ending:
            return True
        will_die = now.is_paused and now.dies_of(self._orders["warning_signal"])
        return not (will_die or any(map(now.handles, self._numbers)))

    @property
    def _numbers(self) -> set[int]:
        return {self._orders["warning_signal"], signal.SIGTERM}

    def _look(self, pids: set[int], scripts: set[int]) -> None:
        if pids != self._roots:
            self._roots, self._changed_s = pids, time.monotonic()
        roots = list(filter(None, map(read_process, pids)))
        branches = [
            branch
            for root in roots
            for number in self._numbers
            for branch in find_handlers((root,), number, lambda _: False, False)
            if not branch[-1].is_new_fork
        ]
        trainers = [branch for branch in branches if branch[-1].role == "program"]
        are_safe = [branch[0].pid not in scripts and self._watch(branch) for branch in trainers]
        news = bool(self._watched), all(are_safe) and not _has_onlooker(roots, branches)
        is_new = news != self._said or not self._has_told
        if (trainers or self._watched) and is_new and not self._asked_for:
            self._said, self._asked_s = news, time.monotonic()
            self._peers.ask("guard", guards=news[0], vouches=news[1])
        if trainers or self._watched:
            self._has_told = True
        elif self._has_told and self._orders["starts_steps"]:
            vouches = bool(self._said and self._said[1])  # as before
            self._has_told, self._said, self._asked_s = False, (False, vouches), time.monotonic()
            self._peers.ask("guard", guards=False, vouches=vouches, is_idle=True)

    def _watch(self, branch: Branch) -> bool:
        """Whether its wrappers can now learn of its exit only by the shim's leave."""
        children = {
            parent_thread(above.pid, below.pid): below.pid
            for above, below in pairwise(branch)
            if above.role != "launcher"
        }
        threads = {thread: ids_of(child) for thread, child in children.items()}
        same = (it for it in self._watched if it[-1][:2] == branch[-1][:2])  # its id and start
        known, name = next(same, None), _name_of(branch[-1])
        if threads and not known and name in self._brief and _age_s(branch[-1]) < BRIEF_COMMAND_S:
            return False
        for thread in threads.keys() - self._traced.keys():
            if seize(thread):
                self._traced[thread] = None
        if threads:
            watch = self._watched.setdefault(known or branch, _Watch(name, {}, {}))
            watch.threads.update(threads)
            watch.fates.update({it: Fate(children[it]) for it in threads.keys() - watch.fates})
        return threads.keys() <= self._traced.keys() and all(
            _only_waits(wrapper, branch[-1]) for wrapper in _wrappers(branch)
        )

    def _release(self) -> None:
        for thread, wait_status in list(self._traced.items()):
            if wait_status is not None:
                self._settle(thread)
            elif not any(thread in watch.threads for watch in self._watched.values()):
                interrupt(thread)

    def _settle(self, thread: int) -> None:
        """Lets a stopped thread go on, unless a trainer below it has left."""
        if (wait_status := self._traced[thread]) is None:
            return
        self._excuse_if_failed(thread)
        below = [branch[-1] for branch, watch in self._watched.items() if thread in watch.threads]
        if not below:
            del self._traced[thread]
            let_go(thread, wait_status)
        elif all(trainer.is_alive() for trainer in below):
            self._traced[thread] = None
            resume(thread, wait_status)

    def _excuse_if_failed(self, thread: int) -> None:
        """A code that tells of the warning is no failure, since many trainers save and use it.

        The signal may be another child's, since bash blocks it while it waits, and two then merge.
        """
        if orders_so_far() or self._peers.ended_by is not None:
            return
        child, its_code = exit_awaiting(thread) or (0, 0)
        for watch in self._watched.values():
            if thread in watch.threads:
                code = its_code if child in watch.threads[thread] else watch.fates[thread].code()
                if code and code - 128 not in self._numbers:
                    del watch.threads[thread]


def _name_of(trainer: Process) -> str:
    return trainer.script if (program := trainer.program).startswith("python") else program


def _age_s(process: Process) -> float:
    started_s = process.started / os.sysconf("SC_CLK_TCK")
    return time.clock_gettime(time.CLOCK_BOOTTIME) - started_s


def _wrappers(branch: Branch) -> list[Process]:
    return [above for above in branch[:-1] if above.role != "launcher"]


def _only_waits(wrapper: Process, trainer: Process) -> bool:
    """Or it could see the trainer's output end, or take its exit without a signal to stop at.

    In Go, for one, the thread that waits for a child need not be the one that started it.
    """
    outputs = trainer.outputs()
    is_deaf = wrapper.role != "shell" and wrapper.waits_for(signal.SIGCHLD)
    is_deaf |= has_other_threads(wrapper.pid) and not wrapper.program.startswith("python")
    reads = any(end.reads and end.pipe in outputs for end in wrapper.pipe_ends())
    return not (is_deaf or reads)


def _has_onlooker(roots: list[Process], branches: list[Branch]) -> bool:
    """Whether any shell is beside the trainers, as in `train | (cat; publish)`."""
    known, ends = {it.pid for each in branches for it in each}, {it[-1].pid for it in branches}

    def beside(processes: Iterable[Process], depth: int) -> Iterator[Process]:
        for process in processes:
            if process.pid not in known:
                yield process
            if depth and process.pid not in ends:
                yield from beside(process.children(), depth - 1)

    return any(each.role == "shell" for each in beside(roots, MOST_DEPTH))
