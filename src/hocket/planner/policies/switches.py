"""What a tuned Slurm site does: `--switches` with a wait.

A job starts only in the fewest racks that could ever hold it, the largest such job first. Once the
first in the queue has been passed over for its patience, best-fit's rules apply until it starts.

On a site with pods it counts pods, and perhaps racks too: see `nested`.
"""

from collections import defaultdict
from collections.abc import Iterable

from hocket.model.cluster import Cluster
from hocket.model.job import Request
from hocket.model.planning import Decision, JobView, Stop
from hocket.planner.placement.choosing import in_whole_segments
from hocket.planner.planner import Job
from hocket.planner.policies.baselines import (
    BACKFILL_DEPTH,
    DECISIONS_PER_CALL,
)
from hocket.planner.policies.nested import Nested

PATIENCE_S = 4 * 3600.0
STOPS_AFTER_S = 1800.0  # of the first job's patience


class Switches(Nested):
    def __init__(
        self, cluster: Cluster, patience_s: float = PATIENCE_S, by_racks: bool = False
    ) -> None:
        super().__init__(cluster, by_racks)
        self._patience_s = patience_s
        self._seen_s: dict[str, float] = {}  # when each job came among those that are looked at

    def _for_owners(self, now_s: float) -> list[Decision]:
        self.catch_up(now_s)
        if self._is_promising():
            return super()._for_owners(now_s)
        decisions: list[Decision] = []
        self.busy, self._promise = False, None
        while not self.busy and (front := self._look(now_s)):
            if now_s - self._seen_s[front[0].name] < self._patience_s:
                chosen = self._largest_compact(front)
            elif self._fits(front[0]):
                chosen = front[0]
            else:
                return decisions + self._backfill(front[0], now_s)
            if chosen is None:
                break
            decisions += self.start(chosen, now_s)
            self.busy = len(decisions) >= DECISIONS_PER_CALL
        return decisions

    def _look(self, now_s: float) -> list[Request]:
        front = list(map(self._taken, self._front(BACKFILL_DEPTH)))
        self._seen_s = {request.name: self._seen_s.get(request.name, now_s) for request in front}
        return front

    def _largest_compact(self, front: list[Request]) -> Request | None:
        """The earliest of the largest jobs that fit as compactly as on the empty site."""
        kinds: dict[tuple[int, int], Request] = {}
        for request in front:
            kinds.setdefault((request.accelerators, request.segment), request)
        for request in sorted(kinds.values(), key=lambda each: -each.accelerators):
            if self._fits(request) and (
                self._size(request) == 1 or self._is_compact(request, self.slots.idle_counts)
            ):
                return request
        return None


class Tidy(Switches):
    """`switches` with preemption. Nothing else starts in the moments for which jobs are saving."""

    def __init__(
        self, cluster: Cluster, patience_s: float = PATIENCE_S, by_racks: bool = False
    ) -> None:
        super().__init__(cluster, patience_s, by_racks)
        self._saving: set[str] = set()
        self._room_for: str | None = None

    def _follow_job(self, view: JobView) -> None:
        super()._follow_job(view)
        if view.job not in self.running or (view.placed and view.placed.stopping_s is None):
            self._saving.discard(view.job)

    def _for_owners(self, now_s: float) -> list[Decision]:
        self.busy = False
        if self._saving:
            return []
        decisions: list[Decision] = []
        owed, self._room_for = self.queue.get(self._room_for or ""), None
        if owed and self._largest_compact([owed := self._taken(owed)]):
            decisions += self.start(owed, now_s)
        decisions += super()._for_owners(now_s)
        front = self._look(now_s)
        if front and not self.busy and now_s - self._seen_s[front[0].name] >= STOPS_AFTER_S:
            decisions += self._make_room(front[0], now_s)
        return decisions

    def _make_room(self, first: Request, now_s: float) -> list[Decision]:
        """Empties the pods or racks with most to be had, and takes the rest at least cost."""
        wanted, (pods, racks) = self._size(first), self._fewest(first)
        on_server = self._stoppable_by_server(first, now_s)

        def cost(servers: list[int]) -> int:
            return _size({job for server in servers for job in on_server.get(server, ())})

        def ways(domains: list[list[int]], fewest: int) -> list[list[int]]:
            domains.sort(key=lambda domain: (-len(domain), cost(domain)))
            whole = [server for domain in domains[: fewest - 1] for server in domain]
            rest = wanted - len(whole)
            return [whole + each[:rest] for each in domains[fewest - 1 :] if len(each) >= rest]

        def emptiest_first(domain: list[list[int]]) -> list[int]:
            step = first.segment
            runs = (rack[at : at + step] for rack in domain for at in range(0, len(rack), step))
            return [server for run in sorted(runs, key=cost) for server in run]

        by_rack = [list(idle) for idle in self.slots.idle]
        for server in sorted(on_server, key=lambda server: _size(on_server[server])):
            by_rack[self.cluster.rack_of[server]].append(server)
        by_rack = in_whole_segments(by_rack, first.segment)
        by_pod = [[by_rack[rack] for rack in own.tolist()] for own in self._pods]
        if racks is None:
            options = ways([emptiest_first(pod) for pod in by_pod], pods)
        else:
            options = [way for pod in by_pod for way in ways(pod, racks)]
        if not options:
            return []
        victims = {job for server in min(options, key=cost) for job in on_server.get(server, ())}
        self._saving, self._room_for = {job.request.name for job in victims}, first.name
        return [Stop(name, "room", first.name) for name in sorted(self._saving)]

    def _stoppable_by_server(self, first: Request, now_s: float) -> dict[int, list[Job]]:
        """The servers that hold only younger jobs that may be stopped now."""
        on_server: dict[int, list[Job]] = defaultdict(list)
        fixed: set[int] = set()
        for job in self.running.values():
            request, ran_s = job.request, now_s - job.started_s
            younger = (-request.priority, request.submit_s) > (-first.priority, first.submit_s)
            if request.stoppable and younger and ran_s >= self.cluster.min_run_s:
                for server in job.placement.servers:
                    on_server[server].append(job)
            else:
                fixed.update(job.placement.servers)
        return {server: jobs for server, jobs in on_server.items() if server not in fixed}


def _size(jobs: Iterable[Job]) -> int:
    return sum(job.request.accelerators for job in jobs)
