"""Parallel layouts, drawn at random: how a recipe's job is split, whatever its size.

The shapes are those of Megatron, DeviceMesh and NCCL. How often each is used, and how its bytes are
divided, are assumptions. The unusual ones are what no framework's defaults give: they are there so
that a planner cannot do well by learning the usual ones.
"""

from collections.abc import Sequence
from random import Random
from typing import NamedTuple

from hocket.model.mesh import Collective, Dimension, Mesh

ODD_SIZES = (3, 5, 6, 7, 10, 12)
LEAST_SHARE = 0.01


class Axis(NamedTuple):
    """One kind of parallelism between servers."""

    collective: Collective
    most: int | None  # servers in a group; none: all that the other axes leave
    weight: float  # its bytes, against the other axes'


class Layout(NamedTuple):
    axes: tuple[Axis, ...]  # outermost first; just one has no `most`

    def mesh(self, servers: int) -> Mesh:
        """Heaviest first, each axis takes the largest size that divides what is left."""
        sizes, left = [1] * len(self.axes), servers
        for index, axis in sorted(enumerate(self.axes), key=lambda each: _turn(each[1])):
            sizes[index] = max(n for n in range(1, (axis.most or left) + 1) if left % n == 0)
            left //= sizes[index]
        used = [(size, axis) for size, axis in zip(sizes, self.axes, strict=True) if size > 1]
        total = sum(axis.weight for _, axis in used)
        return tuple(
            Dimension(size, axis.collective, max(LEAST_SHARE, round(axis.weight / total, 2)))
            for size, axis in used
        )


def draw_layout(random: Random, unusual_share: float) -> Layout:
    draw = _unusual if random.random() < unusual_share else _usual
    return Layout(tuple(draw(random)))


def _turn(axis: Axis) -> tuple[bool, float]:
    return axis.most is None, -axis.weight


def _usual(random: Random) -> Sequence[Axis]:
    """The heaviest groups are adjacent ranks."""
    replicas = Axis("ring", None, random.uniform(0.15, 0.35))
    stages = Axis("chain", random.choice((2, 4, 8, 16)), random.uniform(0.05, 0.2))
    shards = Axis("ring", random.choice((2, 4, 8, 16)), random.uniform(0.6, 0.9))
    experts = shards._replace(collective="all_to_all")
    how_often = {
        (Axis("ring", None, 1),): 20,  # plain data parallelism
        (Axis("tree", None, 1),): 12,
        (Axis("all_to_all", None, 1),): 5,
        (replicas, shards): 20,  # HSDP
        (replicas, experts): 13,
        (stages, shards._replace(most=None)): 15,
        (stages, replicas, shards): 5,
        (stages, replicas, experts): 10,
    }
    return random.choices(list(how_often), list(how_often.values()))[0]


def _unusual(random: Random) -> Sequence[Axis]:
    def size(*usual: int) -> int:
        return random.choice(ODD_SIZES if random.random() < 0.3 else usual)

    collectives: list[Collective] = ["ring", "all_to_all", "tree"]
    replicas = Axis(random.choice(collectives[::2]), None, random.uniform(0.1, 0.4))
    stages = Axis("chain", size(2, 4), random.uniform(0.05, 0.3))
    heavy = Axis(random.choice(collectives), size(2, 4, 8, 16), random.uniform(0.5, 0.9))
    context = Axis(random.choice(collectives[:2]), size(2, 4), random.uniform(0.2, 0.6))
    return random.choice(
        [
            (heavy, replicas),
            (heavy, stages, replicas),
            (replicas, heavy, stages),
            (replicas, context, heavy),
            (replicas, heavy._replace(collective="tree")),
            (replicas, heavy._replace(most=random.choice(ODD_SIZES))),
            (stages, replicas, context, heavy),
            random.sample([stages, replicas, context, heavy], 4),
        ]
    )
