"""Cores and memory: each slot of a server comes with an equal share of both.

The planner counts only slots. So a job that asks for more than its accelerators' share reserves as
many slots as cover what it asks, and no server can be oversubscribed, wherever its jobs are put.

A *CPU job* has no accelerators, and so no slots. It gets cores and memory that no other job holds.
A training holds what it asks for. If it names no amount, it holds seven eighths of its share, and
may use all of its cores. It may use the rest of its memory only if the machine has that to spare.
The last eighth of a server is its *margin*. A training comes first there, but ends no CPU job to
have it, whatever it asks for. So CPU jobs that cannot run again keep to the margin. One that asks
for more cores than that has the margin to itself, and borrows the rest.
"""

import math
from collections.abc import Iterable
from typing import Annotated, Literal, NamedTuple

from msgspec import Meta, Struct

from hocket.model.pool import Pool
from hocket.model.spec import JobSpec, Line

Limit = Literal["cores", "memory", "devices"]

# A CPU job's task has one of these numbers in place of a slot's, for its ports and its agent's
# records. They lie where none of those ports is a slot's or a gang's.
SEATS = range(664, 792)

_ROUNDING = 1e-9
_PLENTY = 1 << 40  # of what is not known


class Amount(NamedTuple):
    """In whole numbers, so that the planner and the validator agree on every sum."""

    cores: int
    memory_mib: int

    @classmethod
    def total(cls, amounts: Iterable["Amount"]) -> "Amount":
        return cls(*map(sum, zip((0, 0), *amounts, strict=True)))

    def fits(self, room: "Amount") -> bool:
        return self.cores <= room.cores and self.memory_mib <= room.memory_mib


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
        slots = self.slots or 1
        by_memory = self.memory_gib and memory_gib / self.memory_gib * slots
        return cores <= (self.cores or cores) and by_memory - _ROUNDING <= slots

    def cores_of(self, spec: JobSpec, slots: int) -> int:
        """What a job that holds so many slots gets on this server."""
        if not slots:
            return spec.cores or 1
        return spec.cores or (self.cores and max(1, self.cores * slots // self.slots))

    def memory_of(self, spec: JobSpec, slots: int) -> float:
        if not slots:
            return spec.memory_gib or self.held(spec.cores or 0, 0.0, 0).memory_mib / 1024
        return spec.memory_gib or self.memory_gib * slots / self.slots

    def held(self, cores: int, memory_gib: float, slots: int) -> Amount:
        """What no other job is given, if one has so many slots and asks for this, or for 0."""
        has_mib, memory_mib = int(self.memory_gib * 1024), int(memory_gib * 1024)
        if not slots:
            cores = cores or 1
            usual_mib = self.cores and has_mib * cores // self.cores
            return Amount(cores, memory_mib or min(usual_mib, has_mib // (8 if self.slots else 1)))
        part, parts = 7 * slots, 8 * self.slots
        return Amount(cores or self.cores * part // parts, memory_mib or has_mib * part // parts)

    def fit_side_by_side(self, servers: int, jobs: Iterable[tuple[int, int, float]]) -> bool:
        """Whether CPU jobs fit the margins of so many such servers, if placed in this order.

        Each is given by its servers, cores and GiB.
        """
        rooms = [(servers, self.margin)]  # so many of each
        for lacking, cores, memory_gib in jobs:
            cores, memory_mib = self.held(cores, memory_gib, 0)
            held, left = Amount(min(cores, self.margin.cores), memory_mib), []
            for count, room in rooms:
                taken = min(count, lacking) if held.fits(room) else 0
                rest = Amount(room.cores - held.cores, room.memory_mib - held.memory_mib)
                left += [(taken, rest), (count - taken, room)]
                lacking -= taken
            if lacking:
                return False
            rooms = [each for each in left if each[0]]
        return True

    @property
    def whole(self) -> Amount:
        return Amount(self.cores or _PLENTY, int(self.memory_gib * 1024) or _PLENTY)

    @property
    def margin(self) -> Amount:
        """All of a server that has no accelerators."""
        whole, held = self.whole, self.held(0, 0.0, self.slots) if self.slots else Amount(0, 0)
        return Amount(whole.cores - held.cores, whole.memory_mib - held.memory_mib)

    def fits_margin(self, held: Amount) -> bool:
        """Further cores can be borrowed, but not memory."""
        return held.memory_mib <= self.margin.memory_mib


class Machine(Struct, frozen=True, omit_defaults=True, gc=False):
    """What an agent finds on its server when it starts."""

    cores: Annotated[int, Meta(ge=0, le=1_000_000)] = 0  # this and the next: for jobs, or 0
    memory_gib: Annotated[float, Meta(ge=0, le=1e9)] = 0.0
    unenforced: dict[Limit, Line] = {}  # with the reason
    container_runtime: Line = ""
    uncounted_ports: Line = ""  # the RDMA ports whose bytes sent cannot be read
    ipv4: Annotated[str, Meta(max_length=15)] = ""  # of the name that it goes by, if it is known
    board: Annotated[str, Meta(max_length=16)] = ""  # a hash of its firmware's UUID, likewise
    interfaces: Annotated[str, Meta(max_length=1024)] = ""  # as Gloo should name them, likewise
    credentials_end_s: Annotated[int, Meta(ge=0, le=2**53)] = 0  # when the agent's expire, likewise
    lacks_tap: bool = False  # it was installed with no compiler
    # The longest that a health check, an epilog and a prolog can put off a start.
    hooks_s: Annotated[float, Meta(ge=0, le=1e9)] = 0.0


UNMEASURED = Machine()
