"""What every source is read into: switches, with the servers or the switches below each."""

from collections.abc import Iterator, Mapping, Sequence
from graphlib import CycleError, TopologicalSorter
from typing import NamedTuple

from hocket.model import hostlist
from hocket.model.words import listing
from hocket.site.files import BadFile

ALL_BLOCKS = "all blocks"


class Switch(NamedTuple):
    where: str  # in the file
    nodes: Sequence[str] = ()  # `scontrol` lists them for upper switches too
    below: Sequence[str] = ()
    link_speed: str = "1"
    is_implied: bool = False  # the file has only a group of blocks here, or a label


class Tree(NamedTuple):
    switches: dict[str, Switch]
    notes: Sequence[str] = ()  # what the file holds and the switches do not
    accelerators_per_server: int | None = None  # if the file says
    models: Mapping[str, str] = {}  # of accelerator, by server, likewise


def names_in(text: str, where: str) -> list[str]:
    try:
        return [] if text.strip() in ("", "(null)") else hostlist.expand(text)
    except ValueError as error:
        raise BadFile(f"{where}: {error}") from None


def add(switches: dict[str, Switch], name: str, switch: Switch) -> None:
    if name in switches:
        raise BadFile(f"{switch.where}: {name} is already defined at {switches[name].where}")
    switches[name] = switch


def above_blocks(blocks: Sequence[str], sizes: Sequence[int], where: str) -> dict[str, Switch]:
    """Slurm's larger blocks, each a run of the blocks before it, and one that holds them all."""
    above: dict[str, Switch] = {}
    below, span = list(blocks), min(sizes, default=1)
    for size in sorted(set(sizes))[1:]:
        if size % span:
            raise BadFile(f"{where}: the block size {size} is no multiple of {span}")
        run, span = size // span, size
        level = {
            f"block {first // run} of size {size}": below[first : first + run]
            for first in range(0, len(below), run)
        }
        above |= {name: Switch(where, below=own, is_implied=True) for name, own in level.items()}
        below = list(level)
    return above | {ALL_BLOCKS: Switch(where, below=below, is_implied=True)}


def by_level(switches: Mapping[str, Switch]) -> list[list[str]]:
    """As in Slurm, a leaf has level 0, and any other is one above the highest below it."""
    in_racks = {node for switch in switches.values() if not switch.below for node in switch.nodes}
    for switch in switches.values():
        if unknown := [name for name in switch.below if name not in switches]:
            raise BadFile(f"{switch.where}: Switches: no line defines {listing(unknown)}")
        if stray := [node for node in switch.nodes if node not in in_racks]:
            raise BadFile(f"{switch.where}: Nodes: no leaf switch has {listing(stray)}")
    level_of: dict[str, int] = {}
    try:
        for name in TopologicalSorter({n: s.below for n, s in switches.items()}).static_order():
            level_of[name] = max((level_of[each] + 1 for each in switches[name].below), default=0)
    except CycleError as error:
        name = error.args[1][0]
        raise BadFile(f"{switches[name].where}: {name} is below itself") from None
    levels: list[list[str]] = [[] for _ in set(level_of.values())]
    for name in switches:
        levels[level_of[name]].append(name)
    return levels


def groups_by_level(
    switches: Mapping[str, Switch], levels: Sequence[Sequence[str]], racks: Sequence[str]
) -> Iterator[tuple[int, ...]]:
    """For each level, which racks the switches up to it join: a group's number for each rack."""
    leader = {name: name for name in switches}

    def find(name: str) -> str:
        while leader[name] != name:
            leader[name] = leader[leader[name]]
            name = leader[name]
        return name

    for level in levels:
        for name in level:
            for other in switches[name].below:
                leader[find(other)] = find(name)
        numbers: dict[str, int] = {}
        yield tuple(numbers.setdefault(find(rack), len(numbers)) for rack in racks)
