"""bench/run peak --servers N: docs/scale.md explains every figure."""

import argparse
import asyncio
import gc
import json
import secrets
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

import uvloop

from bench.peak import faults, people
from bench.peak.limits import limits_s
from bench.peak.meter import Meter
from bench.peak.profiles import profiled
from bench.peak.site import FULL_SIZE, PeakRig, Shape, is_saved
from bench.peak.timetable import Figures, Timetable
from bench.scale.rig import say, use_all_files
from bench.scale.verdict import violations
from bench.tiny import add_tiny
from hocket.lab.reaper import Reaper
from hocket.lab.teardown import claim_folder
from hocket.site.cluster_file import load_cluster
from hocket.site.config import load_site


async def _verdict(rig: PeakRig, table: Timetable) -> Figures:
    await asyncio.gather(*rig.pending)
    await rig.view()
    return {"violations": await violations(rig)}


# In the order in which they run. The saved site is always started cold.
PARTS: dict[str, Callable[[PeakRig, Timetable], Awaitable[Figures]]] = {
    "cold": faults.cold,
    "listings": people.listings,
    "rest": people.rest,
    "wide": faults.wide,
    "power": faults.power,
    "readers": people.readers,
    "failover": faults.failover,
    "storm": faults.storm,
    "verdict": _verdict,
    "arrays": people.arrays,
}
OTHER_PARTS = "fill", "commands"


@contextmanager
def _workplace(keep: Path | None) -> Iterator[tuple[Path, Reaper]]:
    folder = keep.absolute() if keep else Path(tempfile.mkdtemp(prefix="hocket-peak"))
    reaper = claim_folder(folder, keep_folder=bool(keep))
    try:
        yield folder, reaper
    finally:
        reaper.stop()


async def fill(saved: Path, options: argparse.Namespace) -> None:
    shape = Shape(options.servers)
    with _workplace(options.keep and options.keep / "fill") as (folder, reaper):
        rig = PeakRig(
            shape.create(saved / "site"), shape, folder, reaper, options.seed, options.load
        )
        await rig.fill_quickly()
        rig.users.close()
        rig.save(saved)


async def measure(saved: Path, options: argparse.Namespace) -> tuple[Figures, list[str]]:
    site = load_site(saved / "site")
    shape = Shape(load_cluster(site.cluster_file).servers)
    with _workplace(options.keep and options.keep / "run") as (folder, reaper):
        rig = PeakRig(site, shape, folder, reaper, options.seed + 1, options.load)
        rig.cap_s = options.cap
        await rig.restore(saved)
        jobs = len(rig.observer.running)
        table = Timetable(rig, Meter(folder, reaper), limits_s(shape, jobs, folder))
        figures: Figures = {"servers": shape.servers, "running_jobs": jobs}
        for part in (part for part in PARTS if part == "cold" or part in options.parts):
            if part not in ("cold", "verdict", "arrays"):
                await faults.nurse(rig)
            began_s, is_profiled = time.time(), options.profile and part in options.parts
            async with profiled(table.meter, folder, part) if is_profiled else nullcontext():
                found = await PARTS[part](rig, table)
            say(f"{part} took {time.time() - began_s:.0f} s: {json.dumps(found)}")
            figures |= found
        rig.replicas.note_memory()
        rig.users.close()
        memory = {f"{name}_mib": rig.replicas.peak_mib[name] for name in ("replica", "relay")}
        return figures | memory, table.lines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=FULL_SIZE, help="a multiple of 25 or 32")
    parts = [*PARTS, *OTHER_PARTS]
    parser.add_argument("--parts", nargs="+", choices=parts, default=parts)
    parser.add_argument(
        "--saved", type=Path, help="the filled site is kept here, or taken from here"
    )
    parser.add_argument("--profile", action="store_true", help="show where the parts compute")
    parser.add_argument("--keep", type=Path, help="a new folder, to keep the logs and profiles in")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    parser.add_argument("--load", type=float, default=1.0, help="times the usual readers and waits")
    parser.add_argument("--cap", type=float, default=150, help="seconds, for a cold start or storm")
    add_tiny(parser, servers=200, load=0.02, seed=0)
    options = parser.parse_args()
    if Shape(options.servers).cluster().servers != options.servers:
        parser.error("the servers must fill racks of 25 or 32")
    use_all_files()
    gc.disable()  # a pause here would be counted against the scheduler
    figures: Figures = {}
    lines: list[str] = []
    with tempfile.TemporaryDirectory(prefix="hocket-peak") as scratch:
        saved = (options.saved or Path(scratch)).absolute()
        if set(options.parts) != {"commands"} and not is_saved(saved):
            uvloop.run(fill(saved, options))
        if PARTS.keys() & options.parts:
            figures, lines = uvloop.run(measure(saved, options))
    if "commands" in options.parts:
        figures |= uvloop.run(people.commands(times=1 if options.tiny else 7))
    print(*lines, json.dumps({"seed": options.seed} | figures), sep="\n")
    sys.exit(1 if figures.get("violations") else 0)


main()
