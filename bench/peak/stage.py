"""Plays one scene after another, each within a cap, and keeps the figures that span them all."""

import asyncio
import json
import signal
import time
import traceback
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import nullcontext
from typing import Any, NamedTuple

from bench.peak import planner_host
from bench.peak.bystanders import Bystanders
from bench.peak.profiles import profiled
from bench.peak.recovery import nurse, until_lent, until_whole
from bench.peak.site import PeakRig, leader_in
from bench.peak.timetable import LEADER_NAMED_S, Figures, Timetable, spread
from bench.scale.rig import percentile, say
from hocket.lab.processes import send_signal

MISSED = "missed"
LEEWAY_S = 120.0  # that a scene has beyond its cap, for its lead-in and its table
AILING_S = 30.0
STORE_BACK_S = 4.0


class Scene(NamedTuple):
    play: Callable[[PeakRig, "Stage"], Awaitable[Figures]]
    keys: str  # of its figures, with spaces between them
    is_watched: bool = True  # by bystanders, since it has no fault
    needs_loans: bool = False
    follows_on: bool = False  # it takes the site as it is, and not once it has recovered


class Stage:
    def __init__(self, rig: PeakRig, table: Timetable, bystanders: Bystanders) -> None:
        self.table, self.limits = table, table.limits
        self.kills_leaders, self.judges_times = False, True
        self._rig, self._bystanders = rig, bystanders
        self._first = self._counted = rig.spare_elections()
        self._beside: list[asyncio.Task[None]] = []
        self._has_killed = self._is_ailing = self._has_ailed = False
        self._rounds_s, self._p99s_ms = list[float](), list[float]()

    async def play(self, name: str, scene: Scene, is_profiled: bool) -> Figures:
        """Whatever goes wrong, the run goes on."""
        rig, began_s = self._rig, time.time()
        self.table.note(f"{name}:")
        try:
            await self._prepare(scene)
            self._count_elections("before it")
            meter = self.table.meter
            async with profiled(meter, rig.folder, name) if is_profiled else nullcontext():
                figures = await self._watched(scene)
        except Exception:
            traceback.print_exc()
            self.table.note(" it has collapsed, or has run out of time")
            figures = dict.fromkeys(scene.keys.split(), MISSED)
        await rig.glance()
        self._count_elections("in it")
        say(f"{name} took {time.time() - began_s:.0f} s: {json.dumps(figures)}")
        return figures

    def figures(self) -> Figures:
        return {
            "needless_elections": self._counted - self._first,
            "leaders_killed": len(self._rig.leaders_killed_s),
            "longest_round_s": round(max(self._rounds_s), 2) if self._rounds_s else MISSED,
            **({"bystander_p99_ms": max(self._p99s_ms)} if self._p99s_ms else {}),
            **({"recovery": MISSED} if self._has_ailed else {}),
        }

    def beside(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """It ends with the scene."""
        self._beside.append(task := asyncio.create_task(work))
        return task

    def midway(self, holds: Callable[[], object]) -> None:
        """Marks the middle of the scene, at which a run may kill the leader."""
        if self.kills_leaders:
            self.beside(self._kill_the_leader(holds))

    def midway_after(self, after_s: float) -> None:
        at_s = time.time() + after_s
        self.midway(lambda: time.time() >= at_s)

    async def _kill_the_leader(self, holds: Callable[[], object]) -> None:
        """With its member of the store."""
        rig, began_s = self._rig, time.time()
        await rig.observer.until(holds, rig.cap_s + LEEWAY_S)
        leader = leader_in(await rig.glance(LEADER_NAMED_S))
        rig.replicas.note_memory()
        send_signal(rig.replicas.processes([leader], store=True), signal.SIGKILL)
        rig.leaders_killed_s.append(time.time())
        self._has_killed = True
        self.table.note(f" the leader is killed after {time.time() - began_s:.1f} s")
        await asyncio.sleep(STORE_BACK_S)
        rig.replicas.start()

    async def _prepare(self, scene: Scene) -> None:
        """A site that does not recover is played as it is, and is not awaited for long again."""
        rig = self._rig
        try:
            async with asyncio.timeout(AILING_S if self._is_ailing else rig.cap_s + LEEWAY_S):
                if not scene.follows_on:
                    await nurse(rig)
                elif self._has_killed:
                    await until_whole(rig)
            self._is_ailing = False
        except TimeoutError:
            self.table.note(" the site has not recovered")
            self._is_ailing = self._has_ailed = True
        if scene.needs_loans and not self._is_ailing:
            self.table.note(f" {await until_lent(rig):.0%} of the site is lent")

    async def _watched(self, scene: Scene) -> Figures:
        rig, began_s, self._has_killed = self._rig, time.time(), False
        if scene.is_watched:
            self._bystanders.begin()
        try:
            async with asyncio.timeout(rig.cap_s + LEEWAY_S):
                return await scene.play(rig, self)
        finally:
            while self._beside:
                self._beside.pop().cancel()
            if scene.is_watched:
                await self._hear_bystanders()
            self._note_rounds(began_s)

    async def _hear_bystanders(self) -> None:
        calls = await self._bystanders.end()
        self._rig.users.calls += calls
        reads_ms = [call.latency_ms for call in calls if call.job]
        acks_ms = [call.latency_ms for call in calls if not call.job]
        failed = f"{sum(not call.succeeded for call in calls)} of {len(calls)} failed"
        self.table.note(f" bystanders: read {spread(reads_ms)}, ack {spread(acks_ms)}; {failed}")
        if not self._has_killed:
            self._p99s_ms += (percentile(some, 0.99) for some in (reads_ms, acks_ms) if some)

    def _note_rounds(self, since_s: float) -> None:
        rounds = planner_host.rounds(self._rig.folder, self.table.meter.last_seen_s)
        if took_s := [ended_s - began_s for began_s, ended_s in rounds if ended_s > since_s]:
            self._rounds_s.append(max(took_s))
            self.table.note(f" planners: {len(took_s)} rounds, the longest {max(took_s):.2f} s")

    def _count_elections(self, when: str) -> None:
        if (more := self._rig.spare_elections() - self._counted) > 0:
            self._counted += more
            self.table.note(f" {more} elections {when} had no fault behind them")
