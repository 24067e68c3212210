"""The one stand-in: a runner whose tasks are arithmetic and not processes.

A task loops in real time under the real gate rule, with the jitter of its true profile, and its
loops are summarised by the agent's own code. Those of a task with no turns are drawn many at once.
Its bursts meet no network, so they never collide. Its flows are those of its declared pattern, over
spines drawn at random. A borrower uses its whole grace, and a stoppable job saves for as long.
"""

import asyncio
import math
import random
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import cache
from typing import NoReturn

from msgspec import Struct, json
from msgspec.structs import replace

from bench.scale.records import Began, Ended, Planned, Recorder
from hocket.agent.core.events import (
    ApplyPlan,
    Event,
    PrepareStop,
    StartTask,
    StopTask,
    Survivor,
    TaskAnswered,
    TaskGone,
    TaskId,
    TaskInstruction,
    TaskLooped,
    TaskStarted,
)
from hocket.agent.telemetry.activity import Activity, Reported
from hocket.agent.telemetry.loops import LOOPS_TO_A_HABIT, summarise, timing_of
from hocket.gate.channel import Loop
from hocket.gate.rule import NO_TURN, next_turn
from hocket.model.flows import MOST_DESTINATIONS
from hocket.model.job import BYTES_PER_GBIT_MS, Outflows, Profile
from hocket.model.mesh import Mesh, edges, mesh_of
from hocket.model.messages import (
    MAX_LOOPS,
    CheckRack,
    Exit,
    Flows,
    Launch,
    LinksChecked,
    LogChunk,
    Measurement,
    RackChecked,
    ReadLog,
    TaskStatus,
)
from hocket.model.use import Consumed, TaskUse, UseReport

TERMINATED = 143

_SAVED = Exit("exited", 0, save="in_time", checkpoint_changed=True)
_NORMALS = [random.gauss() for _ in range(100_000)]


class Truth(Struct, frozen=True):
    """How a job really behaves. It travels as the last word of the job's command."""

    profile: Profile
    lasts_s: float | None = None


class _Task:
    def __init__(self, launch: Launch) -> None:
        self.truth = json.decode(launch.spec.command[-1], type=Truth)
        self._timing = timing_of(launch)
        self.leaves_s = launch.spec.grace_s * (launch.spec.borrow or launch.spec.stoppable)
        self.flows = _flows_of(launch)
        self.began_s, self.reported = time.monotonic(), Reported()
        self.activity = Activity([], latest=TaskUse(working=len(launch.slots), memory_mib=900_000))
        self._turn = NO_TURN
        self._loop = self._loop_after(0, time.time() * 1000)

    def replan(self, launch: Launch) -> None:
        self._timing, self._turn = timing_of(launch), NO_TURN

    @property
    def loops(self) -> int:
        return self._loop.number

    def measure(self, name: TaskId, now_ms: float) -> Measurement | None:
        if self._loop.version == self._timing.version and not self._timing.period_ms:
            return self._run_free(name, now_ms)
        loops = []
        while (ended_ms := self._loop.began_ms + self._loop.burst_ms) <= now_ms:
            loops.append(self._loop)
            self._loop = self._loop_after(self._loop.number + 1, ended_ms)
        return summarise(name, loops) if loops else None

    def _run_free(self, name: TaskId, now_ms: float) -> Measurement | None:
        """One by one, the loops of 100,000 servers would take four cores."""
        profile, first = self.truth.profile, self._loop
        more = int((now_ms - first.began_ms - first.burst_ms) // profile.iteration_ms)
        if more < 0:
            return None
        last = first._replace(
            number=first.number + more, began_ms=first.began_ms + more * profile.iteration_ms
        )
        self._loop = self._loop_after(last.number + 1, last.began_ms + last.burst_ms)
        count, at = min(more + 1, MAX_LOOPS), random.randrange(len(_NORMALS) - MAX_LOOPS)
        usual_ms, jitter_ms = profile.compute_ms, profile.jitter * profile.iteration_ms
        times_ms = tuple([usual_ms + jitter_ms * each for each in _NORMALS[at : at + count]])
        mean_ms, one = sum(times_ms) / count, summarise(name, [last])
        sd_ms = math.dist(times_ms, [mean_ms] * count) / math.sqrt(count)
        report = replace(
            one.report, loops=count, free_loops=count, compute_ms=mean_ms, compute_sd_ms=sd_ms
        )
        return replace(
            one,
            report=report,
            first_loop=last.number + 1 - count,
            compute_ms=times_ms,
            burst_ms=one.burst_ms * count,
        )

    def _loop_after(self, number: int, ended_ms: float) -> Loop:
        profile = self.truth.profile
        version, period_ms, shift_ms, slip_ms, *_ = self._timing
        burst_ms = profile.burst_ms
        compute_ms = random.gauss(profile.compute_ms, profile.jitter * profile.iteration_ms)
        arrived_ms = began_ms = ended_ms + compute_ms
        drift_ms, skips = 0.0, 0
        if period_ms:
            turn, began_ms = next_turn(arrived_ms, self._turn, period_ms, shift_ms, slip_ms)
            drift_ms = max(0.0, began_ms - shift_ms - turn * period_ms)
            skips = 0 if self._turn == NO_TURN else turn - self._turn - 1
            self._turn = turn
        hold_ms, sent_bytes = began_ms - arrived_ms, profile.gbps * burst_ms * BYTES_PER_GBIT_MS
        times_ms = began_ms, compute_ms, hold_ms, burst_ms, drift_ms
        return Loop(number, version, *times_ms, skips, sent_bytes, took_turn=period_ms > 0)


@cache
def _by_source(mesh: Mesh) -> dict[int, list[tuple[int, float]]]:
    sent = defaultdict(list)
    for source, destination, share in edges(mesh):
        sent[source].append((destination, share))
    return sent


def _flows_of(launch: Launch) -> Flows | None:
    peers, here = launch.peers, launch.peers[launch.node_rank]
    mesh = mesh_of(launch.spec.pattern or "ring", len(peers), launch.spec.stages)
    sent = _by_source(mesh)[launch.node_rank]
    shares = {peers[node_rank]: share for node_rank, share in sent[:MOST_DESTINATIONS]}
    if not shares:
        return None
    spines = (
        random.randrange(launch.spines) if launch.spines and peer.rack != here.rack else -1
        for peer in shares
    )
    servers = tuple(peer.server for peer in shares)
    outflows = Outflows(here.server, servers, tuple(shares.values()), tuple(spines))
    return Flows(launch.job, launch.attempt, outflows)


class FakeRunner:
    def __init__(self, server: int, recorder: Recorder) -> None:
        self._server = server
        self._recorder = recorder
        self.tasks: dict[TaskId, _Task] = {}
        self._tell: Callable[[Event], None]

    async def adopt(self, tell: Callable[[Event], None]) -> Sequence[Survivor]:
        self._tell = tell
        return ()

    def obey(self, instruction: TaskInstruction) -> None:
        match instruction:
            case StartTask(launch):
                self._start(launch)
            case ApplyPlan(launch):
                self.tasks[TaskId(launch.job, launch.attempt)].replan(launch)
                self._record_plan(launch)
            case PrepareStop(name, stop):
                asyncio.get_running_loop().call_soon(self._tell, TaskAnswered(name, stop))
            case StopTask(name, save=save) if task := self.tasks.get(name):
                code = 0 if save else TERMINATED
                asyncio.get_running_loop().call_later(task.leaves_s, self._end, name, code, save)

    def measure(self, name: TaskId) -> Measurement | None:
        if not (task := self.tasks.get(name)):
            return None
        before, measurement = task.loops, task.measure(name, time.time() * 1000)
        if before <= LOOPS_TO_A_HABIT < task.loops:
            asyncio.get_running_loop().call_soon(self._tell, TaskLooped(name))
        return measurement

    def flows(self) -> list[Flows]:
        return [task.flows for task in self.tasks.values() if task.flows]

    def take_link_checks(self) -> list[LinksChecked]:
        return []

    async def check_rack(self, request: CheckRack) -> RackChecked:
        return RackChecked(request.server, crosses_spine=False)

    async def read_log(self, request: ReadLog) -> LogChunk:
        return LogChunk(request.request, 0, b"", 0)

    def _start(self, launch: Launch) -> None:
        loop, name = asyncio.get_running_loop(), TaskId(launch.job, launch.attempt)
        task = self.tasks[name] = _Task(launch)
        servers = self._recorder.servers_of(launch.peers)
        place = launch.key, launch.node_rank, servers, launch.slots
        self._recorder.write(Began(time.time(), self._server, name.job, name.attempt, *place))
        self._record_plan(launch)
        loop.call_soon(self._tell, TaskStarted(name))
        if task.truth.lasts_s is not None:
            loop.call_later(task.truth.lasts_s, self._end, name, 0)

    def _record_plan(self, launch: Launch) -> None:
        plan = launch.job, launch.attempt, launch.version, launch.plan
        self._recorder.write(Planned(time.time(), self._server, *plan))

    def _end(self, name: TaskId, code: int, has_saved: bool = False) -> None:
        if self.tasks.pop(name, None):
            self._recorder.write(Ended(time.time(), self._server, name.job, name.attempt, code))
            self._tell(TaskGone(name, _SAVED if has_saved else Exit("exited", code)))


class FakeMeter:
    """Every task works. It reports when a real one would."""

    def __init__(self, runner: FakeRunner) -> None:
        self._tasks = runner.tasks
        self._repeats = False

    async def run(self) -> NoReturn:
        while True:
            await asyncio.Event().wait()

    def connected(self) -> None:
        self._repeats = True

    def reports(self) -> tuple[UseReport, ...]:
        repeats, self._repeats, due = self._repeats, False, []
        for name, task in self._tasks.items():
            task.activity.watched_s = time.monotonic() - task.began_s
            task.reported = (new := task.reported.following(task.activity)) or task.reported
            if new or (repeats and task.reported.watched_s):
                due.append(UseReport(*name, task.reported.use))
        return tuple(due)

    def consumed(self, statuses: Sequence[TaskStatus]) -> tuple[tuple[str, int, Consumed], ...]:
        totals = Consumed(9e4, 900_000, 8e3, 7e3, 70_000)
        return tuple((one.job, one.attempt, totals) for one in statuses if one.exit)
