"""Compares the lab's network with the max-min model, with hand-made plans and no scheduler.

Every job has a burst of 180 ms at 0.1 Gbit/s unless its case says otherwise, and every rack can
send 0.1 Gbit/s to the spines. The model's burst times were worked out by hand.
"""

import argparse
import json
import statistics
import sysconfig
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import psutil

from bench.tiny import add_tiny
from hocket.gate.channel import CHANNEL_BYTES, CHANNEL_VARIABLE, Timing, pack_timing
from hocket.lab import wiring
from hocket.lab.emulated.record import Record, read_records
from hocket.lab.fabric import Fabric
from hocket.lab.lab import lab_cluster
from hocket.lab.reaper import Reaper
from hocket.lab.teardown import claim_folder
from hocket.model.cluster import Cluster

EMULATE = str(Path(sysconfig.get_path("scripts")) / "hocket-emulate")
COMMON = "--loops 12 --iteration-ms 400 --comm-fraction 0.45 --jitter 0"
PERIOD_MS = 900.0
SETTLING_LOOPS = 3


class Job(NamedTuple):
    servers: Sequence[int]
    model_ms: float
    options: str = ""
    shift_ms: float = 0.0


RACKS = lab_cluster(3, 3)
SPRAYED = lab_cluster(2, 3, spines=3, routing="sprayed", link_gbps=0.1 / 3)
ALL_TO_ALL = "--pattern all_to_all"
EIGHT_FLOWS = "--flows-per-pair 8"
MESH = "--dimensions 2:chain:0.2,2:ring:0.8 --flows-per-pair 4"

CASES: dict[str, tuple[Cluster, list[Job]]] = {
    "alone": (RACKS, [Job((0, 3), 180)]),
    "inside a rack": (RACKS, [Job((0, 1), 180)]),
    "twice the link's rate": (RACKS, [Job((0, 3), 360, "--gbps 0.2")]),
    "grid": (RACKS, [Job((0, 1, 3, 4), 180, "--pattern grid --stages 2")]),
    "all to all": (RACKS, [Job((0, 1, 3, 4), 240, ALL_TO_ALL)]),
    "two taking turns": (RACKS, [Job((0, 3), 180), Job((1, 4), 180, shift_ms=185)]),
    "two half over each other": (RACKS, [Job((0, 3), 270), Job((1, 4), 270, shift_ms=90)]),
    "two at once": (RACKS, [Job((0, 3), 360), Job((1, 4), 360)]),
    "three at once": (RACKS, [Job((0, 3), 540), Job((1, 4), 540), Job((2, 5), 540)]),
    "rings of four and two": (RACKS, [Job((0, 1, 3, 4), 360), Job((2, 5), 360)]),
    "a triangle of racks": (RACKS, [Job((0, 3), 360), Job((1, 6), 360), Job((4, 7), 360)]),
    "sprayed alone": (SPRAYED, [Job((0, 3), 180)]),
    "two sprayed at once": (SPRAYED, [Job((0, 3), 360), Job((1, 4), 360)]),
    "eight flows a pair": (RACKS, [Job((0, 3), 180, EIGHT_FLOWS)]),
    "two with eight flows": (RACKS, [Job((0, 3), 360, EIGHT_FLOWS), Job((1, 4), 360, EIGHT_FLOWS)]),
    "a mesh in racks": (RACKS, [Job((0, 1, 3, 4), 180, MESH)]),
    "a mesh across racks": (RACKS, [Job((0, 3, 1, 4), 288, MESH)]),
    "unequal rates": (RACKS, [Job((0, 3), 270), Job((1, 4), 270, "--gbps 0.05")]),
    "all to all beside a ring": (RACKS, [Job((0, 1, 3, 4), 420, ALL_TO_ALL), Job((2, 5), 420)]),
}


class BareFabric:
    """A lab's network with no scheduler or agents, on which jobs are started by hand."""

    def __init__(self, cluster: Cluster, folder: Path, reaper: Reaper) -> None:
        self.fabric = Fabric(cluster, reaper, folder / "fabric.log")
        self._folder = folder
        self._reaper = reaper
        self._ranks: list[psutil.Process] = []

    def start(self, name: str, servers: Sequence[int], options: str, timing: Timing) -> None:
        gate = self._folder / f"{name}.gate"
        gate.write_bytes(pack_timing(timing).ljust(CHANNEL_BYTES, b"\0"))
        command = [EMULATE, f"--record={self._folder}", *options.split()]
        for rank, server in enumerate(servers):
            environment = {
                CHANNEL_VARIABLE: str(gate),
                "HOCKET_JOB": name,
                "RANK": str(rank),
                "WORLD_SIZE": str(len(servers)),
                "MASTER_ADDR": wiring.address(servers[0]),
            }
            in_server = [*self.fabric.enter(f"server{server}"), *command]
            self._ranks.append(self._reaper.spawn(in_server, self._folder / "log", environment))

    def finish(self) -> dict[str, Record]:
        """Wait for every job. By name, the records of their first ranks."""
        psutil.wait_procs(self._ranks)
        records = list(read_records(self._folder))
        if not all(record.exited and record.exited.code == 0 for record in records):
            raise RuntimeError((self._folder / "log").read_text())
        return {record.started.job: record for record in records if record.started.rank == 0}


@contextmanager
def bare_fabric(cluster: Cluster) -> Iterator[BareFabric]:
    folder = Path(tempfile.mkdtemp(prefix="hocket-fabric-"))
    reaper = claim_folder(folder, keep_folder=False)
    try:
        yield BareFabric(cluster, folder, reaper)
    finally:
        reaper.stop()


def burst_ms(cluster: Cluster, jobs: list[Job]) -> list[float]:
    with bare_fabric(cluster) as bare:
        for number, job in enumerate(jobs):
            timing = Timing(1, PERIOD_MS, job.shift_ms, 10.0)
            bare.start(str(number), job.servers, f"{COMMON} {job.options}", timing)
        records = bare.finish().values()
    settled = slice(SETTLING_LOOPS, -SETTLING_LOOPS)
    return [statistics.mean(loop.burst_ms for loop in record.loops[settled]) for record in records]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES, metavar="CASE")
    add_tiny(parser, cases=["two taking turns"])
    errors = {}
    for name in parser.parse_args().cases:
        cluster, jobs = CASES[name]
        pairs = list(zip(burst_ms(cluster, jobs), (job.model_ms for job in jobs), strict=True))
        print(f"{name:26}", *(f"{got:6.1f} ms (model {model})" for got, model in pairs), flush=True)
        errors[name] = round(max(abs(got / model - 1) for got, model in pairs), 4)
    print(json.dumps({"median_error": statistics.median(errors.values()), "errors": errors}))


if __name__ == "__main__":
    main()
