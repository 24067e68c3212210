"""Emulated jobs submitted to a lab through its API, and judged by their own records."""

import time
from collections.abc import Callable, Iterable, Iterator
from itertools import combinations
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from hocket.client import JobSpec
from hocket.lab.emulated.record import Looped, Record, read_records
from hocket.lab.lab import Lab
from hocket.model.api import FINISHED, JobDetail, JobFlows, Quota
from hocket.model.errors import HocketError
from hocket.model.job import Profile
from hocket.model.mesh import Mesh, mesh_of
from hocket.model.routes import SET_QUOTA

GBPS = 0.05  # for links and jobs alike: slow enough that two cores carry 36 servers with ease
PATIENCE_S = 300.0  # for a job to be placed, or to finish its next loop
POLL_S = 1.0


class Emulation(NamedTuple):
    name: str
    servers: int
    profile: Profile
    seed: int
    loops: int = -1  # until it is stopped
    time_limit_s: float | None = None
    mesh: Mesh = ()  # none: a ring
    declared: bool = True  # its user gives the true profile, and says so if it is a ring
    recipe: str | None = None
    flags: tuple[str, ...] = ()  # more options for `hocket-emulate`
    sizes: range = range(0)  # the accelerators with which it may start, the most first
    save_s: float | None = None  # it is stoppable
    load_s: float = 0.0
    tenant: str = "default"
    grace_s: float | None = None  # it borrows, and has so long to leave

    @property
    def layout(self) -> Mesh:
        return self.mesh or mesh_of("ring", self.servers)


Loops = dict[Emulation, list[Looped]]


class Slowdown(NamedTuple):
    """Loop times, holds included, over those on an empty network. Each job weighs the same."""

    mean: float
    p99: float

    @classmethod
    def of(cls, loops: Loops) -> "Slowdown":
        by_job = [[loop.loop_ms / job.profile.iteration_ms for loop in loops[job]] for job in loops]
        ratios = np.concatenate(by_job)
        weights = np.concatenate([np.full(len(each), 1 / len(each)) for each in by_job])
        p99 = np.quantile(ratios, 0.99, weights=weights, method="inverted_cdf")
        return cls(float(np.average(ratios, weights=weights)), float(p99))


class Trial:
    def __init__(self, lab: Lab) -> None:
        self.ids: dict[Emulation, str] = {}
        self._cluster = lab.cluster
        self._client = lab.client()
        self._records = lab.folder / "records"

    def submit(self, job: Emulation) -> None:
        options = {
            "iteration-ms": job.profile.iteration_ms,
            "comm-fraction": job.profile.comm_fraction,
            "gbps": job.profile.gbps,
            "jitter": job.profile.jitter,
            "dimensions": ",".join(f"{d.size}:{d.collective}:{d.share}" for d in job.layout),
            "loops": job.loops,
            "most-servers": job.servers,
            "seed": job.seed,
            "record": self._records,
        }
        checkpoint = None if job.save_s is None else f"{self._records / job.name}.checkpoint"
        if checkpoint:
            options |= {"checkpoint": checkpoint, "save-s": job.save_s, "load-s": job.load_s}
        flags = (*(f"--{name}={value}" for name, value in options.items()), *job.flags)
        spec = JobSpec(
            command=("hocket-emulate", *flags),
            accelerators=job.servers * self._cluster.accelerators_per_server,
            name=job.name,
            process_per="server",
            time_limit_s=job.time_limit_s,
            recipe=job.recipe or job.name,
            stoppable=bool(checkpoint),
            checkpoint=checkpoint,
            tenant=job.tenant,
        )
        if job.grace_s is not None:
            spec = replace(spec, borrow=True, grace_s=job.grace_s)
        if len(sizes := job.sizes) > 1:
            spec = replace(spec, min_accelerators=sizes[-1], size_step=-sizes.step, resizable=True)
        if job.declared:
            spec = replace(spec, declared=job.profile, pattern=None if job.mesh else "ring")
        self.ids[job] = self._client.submit(spec).job

    def set_quota(self, tenant: str, accelerators: int) -> None:
        self._client.call(SET_QUOTA, Quota(accelerators), tenant=tenant)

    def start(self, jobs: Iterable[Emulation]) -> None:
        """Submit them one by one, each once the last has been placed."""
        for job in jobs:
            self.submit(job)
            deadline_s = time.monotonic() + PATIENCE_S
            while self.status(job).state == "queued":
                if time.monotonic() > deadline_s:
                    raise HocketError(f"job {job.name} was not placed in {PATIENCE_S:g} s")
                time.sleep(0.05)

    def run(self, *, timing: bool, until: Callable[[Loops], bool]) -> Loops:
        """Switch timing on or off, and give the loops from then on.

        Moving to a turn counts against timing. A hold left over from an old plan does not count
        against running free.
        """
        self._client.set_timing(timing)
        since_ms = time.time() * 1000
        while True:
            time.sleep(POLL_S)
            self.require_running()
            loops = {job: self._loops(job, since_ms, timing) for job in self.ids}
            if all(loops.values()) and until(loops):
                return loops
            quiet_ms = min(each[-1].began_ms if each else since_ms for each in loops.values())
            if time.time() - quiet_ms / 1000 > PATIENCE_S:
                raise HocketError(f"a job has not looped for {PATIENCE_S:g} s")

    def record(self, job: Emulation) -> Record | None:
        """The record of the job's first task."""
        return next(self.attempts(job), None)

    def attempts(self, job: Emulation) -> Iterator[Record]:
        """The record of the first task of each."""
        return read_records(self._records, f"{self.ids[job]}.*.0")

    def status(self, job: Emulation) -> JobDetail:
        return self._client.status(self.ids[job])

    def flows(self, job: Emulation) -> JobFlows:
        return self._client.flows(self.ids[job])

    def servers(self, job: Emulation) -> tuple[int, ...]:
        return tuple(task.server for task in self.status(job).tasks)

    def neighbours(self) -> Iterator[tuple[Emulation, Emulation]]:
        """Every two jobs that share a link, or may do so while their spines are not known."""
        together = [set(link.jobs) for link in self._client.links()]
        pairs = combinations(self.ids, 2)
        return ((a, b) for a, b in pairs if any({self.ids[a], self.ids[b]} <= s for s in together))

    def _loops(self, job: Emulation, since_ms: float, timing: bool) -> list[Looped]:
        loops = record.loops if (record := self.record(job)) else []
        return [
            loop for loop in loops if loop.began_ms > since_ms and (timing or not loop.period_ms)
        ]

    def require_running(self) -> None:
        for job in self._client.jobs().jobs:
            if job.state in FINISHED and job.job in self.ids.values():
                raise HocketError(f"job {job.name} ended too soon: {job.reason}")


def at_least(count: int) -> Callable[[Loops], bool]:
    return lambda loops: min(map(len, loops.values())) >= count
