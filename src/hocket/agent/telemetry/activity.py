"""Tells which of a task's accelerators are unused, from samples. It has no I/O and no clock.

One is unused once it has done nothing for three minutes, unless its task *prepares*: it computes,
reads or writes while none of its accelerators works, as when it loads, compiles or saves. That
excuses a real GPU for an hour. Emulated ones are seen to work only by the gate, so it excuses them
for as long as it lasts. Time counts only between samples, so an absent agent names nobody.
"""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from hocket.agent.telemetry.gpus import GpuSample
from hocket.agent.telemetry.processes import Counts
from hocket.model.use import USE_REPEATED_S, Consumed, TaskUse

UNUSED_AFTER_S = 180.0
PREPARING_S = 3600.0
PAUSE_S = 60.0  # with none of its accelerators at work, after which a task may be preparing
FIRST_REPORT_S = 9.0  # so that short jobs cost no message

# What a monitor or an idle notebook does stays well below these.
BUSY_CORES = 0.03
BUSY_BYTES_A_SECOND = 250_000
TWITCH_S = 60.0  # at those rates: the work that a monitor may do at once


class Sample(NamedTuple):
    passed_s: float  # since the one before
    counts: Counts
    gpus: Sequence[GpuSample | None] | None  # by slot; None for all if they are emulated
    gate: int | None = None  # changes with each loop
    traffic: int | None = None  # changes as it sends


class Activity(Struct):
    quiet_s: list[float]  # by slot: since it last worked, or the task began
    has_worked: set[int] = set()  # indexes of that
    unprepared_s: float = 0.0  # since the task last prepared
    watched_s: float = 0.0
    counts: Counts = Counts()
    tokens: tuple[int | None, int | None] = (None, None)
    consumed: Consumed = Consumed()
    latest: TaskUse = TaskUse()  # without its rates
    effort_s: float = 0.0  # how far its recent work is ahead of the rates that count as busy

    def take(self, sample: Sample) -> None:
        passed_s, counts, gpus, gate, traffic = sample
        self._note_work(sample)
        unused = [n for n in self._readable(gpus) if self._is_unused(n, gpus is not None)]
        working = [n for n in self.has_worked if self.quiet_s[n] < UNUSED_AFTER_S]
        read = list(filter(None, gpus or ()))
        self.latest = TaskUse(
            unused=len(unused),
            working=len(set(working).intersection(self._readable(gpus))),
            unread=len(gpus or ()) - len(read),
            sampled=len(read),
            gpu_memory_mib=sum(gpu.memory_mib for gpu in read),
            memory_mib=counts.memory_bytes >> 20,
            quiet_s=int(min((self.quiet_s[n] for n in unused), default=0)),
        )
        self.consumed += Consumed(
            max(0.0, counts.cpu_s - self.consumed.cpu_s),
            self.latest.memory_mib,
            passed_s * len(read),
            passed_s * sum(gpu.busy for gpu in read),
            max((gpu.memory_mib for gpu in read), default=0),
            passed_s * len(unused),
        )
        self.counts, self.tokens = counts, (self.tokens[0] if gate is None else gate, traffic)
        self.watched_s += passed_s

    def _note_work(self, sample: Sample) -> None:
        """Counts fall when a process ends, which is a sign of life too."""
        passed_s, counts, gpus, gate, traffic = sample
        for n in self._readable(gpus):
            if gpu.busy if gpus and (gpu := gpus[n]) else gate not in (None, self.tokens[0]):
                self.quiet_s[n] = 0.0
                self.has_worked.add(n)
            else:
                self.quiet_s[n] += passed_s
        work_s = max(
            abs(counts.cpu_s - self.counts.cpu_s) / BUSY_CORES,
            abs(counts.moved_bytes - self.counts.moved_bytes) / BUSY_BYTES_A_SECOND,
        )
        self.effort_s = max(0.0, min(self.effort_s, TWITCH_S) + work_s - passed_s)
        is_busy = (
            self.effort_s > TWITCH_S
            or gate not in (None, self.tokens[0])
            or traffic not in (None, 0, self.tokens[1])  # a new agent counts that from 0
        )
        is_paused = all(self.quiet_s[n] > PAUSE_S for n in self.has_worked)
        self.unprepared_s = 0.0 if is_busy and is_paused else self.unprepared_s + passed_s

    def _readable(self, gpus: Sequence[GpuSample | None] | None) -> list[int]:
        return [n for n in range(len(self.quiet_s)) if gpus is None or gpus[n]]

    def _is_unused(self, n: int, is_real: bool) -> bool:
        is_overdue = is_real and self.quiet_s[n] >= PREPARING_S
        return is_overdue or min(self.quiet_s[n], self.unprepared_s) >= UNUSED_AFTER_S


class Reported(NamedTuple):
    """A task's last report, and what it was made from."""

    use: TaskUse = TaskUse()
    watched_s: float = 0.0
    consumed: Consumed = Consumed()

    def following(self, activity: Activity) -> "Reported | None":
        """The next, if that is due. A new task reports more often."""
        old, new, passed_s = self.use, activity.latest, activity.watched_s - self.watched_s
        is_news = (old.unused, old.working, old.unread) != (new.unused, new.working, new.unread)
        is_due = is_news or passed_s >= min(USE_REPEATED_S, 3 * self.watched_s)
        if not (is_due and passed_s and activity.watched_s >= FIRST_REPORT_S):
            return None
        cores = (activity.consumed.cpu_s - self.consumed.cpu_s) / passed_s
        gpus = (activity.consumed.busy_gpu_s - self.consumed.busy_gpu_s) / passed_s
        percent = round(100 * min(gpus, new.sampled))
        use = replace(new, millicores=round(1000 * cores), gpu_percent=percent)
        return Reported(use, activity.watched_s, activity.consumed)
