"""Where the replicas, their planners and the first relay compute, by py-spy's samples."""

import asyncio
import re
import signal
import sys
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from itertools import pairwise
from pathlib import Path

from bench.peak.meter import Meter
from bench.scale.rig import say

SAMPLES_PER_S = 50
SHOWN = 16
_WATCHED = "replica ", "planner ", "relay 0 "
_SCAFFOLDING = re.compile(r"typer|runpy|cli/|uvloop|runners|entry_points|__main__|<module>|click")


@asynccontextmanager
async def profiled(meter: Meter, folder: Path, part: str) -> AsyncIterator[None]:
    """The folder gets each process's stacks, in the form that flame graphs are drawn from."""
    spies: dict[str, asyncio.subprocess.Process] = {}

    def file_of(name: str) -> Path:
        return folder / f"{part} {name}.stacks".replace(" ", "-")

    async def attach() -> None:
        while True:
            for name in meter.processes():
                if name.startswith(_WATCHED) and name not in spies:
                    spies[name] = await asyncio.create_subprocess_exec(
                        Path(sys.executable).with_name("py-spy"),
                        *("record", "--nonblocking", "--nolineno", "--format=raw"),
                        *(f"--rate={SAMPLES_PER_S}", f"--output={file_of(name)}"),
                        f"--pid={name.split()[-1]}",
                        stdout=asyncio.subprocess.DEVNULL,
                        stderr=asyncio.subprocess.DEVNULL,
                    )
            await asyncio.sleep(0.3)

    attaching = asyncio.create_task(attach())
    try:
        yield
    finally:
        attaching.cancel()
        for spy in spies.values():
            with suppress(ProcessLookupError):
                spy.send_signal(signal.SIGINT)
        await asyncio.gather(*(spy.wait() for spy in spies.values()))
    for kind in _WATCHED:
        files = (file_of(name) for name in spies if name.startswith(kind))
        stacks = max(map(_stacks, files), key=Counter.total, default=None)
        if stacks:
            say(f"{part}, the busiest {kind.split()[0]}: {_summary(stacks)}")


def _stacks(file: Path) -> Counter[str]:
    """A stack that changed as it was read may be garbled."""
    text = file.read_text(errors="replace") if file.exists() else ""
    return Counter({stack: int(n) for stack, n in re.findall(r"^(.+) (\d+)$", text, re.M)})


def _summary(stacks: Counter[str]) -> str:
    """With what they call. One that adds little to a function that it calls is left out."""
    within, below = Counter[str](), Counter[tuple[str, str]]()
    for stack, count in stacks.items():
        frames = [frame for frame in stack.split(";") if not _SCAFFOLDING.search(frame)]
        within.update(dict.fromkeys(frames, count))
        below.update(dict.fromkeys(pairwise(frames), count))
    passing = {a for (a, b), count in below.items() if a != b and count > 0.8 * within[a]}
    shown = [(frame, count) for frame, count in within.most_common() if frame not in passing]
    names = (re.sub(r"(.*) \(.*?(\w+)\.py\)", r"\2.\1", frame) for frame, _ in shown[:SHOWN])
    shares = (
        f"{name} {n / stacks.total():.0%}" for name, (_, n) in zip(names, shown, strict=False)
    )
    return f"{stacks.total() / SAMPLES_PER_S:.0f} s; {', '.join(shares)}"
