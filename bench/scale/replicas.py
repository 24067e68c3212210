"""The replicas and relays under test, as processes on this machine, and what they cost."""

import re
import sys
from collections import Counter
from collections.abc import Collection, Sequence
from contextlib import suppress
from pathlib import Path

import psutil

from hocket.lab.node import Node
from hocket.lab.processes import with_descendants
from hocket.lab.reaper import Reaper
from hocket.site.config import Site
from hocket.store.managed.process import Etcd


class Replicas:
    def __init__(
        self,
        site: Site,
        numbers: Sequence[int],
        folder: Path,
        reaper: Reaper,
        relays: Sequence[int] = (),
        policy: str = "hocket",
    ) -> None:
        command = [sys.executable, "-m", "hocket", "scheduler", f"--site={site.folder}"]
        command.append(f"--policy={policy}")
        self.nodes = {
            number: Node(folder / f"replica{number}", [*command, f"--replica={number}"], reaper)
            for number in numbers
        }
        command = [sys.executable, "-m", "hocket", "relay", f"--site={site.folder}"]
        self.relays = {
            n: Node(folder / f"relay{n}", [*command, f"--relay={n}"], reaper, has_disk=False)
            for n in relays
        }
        self.peak_mib: Counter[str] = Counter()

    def start(self) -> None:
        for node in *self.nodes.values(), *self.relays.values():
            node.start()

    def note_memory(self) -> None:
        self.peak_mib |= self.memory_mib("VmHWM")

    def memory_mib(self, measure: str) -> Counter[str]:
        """The memory of the largest replica with all its processes, planner, and store member."""
        most: Counter[str] = Counter()
        for number in self.nodes:
            own = {each: _mib(each, measure) for each in self.processes([number], store=False)}
            planner = sum(mib for each, mib in own.items() if _is_planner(each))
            store = sum(_mib(each, measure) for each in self._member(number))
            most |= Counter(replica=sum(own.values()), planner=planner, store=store)
        for relay in filter(None, (node.process for node in self.relays.values())):
            most |= Counter(relay=_mib(relay, measure))
        return most

    def cpu_s(self) -> list[float]:
        """The processor time of each replica's own process."""
        return [sum(node.process.cpu_times()[:2]) for node in self.nodes.values() if node.process]

    def planner_cpu_s(self) -> list[float]:
        planners = filter(_is_planner, self.processes(self.nodes, store=False))
        return [sum(each.cpu_times()[:2]) for each in sorted(planners, key=lambda each: each.pid)]

    def store_disk_mib(self) -> int:
        def size_bytes(node: Node) -> int:
            with suppress(OSError):
                return sum(file.stat().st_size for file in node.data.rglob("*") if file.is_file())
            return 0

        return max(map(size_bytes, self.nodes.values())) >> 20

    def processes(self, numbers: Collection[int], store: bool) -> list[psutil.Process]:
        """All the processes of those replicas and, if `store`, their members of the store."""
        members = [each for number in numbers for each in self._member(number)]
        family = with_descendants(filter(None, (self.nodes[number].process for number in numbers)))
        return [each for each in family if each not in members] + (members if store else [])

    def _member(self, number: int) -> list[psutil.Process]:
        return [psutil.Process(etcd.pid) for etcd in Etcd.find(self.nodes[number].data / "store")]


def _is_planner(process: psutil.Process) -> bool:
    with suppress(psutil.Error):
        return "hocket.scheduler.planning.planner_host" in process.cmdline()
    return False


def _mib(process: psutil.Process, measure: str) -> int:
    with suppress(OSError, IndexError):
        status = Path(f"/proc/{process.pid}/status").read_text()
        return int(re.findall(rf"{measure}:\s+(\d+)", status)[0]) >> 10
    return 0
