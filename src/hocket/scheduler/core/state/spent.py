"""What a user has used under one tenant."""

from msgspec import Struct
from msgspec.structs import replace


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

    def charged(self, accelerator_s: float, loss: float, core_s: float = 0.0) -> "Spent":
        lost_s = self.lost_accelerator_s + accelerator_s * loss
        held_s, core_s = self.accelerator_s + accelerator_s, self.core_s + core_s
        return replace(self, accelerator_s=held_s, lost_accelerator_s=lost_s, core_s=core_s)

    def lent(self, accelerator_s: float) -> "Spent":
        return replace(self, borrowed_s=self.borrowed_s + accelerator_s)

    def evicted(self, lost_s: float) -> "Spent":
        return replace(self, evictions=self.evictions + 1, evicted_s=self.evicted_s + lost_s)

    def stopped(self, accelerator_s: float) -> "Spent":
        saving_s = self.stop_accelerator_s + accelerator_s
        return replace(self, stops=self.stops + 1, stop_accelerator_s=saving_s)

    def declined(self) -> "Spent":
        return replace(self, declined_stops=self.declined_stops + 1)
