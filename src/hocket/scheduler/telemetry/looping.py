"""How the jobs that are seen to loop just now spend their accelerators."""

from msgspec import Struct

_PARTS = 2**30  # of an accelerator. The sums count in whole parts, so that no rounding piles up


class _Noted(Struct, gc=False):
    accelerators: int = 0
    used: int = 0
    colliding: int = 0  # parts of each that is used
    holding: int = 0


class Looping:
    """Accelerators' worth of time."""

    def __init__(self) -> None:
        self.accelerators = self._colliding = self._holding = 0
        self.unused = 0  # accelerators, which count in none of those
        self.unused_by_job: dict[str, int] = {}
        self._noted: dict[str, _Noted] = {}

    @property
    def colliding(self) -> float:
        return self._colliding / _PARTS

    @property
    def holding(self) -> float:
        return self._holding / _PARTS

    def note(self, job: str, accelerators: int, colliding: float, holding: float) -> None:
        """`colliding` and `holding` are shares of its loop."""
        if (noted := self._noted.get(job)) is None:
            noted = self._noted[job] = _Noted()
        self._count(noted, 0)
        noted.accelerators = accelerators
        noted.colliding, noted.holding = round(colliding * _PARTS), round(holding * _PARTS)
        self._count(noted, max(0, accelerators - self.unused_by_job.get(job, 0)))

    def put_unused(self, job: str, accelerators: int) -> None:
        self.unused += accelerators - self.unused_by_job.pop(job, 0)
        if accelerators:
            self.unused_by_job[job] = accelerators
        if noted := self._noted.get(job):
            self._count(noted, max(0, noted.accelerators - accelerators))

    def drop(self, job: str) -> None:
        if noted := self._noted.pop(job, None):
            self._count(noted, 0)

    def _count(self, noted: _Noted, used: int) -> None:
        more, noted.used = used - noted.used, used
        self.accelerators += more
        self._colliding += more * noted.colliding
        self._holding += more * noted.holding
