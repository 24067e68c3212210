"""The jobs that span servers and have stopped looping, for which no neighbour should be held.

A job's reports also stop while its agents are away, and then it loops on. So the planner is told
only once all its servers have been heard for long enough to have reported.
"""

from itertools import islice

from hocket.scheduler.core.state.state import State
from hocket.scheduler.telemetry.representative import TIMED_REPORT_AWAITED_S

JOBS_AT_ONCE = 100


class QuietJobs:
    def __init__(self) -> None:
        self._jobs: set[str] = set()
        self._untold: dict[str, float | None] = {}  # with the uptime when all servers were heard
        self._planner: object = None

    def note(self, job: str, is_quiet: bool) -> None:
        if not is_quiet:
            self._jobs.discard(job)
            self._untold.pop(job, None)
        elif job not in self._jobs:
            self._jobs.add(job)
            self._untold[job] = None

    def take(self, state: State, planner: object) -> list[str]:
        """Those to tell this planner of. A new one is told of all."""
        if planner != self._planner:
            self._planner, self._untold = planner, dict.fromkeys(sorted(self._jobs))
        now_s, sure = state.ledger.uptime_s, []
        for name in list(islice(self._untold, JOBS_AT_ONCE)) if planner else ():
            heard_s = self._untold.pop(name)
            if state.silent and not state.silent.isdisjoint(state.jobs[name].placement.servers):
                self._untold[name] = None
            elif heard_s is None or now_s < heard_s + TIMED_REPORT_AWAITED_S:
                self._untold[name] = now_s if heard_s is None else heard_s
            else:
                sure.append(name)
        return sure
