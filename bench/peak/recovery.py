"""What is done between two scenes, so that each begins on a sound site."""

import asyncio
import math
import signal
import time

from bench.peak.load import LENT_SHARE
from bench.peak.shape import REPLICAS
from bench.peak.site import LOOK_S, PeakRig
from bench.scale.rig import say
from hocket.lab.processes import send_signal
from tests.faults.health import voters

WELL_S, WELL_SHARE, FLEET_S = 15.0, 0.99, 3.0
PROBES_PER_S = 4
NEARLY_ALL = 0.97


async def nurse(rig: PeakRig) -> None:
    """Returns once the last scene is undone, nearly all servers are up, and a job has started."""
    await until_whole(rig)
    if rig.is_paused or not await _are_up(rig, WELL_S):
        await _bring_agents_back(rig)
    await rig.tidy()
    async with rig.stream(PROBES_PER_S) as stream:
        await rig.observer.until(stream.starts, math.inf)
    await _are_up(rig, math.inf)


async def _bring_agents_back(rig: PeakRig) -> None:
    """A fleet at a time, for a site that does not recover by itself."""
    began_s = time.time()
    rig.pause_agents()
    try:
        await rig.until_view(lambda view: not view.servers.get("up"), WELL_S)
        for number, fleet in enumerate(rig.fleets):
            send_signal([fleet], signal.SIGCONT)
            due = (number - 1) * rig.present // len(rig.fleets)
            await rig.until_view(lambda it, due=due: it.servers.get("up", 0) >= due, FLEET_S)  # type: ignore[misc]
    finally:
        rig.resume_agents()
    say(f"the agents were brought back by hand, in {time.time() - began_s:.0f} s")


async def _are_up(rig: PeakRig, within_s: float) -> bool:
    least = WELL_SHARE * rig.present
    return await rig.until_view(lambda it: it.servers.get("up", 0) >= least, within_s)


async def until_whole(rig: PeakRig) -> None:
    """Every member of the store votes again, so one more may be killed."""
    rig.replicas.start()
    while len(await voters(rig.site)) < REPLICAS:
        await asyncio.sleep(LOOK_S)
        rig.replicas.start()


async def until_lent(rig: PeakRig) -> float:
    """Waits while the borrowers that earlier scenes evicted come back. Returns the share lent."""
    view, until_s, before = await rig.view(), time.time() + rig.cap_s, -1
    enough = NEARLY_ALL * LENT_SHARE * view.accelerators
    while before < view.lent_accelerators < enough and time.time() < until_s:
        before = view.lent_accelerators
        await rig.until_view(lambda it: it.lent_accelerators >= enough, WELL_S)
        view = await rig.view()
    return view.lent_accelerators / view.accelerators
