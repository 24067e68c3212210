"""Reading Slurm's `topology.conf`, or the output of `scontrol show topology`.

A leaf switch or a block is a rack, and its parents are spines.
"""

from pathlib import Path
from typing import NamedTuple

from hocket.model import hostlist, topology
from hocket.model.cluster import Cluster
from hocket.model.words import count, listing
from hocket.site.files import BadFile
from hocket.site.slurm_conf import read_lines

_FIRST_KEYS = {"switchname", "blockname", "blocksizes", "aggregatedblock"}
_OTHER_KEYS = {"nodes", "switches", "linkspeed", "level", "blockindex", "blocksize"}


class _Switch(NamedTuple):
    where: str
    nodes: list[str]  # `scontrol` lists them for upper switches too
    below: list[str]
    link_speed: str


class Topology(NamedTuple):
    cluster: Cluster
    notes: list[str]  # what the file holds and the cluster does not


def import_topology(path: Path, link_gbps: float, spines: int | None = None) -> Topology:
    """With `spines`, the switches above the racks are ignored, and every rack reaches that many."""
    racks: dict[str, int] = {}
    rack_of: dict[str, int] = {}
    switches = _switches(path)
    children = {name: set(switch.below) for name, switch in switches.items()}
    on_rails: set[str] = set()
    for name, switch in switches.items():
        for node in () if switch.below else switch.nodes:
            if node not in rack_of:
                rack_of[node] = racks.setdefault(name, len(racks))
            elif rack_of[node] != racks.get(name):
                on_rails.add(node)
    if not racks:
        raise BadFile(f"{path}: no switch has any Nodes")
    above = {name: below for name, below in children.items() if below & racks.keys()}
    parents = list(above.values())
    if spines:
        parents = [set(racks)] * spines
    elif not parents or not all(len(below & racks.keys()) > len(racks) / 2 for below in parents):
        raise BadFile(f"{path}: this is no two-level leaf-spine; say how many --spines to assume")
    names, layout = list(racks), topology.Topology(len(racks), len(parents))
    links = map(layout.link, range(layout.links))
    cluster = Cluster(
        rack_of=tuple(rack_of.values()),
        link_gbps=tuple(link_gbps if names[n.lower] in parents[n.upper] else 0.0 for n in links),
        spines=len(parents),
        server_names=tuple(rack_of),
    )
    used = racks.keys() if spines else racks.keys() | above.keys()
    notes = []
    if on_rails:
        notes.append(
            f"Rails: {count(len(on_rails), 'server')} under several switches, each counted under"
            " its first. Hocket models one network, so --link-gbps and --server-gbps should each be"
            " the sum over all rails."
        )
    if cut_off := [rack for rack in racks if not any(rack in below for below in parents)]:
        notes.append(f"No switch is above {listing(cut_off)}, so all links there are down.")
    if unused := [name for name in children if name not in used]:
        notes.append(f"Left out {len(unused):,} of {len(children):,} switches: {listing(unused)}.")
    if len({switches[name].link_speed for name in racks}) > 1:
        notes.append("The racks' LinkSpeed differs, but has no unit. Give such links in [links].")
    return Topology(cluster, notes)


def _switches(path: Path) -> dict[str, _Switch]:
    switches: dict[str, _Switch] = {}
    for where, pairs in read_lines(path):
        for fields in _records(pairs, where):
            name = fields.get("switchname") or fields.get("blockname")
            if name in switches:
                raise BadFile(f"{where}: {name} is already defined at {switches[name].where}")
            if name:
                nodes, below = _names(fields, "Nodes", where), _names(fields, "Switches", where)
                switches[name] = _Switch(where, nodes, below, fields.get("linkspeed", "1"))
    in_racks = {node for switch in switches.values() if not switch.below for node in switch.nodes}
    for switch in switches.values():
        if unknown := [name for name in switch.below if name not in switches]:
            raise BadFile(f"{switch.where}: Switches: no line defines {listing(unknown)}")
        if stray := [node for node in switch.nodes if node not in in_racks]:
            raise BadFile(f"{switch.where}: Nodes: no leaf switch has {listing(stray)}")
    return switches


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


def _names(fields: dict[str, str], key: str, where: str) -> list[str]:
    names = fields.get(key.lower(), "")
    try:
        return [] if names in ("", "(null)") else hostlist.expand(names)
    except ValueError as error:
        raise BadFile(f"{where}: {key}: {error}") from None
