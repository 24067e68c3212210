"""Reading Slurm's `topology.conf` and `topology.yaml`, or what `scontrol` shows of either."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from msgspec import Struct

from hocket.model.words import count, listing
from hocket.site.files import BadFile, read_yaml
from hocket.site.slurm_conf import read_lines
from hocket.site.topology_import.tree import ALL_BLOCKS, Switch, Tree, above_blocks, add, names_in

_FIRST_KEYS = {"switchname", "blockname", "blocksizes", "aggregatedblock"}
_OTHER_KEYS = {"nodes", "switches", "linkspeed", "level", "blockindex", "blocksize"}


def read_conf(path: Path) -> Tree:
    switches: dict[str, Switch] = {}
    blocks, sizes = [], []
    for where, pairs in read_lines(path):
        for fields in _records(pairs, where):
            sizes += _sizes(fields.get("blocksizes") or fields.get("blocksize", ""), where)
            if name := fields.get("switchname") or fields.get("blockname"):
                nodes = names_in(fields.get("nodes", ""), f"{where}: Nodes")
                below = names_in(fields.get("switches", ""), f"{where}: Switches")
                add(switches, name, Switch(where, nodes, below, fields.get("linkspeed", "1")))
                blocks += [name] * ("blockname" in fields)
            elif fields.keys() & {"switchname", "blockname"}:
                raise BadFile(f"{where}: this has no name")
    if 0 < len(blocks) < len(switches):
        raise BadFile(f"{path}: it has both switches and blocks; give each a topology.yaml entry")
    return Tree(switches | above_blocks(blocks, sizes, str(path)) if blocks else switches)


def _records(pairs: list[tuple[str, str]], where: str) -> list[dict[str, str]]:
    records: list[dict[str, str]] = []
    for written, value in pairs:
        if (key := written.lower()) in _FIRST_KEYS:
            records.append({})
        elif not records:
            raise BadFile(f"{where}: SwitchName: it is missing")
        elif key not in _OTHER_KEYS:
            raise BadFile(f"{where}: {written}: expected Nodes, Switches or LinkSpeed")
        elif key in records[-1]:
            raise BadFile(f"{where}: {written}: it is given twice")
        records[-1][key] = value
    return records


def _sizes(text: str, where: str) -> list[int]:
    sizes = text.replace(",", " ").split()
    if not all(size.isdecimal() and len(size) < 10 and int(size) for size in sizes):
        raise BadFile(f"{where}: {text[:80]!r} is not a list of block sizes")
    return list(map(int, sizes))


_List = str | list[str]  # every value is read as text, and one that is left empty as ""


class _Unit(Struct, forbid_unknown_fields=True):
    switch: str = ""
    block: str = ""
    children: _List = ""
    nodes: _List = ""


class _Plugin(Struct, forbid_unknown_fields=True):
    switches: list[_Unit] | str = ""
    blocks: list[_Unit] | str = ""
    block_sizes: _List = ""


class _Topology(Struct):
    topology: str
    cluster_default: str = ""
    tree: _Plugin | str = ""
    block: _Plugin | str = ""


def read_topologies(path: Path, chosen: Sequence[str]) -> Tree:
    """Of a `topology.yaml`. With blocks and a tree, the blocks are the racks, under that tree."""
    listed = read_yaml(path, list[_Topology])
    if twice := [name for name, n in Counter(one.topology for one in listed).items() if n > 1]:
        raise BadFile(f"{path}: the topology {listing(twice)} is defined twice")
    usable = {one.topology: own for one in listed if (own := _switches(one, str(path)))}
    defaults = [one.topology for one in listed if one.cluster_default.lower() in ("true", "yes")]
    if not usable:
        raise BadFile(f"{path}: no topology here is a tree or has blocks")
    usual = list(usable) if len(usable) == 1 else [name for name in defaults[:1] if name in usable]
    chosen = chosen or usual
    if not chosen or any(name not in usable for name in chosen):
        raise BadFile(f"{path}: choose with --topology among {listing(list(usable), most=20)}")
    of_blocks = [name for name in chosen if ALL_BLOCKS in usable[name]]
    if len(chosen) == 1:
        switches = usable[chosen[0]]
    elif len(chosen) == 2 and len(of_blocks) == 1:
        (tree,) = set(chosen) - set(of_blocks)
        switches = _blocks_under(usable[of_blocks[0]], usable[tree])
    else:
        raise BadFile(f"{path}: choose one topology, or one of blocks and one tree")
    taken, notes = {node for switch in switches.values() for node in switch.nodes}, []
    if others := [one.topology for one in listed if one.topology not in chosen]:
        notes.append(f"Read {listing(chosen)}, and not {listing(others)}; see --topology.")
    every = {n: None for own in usable.values() for switch in own.values() for n in switch.nodes}
    if lost := [node for node in every if node not in taken]:
        notes.append(f"Left out {count(len(lost), 'server')} in no rack read: {listing(lost)}.")
    return Tree(switches, notes)


def _switches(topology: _Topology, file: str) -> dict[str, Switch]:
    tree, block = (
        one if isinstance(one, _Plugin) else _Plugin() for one in (topology.tree, topology.block)
    )
    units, switches = tree.switches or block.blocks, dict[str, Switch]()
    where = f"{file}: {topology.topology}"
    if tree.switches and block.blocks:
        raise BadFile(f"{where}: it has both a tree and blocks; make them two topologies")
    for number, unit in enumerate([] if isinstance(units, str) else units, 1):
        if not (name := unit.switch or unit.block):
            raise BadFile(f"{where}: entry {number} has no name")
        nodes = names_in(_text(unit.nodes), f"{where}: {name}: nodes")
        below = names_in(_text(unit.children), f"{where}: {name}: children")
        add(switches, name, Switch(f"{where}: entry {number}", nodes, below))
    if switches and not tree.switches:
        switches |= above_blocks(list(switches), _sizes(_text(block.block_sizes), where), where)
    return switches


def _text(value: _List) -> str:
    return value if isinstance(value, str) else ",".join(value)


def _blocks_under(blocks: dict[str, Switch], tree: dict[str, Switch]) -> dict[str, Switch]:
    """Each leaf of the tree gets the blocks that have its servers, in place of those."""
    racks = {f"block {name}": block for name, block in blocks.items() if not block.is_implied}
    block_of = {node: name for name, block in racks.items() for node in block.nodes}

    def moved(switch: Switch) -> Switch:
        below = switch.below or list({block_of[n]: 0 for n in switch.nodes if n in block_of})
        return switch._replace(nodes=(), below=below, is_implied=not switch.below)

    return racks | {name: moved(switch) for name, switch in tree.items()}
