"""A pool: servers of one kind. A job runs within one pool, as in one Slurm partition."""

from typing import Annotated

from msgspec import Meta, Struct

from hocket.model import words

DEFAULT_POOL = "default"  # the name of the only pool, where a site has given it none
MOST_POOLS = 32

Width = Annotated[int, Meta(ge=0, le=64)]
ServerGbps = Annotated[float, Meta(gt=0, le=1e9)]
Cores = Annotated[int, Meta(ge=0, le=100_000)]
MemoryGib = Annotated[float, Meta(ge=0, le=1e6)]
Limit = Annotated[float, Meta(ge=0, le=366 * 86_400)]


class Pool(Struct, frozen=True, gc=False):
    """What each of the pool's servers has."""

    name: str
    accelerators_per_server: int
    server_gbps: float
    accelerator: str = ""  # its type, such as "H100", for people and for Slurm's --gres
    cores_per_server: int = 0  # 0: not declared
    memory_gib: float = 0.0  # likewise
    usual_limit_s: float = 0.0  # the time limit of a job that gives none; 0: the longest
    longest_limit_s: float = 0.0  # that a job may ask for; 0: any, or none

    @property
    def flaw(self) -> str:
        is_flawed = 0 < self.longest_limit_s < self.usual_limit_s
        return f"the usual limit of the pool {self.name} is more than its longest" * is_flawed

    @property
    def limit_if_none_s(self) -> float | None:
        return self.usual_limit_s or self.longest_limit_s or None

    @property
    def description(self) -> str:
        """Such as "8 H100 accelerators, 112 cores, 2,048 GiB and 400 Gbit/s"."""
        parts = (
            words.count(self.accelerators_per_server, f"{self.accelerator} accelerator".lstrip())
            if self.accelerators_per_server
            else "no accelerators",
            self.cores_per_server and words.count(self.cores_per_server, "core"),
            self.memory_gib and f"{self.memory_gib:,g} GiB",
            words.rate(self.server_gbps),
        )
        return words.listing([part for part in parts if part])

    def servers_for(self, accelerators: int) -> int:
        return -(-accelerators // self.accelerators_per_server)


class PoolView(Pool, frozen=True, kw_only=True):
    servers: int
    servers_up: int
    busy_accelerators: int
    free_accelerators: int  # on servers that take jobs
    queued_jobs: int
    most_grace_s: float = 3600.0  # that a job may ask for
    borrow_qos: tuple[str, ...] = ()  # the names with which Slurm's `--qos` makes a job borrow

    @property
    def accelerators(self) -> int:
        return self.servers * self.accelerators_per_server
