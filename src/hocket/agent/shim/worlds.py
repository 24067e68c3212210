"""Judges launchers that do not make one world. See docs/launchers.md.

    finding           it is made when
    separate copies   the same work has a rank 0 in two places, and runs for `COPIES_S`, or is all
                      that the job did
    no rendezvous     torchrun has waited for `RENDEZVOUS_S`, and no server can still join it

Copies fail the job. If they may be a check of each server, which a training follows, that waits
until `CHECK_COPIES_S`. A rendezvous only gets a warning, since another job may yet join it.

A shim asks its neighbours only when one of these is due, so a sound job costs one question. In a
slow rendezvous it asks earlier, and the wait begins anew whenever one of them does not answer.
"""

import os
import threading
import time
from collections import deque
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from pathlib import Path
from typing import TypedDict

from hocket.agent.shim.launcher_watch import SEPARATE_VARIABLE, Launcher, LauncherWatch, World
from hocket.agent.shim.misfits import may_start_more, misfit, wrong_guess
from hocket.agent.shim.orders import Json, Orders
from hocket.agent.shim.peers import calling
from hocket.agent.shim.process_tree import read_process
from hocket.agent.shim.signals import wake_main_thread
from hocket.agent.timeouts import (
    ABSENCE_S,
    ASK_WORLDS_S,
    CHECK_COPIES_S,
    COPIES_S,
    LAUNCHER_SCAN_S,
    NEW_LAUNCHER_S,
    RENDEZVOUS_A_SERVER_S,
    RENDEZVOUS_S,
    WORKER_POLL_S,
)

_SCAN_SHARE = 0.005  # of a core, at most
_AT_ONCE = 32


class Report(TypedDict):
    """What a shim answers about its server."""

    rank_zeros: list[str]  # the `World.work` of each that it has or had
    waits: bool  # a torchrun has waited too long
    alone: list[str]  # the `Launcher.command` of each that has begun without any other server
    is_idle: bool  # for as long, nothing has run that could yet start a launcher


_FINISHED = Report(rank_zeros=[], waits=True, alone=[], is_idle=True)  # it will not join either


def cannot_meet(command: str, reports: Collection[Report | None]) -> bool:
    """Whether all these servers have started their launchers, or none is doing anything else."""
    known = list(filter(None, reports))
    return len(known) == len(reports) and (
        all(it["waits"] or command in it["alone"] for it in known)
        or all(it["is_idle"] for it in known)
    )


class Worlds:
    def __init__(self, orders: Orders, is_gone: Callable[[int], bool]) -> None:
        """`is_gone` says whether the task of a node rank is known to have ended."""
        self.fault = ""  # why the task must fail
        self.is_over = False  # the task is gone
        self._orders, self._is_gone = orders, is_gone
        self._node_rank, self._servers = orders["node_rank"], len(orders["peers"]) or 1
        self._watch = LauncherWatch()
        self._others_rank_zeros: dict[int, list[str]] = {}  # by node rank
        self._judged: set[Launcher] = set()
        self._copied: World | None = None  # the latest that has another rank 0 of the same work
        self._ask_at_s = 0.0
        self._apart: World | None = None  # the latest, if another server has a rank 0 of other work
        self._long_wait = ""  # why a rendezvous may never end
        self.warning: str | None = None  # until it has had one
        self._in_touch_s = time.monotonic()  # when there was last no sign of a cut

    def watch(self, strangers: Callable[[], Collection[int]]) -> None:
        """`strangers` gives the ids of the shim's children that are no part of the job.

        A person at a terminal sees what happens.
        """
        if not (self._orders["interactive"] or {}).get("terminal"):
            threading.Thread(target=self._keep_watch, args=[strangers], daemon=True).start()

    def hear(self, body: Json) -> Json:
        """Answers another server's shim, which may end before this one has anything to compare."""
        if 0 <= (node_rank := int(body["node_rank"])) < self._servers:
            self._others_rank_zeros[node_rank] = list(body["rank_zeros"])
        return dict(self._report())

    def note_success(self) -> None:
        """Copies that ended too soon to be judged count if they were all that the task did."""
        worlds = list(self._watch.worlds)
        may_be_copies = all(it.has_rank_zero and it.servers == 1 for it in worlds)
        if (
            worlds
            and may_be_copies
            and self._orders["processes"]
            and not self._watch.has_other_work
        ):
            self._compare(worlds)
            self.fault = self.fault or self._copies()
        self.fault = self.fault or wrong_guess(self._orders, self._watch)

    def last_warning(self, has_succeeded: bool) -> str:
        """For a task that has ended. If it has failed, it may not have got to its launcher."""
        if self.fault:
            return ""
        self._long_wait *= not has_succeeded
        return self._warning(is_launcher_due=has_succeeded or bool(self.warning))

    def _warning(self, is_launcher_due: bool) -> str:
        if copies := self._copies():
            return copies
        if self._long_wait or self._node_rank or not self._orders["processes"]:
            return self._long_wait
        apart = self._apart if self._apart in list(self._watch.worlds)[-1:] else None
        return misfit(self._orders, self._watch, apart, is_launcher_due)

    def _copies(self) -> str:
        """Only the latest world counts. An earlier one may have been a check of each server."""
        if not (self._copied and self._copied in list(self._watch.worlds)[-1:]):
            return ""
        return (
            "its launchers ran separate copies of one command, each with "
            f"WORLD_SIZE={self._copied.size}; start one on each server, for {self._servers} "
            f"node{'s' * (self._servers > 1)}, or set {SEPARATE_VARIABLE}=1 if copies are meant"
        )

    def _keep_watch(self, strangers: Callable[[], Collection[int]]) -> None:
        children = Path(f"/proc/self/task/{os.getpid()}/children")  # of the main thread
        pause_s, launcher_due_s = WORKER_POLL_S, time.monotonic() + COPIES_S
        costs_s = deque([0.0], maxlen=2)  # of the last scans, since one may meet a stall
        while not self.is_over:
            began_s = time.thread_time()
            with suppress(OSError, IndexError, KeyError):  # a process ended as it was read
                pids = set(map(int, children.read_text().split())).difference(strangers())
                self._watch.scan(filter(None, map(read_process, pids)))
            costs_s.append(time.thread_time() - began_s)
            pause_s = max(min(1.5 * pause_s, LAUNCHER_SCAN_S), min(costs_s) / _SCAN_SHARE)
            self._look_for_workers(time.monotonic() + pause_s)
            self._look_for_copies()
            self._long_wait = self._failed_rendezvous() or self._long_wait
            warning = self._warning(is_launcher_due=time.monotonic() > launcher_due_s)
            fault = self.fault or self._lasting_copies() or wrong_guess(self._orders, self._watch)
            if (warning, fault) != (self.warning or "", self.fault):
                self.warning, self.fault = warning, self.fault or fault
                wake_main_thread()

    def _look_for_workers(self, until_s: float) -> None:
        while (now_s := time.monotonic()) < until_s:
            self._watch.find_worlds()
            launchers = self._watch.launchers.values()
            is_due = any(not it.world and now_s < it.seen_s + NEW_LAUNCHER_S for it in launchers)
            time.sleep(WORKER_POLL_S if is_due else until_s - now_s)
        if now_s - until_s > ABSENCE_S:  # this server was paused
            self._watch.wait_anew(now_s - until_s)

    def _look_for_copies(self) -> None:
        lasting = {it for it in self._watch.launchers.values() if it.ran_s > COPIES_S}
        due, self._judged = lasting - self._judged, lasting
        for it in due:
            if it.world and it.world.has_rank_zero:
                self._compare([it.world])

    def _lasting_copies(self) -> str:
        for it in self._judged:
            if it.world and it.world is self._copied:
                if it.may_be_a_check is None:
                    it.may_be_a_check = may_start_more(self._orders, it.process.pid)
                return self._copies() * (not it.may_be_a_check or it.ran_s > CHECK_COPIES_S)
        return ""

    def _compare(self, worlds: list[World]) -> None:
        """They are copies if each has another rank 0: here, or where the next world begins."""
        world, here = worlds[-1], self._node_rank
        self._ask({here - world.servers, here - 1, here + 1, here + world.servers})
        elsewhere = {work for each in list(self._others_rank_zeros.values()) for work in each}
        local = [it for it in list(self._watch.worlds) if it.has_rank_zero]
        for each in worlds:
            starters = {it.starter for it in local if it.work == each.work}
            if len(starters) < 2 and each.work not in elsewhere:
                self._apart = world if elsewhere else None
                return
        self._copied = world

    def _failed_rendezvous(self) -> str:
        """Of a row of servers that wait, only the first asks all the others."""
        launchers = self._watch.launchers.values()
        waited_s = max((it.waited_s for it in launchers if not it.world), default=0.0)
        if any(it.world for it in launchers):
            self._long_wait = ""
        if 0 <= waited_s < self._patience_s() / 4:
            self._in_touch_s = time.monotonic() - waited_s
            return ""
        if time.monotonic() < self._ask_at_s:
            return ""
        if None in (neighbours := self._ask([self._node_rank - 1, self._node_rank + 1])):
            self._watch.wait_anew(time.monotonic() - self._in_touch_s)
        else:
            self._in_touch_s = time.monotonic()
        if not (waiting := self._waiting()):
            self._ask_at_s = time.monotonic() + min(ASK_WORLDS_S, self._patience_s() - waited_s)
            return ""
        command, before = waiting[0].command, neighbours[: min(1, self._node_rank)]
        leads = not any(it and it is not _FINISHED and it["waits"] for it in before)
        has_failed = leads and self._can_none_join(command, [*before, self._report()])
        self._ask_at_s = time.monotonic() + ASK_WORLDS_S
        self._watch.find_worlds()
        if not (has_failed and self._waiting()):
            return ""
        if "--standalone" in waiting[0].process.arguments():
            return "torchrun --standalone waits for other servers; remove it, or add --nnodes=1"
        return (
            "torchrun has started no worker, and no server is left to join it; unless it waits for "
            f"another job, give it --nnodes={self._servers}, each server's own node rank, and one "
            "--rdzv-id and address to meet at, not localhost"
        )

    def _can_none_join(self, command: str, reports: list[Report | None]) -> bool:
        """Asks a few servers at a time, until one is found that may yet join."""
        for first in range(0, self._servers, _AT_ONCE):
            if not cannot_meet(command, reports):
                return False
            reports += self._ask(range(first, first + _AT_ONCE))
        return cannot_meet(command, reports)

    def _patience_s(self) -> float:
        return RENDEZVOUS_S + RENDEZVOUS_A_SERVER_S * self._servers

    def _waiting(self) -> list[Launcher]:
        launchers = self._watch.launchers.values()
        return [it for it in launchers if not it.world and it.waited_s > self._patience_s()]

    def _report(self) -> Report:
        launchers = self._watch.launchers.values()
        return Report(
            rank_zeros=[it.work for it in list(self._watch.worlds) if it.has_rank_zero],
            waits=bool(self._waiting()),
            alone=[it.command for it in launchers if it.world and it.world.servers == 1],
            is_idle=self._watch.idle_s > self._patience_s(),
        )

    def _ask(self, node_ranks: Iterable[int]) -> list[Report | None]:
        """The reports of those that are other servers of the job. None if one does not answer."""
        others = [it for it in node_ranks if 0 <= it < self._servers and it != self._node_rank]
        finished, answers = set(filter(self._is_gone, others)), {}
        if asked := [it for it in others if it not in finished]:
            with suppress(OSError, ValueError):
                answers = self._send_messenger(asked)
        self._others_rank_zeros |= {rank: it["rank_zeros"] for rank, it in answers.items()}
        return [_FINISHED if it in finished else answers.get(it) for it in others]

    def _send_messenger(self, node_ranks: list[int]) -> dict[int, Report]:
        body = {"node_rank": self._node_rank, "rank_zeros": self._report()["rank_zeros"]}
        with calling(self._orders, "worlds", ASK_WORLDS_S) as call:
            return call(node_ranks, body)
