"""Reading a Slurm `topology.conf`. A switch with nodes is a rack, and its parents are spines."""

import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from hocket.model import hostlist
from hocket.model.cluster import Cluster
from hocket.model.words import count, listing
from hocket.site.files import BadFile


class Topology(NamedTuple):
    cluster: Cluster
    notes: list[str]  # what the file holds and the cluster does not


def import_topology(path: Path, link_gbps: float, spines: int | None = None) -> Topology:
    """With `spines`, the switches above the racks are ignored, and every rack reaches that many."""
    racks: dict[str, int] = {}
    rack_of: dict[str, int] = {}
    children: dict[str, set[str]] = {}
    on_rails: set[str] = set()
    for name, nodes, switches in _switches(path):
        children.setdefault(name, set()).update(switches)
        for node in nodes:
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
    cluster = Cluster(
        rack_of=tuple(rack_of.values()),
        link_gbps=tuple(
            link_gbps if rack in below else 0.0
            for rack in racks
            for below in parents
            for _direction in range(2)
        ),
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
    if unused := [name for name in children if name not in used]:
        notes.append(f"Left out {len(unused):,} of {len(children):,} switches: {listing(unused)}.")
    return Topology(cluster, notes)


def _switches(path: Path) -> Iterator[tuple[str, list[str], list[str]]]:
    """Each switch's name, nodes and switches."""
    pending = ""
    for number, line in enumerate(path.read_text(errors="replace").splitlines(), 1):
        pending += line.partition("#")[0].rstrip()
        if pending.endswith("\\"):
            pending = pending[:-1]
            continue
        fields = {key.lower(): value for key, value in re.findall(r'(\w+)="?([^\s"]+)', pending)}
        if name := fields.get("switchname") or fields.get("blockname"):
            where = f"{path}:{number}"
            yield name, _names(fields, "Nodes", where), _names(fields, "Switches", where)
        elif pending.strip() and "blocksizes" not in fields:
            raise BadFile(f"{path}:{number}: SwitchName: it is missing")
        pending = ""


def _names(fields: dict[str, str], key: str, where: str) -> list[str]:
    try:
        return hostlist.expand(fields[key.lower()]) if key.lower() in fields else []
    except ValueError as error:
        raise BadFile(f"{where}: {key}: {error}") from None
