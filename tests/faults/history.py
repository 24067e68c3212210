"""A run's records, read back and indexed for the checkers."""

import math
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any, TypeVar, get_args

import msgspec
from msgspec.structs import replace

from hocket.agent.core.events import AuditedLaunch
from hocket.agent.core.state import HANDED_BACK
from hocket.model.api import FINISHED
from tests.faults.records import (
    Aside,
    Call,
    Census,
    Challenge,
    Charged,
    Episode,
    Exec,
    Exited,
    Fault,
    FaultKind,
    Fenced,
    Finished,
    Heard,
    Lingered,
    Looped,
    Order,
    Record,
    Saved,
    Seen,
    Setting,
    Setup,
    Signalled,
    Started,
    Stepped,
    SwitchedOff,
    Training,
    Unparked,
    Verdict,
    Window,
    WindowKind,
)

Item = TypeVar("Item")
Label = TypeVar("Label", bound=Hashable)

_Sign = Started | Looped | Lingered | Signalled | Saved | Unparked | Finished | Exited


@dataclass
class Process:
    started: Started
    last_sign_s: float  # of it or its orphan
    loops: list[Looped] = field(default_factory=list)
    exited: Exited | None = None
    signalled_s: float | None = None
    has_saved: bool = False
    saved_s: float | None = None  # the last time
    finished_s: float | None = None  # of a trainer
    parked: list[tuple[float, float]] = field(default_factory=list)  # from when until when

    def __str__(self) -> str:
        it = self.started
        return f"rank {it.rank} of job {it.job}, attempt {it.attempt}, on server {it.server}"


class History:
    def __init__(self, records: Iterable[Record | Verdict]) -> None:
        by_type: dict[type, list[Any]] = grouped(records, type)
        self.setup: Setup = by_type[Setup][0]
        calls = [*by_type[Call], *_for_elements(by_type[Call]), *_for_parts(by_type[Call])]
        self.calls: list[Call] = sorted(calls, key=lambda call: call.answered_s)
        self.execs: list[Exec] = by_type[Exec]
        self.signs_of_step = grouped(by_type[Stepped], lambda sign: str(sign.name))
        self.asides_of = grouped(by_type[Aside], lambda aside: str(aside.key))
        self.censuses: list[Census] = by_type[Census]
        self.charges: list[Charged] = by_type[Charged]
        self.challenges: list[Challenge] = by_type[Challenge]
        self.settings: list[Setting] = by_type[Setting]
        self.faults: list[Fault] = by_type[Fault]
        self.power_offs: list[SwitchedOff] = by_type[SwitchedOff]
        self.fences: list[Fenced] = by_type[Fenced]
        self.heard: list[Heard] = by_type[Heard]
        self.episodes: list[Episode] = by_type[Episode]
        self._windows: list[Window] = by_type[Window]
        self.calls_of = grouped(self.calls, lambda call: call.key)
        self.verdicts_on = grouped(by_type[Verdict], lambda verdict: int(verdict.server))
        self.processes = _processes([sign for kind in get_args(_Sign) for sign in by_type[kind]])
        self.processes_of = grouped(self.processes, lambda process: process.started.key)
        self.acknowledged: dict[str, Call] = {}
        for call in self.calls:
            if call.verb == "submit" and call.outcome == "done":
                self.acknowledged.setdefault(call.key, call)

    @cached_property
    def orders(self) -> dict[str, Order]:
        """By key: what was first sent under it."""
        return {call.key: call.order for call in reversed(self.calls) if call.order}

    @cached_property
    def key_of(self) -> dict[str, str]:
        return {call.job: call.key for call in self.calls if call.job}

    def elements(self, key: str) -> list[str]:
        """The keys of an array's elements, or else just the job's own."""
        count = self.orders[key].elements if key in self.orders else 0
        return [element_of(key, index) for index in range(count)] or [key]

    def parts(self, key: str) -> list[str]:
        """The keys of all the parts of its set, or else just the job's own."""
        count = self.orders[key].parts if key in self.orders else 0
        return [part_of(key.partition("#")[0], index) for index in range(count)] or [key]

    def sharing_its_fate(self, key: str) -> list[str]:
        """Likewise, unless they fail apart."""
        return [key] if key in self.orders and self.orders[key].fail_apart else self.parts(key)

    def beside(self, key: str, attempt: int) -> list[tuple[str, str, int]]:
        """The key, job and attempt of each other part of its set that was placed with this one."""
        if len(parts := self.parts(key)) == 1 or key not in self.acknowledged:
            return []
        own_s, found = self.first_ordered_s.get((self.acknowledged[key].job, attempt)), []
        for part in (it for it in parts if it != key):
            job = self.acknowledged[part].job
            ordered = [(at_s, n) for (it, n), at_s in self.first_ordered_s.items() if it == job]
            gaps = [(abs(at_s - own_s), n) for at_s, n in ordered] if own_s else []
            found.append((part, job, min(gaps, default=(0.0, attempt))[1]))
        return found

    def end_of(self, key: str) -> Seen | None:
        views = (call.seen for call in self.calls_of[key] if call.seen)
        return next((seen for seen in views if seen.state in FINISHED), None)

    def trainings(self) -> Iterator[tuple[str, Order, Training]]:
        for key, made in self.acknowledged.items():
            if made.order and made.order.training:
                yield key, made.order, made.order.training

    def gang(self, key: str, attempt: int) -> list[Process]:
        return [each for each in self.processes_of[key] if each.started.attempt == attempt]

    def over_s(self, key: str, attempt: int) -> float:
        """By when an answer or a later attempt had shown that this one was over."""
        later_s = [p.started.at_s for p in self.processes_of[key] if p.started.attempt > attempt]
        shown_s = [
            call.answered_s
            for call in self.calls_of[key]
            if call.seen and (call.seen.attempt > attempt or call.seen.state in FINISHED)
        ]
        return min(later_s + shown_s, default=math.inf)

    @cached_property
    def first_ordered_s(self) -> dict[tuple[str, int], float]:
        """By job and attempt: when an agent first heard of it."""
        verdicts = (verdict for some in self.verdicts_on.values() for verdict in some)
        latest_first = sorted(verdicts, key=lambda verdict: -verdict.at_s)
        return {(one.job, one.attempt): v.at_s for v in latest_first for one in v.launches}

    @cached_property
    def ordered_to(self) -> dict[tuple[str, int], set[int]]:
        """By job and attempt: the servers whose agents heard of it."""
        servers = defaultdict(set)
        for server, launch in self._launches():
            servers[launch.job, launch.attempt].add(server)
        return servers

    @cached_property
    def told_to_start(self) -> set[tuple[str, int]]:
        return {(one.job, one.attempt) for _, one in self._launches() if not one.standby}

    @cached_property
    def told_to_stop(self) -> set[tuple[str, int]]:
        return {(launch.job, launch.attempt) for _, launch in self._launches() if launch.stop}

    @cached_property
    def told_to_save(self) -> set[tuple[str, int]]:
        return {(launch.job, launch.attempt) for _, launch in self._launches() if launch.save}

    @cached_property
    def handed_back(self) -> set[tuple[str, int]]:
        """The attempts that an agent has refused to start, because its last few jobs failed."""
        verdicts = (verdict for some in self.verdicts_on.values() for verdict in some)
        refusals = (verdict for verdict in verdicts if verdict.why == HANDED_BACK.detail)
        return {(launch.job, launch.attempt) for each in refusals for launch in each.launches}

    def _launches(self) -> Iterator[tuple[int, AuditedLaunch]]:
        for server, verdicts in self.verdicts_on.items():
            yield from ((server, launch) for verdict in verdicts for launch in verdict.launches)

    def windows(self, kind: WindowKind) -> list[Window]:
        return [window for window in self._windows if window.kind == kind]

    def struck(
        self, servers: Iterable[int], from_s: float, to_s: float, kinds: Collection[FaultKind]
    ) -> list[Fault]:
        """The faults of these kinds in force on one of the servers at some time in between."""
        wanted = set(servers)
        cuts = (
            Fault("power cut", off.at_s, off.at_s + 1, (off.server,)) for off in self.power_offs
        )
        return [
            fault
            for fault in (*self.faults, *cuts)
            if fault.kind in kinds
            and fault.began_s <= to_s + self.setup.slack_s
            and fault.ended_s >= from_s - self.setup.slack_s
            and not wanted.isdisjoint(fault.servers)
        ]


def grouped(items: Iterable[Item], label: Callable[[Item], Label]) -> dict[Label, list[Item]]:
    """A label that no item has gives an empty list."""
    groups = defaultdict(list)
    for item in items:
        groups[label(item)].append(item)
    return groups


def element_of(key_or_job: str, index: int) -> str:
    return f"{key_or_job}_{index}"


def _for_elements(calls: list[Call]) -> Iterator[Call]:
    """An array's submission, cancellation and update are also those of each of its elements.

    So an element has a key of its own here, and every checker takes it for a job like any other.
    """
    sizes = {call.key: call.order.elements for call in calls if call.order}
    for call in calls:
        if call.verb in ("submit", "cancel", "update"):
            order = call.order and replace(call.order, elements=0)
            for index in range(sizes.get(call.key, 0)):
                key, job = element_of(call.key, index), call.job and element_of(call.job, index)
                yield replace(call, key=key, job=job, order=order, seen=None)


def part_of(key: str, index: int) -> str:
    return f"{key}#{index}" if index else key


def _for_parts(calls: list[Call]) -> Iterator[Call]:
    """A set's submission and its cancellation are also those of each further part."""
    sizes = {call.key: call.order.parts for call in calls if call.order}
    for call in calls:
        for index in range(1, sizes.get(call.key, 0)) if call.verb in ("submit", "cancel") else ():
            job = call.job and str(int(call.job) + index)
            yield replace(call, key=part_of(call.key, index), job=job, seen=None)


def _processes(signs: list[_Sign]) -> list[Process]:
    processes = {one.process: Process(one, one.at_s) for one in signs if isinstance(one, Started)}
    for sign in signs:
        process = processes[sign.process]
        process.last_sign_s = max(process.last_sign_s, sign.at_s)
        match sign:
            case Looped():
                process.loops.append(sign)
            case Signalled():
                process.signalled_s = process.signalled_s or sign.at_s
            case Saved(at_s=at_s):
                process.has_saved, process.saved_s = True, at_s
            case Unparked():
                process.parked.append((sign.since_s, sign.at_s))
            case Finished():
                process.finished_s = sign.at_s
            case Exited():
                process.exited = sign
    return sorted(processes.values(), key=lambda process: process.started.at_s)


def read_history(folder: Path) -> History:
    """Reads a run's records. It is safe to call while the run goes on."""
    records = _read(folder / "faults.jsonl", Setup | Fault | Fenced | Window | Episode)
    records += _read(folder / "clients.jsonl", Call)
    records += _read(folder / "challenges.jsonl", Challenge)
    records += _read(folder / "settings.jsonl", Setting)
    records += _read(folder / "steps.jsonl", Exec)
    records += read_step_signs(folder)
    records += _read(folder / "asides.jsonl", Aside)
    records += _read(folder / "usage.jsonl", Charged)
    records += read_power_offs(folder)
    records += (one for path in folder.glob("heard/*") for one in _read(path, Heard))
    records += (one for path in folder.glob("census-*.jsonl") for one in _read(path, Census))
    origins_s = {path.name: float(path.read_text()) for path in folder.glob("origin-*")}
    for name, kinds in ("processes", _Sign), ("audit", Verdict):
        for path in folder.glob(f"{name}-*.jsonl"):
            origin = path.stem.replace(name, "origin")
            later_s = origins_s.get(origin, 0.0) - origins_s.get("origin-clients", 0.0)
            records += (replace(line, at_s=line.at_s + later_s) for line in _read(path, kinds))
    return History(records)


def read_starts(folder: Path, key: str = "") -> list[Started]:
    """Reads a job's starts alone, which is quicker than a whole history."""
    files = folder.glob("processes-*.jsonl")
    lines = (line for path in files for line in _whole_lines(path).splitlines())
    wanted = (line for line in lines if b'"Started"' in line and key.encode() in line)
    return [msgspec.json.decode(line, type=Started) for line in wanted]


def has_looped(folder: Path, started: Started) -> bool:
    return has_written(folder, started, "Looped")


def has_written(folder: Path, started: Started, kind: str) -> bool:
    line = f'"{kind}", "process": "{started.process}"'
    return line.encode() in _whole_lines(folder / f"processes-{started.server}.jsonl")


def read_step_signs(folder: Path) -> list[Stepped]:
    return _read(folder / "stepped.jsonl", Stepped)


def read_power_offs(folder: Path) -> list[SwitchedOff]:
    return _read(folder / "power.jsonl", SwitchedOff)


def read_verdicts(folder: Path, server: int) -> list[Verdict]:
    return _read(folder / f"audit-{server}.jsonl", Verdict)


def _read(path: Path, kinds: Any) -> list[Any]:
    return msgspec.json.Decoder(kinds).decode_lines(_whole_lines(path))


def _whole_lines(path: Path) -> bytes:
    lines = path.read_bytes().rpartition(b"\n")[0] if path.exists() else b""
    return re.sub(rb"(?m)^.*\t", b"", lines)
