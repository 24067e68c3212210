"""Cores and memory: each slot of a server comes with an equal share of both.

The planner counts only slots. So a job that asks for more than its accelerators' share reserves as
many slots as cover what it asks, and no server can be oversubscribed, wherever its jobs are put.
"""

import math
from typing import Annotated, Literal

from msgspec import Meta, Struct

from hocket.model.pool import Pool
from hocket.model.spec import JobSpec, Line

Limit = Literal["cores", "memory", "devices"]

_ROUNDING = 1e-9


class ServerSize(Struct, frozen=True, array_like=True, gc=False):
    """What jobs may use of one server. 0 stands for an amount that is not known."""

    slots: int = 8
    cores: int = 0  # hardware threads, as `nproc` counts them
    memory_gib: float = 0.0

    @classmethod
    def of(cls, pool: Pool) -> "ServerSize":
        return cls(pool.accelerators_per_server, pool.cores_per_server, pool.memory_gib)

    def capped(self, cores: int, memory_gib: float) -> "ServerSize":
        """This size, or less where the given amounts are known and smaller."""
        return ServerSize(
            self.slots,
            min(self.cores or cores, cores or self.cores),
            min(self.memory_gib or memory_gib, memory_gib or self.memory_gib),
        )

    def slots_for(self, spec: JobSpec) -> int:
        """How many slots the job needs on each server. Above `slots` if it does not fit."""
        needs = [min(spec.accelerators, self.slots)]
        if spec.cores and self.cores:
            by_cores = math.ceil(spec.cores / max(self.cores // self.slots, _ROUNDING))
            needs.append(min(by_cores, self.slots + (spec.cores > self.cores)))
        if spec.memory_gib and self.memory_gib:
            by_memory = spec.memory_gib / self.memory_gib * self.slots  # which may be infinite
            needs.append(math.ceil(min(by_memory, self.slots + 1) - _ROUNDING))
        return max(needs)

    def holds(self, cores: int, memory_gib: float) -> bool:
        """Whether a job that asks for so much fits, given all the slots."""
        by_memory = self.memory_gib and memory_gib / self.memory_gib * self.slots
        return cores <= (self.cores or cores) and by_memory - _ROUNDING <= self.slots

    def cores_of(self, spec: JobSpec, slots: int) -> int:
        """What a job that holds so many slots gets on this server."""
        return spec.cores or (self.cores and max(1, self.cores * slots // self.slots))

    def memory_of(self, spec: JobSpec, slots: int) -> float:
        return spec.memory_gib or self.memory_gib * slots / self.slots


class Machine(Struct, frozen=True, omit_defaults=True, gc=False):
    """What an agent finds on its server when it starts."""

    cores: Annotated[int, Meta(ge=0, le=1_000_000)] = 0  # this and the next: for jobs, or 0
    memory_gib: Annotated[float, Meta(ge=0, le=1e9)] = 0.0
    unenforced: dict[Limit, Line] = {}  # with the reason
    container_runtime: Line = ""
    uncounted_ports: Line = ""  # the RDMA ports whose bytes sent cannot be read
    ipv4: Annotated[str, Meta(max_length=15)] = ""  # of the name that it goes by, if it is known
    board: Annotated[str, Meta(max_length=16)] = ""  # a hash of its firmware's UUID, likewise


UNMEASURED = Machine()
