"""A running job of either kind, as the planner of CPU jobs knows it."""

from dataclasses import dataclass

from hocket.model.job import Request
from hocket.model.plan import Placement


@dataclass(eq=False, slots=True)
class Holder:
    request: Request
    placement: Placement
    started_s: float
    is_leaving: bool = False

    @property
    def slots(self) -> int:
        return len(self.placement.slots)

    @property
    def killed_s(self) -> float:
        return self.request.killed_s(self.started_s)
