"""One job on nearly all servers: how soon it starts, and restarts after one of them is fenced."""

import asyncio
import dataclasses
import time

from msgspec.structs import replace

from bench.scale.replicas import Replicas
from bench.scale.rig import ACCELERATORS, PATIENCE_S, Rig, say
from bench.scale.users import Call
from hocket.model import api, routes
from hocket.scheduler.timeouts import RECONNECTING_S

MOST_SERVERS = 16_384
RUNS_FOR_S = 5.0  # so that every server reports its loops and flows
VICTIM = 1


async def wide(rig: Rig, replicas: Replicas) -> dict[str, float]:
    """The spare servers join only once the job runs, so the victim is sure to be in it."""
    width, observer = min(MOST_SERVERS, rig.servers - 1), rig.observer
    rig.start_agents([VICTIM])
    rig.start_agents([server for server in range(width) if server != VICTIM])
    await rig.until_up(width)
    await rig.run_all([rig.traffic.job(2 * ACCELERATORS, lasts_s=0.1)])
    await rig.until_quiet()
    epoch, cpu_s = (await rig.view()).epoch, sum(replicas.cpu_s())

    call = await submit_wide(rig, width)
    job, user = call.result.job, call.user
    start_s = await _running_s(rig, job, 1) - call.intended_s
    attempt, cpu_s = observer.attempts[job], sum(replicas.cpu_s()) - cpu_s
    rig.start_agents(list(range(width, rig.servers)))
    await rig.until_up(rig.servers)
    await asyncio.sleep(RUNS_FOR_S)

    await kill_the_victim(rig)
    cpu_before_s = sum(replicas.cpu_s())
    fenced_s = await fence_the_victim(rig)
    restart_s = await _running_s(rig, job, attempt + 1) - fenced_s
    restart_cpu_s = sum(replicas.cpu_s()) - cpu_before_s
    detail = (await rig.users.call(routes.STATUS, user, job=job)).result
    for event in detail.history:  # which shows where the time went, and any withdrawn attempt
        say(f"{event.at_s - call.intended_s:.2f} s: the job {event.what}")
    await asyncio.sleep(RUNS_FOR_S)
    return {
        "wide_servers": width,
        "wide_start_s": round(start_s, 2),
        "wide_start_cpu_s": round(cpu_s / len(replicas.nodes), 2),
        "wide_restart_s": round(restart_s, 2),
        "wide_restart_cpu_s": round(restart_cpu_s / len(replicas.nodes), 2),
        "wide_elections": (await rig.view()).epoch - epoch,
    }


async def submit_wide(rig: Rig, servers: int) -> Call[api.Acknowledgement]:
    user, spec = rig.traffic.job(servers * ACCELERATORS)
    return await rig.users.submit(user, replace(spec, restarts=1, pattern="ring", stages=1))


async def kill_the_victim(rig: Rig) -> None:
    """It has the first fleet to itself. Returns once it may be fenced."""
    rig.fleets[0].kill()
    killed_s = time.time()
    await asyncio.sleep(RECONNECTING_S + RUNS_FOR_S)
    rig.observer.note_power_cut([VICTIM], killed_s)


async def fence_the_victim(rig: Rig) -> float:
    """Returns when it asked."""
    route = dataclasses.replace(routes.FENCE, path=routes.FENCE.path.format(server=VICTIM))
    fence = await rig.users.call(route, given=api.Reason("switched off"))
    assert fence.result
    return fence.intended_s


async def _running_s(rig: Rig, job: str, attempt: int) -> float:
    """When the last task of this attempt began, or of a later one if this was withdrawn."""
    observer = rig.observer
    if not await observer.until(lambda: observer.attempts.get(job, 0) >= attempt, PATIENCE_S):
        raise TimeoutError(f"attempt {attempt} of the wide job did not start")
    return observer.started_s[job]
