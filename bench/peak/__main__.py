"""bench/run peak --servers N: docs/scale.md explains every figure."""

import argparse
import gc
import json
import secrets
import sys
import tempfile
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import uvloop

from bench.peak import cancelling, faults, filling, first_job, load, loans, people
from bench.peak.bystanders import standing_by
from bench.peak.limits import Limits
from bench.peak.meter import Meter
from bench.peak.shape import FULL_SIZE, Shape
from bench.peak.site import PeakRig
from bench.peak.stage import MISSED, Scene, Stage
from bench.peak.timetable import Figures, Timetable
from bench.peak.verdict import verdict
from bench.scale.rig import use_all_files
from bench.tiny import add_tiny
from hocket.lab.reaper import Reaper
from hocket.lab.teardown import claim_folder
from hocket.site.cluster_file import load_cluster
from hocket.site.config import load_site

# In the order in which they run. The saved site is always started cold.
SCENES = {
    "cold": Scene(faults.cold, "cold_start_s", is_watched=False, follows_on=True),
    "listings": Scene(people.listings, "sinfo_s operator_squeue_s"),
    "rest": Scene(people.rest, "rest_cores", is_watched=False),
    "wide": Scene(faults.wide, "wide_restart_s", is_watched=False),
    "power": Scene(faults.power, "power_gap_s", is_watched=False),
    "readers": Scene(people.readers, "readers_refused readers_ack_p99_ms"),
    "failover": Scene(faults.failover, "failover_start_s", is_watched=False),
    "storm": Scene(faults.storm, "storm_start_s", is_watched=False),
    "first": Scene(first_job.first_job, "first_job_s"),
    "owner": Scene(loans.owner, "wide_owner_s", needs_loans=True),
    "refill": Scene(loans.refill, "refill_s", follows_on=True),
    "set": Scene(loans.wide_set, "wide_set_s", needs_loans=True),
    "maintenance": Scene(loans.maintenance, "lent_at_maintenance", needs_loans=True),
    "cancel": Scene(cancelling.mass_cancel, "mass_cancel_s", needs_loans=True),
    "verdict": Scene(verdict, "violations", is_watched=False, follows_on=True),
    "arrays": Scene(people.arrays, "queued_elements"),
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
        await filling.fill(rig, options.entries, options.exclusions)
        rig.users.close()
        filling.save(rig, saved)


async def measure(saved: Path, names: list[str], options: argparse.Namespace) -> Figures:
    site = load_site(saved / "site")
    shape = Shape(load_cluster(site.cluster_file).servers)
    with _workplace(options.keep and options.keep / "run") as (folder, reaper):
        rig = PeakRig(site, shape, folder, reaper, options.seed + 1, options.load)
        rig.cap_s = options.cap
        if options.tiny:
            rig.users.within_s = options.cap
        await filling.restore(rig, saved)
        limits = Limits(shape, len(rig.users.calls), rig.work.grace_s, folder)
        table = Timetable(rig, Meter(folder, reaper), limits)
        figures: Figures = {"servers": shape.servers, "running_jobs": len(rig.observer.running)}
        async with standing_by(site.folder, rig.held_job) as bystanders:
            stage = Stage(rig, table, bystanders)
            stage.kills_leaders, stage.judges_times = options.kill_leaders, not options.tiny
            for name in names:
                is_profiled = options.profile and name in options.parts
                figures |= await stage.play(name, SCENES[name], is_profiled)
        rig.replicas.note_memory()
        rig.users.close()
        print(*table.lines, sep="\n")
        memory = {f"{name}_mib": rig.replicas.peak_mib[name] for name in ("replica", "relay")}
        return figures | stage.figures() | memory


def _parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=FULL_SIZE, help="a multiple of 25 or 32")
    parts = [*SCENES, *OTHER_PARTS]
    parser.add_argument("--parts", "--scenes", nargs="+", choices=parts, default=parts)
    parser.add_argument(
        "--saved", type=Path, help="the filled site is kept here, or taken from here"
    )
    parser.add_argument("--entries", type=int, default=load.ENTRIES, help="of a new calendar")
    parser.add_argument(
        "--exclusions", type=int, default=load.EXCLUSIONS, help="different lists, in a new queue"
    )
    parser.add_argument("--kill-leaders", action="store_true", help="in the middle of each scene")
    parser.add_argument("--profile", action="store_true", help="show where the parts compute")
    parser.add_argument("--keep", type=Path, help="a new folder, to keep the logs and profiles in")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    parser.add_argument("--load", type=float, default=1.0, help="times the usual readers and waits")
    parser.add_argument("--cap", type=float, default=150, help="seconds, for a scene's outcome")
    add_tiny(parser, servers=200, load=0.02, seed=0)
    options = parser.parse_args()
    if Shape(options.servers).cluster().servers != options.servers:
        parser.error("the servers must fill racks of 25 or 32")
    if options.saved and filling.is_stale(options.saved):
        parser.error(f"the jobs of {options.saved} are near their time limits; fill a new folder")
    return options


def main() -> None:
    options = _parse()
    use_all_files()
    gc.disable()  # a pause here would be counted against the scheduler
    chosen = SCENES.keys() & options.parts
    implied = {"cold", "owner"} if "refill" in chosen else {"cold"}
    names = [name for name in SCENES if chosen and name in chosen | implied]
    figures: Figures = {"seed": options.seed}
    with tempfile.TemporaryDirectory(prefix="hocket-peak") as scratch:
        saved = (options.saved or Path(scratch)).absolute()
        try:
            if set(options.parts) != {"commands"} and not filling.is_saved(saved):
                uvloop.run(fill(saved, options))
            if names:
                figures |= uvloop.run(measure(saved, names, options))
        except Exception:
            traceback.print_exc()
            keys = (key for name in names for key in SCENES[name].keys.split())
            figures |= dict.fromkeys(["site", *keys], MISSED)
    if "commands" in options.parts:
        figures |= uvloop.run(people.commands(times=1 if options.tiny else 7))
    print(json.dumps(figures))
    is_deposed = figures.get("needless_elections") and not options.tiny  # a pause may depose one
    sys.exit(1 if is_deposed or figures.get("violations") or MISSED in figures.values() else 0)


main()
