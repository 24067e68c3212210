"""Draws the pictures of how-it-works.md: `.venv/bin/python docs/images/draw.py`.

The timelines are played with the real gate rule, on one link that either job can fill.
"""

import math
from dataclasses import dataclass, field
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.patches import Wedge

from hocket.gate.rule import NO_TURN, next_turn
from hocket.model.plan import Turns

COLOURS = ("#3b6fe0", "#ee8a1f", "#12a594", "#a657d9")
QUIET, WELL, RED = "#626c80", "#eef0f4", "#d9433b"


@dataclass
class Job:
    compute_ms: int
    burst_ms: int
    gate_at_ms: float
    turns: Turns | None = None
    delays_ms: dict[int, int] = field(default_factory=dict)  # by loop
    bursts: list[tuple[float, float]] = field(default_factory=list)
    holds: list[tuple[float, float]] = field(default_factory=list)
    turn: int = NO_TURN
    sent_ms: float = 0.0
    begin_ms: float = 0.0

    def reach_gate(self) -> None:
        self.begin_ms, self.sent_ms = self.gate_at_ms, 0.0
        if turns := self.turns:
            self.turn, self.begin_ms = next_turn(
                self.gate_at_ms, self.turn, turns.period_ms, turns.shift_ms, turns.slip_ms
            )
        self.holds.append((self.gate_at_ms, self.begin_ms - self.gate_at_ms))

    def send(self, now_ms: int, share: float) -> None:
        self.sent_ms += share
        if self.sent_ms >= self.burst_ms:
            self.bursts.append((self.begin_ms, now_ms + 1 - self.begin_ms))
            self.gate_at_ms = now_ms + 1 + self.compute_ms + self.delays_ms.get(len(self.bursts), 0)
            self.reach_gate()


def timeline(axes: Axes, title: str, jobs: list[Job], until_ms: int) -> None:
    for job in jobs:
        job.reach_gate()
    collisions = []
    for now_ms in range(until_ms + 1000):
        sending = [job for job in jobs if job.begin_ms <= now_ms]
        for job in sending:
            job.send(now_ms, 1 / len(sending))
        collisions.append(len(sending) > 1)
    for row, job in enumerate(jobs):
        axes.broken_barh([(0, until_ms)], (row - 0.35, 0.7), color=WELL, linewidth=0)
        axes.broken_barh(job.holds, (row - 0.06, 0.12), color=COLOURS[row], linewidth=0)
        axes.broken_barh(job.bursts, (row - 0.35, 0.7), color=COLOURS[row], linewidth=0)
        if turns := job.turns:
            grid = range(round(turns.shift_ms), until_ms, round(turns.period_ms))
            axes.vlines(grid, row - 0.47, row + 0.47, color="black", linewidth=0.9)
    axes.fill_between(range(len(collisions)), 1.55, 1.75, where=collisions, color=RED, linewidth=0)
    axes.set(xlim=(0, until_ms), ylim=(1.9, -0.6), xticks=[])
    axes.set_yticks([0, 1, 1.65], ["job A", "job B", "collision"])
    axes.tick_params(length=0)
    axes.spines[:].set_visible(False)
    axes.set_title(title, loc="left", color="black")


def turns_picture() -> Figure:
    figure, (free, timed) = plt.subplots(2, figsize=(9, 3.1))
    jobs = [Job(220, 180, 0), Job(242, 198, 60)]
    timeline(free, "Running free: loops of 400 and 440 ms meet again and again", jobs, 5300)
    jobs = [Job(220, 180, 0, Turns(444, 0, 50)), Job(242, 198, 60, Turns(444, 213, 50))]
    timeline(timed, "Taking turns: one period of 444 ms, and a shift each", jobs, 5300)
    return figure


def drift_picture() -> Figure:
    figure, axes = plt.subplots(figsize=(9, 2.1))
    late = Job(220, 180, 0, Turns(420, 0, 60), delays_ms={2: 50, 6: 250})
    timeline(axes, "", [late, Job(220, 180, 210, Turns(420, 210, 60))], 4300)
    axes.text(840, -0.6, "a little late: goes at once,\nand its padding wins the time back")
    axes.text(2520, -0.6, "stalled: skips a turn,\nand job B never notices")
    return figure


def circles_picture() -> Figure:
    figure, panels = plt.subplots(1, 3, figsize=(9, 3.2))
    pictures = [
        ("A loop of 60 ms,\nwith a burst of 10 ms", 60, [(60, 0)]),
        ("With a loop of 40 ms,\nthe first bursts collide", 120, [(60, 0), (40, 0)]),
        ("Turned by 30 degrees (10 ms),\nno bursts meet", 120, [(60, 0), (40, 10)]),
    ]
    for axes, (title, circle_ms, jobs) in zip(panels, pictures, strict=True):
        for ring, (period_ms, shift_ms) in enumerate(jobs):
            radius = 1 - 0.25 * ring
            axes.add_patch(Wedge((0, 0), radius, 0, 360, width=0.21, color=WELL))
            for at_ms in range(shift_ms, circle_ms, period_ms):
                end, start = (90 - 360 * ms / circle_ms for ms in (at_ms, at_ms + 10))
                axes.add_patch(Wedge((0, 0), radius, start, end, width=0.21, color=COLOURS[ring]))
        axes.text(0, 0, f"{circle_ms} ms", ha="center", va="center", size=13, color="black")
        axes.set(xlim=(-1.05, 1.05), ylim=(-1.05, 1.05), aspect=1, title=title)
        axes.axis("off")
    return figure


def graph_picture() -> Figure:
    figure, axes = plt.subplots(figsize=(9, 2.7))
    jobs = {  # name: place, loop, group
        "A": ((0.0, 0.0), 500, 0),
        "B": ((1.2, 1.0), 490, 0),
        "C": ((2.4, 0.0), 248, 0),
        "D": ((4.0, 0.0), 800, 1),
        "E": ((5.2, 1.0), 780, 1),
        "F": ((6.6, 0.3), 1330, None),
    }
    for one, other in ("AB", "BC", "AC", "CD", "DE", "EF"):
        (start, _, group), (end, _, other_group) = jobs[one], jobs[other]
        kept = group == other_group
        colour = COLOURS[group or 0] if kept else QUIET
        axes.plot(*zip(start, end, strict=True), color=colour, linestyle="-" if kept else ":")
    for name, ((x, y), loop_ms, group) in jobs.items():
        axes.scatter(x, y, 700, QUIET if group is None else COLOURS[group], zorder=2)
        axes.text(x, y, name, ha="center", va="center", color="white", size=13)
        axes.text(x, y + math.copysign(0.32, y - 0.1), f"{loop_ms} ms", ha="center", va="center")
    captions = {1.2: "in step: C twice a period", 4.6: "in step", 6.6: "runs free"}
    for x, caption in captions.items():
        axes.text(x, -0.75, caption, ha="center", color="black")
    axes.set(xlim=(-0.5, 7.1), ylim=(-0.9, 1.5))
    axes.axis("off")
    return figure


if __name__ == "__main__":
    plt.rcParams.update(
        {"text.color": QUIET, "axes.titlesize": 11, "figure.constrained_layout.use": True}
    )
    for draw in (turns_picture, circles_picture, graph_picture, drift_picture):
        name = draw.__name__.removesuffix("_picture")
        draw().savefig(Path(__file__).with_name(f"{name}.png"), dpi=150)
