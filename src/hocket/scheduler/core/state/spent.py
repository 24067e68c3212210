"""What a user has used under one tenant."""

from typing import Any

from msgspec import Struct
from msgspec.structs import astuple, replace

from hocket.model.planning import Holder


class Spent(Struct, frozen=True, array_like=True):
    accelerator_s: float = 0.0
    lost_accelerator_s: float = 0.0
    stops: int = 0
    stop_accelerator_s: float = 0.0
    declined_stops: int = 0
    core_s: float = 0.0  # by CPU jobs
    borrowed_s: float = 0.0  # the part of `accelerator_s` that borrowers held
    evictions: int = 0  # of borrowers
    evicted_s: float = 0.0  # the part of `borrowed_s` whose work an eviction lost
    # The parts of `accelerator_s` and `core_s` that came too late to be in any job's charge.
    late_s: float = 0.0
    late_core_s: float = 0.0

    def charged(self, accelerator_s: float, loss: float, core_s: float = 0.0) -> "Spent":
        lost_s = self.lost_accelerator_s + accelerator_s * loss
        held_s, core_s = self.accelerator_s + accelerator_s, self.core_s + core_s
        return replace(self, accelerator_s=held_s, lost_accelerator_s=lost_s, core_s=core_s)

    def plus(self, other: "Spent", times: float = 1) -> "Spent":
        """Counts stay whole."""
        pairs = zip(astuple(self), astuple(other), _IS_COUNT, strict=True)
        sums: list[Any] = [a + (round(b * times) if whole else b * times) for a, b, whole in pairs]
        return Spent(*sums)

    def lent(self, accelerator_s: float) -> "Spent":
        return replace(self, borrowed_s=self.borrowed_s + accelerator_s)

    def evicted(self, lost_s: float) -> "Spent":
        return replace(self, evictions=self.evictions + 1, evicted_s=self.evicted_s + lost_s)

    def stopped(self, accelerator_s: float) -> "Spent":
        saving_s = self.stop_accelerator_s + accelerator_s
        return replace(self, stops=self.stops + 1, stop_accelerator_s=saving_s)

    def declined(self) -> "Spent":
        return replace(self, declined_stops=self.declined_stops + 1)


NO_USAGE = Spent()
_IS_COUNT = tuple(isinstance(zero, int) for zero in astuple(NO_USAGE))


class Payer(Struct, frozen=True, array_like=True, gc=False):
    """Who pays for a job, and for what."""

    holder: Holder
    for_cores: bool
    borrows: bool

    def spent(self, cost_s: float, is_late: bool = False) -> Spent:
        if self.for_cores:
            return Spent(core_s=cost_s, late_core_s=cost_s * is_late)
        return Spent(cost_s, borrowed_s=cost_s * self.borrows, late_s=cost_s * is_late)


class Booking(Struct, frozen=True, array_like=True, gc=False):
    """A part of a job's charge, and when that was used. Whole seconds keep tickets small."""

    began_s: int
    lasted_s: int
    cost_s: int
