"""The demo's picture: the bursts that jobs really sent, running free and then taking turns."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.patches import Patch

from hocket.lab.emulated.record import Looped
from hocket.lab.trial import Emulation, Loops, Slowdown

CLOSE_UP_MS = 4000.0
COLOURS = ("#1d4f91", "#3d8bd4", "#8cc4ee", "#1f6b43", "#4ba46a", "#a3d593")
COLLISION = "#d62728"
HOLD = "#c4c4c4"

Span = tuple[float, float]  # from and to, in milliseconds
Pair = tuple[Emulation, Emulation]


def draw(free: Loops, timed: Loops, pairs: Sequence[Pair], path: Path) -> None:
    """`pairs` are the jobs that share links."""
    figure = Figure(figsize=(11, 8), layout="constrained")
    panels = figure.subplot_mosaic("FF;TT;ft", height_ratios=(1, 1, 1))
    colours = dict(zip(sorted(free), COLOURS, strict=True))
    collisions = (span for _, span in _collisions(free, pairs))
    worst_ms, _ = max(collisions, key=lambda span: span[1] - span[0], default=(0.0, 0.0))
    latest_ms = min(loops[-1].began_ms for loops in timed.values())
    _close_up(panels["F"], free, pairs, colours, _within(free, worst_ms - CLOSE_UP_MS / 2))
    _close_up(panels["T"], timed, pairs, colours, latest_ms - CLOSE_UP_MS)
    panels["F"].set_title(
        "Running free: bursts collide (4 seconds around the longest collision)", loc="left"
    )
    panels["T"].set_title("Timed: the same jobs take turns (the last 4 seconds)", loc="left")
    _every_loop(panels["f"], free, colours, "running free")
    _every_loop(panels["t"], timed, colours, "timed")
    panels["f"].set_ylabel("loop time over its ideal")
    panels["t"].sharey(panels["f"])
    panels["t"].set_ylim(0.9, max(panels[name].dataLim.y1 for name in "ft") + 0.05)
    meanings = {"burst": COLOURS[1], "two bursts on one link": COLLISION, "held for its turn": HOLD}
    keys = [Patch(color=colour, label=label) for label, colour in meanings.items()]
    figure.legend(handles=keys, loc="outside upper right", ncols=3, frameon=False)
    for axes in panels.values():
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(path, dpi=110)


def _close_up(
    axes: Axes, loops: Loops, pairs: Sequence[Pair], colours: dict[Emulation, str], from_ms: float
) -> None:
    rows = {job: row + row // 3 * 0.6 for row, job in enumerate(colours)}

    def bars(job: Emulation, spans: Sequence[Span], colour: str, height: float) -> None:
        ranges = [((start - from_ms) / 1000, (end - start) / 1000) for start, end in spans]
        axes.broken_barh(ranges, (rows[job] - height / 2, height), color=colour, linewidth=0)

    for job, colour in colours.items():
        bars(job, [_burst(loop) for loop in loops[job]], colour, 0.8)
        bars(job, [(loop.began_ms - loop.hold_ms, loop.began_ms) for loop in loops[job]], HOLD, 0.3)
    for pair, span in _collisions(loops, pairs):
        for job in pair:
            bars(job, [span], COLLISION, 0.8)
    labels = [f"{job.name} ({job.profile.iteration_ms:.0f} ms)" for job in rows]
    axes.set_yticks(list(rows.values()), labels)
    axes.invert_yaxis()
    axes.set_xlim(0, CLOSE_UP_MS / 1000)
    axes.xaxis.set_major_formatter("{x:g} s")


def _every_loop(axes: Axes, loops: Loops, colours: dict[Emulation, str], phase: str) -> None:
    from_ms = min(its_loops[0].began_ms for its_loops in loops.values())
    for job, colour in colours.items():
        moments_s = [(loop.began_ms - from_ms) / 1000 for loop in loops[job]]
        ratios = [loop.loop_ms / job.profile.iteration_ms for loop in loops[job]]
        axes.plot(moments_s, ratios, color=colour, linewidth=1)
    axes.axhline(1, color="black", linewidth=0.6, linestyle=":")
    axes.set_title(f"Every loop, {phase}: {Slowdown.of(loops).mean:.2f} on average", loc="left")
    axes.xaxis.set_major_formatter("{x:g} s")


def _within(loops: Loops, from_ms: float) -> float:
    """The nearest start for a close-up that has all jobs' loops from one side to the other."""
    earliest_ms = max(its_loops[0].began_ms for its_loops in loops.values())
    latest_ms = min(its_loops[-1].began_ms for its_loops in loops.values())
    return max(earliest_ms, min(from_ms, latest_ms - CLOSE_UP_MS))


def _collisions(loops: Loops, pairs: Sequence[Pair]) -> Iterator[tuple[Pair, Span]]:
    for pair in pairs:
        for start, end in map(_burst, loops[pair[0]]):
            for other_start, other_end in map(_burst, loops[pair[1]]):
                if max(start, other_start) < min(end, other_end):
                    yield pair, (max(start, other_start), min(end, other_end))


def _burst(loop: Looped) -> Span:
    return loop.began_ms, loop.began_ms + loop.burst_ms
