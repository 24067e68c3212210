"""What jobs really use of what they hold. `agent.telemetry.activity` says what counts as unused.

Reports of running tasks are telemetry. Only a task's totals reach the log, along with its exit.
"""

from typing import Annotated

from msgspec import Meta, Struct

from hocket.model import words
from hocket.model.spec import Name

USE_REPEATED_S = 120.0  # a new verdict is reported at once
MOST_S = 1e15  # in a total, since JSON has no infinity
MOST_AMOUNT = 2**40

Amount = Annotated[int, Meta(ge=0, le=MOST_AMOUNT)]
Seconds = Annotated[float, Meta(ge=0)]


class TaskUse(Struct, frozen=True, array_like=True, gc=False):
    """One task since its last report. All but `quiet_s` add up over a job's tasks."""

    unused: Amount = 0  # accelerators
    working: Amount = 0  # likewise
    unread: Amount = 0  # real ones, of which the driver says nothing
    sampled: Amount = 0  # those that the next two are of
    gpu_percent: Amount = 0
    gpu_memory_mib: Amount = 0
    millicores: Amount = 0
    memory_mib: Amount = 0
    quiet_s: Amount = 0  # for which the unused ones have done nothing


class UseReport(Struct, frozen=True, array_like=True, gc=False):
    job: Name
    attempt: Annotated[int, Meta(ge=0, le=2**62)]
    use: TaskUse


class Consumed(Struct, frozen=True, array_like=True, gc=False):
    """The totals of one task, or of several."""

    cpu_s: Seconds = 0.0
    peak_memory_mib: Amount = 0  # on one server
    sampled_gpu_s: Seconds = 0.0
    busy_gpu_s: Seconds = 0.0
    peak_gpu_memory_mib: Amount = 0  # on one GPU
    unused_accelerator_s: Seconds = 0.0

    def __add__(self, other: "Consumed") -> "Consumed":
        return Consumed(
            min(MOST_S, self.cpu_s + other.cpu_s),
            max(self.peak_memory_mib, other.peak_memory_mib),
            min(MOST_S, self.sampled_gpu_s + other.sampled_gpu_s),
            min(MOST_S, self.busy_gpu_s + other.busy_gpu_s),
            max(self.peak_gpu_memory_mib, other.peak_gpu_memory_mib),
            min(MOST_S, self.unused_accelerator_s + other.unused_accelerator_s),
        )


class JobUse(Struct, frozen=True):
    """What a running job uses, on all its servers together. Figures are up to two minutes old."""

    servers: int  # that have reported
    cores: float
    memory_gib: float
    gpu_busy: float | None  # the share of the time in which its GPUs ran kernels; none: unknown
    gpu_memory_gib: float
    unread_accelerators: int  # real ones whose use cannot be told
    idle_since_s: float | None  # about when its unused accelerators last did anything

    @property
    def in_words(self) -> str:
        text = f"{self.cores:,.1f} cores and {words.size(self.memory_gib)} of memory"
        if self.gpu_busy is not None:
            memory = words.size(self.gpu_memory_gib)
            text += f"; its GPUs are busy {self.gpu_busy:.0%} of the time, and hold {memory}"
        if unread := self.unread_accelerators:
            text += f"; Hocket cannot tell the use of {words.count(unread, 'accelerator')}"
        return text


class JobTotals(Struct, frozen=True):
    """What a job's ended tasks used, in all its attempts. A lost server's part is missing."""

    cpu_s: float
    peak_memory_gib: float  # on one server; 0 if it ended before it was sampled
    gpu_busy: float | None  # as in `JobUse`
    peak_gpu_memory_gib: float  # on one GPU
    unused_accelerator_s: float

    @classmethod
    def of(cls, it: Consumed) -> "JobTotals":
        busy = min(1.0, it.busy_gpu_s / it.sampled_gpu_s) if it.sampled_gpu_s else None
        memory_gib, gpu_memory_gib = it.peak_memory_mib / 1024, it.peak_gpu_memory_mib / 1024
        return cls(it.cpu_s, memory_gib, busy, gpu_memory_gib, it.unused_accelerator_s)

    @property
    def in_words(self) -> str:
        unused_h = self.unused_accelerator_s / 3600
        parts = (
            f"{words.duration(self.cpu_s)} of processor time",
            self.peak_memory_gib and f"up to {words.size(self.peak_memory_gib)} on a server",
            self.gpu_busy is not None and f"GPUs busy {self.gpu_busy:.0%} of the time",
            unused_h and f"{unused_h:,.2f} accelerator-hours unused",
        )
        return ", ".join(str(part) for part in parts if part)
