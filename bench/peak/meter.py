"""What each process of the site does with its time, by the kernel's count.

It samples from a process of its own, which the load cannot hold up. A Python process counts by its
first thread, which has its event loop.
"""

import os
import re
import sys
import time
from bisect import bisect
from collections import Counter, defaultdict
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import psutil
from msgspec import msgpack

from hocket.lab.processes import with_descendants
from hocket.lab.reaper import Reaper
from hocket.model.frames import FrameReader, frame

SAMPLE_S = 0.2
SAMPLES_A_SEARCH = 4
BUSY = 0.5  # of a core
TICK_S = 1 / os.sysconf("SC_CLK_TCK")

_KINDS = {  # by a word of the command
    "planner": "planner_host",
    "store": "/etcd ",
    "relay": " relay ",
    "replica": " scheduler ",
    "fleet": "peak.fleet",
    "proxy": "hocket.",
}


class Spent(NamedTuple):
    computing_s: float = 0.0
    sending_s: float = 0.0  # in the kernel, which is mostly for sockets and pipes
    no_core_s: float = 0.0
    disk_s: float = 0.0  # by samples
    shaking_s: float = 0.0  # likewise: a relay's sleep in place of handshakes

    @property
    def busy_s(self) -> float:
        return self.computing_s + self.sending_s + self.shaking_s


Sample = tuple[float, dict[str, Spent]]  # the names are such as `planner 2 PID`


class Meter:
    def __init__(self, folder: Path, reaper: Reaper) -> None:
        self._path, self._samples = folder / "meter", list[Sample]()
        self._path.touch()
        self._file = self._path.open("rb")
        self._reader = FrameReader(msgpack.Decoder(Sample), 2**31)
        command = [sys.executable, "-m", __name__, str(reaper.process.pid), str(self._path)]
        reaper.spawn(command, folder / "meter.log")

    def processes(self) -> list[str]:
        self._samples += self._reader.feed(self._file.read())
        return list(self._samples[-1][1]) if self._samples else []

    def last_seen_s(self, pid: int) -> float:
        self.processes()
        seen = (
            s for s, all_ in reversed(self._samples) if any(it.endswith(f" {pid}") for it in all_)
        )
        return next(seen, 0.0)

    def cores(self, kind: str, from_s: float, to_s: float) -> list[float]:
        """Of each process of this kind, the busiest first."""
        used, took_s = Counter[str](), 0.0
        for step_s, spent in self._steps(from_s, to_s):
            took_s += step_s
            used.update({name: it.busy_s for name, it in spent.items() if name.startswith(kind)})
        return [round(busy_s / took_s, 2) for _, busy_s in used.most_common()] or [0.0]

    def shares(self, replica: int, from_s: float, to_s: float) -> str:
        """How a replica's thread spent its time. A wait is put down to whoever was busy then."""
        shares, whole_s = Counter[str](), 0.0
        for step_s, spent in self._steps(from_s, to_s):
            by_name = defaultdict(
                Spent, {name.rpartition(" ")[0]: it for name, it in spent.items()}
            )
            own = by_name[f"replica {replica}"]
            shares.update(dict(zip(("computing", "sending", "no core", "disk"), own, strict=False)))
            shares[_awaited(by_name, replica, step_s)] += max(0.0, step_s - sum(own))
            whole_s += step_s
        parts = ((name, round(100 * took_s / whole_s)) for name, took_s in shares.items())
        return " ".join(f"{name} {share}%" for name, share in parts if share or name == "disk")

    def others(self, from_s: float, to_s: float) -> str:
        kinds = "replica", "planner", "store", "relay", "fleet"
        return " ".join(f"{kind} {self.cores(kind, from_s, to_s)[0]}" for kind in kinds)

    def _steps(self, from_s: float, to_s: float) -> list[tuple[float, dict[str, Spent]]]:
        self.processes()
        first, last = (bisect(self._samples, at_s, key=lambda it: it[0]) for at_s in (from_s, to_s))
        return [
            (at_s - then_s, {name: _since(then.get(name, Spent()), it) for name, it in now.items()})
            for (then_s, then), (at_s, now) in pairwise(self._samples[max(0, first - 1) : last + 1])
        ]


def _since(then: Spent, now: Spent) -> Spent:
    return Spent(*(later - earlier for earlier, later in zip(then, now, strict=True)))


def _awaited(spent: dict[str, Spent], replica: int, step_s: float) -> str:
    for kind in f"planner {replica}", "store", "replica", "relay", "fleet":
        others = (it for name, it in spent.items() if name.startswith(kind))
        own = spent[f"replica {replica}"]
        if any(it.busy_s + it.disk_s > BUSY * step_s for it in others if it is not own):
            return f"for {kind.split()[0]}"
    return "for timers"


def _name(process: psutil.Process) -> str | None:
    words = " ".join(process.cmdline())
    kind = next((kind for kind, word in _KINDS.items() if word in words), None)
    if kind in ("planner", "proxy") and (parent := process.parent()):
        words = " ".join(parent.cmdline())
    number = re.search(r"(?:--replica=|--relay=|/replica|/fleet|/hall)(\d+)", words)
    return f"{kind} {number[1]} {process.pid}" if kind and number else None


def _read(name: str, before: Spent, step_s: float) -> Spent:
    pid = name.split()[-1]
    threads = Path(f"/proc/{pid}/task")
    is_store, first = name.startswith("store"), threads / pid
    fields = _fields((threads.parent if is_store else first) / "stat")
    states = [_fields(it / "stat")[0] for it in threads.iterdir()] if is_store else fields[:1]
    no_core_s = int((first / "schedstat").read_bytes().split()[1]) / 1e9
    disk_s = before.disk_s + step_s * (b"D" in states)
    is_shaking = name.startswith("relay") and b"nanosleep" in (first / "wchan").read_bytes()
    shaking_s = before.shaking_s + step_s * is_shaking
    return Spent(*(int(ticks) * TICK_S for ticks in fields[11:13]), no_core_s, disk_s, shaking_s)


def _fields(stat: Path) -> list[bytes]:
    return stat.read_bytes().rpartition(b")")[2].split()


def _sample(reaper: psutil.Process, path: Path) -> None:
    names: dict[psutil.Process, str] = {}
    spent: dict[str, Spent] = {}
    last_s, samples = time.time(), 0
    with path.open("ab", buffering=0) as file:
        while True:
            if samples % SAMPLES_A_SEARCH == 0:
                known, names = names, {}
                for process in with_descendants([reaper]):
                    with suppress(psutil.Error):
                        if name := known.get(process) or _name(process):
                            names[process] = name
            before, spent, now_s = spent, {}, time.time()
            for name in names.values():
                with suppress(OSError, IndexError):
                    spent[name] = _read(name, before.get(name, Spent()), now_s - last_s)
            file.write(frame((now_s, spent)))
            last_s, samples = now_s, samples + 1
            time.sleep(SAMPLE_S)


if __name__ == "__main__":
    _sample(psutil.Process(int(sys.argv[1])), Path(sys.argv[2]))
