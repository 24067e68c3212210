"""Decisions carried out on a simulated cluster: each is checked, logged and played on the network.

A simulation gets the decisions from a planner, and a replay gets them from a log.
"""

import math
from collections.abc import Sequence

import numpy as np

from hocket.model.errors import HocketError
from hocket.model.plan import Plan
from hocket.planner.compiled import Records
from hocket.sim.events import Event, Finished, Planned, Started
from hocket.sim.network.network import Network
from hocket.sim.workload import Workload


class BadDecision(HocketError):
    """A decision that no cluster could carry out."""


class Playback:
    """Jobs are known by their index in the workload."""

    def __init__(self, workload: Workload, seed: int, stride: int) -> None:
        self.workload = workload
        self.network = Network(workload.cluster, workload.jobs, seed=seed, stride=stride)
        self.events: list[Event] = []
        self.started_s = np.full(len(workload.jobs), math.inf)
        self.finished_s = np.full(len(workload.jobs), math.inf)
        self._index = {job.name: index for index, job in enumerate(workload.jobs)}
        self._free = [workload.cluster.accelerators_per_server] * workload.cluster.servers
        self._servers: dict[int, tuple[int, ...]] = {}
        self._plans: dict[int, Plan] = {}
        self._totals_before: Records | None = None

    @property
    def now_s(self) -> float:
        return self.network.now_s

    def index(self, name: str) -> int:
        if name not in self._index:
            raise BadDecision(f"there is no job named {name}")
        return self._index[name]

    def run(self, until_s: float) -> int | None:
        """Go on until then, or until some job has done its loops, and return that job."""
        if self._totals_before is None and until_s >= self.workload.from_s:
            if (done := self.network.run(self.workload.from_s)) is not None:
                return done
            self._totals_before = self.network.totals
        return self.network.run(until_s)

    def window_total(self, field: str) -> Records:
        """By job, one field of `Network.totals` over the loops finished in the window."""
        assert self._totals_before is not None
        return np.asarray(self.network.totals[field] - self._totals_before[field])

    def start(self, job: int, servers: Sequence[int]) -> None:
        spec, cluster = self.workload.jobs[job], self.workload.cluster
        servers = tuple(map(int, servers))
        wanted = cluster.servers_for(spec.accelerators)
        self._require(job, self.started_s[job] == math.inf, "starts twice")
        self._require(job, spec.submit_s <= self.now_s, "starts before it is submitted")
        self._require(job, len(servers) == len(set(servers)) == wanted, f"needs {wanted} servers")
        for server in servers:
            self._require(job, 0 <= server < cluster.servers, "is given an unknown server")
            self._free[server] -= spec.accelerators // wanted
            self._require(job, self._free[server] >= 0, f"does not fit on server {server}")
        self.started_s[job], self._servers[job], self._plans[job] = self.now_s, servers, Plan()
        self.network.start(job, servers)
        self.events.append(Started(self.now_s, spec.name, servers))

    def replan(self, job: int, plan: Plan) -> bool:
        """Returns whether the plan is a new one."""
        cluster = self.workload.cluster
        self._require(job, job in self._plans, "gets a plan while it is not running")
        if plan == self._plans[job]:
            return False
        if plan.pins:
            self._require(job, cluster.routing == "pinned", "names spines, but cannot be pinned")
            known = all(0 <= pin.spine < cluster.spines for pin in plan.pins)
            self._require(job, known, "names an unknown spine")
        if turns := plan.turns:
            finite = math.isfinite(turns.period_ms + turns.shift_ms + turns.slip_ms)
            self._require(job, finite and turns.period_ms > 0 <= turns.slip_ms, f"has {turns}")
        self._plans[job] = plan
        self.network.replan(job, plan)
        self.events.append(Planned.of(self.now_s, self.workload.jobs[job].name, plan))
        return True

    def finish(self, job: int) -> None:
        spec = self.workload.jobs[job]
        self._require(job, job in self._plans, "finishes while it is not running")
        del self._plans[job]
        servers = self._servers.pop(job)
        for server in servers:
            self._free[server] += spec.accelerators // len(servers)
        self.finished_s[job] = self.now_s
        self.network.stop(job)
        self.events.append(Finished(self.now_s, spec.name))

    def _require(self, job: int, condition: bool, problem: str) -> None:
        if not condition:
            raise BadDecision(f"at {self.now_s:.3f} s, {self.workload.jobs[job].name} {problem}")
