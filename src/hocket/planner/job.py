"""A running job, as a planner knows it."""

from dataclasses import dataclass

from hocket.model.job import Profile, Request
from hocket.model.plan import Placement, Plan
from hocket.model.planning import Placed


@dataclass(eq=False, slots=True)
class Job:
    request: Request
    placement: Placement
    started_s: float
    plan: Plan
    profile: Profile | None

    def is_at(self, placed: Placed, leads: bool) -> bool:
        """The log may shorten a plan's pins, so a planner that leads goes by its own."""
        has_its_plan = leads or (self.plan, self.profile) == (placed.plan, placed.profile)
        return has_its_plan and self.placement == placed.placement
