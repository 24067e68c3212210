"""The network's layout: its links' numbers and names, and the paths between racks.

No other module works out a link's number. Each rack has a link up to every spine and one back.
They are numbered rack by rack, then spine by spine, up before down.
"""

import zlib
from typing import NamedTuple, Self

UP, DOWN = 0, 1


class Link(NamedTuple):
    lower: int  # the rack
    upper: int  # the spine
    direction: int

    @property
    def name(self) -> str:
        ends = f"rack{self.lower}", f"spine{self.upper}"
        return ">".join(ends if self.direction == UP else reversed(ends))


class Topology(NamedTuple):
    racks: int
    spines: int

    @classmethod
    def two_tier(cls, links: int, spines: int) -> Self:
        return cls(links // (2 * spines), spines)

    @property
    def links(self) -> int:
        return self.rack_links

    @property
    def rack_links(self) -> int:
        """How many links join racks and spines. They have the lowest numbers."""
        return 2 * self.racks * self.spines

    @property
    def rack_links_shape(self) -> tuple[int, int, int]:
        """Values for those links, in order, make an array of [rack, spine, direction]."""
        return self.racks, self.spines, 2

    def links_of_rack(self, rack: int) -> range:
        return range(2 * self.spines * rack, 2 * self.spines * (rack + 1))

    def link(self, number: int) -> Link:
        cable, direction = divmod(number, 2)
        return Link(*divmod(cable, self.spines), direction)

    def paths(self, source_rack: int, destination_rack: int) -> int:
        """How many paths lead from one rack to another. A path is known by its spine."""
        return self.spines

    def links_on(self, source_rack: int, destination_rack: int, path: int) -> tuple[int, ...]:
        up = rack_link(self.spines, source_rack, path, UP)
        return up, rack_link(self.spines, destination_rack, path, DOWN)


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
