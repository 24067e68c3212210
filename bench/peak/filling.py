"""How the site is filled and saved, and how a saved one is set up again."""

import asyncio
import dataclasses
import pickle
import shutil
import signal
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import psutil
from msgspec.structs import replace

from bench.peak import fleet, load
from bench.peak.load import Job
from bench.peak.promises import Entry
from bench.peak.site import PeakRig, boot
from bench.scale.rig import ACCELERATORS, PATIENCE_S, in_bulk, say
from bench.scale.users import Call
from hocket.lab.processes import kill, send_signal
from hocket.model import api, routes
from hocket.model.sharing import FairShareSettings

AT_ONCE = 10_000  # jobs in the queue, while it fills
SUBMITTERS = 64
EARLY_REPORTS_S = 35.0  # a new job of one server reports more often for so long
KEEPS_S = min(load.LIMITS_S) - load.HOUR_S

_NOTES = "notes.pickle"


class _Notes(NamedTuple):
    wide_job: str
    held_job: str
    epoch: int
    entries: list[Entry]
    calls: list[Call[Any]]


async def fill(rig: PeakRig, entries: int, exclusions: int) -> None:
    for node in rig.replicas.nodes.values():
        node.command[2] = "bench.peak.quick_fill"
        node.command[node.command.index("--policy=hocket")] = "--policy=best-fit"
    rig.replicas.start()
    await rig.prepare_all()
    boot(rig.fleets)
    await rig.until_up(rig.servers)
    agents = sum(relay.agents for relay in (await rig.view()).relays)
    say(f"{rig.servers} servers are up, and relays hold {agents}")
    (rig.wide_job,) = await _run(
        rig, [(load.OWNER, rig.work.plain_owner(rig.shape.wide, restarts=1))]
    )
    await _run(rig, owners := rig.work.owners())
    await _run(rig, rig.work.borrowers())
    ran_s = time.time()
    await _set_quotas(rig, owners)
    await rig.insist(routes.FAIR_SHARE, FairShareSettings(on=True))
    for entry in rig.work.calendar(time.time(), entries):
        await rig.reserve(entry)
    await _queue(rig, exclusions)
    held = rig.work.job(1, hold=True, tenant=load.VISITORS)
    (rig.held_job,) = await _submit(rig, [(load.BYSTANDER, held)])
    await asyncio.sleep(ran_s + rig.load * EARLY_REPORTS_S - time.time())
    say(f"the site is full: {(await rig.view()).jobs}")


async def _submit(rig: PeakRig, jobs: Sequence[Job]) -> list[str]:
    """Their names, in their order."""
    names = [""] * len(jobs)

    async def submit(number: int) -> Call[api.Acknowledgement]:
        call = await rig.submit(*jobs[number])
        names[number] = call.result.job
        return call

    await in_bulk(submit, range(len(jobs)), SUBMITTERS)
    return names


async def _run(rig: PeakRig, jobs: Sequence[Job]) -> set[str]:
    names, started_s = set[str](), rig.observer.started_s
    for first in range(0, len(jobs), AT_ONCE):
        names.update(await _submit(rig, jobs[first : first + AT_ONCE]))
        started = len(started_s)
        while not await rig.observer.until(lambda: names <= started_s.keys(), PATIENCE_S):
            if started == (started := len(started_s)):
                raise TimeoutError("jobs for which there was room did not start")
        say(f"{len(rig.observer.running)} jobs run")
    return names


async def _set_quotas(rig: PeakRig, owners: Sequence[Job]) -> None:
    """Each team holds all that it may, so a waiting job starts only as another ends."""
    held = Counter[str]()
    for _, spec in owners:
        held[spec.tenant] += spec.accelerators
    held[load.UNLIMITED] = held[load.VISITORS] = rig.servers * ACCELERATORS
    for team in *load.TEAMS, load.UNLIMITED, load.VISITORS:
        await rig.insist(routes.SET_QUOTA, api.Quota(held[team]), tenant=team)


async def _queue(rig: PeakRig, exclusions: int) -> None:
    jobs = rig.work.over_quota(exclusions)
    names = await _submit(rig, jobs)
    del jobs[(chains := rig.shape.scaled(load.CHAINS)) :], names[chains:]
    for _ in range(load.CHAIN_LENGTH):
        after = zip(jobs, names, strict=True)
        names = await _submit(
            rig, [(user, replace(spec, dependency=f"afterok:{it}")) for (user, spec), it in after]
        )
    await _submit(rig, rig.work.arrays())


def save(rig: PeakRig, saved: Path) -> None:
    """It ends the site as a power cut of the replicas' machines would."""
    kill(rig.replicas.processes(rig.replicas.nodes, store=True))
    send_signal(rig.fleets, signal.SIGTERM)
    psutil.wait_procs(rig.fleets)
    for file in *rig.folder.glob("*.records"), *rig.folder.glob(f"*{fleet.SAVED}"):
        shutil.move(file, saved)
    for node in rig.replicas.nodes.values():
        (saved / node.name).mkdir()
        shutil.move(node.data, saved / node.name)
    calls = [dataclasses.replace(call, route=None) for call in rig.users.calls]  # type: ignore[arg-type]
    notes = _Notes(rig.wide_job, rig.held_job, rig.epoch, rig.entries, calls)
    (saved / _NOTES).write_bytes(pickle.dumps(notes))


async def restore(rig: PeakRig, saved: Path) -> None:
    """All is then ready for a cold start."""
    left_out = shutil.ignore_patterns("site", _NOTES, "*.pid")
    shutil.copytree(saved, rig.folder, ignore=left_out, dirs_exist_ok=True)
    await rig.prepare_all()
    notes: _Notes = pickle.loads((saved / _NOTES).read_bytes())
    rig.wide_job, rig.held_job, rig.epoch, rig.entries, rig.users.calls = notes
    for call in rig.users.calls:
        call.route = routes.SUBMIT


def is_saved(saved: Path) -> bool:
    return (saved / _NOTES).exists()


def is_stale(saved: Path) -> bool:
    """Its jobs' time limits and its calendar go by the clock."""
    return is_saved(saved) and time.time() > (saved / _NOTES).stat().st_mtime + KEEPS_S
