"""A site under everyday load, of any size."""

import functools
import itertools
from collections.abc import Iterable

from hocket.model.api import PoolSettings, Problem
from hocket.model.calendar_api import NewReservation
from hocket.model.cluster import Cluster
from hocket.model.sharing import FairShareSettings
from hocket.model.spec import JobSpec
from hocket.scheduler.core.machine import apply
from hocket.scheduler.core.state import commands, snapshot
from hocket.scheduler.core.state.commands import Command, Entry, Proposal, Result
from tests.scheduler.core.driver import Driver
from tests.scheduler.invariants import loaded

RACK = 8  # servers
FREE_RACKS = 2  # the first, for a case's own jobs
DAY_S = 86_400.0


class Site(Driver):
    """It validates nothing, since that would take as long as the site is large."""

    def __init__(self, racks: int) -> None:
        super().__init__(Cluster.regular(racks, RACK, spines=4))

    def entry(self, *some: Command) -> Entry:
        proposals = tuple(Proposal(1, command) for command in some)
        position, date_s = self.state.ledger.position + 1, self.now_s + self.clock_error_s
        return Entry(self.epoch, position, 0, date_s, proposals, self.now_s)

    def do(self, *some: Command) -> Result:
        return apply(self.state, self.entry(*self._with_witnesses(some))).results.get(1)

    def must(self, command: Command) -> None:
        result = self.do(command)
        assert not isinstance(result, Problem), result

    def settle(self) -> None:
        while self.state.ledger.agenda:
            self.do()

    def pass_time(self, seconds: int) -> None:
        """With no gap that would count as an outage."""
        for _ in range(seconds):
            self.wait(1)

    def run(self, spec: JobSpec, servers: Iterable[int], user: str = "alice") -> str:
        job, servers = self.submit(spec, user=user), tuple(servers)
        self.place(job, *servers)
        if len(servers) > 1:
            self.ready(job, *servers)
        for server in servers:
            self.report(server, job)
        assert self.state_of(job) == "running"
        return job


def spec(accelerators: int = 8, **fields) -> JobSpec:
    usual = {"tenant": "vision", "time_limit_s": DAY_S, "cores": 4, "memory_gib": 16.0}
    return JobSpec(("train",), accelerators, **usual | fields)


def busy_site(racks: int) -> Site:
    """A new copy. Its servers, jobs and finished jobs are in proportion to its racks."""
    site, (chunks, now_s) = Site(1), _stored(racks)
    site.state, site.now_s = loaded(chunks), now_s
    site._keys = itertools.count(10**6)
    return site


@functools.cache
def _stored(racks: int) -> tuple[list[bytes], float]:
    site = Site(racks)
    site.must(commands.SetPool("default", PoolSettings(cores_per_server=96, memory_gib=1024.0)))
    site.must(commands.SetFairShare(FairShareSettings(True)))
    site.must(commands.SetQuota("vision", 10**6))
    for first in range(FREE_RACKS * RACK, racks * RACK, RACK):
        site.run(spec(16), [first, first + 1])
        site.run(spec(stoppable=True, checkpoint="/run/last"), [first + 2])
        for server in range(first + 3, first + RACK):
            site.run(spec(borrow=server % 2 == 0), [server])
        before = site.submit(spec(exclude="server1"))
        for _ in range(3):
            before = site.submit(spec(dependency=f"afterok:{before}"))
        site.submit(spec(array="0-2"))
        site.must(commands.Cancel(site.submit(spec()), "alice"))
    shutdown = NewReservation("shutdown", site.now_s + 9 * DAY_S, None, 3600.0, maintenance=True)
    site.must(commands.Reserve(shutdown))
    site.settle()
    return list(snapshot.encode(site.state)), site.now_s
