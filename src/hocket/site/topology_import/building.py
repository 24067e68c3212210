"""From a tree of switches to a cluster. A leaf is a rack, and one level above may be the pod.

A tree says who is beside whom, but not what links carry, so the operator gives that.
"""

from collections import Counter
from pathlib import Path
from typing import NamedTuple

from hocket.model import hostlist
from hocket.model.cluster import Cluster
from hocket.model.topology import Topology, pods_problem
from hocket.model.words import count, listing, rate
from hocket.site.cluster_file import MOST_RACKS, MOST_SERVERS, MOST_SPINES
from hocket.site.files import BadFile
from hocket.site.topology_import.tree import Tree, by_level, groups_by_level


class Given(NamedTuple):
    """What the operator adds. Of each tier, either a link's rate or the oversubscription."""

    server_gbps: float = 400.0
    link_gbps: float | None = None
    oversubscription: float | None = None
    core_link_gbps: float | None = None
    core_oversubscription: float | None = None
    spines: int | None = None  # with this, every rack reaches so many, whatever is listed
    cores: int | None = None
    pod_level: int | None = None  # 0: there are no pods


class Imported(NamedTuple):
    cluster: Cluster
    notes: list[str]  # what the file holds and the cluster does not


def build(path: Path, tree: Tree, given: Given) -> Imported:
    return _Builder(path, tree, given).build()


class _Builder:
    def __init__(self, path: Path, tree: Tree, given: Given) -> None:
        self._path, self._switches, self._given = path, tree.switches, given
        self._notes = list(tree.notes)
        self._levels = by_level(tree.switches)
        self._racks: dict[str, int] = {}
        self._rack_of: dict[str, int] = {}
        self._find_racks()
        self._groups = list(groups_by_level(tree.switches, self._levels, list(self._racks)))
        self._spines = {  # the switches just above racks, each with those racks
            name: racks
            for name, switch in tree.switches.items()
            if (racks := {self._racks[each] for each in switch.below if each in self._racks})
        }
        self._used = set(self._racks)
        self._down: set[tuple[int, int]] = set()  # racks and spines with no cable between them

    def build(self) -> Imported:
        layout = self._with_pods(level) if (level := self._pod_level()) else self._two_tiers()
        if layout.spines > MOST_SPINES:
            raise self._bad(f"it has over {MOST_SPINES} spines; say how many --spines to assume")
        link_gbps, core_gbps = self._rates(layout)
        cluster = Cluster(
            rack_of=tuple(self._rack_of.values()),
            link_gbps=tuple(
                core_gbps if link.is_core else link_gbps * (link[:2] not in self._down)
                for link in map(layout.link, range(layout.links))
            ),
            spines=layout.spines,
            server_gbps=self._given.server_gbps,
            server_names=tuple(self._rack_of),
            pod_of=layout.pod_of,
            cores=layout.cores,
        )
        listed = [name for name, switch in self._switches.items() if not switch.is_implied]
        if unused := [name for name in listed if name not in self._used]:
            share = f"{len(unused):,} of {len(listed):,}"
            self._notes.append(f"Left out {share} switches: {listing(unused)}.")
        if len({self._switches[name].link_speed for name in self._racks}) > 1:
            self._notes.append(
                "The racks' LinkSpeed differs, but has no unit. Give such links in [links]."
            )
        return Imported(cluster, self._notes)

    def _bad(self, problem: str) -> BadFile:
        return BadFile(f"{self._path}: {problem}")

    def _find_racks(self) -> None:
        on_rails: set[str] = set()
        for name, switch in self._switches.items():
            for node in () if switch.below else switch.nodes:
                if node.isdecimal():
                    raise BadFile(f"{switch.where}: {node} would be taken for a server's number")
                if node not in self._rack_of:
                    self._rack_of[node] = self._racks.setdefault(name, len(self._racks))
                elif self._rack_of[node] != self._racks.get(name):
                    on_rails.add(node)
        if not self._racks:
            raise self._bad("no switch has any Nodes")
        if len(self._racks) > MOST_RACKS or len(self._rack_of) > MOST_SERVERS:
            raise self._bad(f"it has over {MOST_RACKS:,} racks, or {MOST_SERVERS:,} servers")
        if on_rails:
            self._notes.append(
                f"Rails: {count(len(on_rails), 'server')} under several switches, each counted "
                f"under its first: {listing(hostlist.in_order(on_rails))}. Hocket models one "
                "network, so --link-gbps and --server-gbps should each be the sum over all rails."
            )

    def _pod_level(self) -> int:
        """0 if there are no pods. A level is no choice if it only repeats the one below."""
        given, sizes = self._given, [max(groups) + 1 for groups in self._groups]
        joining = [n for n in range(1, len(sizes)) if 1 < sizes[n] < sizes[n - 1]]
        likely = [level for level in joining if sizes[level] > sizes[-1]]
        choices = listing([f"{n} ({sizes[n]:,} pods)" for n in joining] + ["0 (none)"], most=12)
        if given.pod_level and not (given.pod_level < len(sizes) and sizes[given.pod_level] > 1):
            raise self._bad(f"that level has no pods; --pod-level can be {choices}")
        if given.pod_level is None and len(likely) > 1:
            raise self._bad(f"say which level is the pod; --pod-level can be {choices}")
        level = max(likely, default=0) if given.pod_level is None else given.pod_level
        if others := [n for n in likely if sizes[n] != sizes[level]]:
            lost = listing([f"{n} ({sizes[n]:,} groups)" for n in others])
            self._notes.append(f"Left out how racks are grouped at level {lost}.")
        if level and sizes[-1] > 1:
            self._notes.append("No switch joins all pods, but a core is assumed to.")
        if not level and (given.cores or given.core_link_gbps or given.core_oversubscription):
            self._notes.append("There are no pods, so what is given of the core is left out.")
        return level

    def _two_tiers(self) -> Topology:
        racks, spines = list(self._racks), self._spines
        if self._given.spines:
            return Topology(len(racks), self._given.spines)
        if any(self._switches[name].is_implied for name in spines) or len(racks) == 1:
            self._note_one_spine()
            return Topology(len(racks), 1)
        if not spines or not all(len(below) > len(racks) / 2 for below in spines.values()):
            advice = "say how many --spines to assume, or name a --pod-level"
            raise self._bad(f"this is no two-level leaf-spine; {advice}")
        self._used |= spines.keys()
        for spine, below in enumerate(spines.values()):
            self._down |= {(rack, spine) for rack in range(len(racks)) if rack not in below}
        reached = set[int]().union(*spines.values())
        if cut_off := [name for name, rack in self._racks.items() if rack not in reached]:
            self._notes.append(
                f"No switch is above {listing(cut_off)}, so all links there are down."
            )
        return Topology(len(racks), len(spines))

    def _with_pods(self, level: int) -> Topology:
        """The spines are the most that a rack is under, and the cores their cables up."""
        given, pod_of = self._given, self._groups[level]
        under = Counter(rack for racks in self._spines.values() for rack in racks)
        spines = given.spines or max(under.values())
        above = Counter(name for switch in self._switches.values() for name in switch.below)
        ways_up = (
            max(above[name] for name in self._spines) if level == 1 and not given.spines else 1
        )
        layout = Topology(len(pod_of), spines, pod_of, given.cores or spines * max(ways_up, 1))
        if problem := pods_problem(layout):
            raise self._bad(problem)
        if spines == 1 and not given.spines:
            self._note_one_spine()
        elif not given.spines and (
            short := [n for n, r in self._racks.items() if under[r] < spines]
        ):
            self._notes.append(
                f"All {spines} spines of a pod are assumed to reach {listing(short)}."
            )
        self._used |= {name for name, switch in self._switches.items() if switch.below}
        return layout

    def _note_one_spine(self) -> None:
        self._notes.append(
            "One spine stands for all, so no hash collisions are planned for. "
            "--spines and --cores give the real numbers of links up from a rack and a pod."
        )

    def _rates(self, layout: Topology) -> tuple[float, float]:
        """Of a rack's links and a pod's. Each is taken to be built as the largest is."""
        given, servers = self._given, max(Counter(self._rack_of.values()).values())
        rack_gbps = servers * given.server_gbps
        if given.oversubscription and not given.link_gbps:
            link_gbps = rack_gbps / given.oversubscription / layout.spines
            self._notes.append(
                f"A full rack is taken to have {count(servers, 'server')}, so each of its links "
                f"carries {rate(link_gbps)}."
            )
        elif not (link_gbps := given.link_gbps or 0.0) or given.oversubscription:
            raise self._bad(
                "it does not say what a rack's links carry; give either --oversubscription, "
                "which is 1 where they carry all that its servers can send, or --link-gbps"
            )
        if not layout.pod_of or (given.core_link_gbps and not given.core_oversubscription):
            return link_gbps, given.core_link_gbps or 0.0
        if given.core_link_gbps or not given.core_oversubscription:
            raise self._bad(
                f"it has {layout.pods:,} pods, but does not say what the core carries; give either "
                "--core-oversubscription or --core-link-gbps, or leave them out with --pod-level 0"
            )
        racks = max(Counter(layout.pod_of).values())
        core_gbps = racks * rack_gbps / given.core_oversubscription / layout.cores
        self._notes.append(
            f"A full pod is taken to have {count(racks * servers, 'server')}, so each of its links "
            f"to the core carries {rate(core_gbps)}."
        )
        return link_gbps, core_gbps
