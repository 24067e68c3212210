"""The network's layout: its links' numbers and names, and the paths between racks.

No other module works out a link's number. Each rack has a link up to every spine of its pod and one
back. They are numbered rack by rack, then spine by spine, up before down.

A site with pods also has cores. Core k has a link each way to spine `k % spines` of every pod.
Those links come after the racks', pod by pod and then core by core, so their numbers move when a
rack is added.
"""

import re
import zlib
from typing import NamedTuple, Self

UP, DOWN = 0, 1
MOST_CORES = 65_536
MOST_CORE_LINKS = 2_000_000


class Link(NamedTuple):
    lower: int  # the rack, or for a core link the pod
    upper: int  # the spine, or the core
    direction: int
    is_core: bool = False

    @property
    def name(self) -> str:
        lower, upper = ("pod", "core") if self.is_core else ("rack", "spine")
        ends = f"{lower}{self.lower}", f"{upper}{self.upper}"
        return ">".join(ends if self.direction == UP else reversed(ends))


class Topology(NamedTuple):
    racks: int
    spines: int  # in each pod
    pod_of: tuple[int, ...] = ()  # by rack, in any order; empty on a two-tier site
    cores: int = 0

    @classmethod
    def two_tier(cls, links: int, spines: int) -> Self:
        return cls(links // (2 * spines), spines)

    @property
    def pods(self) -> int:
        return max(self.pod_of, default=0) + 1

    @property
    def links(self) -> int:
        return self.rack_links + 2 * self.pods * self.cores

    @property
    def rack_links(self) -> int:
        """How many links join racks and spines. They have the lowest numbers."""
        return 2 * self.racks * self.spines

    @property
    def rack_links_shape(self) -> tuple[int, int, int]:
        """Values for those links, in order, make an array of [rack, spine, direction]."""
        return self.racks, self.spines, 2

    @property
    def core_links_shape(self) -> tuple[int, int, int]:
        """Values for the remaining links make an array of [pod, core, direction]."""
        return self.pods, self.cores, 2

    def links_of_rack(self, rack: int) -> range:
        return range(2 * self.spines * rack, 2 * self.spines * (rack + 1))

    def links_of_pod(self, pod: int) -> range:
        """Those between it and the cores."""
        return range(self.core_link(pod, 0, UP), self.core_link(pod + 1, 0, UP))

    def one_way(self, lower: int, direction: int, *, is_core: bool) -> range:
        """A rack's links in one direction, or a pod's core links."""
        return (self.links_of_pod if is_core else self.links_of_rack)(lower)[direction::2]

    def pod(self, rack: int) -> int:
        return self.pod_of[rack] if self.pod_of else 0

    def number(self, link: Link) -> int | None:
        """None if the site has no such link."""
        lower, upper, direction, is_core = link
        if is_core:
            exists = upper < self.cores and lower < self.pods
            return self.core_link(lower, upper, direction) if exists else None
        exists = upper < self.spines and lower < self.racks
        return rack_link(self.spines, lower, upper, direction) if exists else None

    def named(self, name: str) -> int | None:
        """The number of the link with this name, if there is one."""
        numbers = [int(digits) for digits in re.findall("[0-9]{1,9}", name)]
        if len(numbers) != 2:
            return None
        ways = (*numbers, UP), (*reversed(numbers), DOWN)
        links = (Link(a, b, way, is_core) for a, b, way in ways for is_core in (False, True))
        return next((self.number(link) for link in links if link.name == name), None)

    def link(self, number: int) -> Link:
        if number < self.rack_links:
            return Link(*divmod(number // 2, self.spines), number % 2)
        return Link(*divmod((number - self.rack_links) // 2, self.cores), number % 2, is_core=True)

    def crosses_core(self, rack: int, other_rack: int) -> bool:
        return bool(self.pod_of) and self.pod_of[rack] != self.pod_of[other_rack]

    def paths(self, source_rack: int, destination_rack: int) -> int:
        """How many paths lead from one rack to another: cores between pods, or else spines."""
        return self.cores if self.crosses_core(source_rack, destination_rack) else self.spines

    def spines_by_path(self) -> list[int]:
        """The spine that each path takes, at both of its ends."""
        return [path % self.spines for path in range(self.cores or self.spines)]

    def links_on(self, source_rack: int, destination_rack: int, path: int) -> tuple[int, ...]:
        """In the order in which a packet takes them."""
        up = rack_link(self.spines, source_rack, path % self.spines, UP)
        down = rack_link(self.spines, destination_rack, path % self.spines, DOWN)
        if not self.crosses_core(source_rack, destination_rack):
            return up, down
        core_up = self.core_link(self.pod_of[source_rack], path, UP)
        return up, core_up, self.core_link(self.pod_of[destination_rack], path, DOWN), down

    def core_link(self, pod: int, core: int, direction: int) -> int:
        return self.rack_links + (pod * self.cores + core) * 2 + direction


def pods_problem(topology: Topology) -> str | None:
    """Why a site cannot have these pods and cores."""
    if topology.cores % topology.spines:
        return f"the cores must be a multiple of the spines, which are {topology.spines}"
    if (pods := len(set(topology.pod_of))) < topology.pods:
        return f"pod {min(set(range(pods)) - set(topology.pod_of))} has no racks"
    if topology.links - topology.rack_links > MOST_CORE_LINKS:
        return f"that is more than {MOST_CORE_LINKS:,} core links"
    return None


def rack_link(spines: int, rack: int, spine: int, direction: int) -> int:
    """The number of a link between a rack and a spine, which stays the same as the site grows."""
    return (rack * spines + spine) * 2 + direction


def flow_hash(source: int, destination: int, flow: int) -> int:
    """The simulated fabric's hash of one of a pair's flows. Modulo their paths, it picks one."""
    crc = zlib.crc32(f"{source}>{destination}".encode())
    if flow == 0:
        return crc // 256
    mixed = (crc + flow) * 0x85EBCA6B % 2**32
    return (mixed ^ mixed >> 13) * 0xC2B2AE35 % 2**32 // 65536
