"""The affinity graph: jobs, joined where their bursts would together overload a link.

Timing a whole component rarely pays, since one odd loop spoils it. So the graph is covered by
small groups that keep step, and every other edge is left to chance. A group is not stored: it is
whatever is connected by edges whose two jobs have periods in step, so a planner that adopts the
plans of another has its groups too. A change is solved again only as far as the groups it touches.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import combinations
from typing import NamedTuple

import numpy as np

from hocket.model.plan import Turns
from hocket.planner.compiled import Floats
from hocket.planner.timing.circle import in_step
from hocket.planner.timing.drift import Part, loss_and_excess, lost_servers, outlook
from hocket.planner.timing.timetable import best_timetable, join

MOST_IN_GROUP = 10
MOST_AFFECTED = 16
MOST_MERGERS = 60  # tried in one part
ALIKE = 0.4  # loops whose logarithms differ by more are not tried in one run
WORTH_TIMING = 0.003  # the share of a group's time that timing must save
WORTH_MOVING = 0.002  # the share that a new timetable must save over the one in force
LEEWAY = 0.002  # the search may stop this far beyond what is fair


@dataclass(eq=False, slots=True)
class Node:
    """A job that sends between racks, as slow as its own links make it."""

    name: str
    servers: int
    loop_ms: float
    burst_ms: float
    jitter_ms: float
    may_time: bool
    turns: Turns | None = None
    rivals: dict["Node", float] = field(default_factory=dict)  # each with its clash
    gated: bool = True
    overlaps: bool = False

    @property
    def period_ms(self) -> float:
        return self.turns.period_ms if self.turns else 0.0

    @property
    def timeable(self) -> bool:
        """Whether it has timing to decide: it may be timed, or still is."""
        return self.may_time or self.turns is not None

    def link(self, rivals: dict["Node", float]) -> None:
        self.rivals = rivals
        for rival, clash in rivals.items():
            rival.rivals[self] = clash

    def unlink(self) -> None:
        for rival in self.rivals:
            del rival.rivals[self]

    def group(self) -> list["Node"]:
        """The jobs that keep step with this one, itself first."""
        members = [self]
        for member in members:
            members += (
                rival
                for rival in member.rivals
                if rival not in members and in_step(member.period_ms, rival.period_ms)
            )
        return members

    def delay_ms(self, rivals: Iterable["Node"]) -> float:
        """The mean delay in a loop from meeting these rivals by chance."""
        return self.burst_ms * sum(self.rivals[r] * r.burst_ms / r.loop_ms for r in rivals)

    def planned_loop_ms(self) -> float:
        held = in_force(self.group())
        return outlook(_part(held.nodes), held.period_ms, held.shift_ms, 0)[0]


class Timetable(NamedTuple):
    nodes: Sequence[Node]
    lost: float  # in servers
    period_ms: Floats
    shift_ms: Floats

    def turns(self) -> Iterable[tuple[Node, Turns | None]]:
        """Every plan comes out through here. If one would be unfair, the whole group runs free."""
        part = _part(self.nodes) if self.period_ms.any() else None
        if part is None or loss_and_excess(part, self.period_ms, self.shift_ms)[1] > LEEWAY:
            yield from ((node, None) for node in self.nodes)
            return
        for index, node in enumerate(self.nodes):
            if (period_ms := float(self.period_ms[index])) == 0:
                yield node, None
                continue
            shift_ms = float(self.shift_ms[index]) % period_ms
            *_, slip_ms = outlook(part, self.period_ms, self.shift_ms, index)
            own_ms = round(node.loop_ms, 3), round(node.burst_ms, 3)
            turns = Turns(period_ms, round(shift_ms, 3), round(slip_ms, 1), *own_ms)
            yield node, node.turns if _much_the_same(node.turns, turns) else turns


def affected(changed: Iterable[Node]) -> list[Node]:
    """The groups of the changed jobs and then of their worst rivals, up to a limit."""
    changed = list(changed)
    edges = [(clash, rival) for node in changed for rival, clash in node.rivals.items()]
    rivals = [rival for _, rival in sorted(edges, key=lambda edge: -edge[0])]
    nodes: list[Node] = []
    for node in changed + rivals:
        if node not in nodes and node.timeable:
            group = node.group()
            if not nodes or len(nodes) + len(group) <= MOST_AFFECTED:
                nodes += group
    return nodes


def solve(nodes: Sequence[Node]) -> list[Timetable]:
    """Begin with every job free, and make the merger that gains most while any does."""
    groups = [_free(node) for node in nodes]
    solved: dict[frozenset[Node], Timetable] = {}
    while True:
        best_gain, best = 0.0, None
        for merger in _mergers(groups):
            members = [node for group in merger for node in group.nodes]
            if (key := frozenset(members)) not in solved:
                if len(solved) == MOST_MERGERS:
                    continue
                solved[key] = Timetable(members, *best_timetable(_part(members)))
            gain = sum(group.lost for group in merger) - solved[key].lost
            gain -= WORTH_TIMING * _servers(members)
            if gain > best_gain:
                best_gain, best = gain, solved[key]
        if best is None:
            return groups
        groups = [best, *(group for group in groups if group.nodes[0] not in best.nodes)]


def _mergers(groups: list[Timetable]) -> Iterator[list[Timetable]]:
    """Every two neighbouring groups, then runs grown from each by the nearest loops.

    Pairs are not enough: in a chain of three, no two gain while the third disturbs them.
    """
    timeable = [group for group in groups if group.nodes[0].may_time]
    yield from (
        [one, other] for one, other in combinations(timeable, 2) if _may_merge([one], other)
    )
    for seed in timeable:
        run, loop_ms = [seed], seed.nodes[0].loop_ms
        while near := [
            (apart, index)
            for index, group in enumerate(timeable)
            if _may_merge(run, group)
            and (apart := abs(math.log(group.nodes[0].loop_ms / loop_ms))) < ALIKE
        ]:
            run = [*run, timeable[min(near)[1]]]
            yield run


def gently(best: Timetable, now_s: float = 0.0) -> Timetable:
    """A timetable about as good as `best` that moves the jobs already in step least."""
    nodes = sorted(best.nodes, key=lambda node: (node.turns is None, -node.servers))
    if len(nodes) == 1 or nodes[0].turns is None:
        return best
    held = in_force(nodes)
    if nodes[-2].turns and not nodes[-1].turns:
        held = held._replace(lost=join(_part(nodes), held.period_ms, held.shift_ms))
    if held.lost <= best.lost + WORTH_MOVING * _servers(nodes):
        return held
    old = nodes[0].turns
    next_ms = now_s * 1000 + (old.shift_ms - now_s * 1000) % old.period_ms
    turn_ms = next_ms - best.shift_ms[best.nodes.index(nodes[0])]  # its next turn stays in place
    return best._replace(shift_ms=best.shift_ms + turn_ms)


def saving(newcomer: Node) -> float:
    """The share of what a new job would cost by running free that timing would save."""
    nodes = affected([newcomer])
    if len(nodes) < 2 or newcomer not in nodes:
        return 0.0
    free = _lost_now(nodes)
    saved = free - sum(group.lost for group in solve(nodes))
    newcomer.unlink()
    added = free - _lost_now([node for node in nodes if node is not newcomer])
    newcomer.link(newcomer.rivals)
    return min(1.0, max(0.0, saved / added)) if added > 0 else 0.0


def in_force(nodes: Sequence[Node]) -> Timetable:
    period_ms = np.array([node.period_ms for node in nodes])
    shift_ms = np.array([node.turns.shift_ms if node.turns else 0.0 for node in nodes])
    return Timetable(nodes, lost_servers(_part(nodes), period_ms, shift_ms), period_ms, shift_ms)


def _lost_now(nodes: Sequence[Node]) -> float:
    """Under the plans in force, which a newcomer may have made unfair."""
    held = in_force(nodes)
    return loss_and_excess(_part(nodes), held.period_ms, held.shift_ms)[0]


def _free(node: Node) -> Timetable:
    delay_ms = node.delay_ms(node.rivals)
    lost = node.servers * delay_ms / (node.loop_ms + delay_ms)
    return Timetable([node], lost, np.zeros(1), np.zeros(1))


def _may_merge(groups: list[Timetable], other: Timetable) -> bool:
    nodes = [node for group in groups for node in group.nodes]
    return (
        other.nodes[0] not in nodes
        and len(nodes) + len(other.nodes) <= MOST_IN_GROUP
        and any(rival in node.rivals for node in nodes for rival in other.nodes)
    )


def _much_the_same(old: Turns | None, new: Turns) -> bool:
    return (
        old is not None
        and (old.period_ms, old.shift_ms) == (new.period_ms, new.shift_ms)
        and abs(old.slip_ms - new.slip_ms) < 0.05 * new.period_ms
        and abs(old.loop_ms - new.loop_ms) < 0.005 * new.loop_ms
        and abs(old.burst_ms - new.burst_ms) < 0.02 * new.loop_ms
    )


def _servers(nodes: Iterable[Node]) -> int:
    return sum(node.servers for node in nodes)


def _part(nodes: Sequence[Node]) -> Part:
    return Part(
        loop_ms=np.array([node.loop_ms for node in nodes]),
        burst_ms=np.array([node.burst_ms for node in nodes]),
        jitter_ms=np.array([node.jitter_ms for node in nodes]),
        servers=np.array([float(node.servers) for node in nodes]),
        gated=np.array([node.gated for node in nodes]),
        overlaps=np.array([node.overlaps for node in nodes]),
        outside_ms=np.array([n.delay_ms(r for r in n.rivals if r not in nodes) for n in nodes]),
        clash=np.array([[node.rivals.get(rival, 0.0) for rival in nodes] for node in nodes]),
    )
