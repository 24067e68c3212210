"""A trial's report, in Markdown. It claims a difference only where no two rounds overlap."""

import platform
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from statistics import fmean

from hocket import __version__
from hocket.guest.pair import ALONE, PLACED, ROUNDS, SPREAD, TIMED, UNTIMED, Arm
from hocket.model import dates, words

LEAST_DIFFERENCE = 0.02


@dataclass
class Report:
    site: str
    software: dict[str, str] = field(default_factory=dict)  # empty if jobs found no PyTorch
    tap: list[str] = field(default_factory=list)
    arms: list[Arm] = field(default_factory=list)
    skipped: list[str] = field(default_factory=list)
    problems: list[str] = field(default_factory=list)

    @property
    def backend(self) -> str:
        return "nccl" if self.software.get("gpu") else "gloo"

    def text(self) -> str:
        return "\n\n".join(self._paragraphs()) + "\n"

    def _paragraphs(self) -> Iterator[str]:
        yield f"# A trial of Hocket {__version__}, {dates.in_utc(time.time())}"
        yield f"{self.site} Linux {platform.release()} on {platform.machine()} ran the command."
        if self.backend == "nccl":
            yield "Jobs ran on {gpu} GPUs, with PyTorch {torch} and NCCL {nccl}.".format_map(
                self.software
            )
        elif self.software:
            yield (
                f"**No GPU was used**, since PyTorch {self.software['torch']} found none. Jobs ran "
                "on processors, with gloo over TCP, so this says nothing about NCCL or RDMA."
            )
        for title, lines in ("Problems", self.problems), ("Not run", self.skipped):
            if lines:
                yield f"## {title}"
                yield _list(lines)
        if self.tap:
            yield "## Can Hocket watch and hold an unmodified job?"
            yield _list(self.tap)
        if self.arms:
            yield "## Do placing and timing pay here?"
            yield from _measurements(self.arms)


def _measurements(arms: list[Arm]) -> Iterator[str]:
    first = arms[0].loops[0]
    yield (
        f"Each job sleeps for {first.compute_ms:.0f} ms, and then all-reduces {first.mib:,g} MiB. "
        f"Alone, that sent {words.rate(round(arms[0].profile.gbps, 3))}. A pair's loops differ by "
        f"{2 * SPREAD:.0%}. Jobs so alike are the best case for timing, so a real mix gains less. "
        "Loops include their holds."
    )
    yield "\n".join(
        [
            f"| jobs | racks of each | loop, ms | in each of {ROUNDS} rounds | burst, ms "
            "| held, ms | loops with a turn |",
            "| --- " * 7 + "|",
            *map(_row, arms),
        ]
    )
    if findings := list(conclusions({arm.name: arm for arm in arms})):
        yield _list(findings)


def _row(arm: Arm) -> str:
    cells = (
        arm.name,
        ", ".join(map(str, arm.racks)),
        f"{fmean(arm.round_ms):.0f}",
        ", ".join(f"{ms:.0f}" for ms in arm.round_ms),
        f"{fmean(loop.burst_ms for loop in arm.loops):.0f}",
        f"{fmean(loop.hold_ms for loop in arm.loops):.0f}",
        f"{arm.timed_share:.0%} of {len(arm.loops)}",
    )
    return f"| {' | '.join(cells)} |"


def conclusions(arms: dict[str, Arm]) -> Iterator[str]:
    if UNTIMED not in arms:
        return
    untimed = arms[UNTIMED]
    yield f"Beside each other, the jobs ran {compared(untimed, arms[ALONE])} one alone."
    if arms[TIMED].timed_share:
        yield f"Timed, they ran {compared(arms[TIMED], untimed)} untimed."
    elif max(untimed.racks) == 1:
        yield "Timing was not tried: no job left its rack, and Hocket times only links above racks."
    else:
        yield (
            "Timing was not tried: by the rates that Hocket has, taking turns would not pay. If "
            "the jobs slowed each other, give the true rates with `hocket link degraded`."
        )
    if PLACED in arms and sum(arms[PLACED].racks) < sum(untimed.racks):
        yield f"Placed by Hocket, they ran {compared(arms[PLACED], untimed)} scattered and untimed."
    elif PLACED in arms:
        yield "Placing was not tried: these servers allow no placement that spans fewer racks."


def compared(arm: Arm, other: Arm) -> str:
    own, its = arm.round_ms, other.round_ms
    speed = fmean(its) / fmean(own)
    if abs(speed - 1) < LEAST_DIFFERENCE or not (max(own) < min(its) or min(own) > max(its)):
        return "no faster or slower, beyond the noise, than"
    return f"**{speed:.2f} times as fast** as"


def _list(lines: list[str]) -> str:
    return "\n".join(f"- {line}" for line in lines)
