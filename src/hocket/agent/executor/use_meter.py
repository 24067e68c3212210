"""Samples what each task uses, and says what to report of it.

What has been seen is kept in the runtime folder, so the next agent counts on from there.
"""

import asyncio
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NoReturn, Protocol

from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from hocket.agent.core.events import TaskId
from hocket.agent.executor.devices import Devices
from hocket.agent.executor.disk_calls import in_own_thread
from hocket.agent.shim.cgroups import Cgroup
from hocket.agent.shim.launch_table import LaunchEntry
from hocket.agent.telemetry import processes
from hocket.agent.telemetry.activity import Activity, Reported, Sample
from hocket.agent.telemetry.gpus import GpuWatch
from hocket.agent.telemetry.loops import Progress, gate_progress
from hocket.agent.timeouts import ABSENCE_S, USE_SAMPLE_S
from hocket.model.messages import TaskStatus
from hocket.model.resources import SEATS
from hocket.model.use import Consumed, UseReport
from hocket.site.containment import contained


class Tasks(Protocol):
    def begun(self) -> Mapping[TaskId, LaunchEntry]:
        """Those that have or had a shim, until they are forgotten."""

    def has_ended(self, name: TaskId) -> bool: ...

    def pids(self, name: TaskId) -> set[int]: ...

    def ended_cpu_s(self, name: TaskId) -> float:
        """Of the processes that its shim has reaped."""

    def gate_file(self, name: TaskId) -> bytes | None: ...


class UseMeter:
    def __init__(
        self,
        tasks: Tasks,
        traffic_of: Callable[[TaskId], Progress | None],
        devices: Devices,
        record: Path,
    ) -> None:
        self._tasks = tasks
        self._traffic_of = traffic_of
        self._devices = devices
        self._record = record
        self._gpus = GpuWatch()
        self._activities: dict[int, Activity] = {}  # by the tasks' tags
        self._reported: dict[int, Reported] = {}  # likewise
        self._sent: set[int] = set()  # on this connection
        with suppress(OSError, DecodeError):
            self._activities, self._reported = msgpack.decode(
                record.read_bytes(), type=tuple[dict[int, Activity], dict[int, Reported]]
            )

    async def run(self) -> NoReturn:
        """The agent must have adopted its tasks."""
        watched, kept = set[int](), b""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._gpus.run(self._holds_gpus))
            while True:
                begun = self._tasks.begun()
                for name, entry in begun.items():
                    if entry.tag not in watched:
                        group.create_task(self._watch(name, entry))
                watched = {entry.tag for entry in begun.values()}
                for tag in self._activities.keys() - watched:
                    del self._activities[tag]
                    self._reported.pop(tag, None)
                if kept != (kept := msgpack.encode((self._activities, self._reported))):
                    await in_own_thread(partial(self._keep, kept))
                await asyncio.sleep(USE_SAMPLE_S / 5)

    def connected(self) -> None:
        self._sent = set()

    def reports(self) -> tuple[UseReport, ...]:
        """Those to send with this ping."""
        sent, self._sent, due = self._sent, set(), []
        for name, entry in self._running():
            activity, last = self._activities.get(entry.tag), self._reported.get(entry.tag)
            new = activity and (last or Reported()).following(activity)
            if report := new or (entry.tag not in sent and last):
                self._reported[entry.tag] = report
                due.append(UseReport(*name, report.use))
            self._sent.add(entry.tag)
        return tuple(due)

    def consumed(self, statuses: Iterable[TaskStatus]) -> tuple[tuple[str, int, Consumed], ...]:
        """Of those that have ended."""
        begun, found = self._tasks.begun(), []
        for name in (TaskId(one.job, one.attempt) for one in statuses if one.exit):
            if entry := begun.get(name):
                sampled = self._activities.get(entry.tag, Activity([])).consumed
                cpu_s = max(sampled.cpu_s, self._tasks.ended_cpu_s(name))
                found.append((name.job, name.attempt, replace(sampled, cpu_s=cpu_s)))
        return tuple(found)

    def _running(self) -> list[tuple[TaskId, LaunchEntry]]:
        return [each for each in self._tasks.begun().items() if not self._tasks.has_ended(each[0])]

    def _holds_gpus(self) -> bool:
        return any(self._devices.uuid(slot) for _, it in self._running() for slot in it.slots)

    async def _watch(self, name: TaskId, entry: LaunchEntry) -> None:
        """Each task has its own reader, so one that blocks it hides no other."""
        activity = self._activities.setdefault(entry.tag, Activity([0.0] * len(_slots(entry))))
        sampled_s = time.monotonic()
        await asyncio.sleep(USE_SAMPLE_S if activity.watched_s else USE_SAMPLE_S / 5)
        while not self._tasks.has_ended(name):
            with contained(f"sample what {name} uses"):
                count = partial(self._count, name, entry, self._tasks.ended_cpu_s(name))
                activity.take(self._sample(name, entry, await in_own_thread(count), sampled_s))
            sampled_s = time.monotonic()
            await asyncio.sleep(USE_SAMPLE_S)

    def _count(self, name: TaskId, entry: LaunchEntry, ended_cpu_s: float) -> processes.Counts:
        cgroup = Cgroup(entry.cgroup) if entry.cgroup else None
        return processes.count(self._tasks.pids(name), ended_cpu_s, cgroup)

    def _sample(
        self, name: TaskId, entry: LaunchEntry, counts: processes.Counts, since_s: float
    ) -> Sample:
        gpus = [self._gpus.since(self._devices.uuid(slot), since_s) for slot in _slots(entry)]
        gate, traffic = gate_progress(self._tasks.gate_file(name) or b""), self._traffic_of(name)
        return Sample(
            min(time.monotonic() - since_s, ABSENCE_S),
            counts,
            gpus if self._devices.is_real else None,
            gate.token if gate else None,
            traffic.token if traffic else None,
        )

    def _keep(self, data: bytes) -> None:
        with suppress(OSError):
            (draft := Path(f"{self._record}.new")).write_bytes(data)
            draft.replace(self._record)


def _slots(entry: LaunchEntry) -> list[int]:
    return [place for place in entry.slots if place not in SEATS]
