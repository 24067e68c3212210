"""How long a job may be overtaken. After that it is due, and idle servers are gathered for it.

Two limits hold, and the earlier one counts. One is a multiple of the time that the cluster needs
to work off the queue, so an empty queue makes nobody wait. The other is a little more than the job
would have waited under a conventional scheduler, which the twin estimates.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from hocket.model.job import Request
from hocket.planner.applicant import Applicant
from hocket.planner.placement import Candidate
from hocket.planner.prices import Prices
from hocket.planner.slots import Slots
from hocket.planner.twin import Twin

LEAST_S = 120.0  # or a twentieth of the job's life, if that is less
MOST_RENT_S = 1500.0
SLIGHT_LOSS = 0.03  # not worth a wait, where there is room for all


@dataclass(eq=False, slots=True)
class Entry:
    """A job near enough to the front of the queue to be considered."""

    request: Request
    job: Applicant
    seen_s: float  # when it came this near
    patience_s: float = LEAST_S
    hurried: bool = False  # it came in a flood
    unavoidable: float | None = None  # its cost on an empty cluster
    cost: float | None = None  # its cost now: estimated, until it has a candidate
    candidate: Candidate | None = None

    @property
    def due_s(self) -> float:
        return self.seen_s + self.patience_s

    def age(self, now_s: float) -> float:
        """1 when it is due."""
        return (now_s - self.seen_s) / self.patience_s


def set_patience(entries: Sequence[Entry], slots: Slots, twin: Twin, prices: Prices) -> None:
    wanted = sum(entry.job.servers for entry in entries)
    work_s = sum(entry.job.servers * entry.job.lifetime_s for entry in entries)
    backlog_s = work_s * max(0, 1 - slots.idle_servers / wanted) / slots.usable_servers
    for entry in entries:
        request, servers = entry.request, entry.job.servers
        least_s = min(LEAST_S, entry.job.lifetime_s / 20)
        # A job of one server fits any hole, so there is little for it to wait for.
        haste = 1 + servers / prices.bulky_servers + 4 / servers**3
        patience_s = least_s + prices.backlogs * backlog_s / haste
        if (fair_s := twin.fair_wait_s(request)) is not None:
            most_s = (
                prices.fair * fair_s + prices.usual * twin.usual_wait_s(request) + prices.grace_s
            )
            patience_s = min(patience_s, twin.queued_s(request) + most_s - entry.seen_s)
        entry.patience_s = max(least_s, patience_s)


def worth_waiting_s(entry: Entry, candidate: Candidate, prices: Prices) -> float:
    """With room for all, a wait is the only cost of waiting: it is held against the job's loss."""
    loss = candidate.lost / entry.job.servers
    if loss < SLIGHT_LOSS:
        return 0.0
    return entry.patience_s + min(MOST_RENT_S, prices.rent * loss * entry.job.lifetime_s)
