"""How soon jobs run when there is room for them."""

import asyncio
import math
import time
from collections import defaultdict

from bench.scale.rig import Rig, in_bulk, percentile, say
from bench.scale.users import Call
from hocket.model import api, routes

STARTS_PER_S = 20
STARTS_FOR_S = 30
BURST_JOBS = 400
BURST_SERVERS = 6


async def steady_starts(rig: Rig) -> dict[str, float]:
    calls = await rig.submissions(STARTS_PER_S, STARTS_FOR_S, rig.short_job)
    await rig.until_started(calls)
    waits_ms = [_wait_s(rig, call) * 1000 for call in calls]
    return {
        "start_p50_ms": percentile(waits_ms, 0.5),
        "start_p99_ms": percentile(waits_ms, 0.99),
        "start_max_ms": percentile(waits_ms, 1),
    }


async def burst(rig: Rig) -> dict[str, float]:
    count = min(BURST_JOBS, rig.servers * 4 // 5 // BURST_SERVERS)
    await _free_exactly(rig, count * BURST_SERVERS)
    jobs = [rig.traffic.job(8 * BURST_SERVERS) for _ in range(count)]
    at_s = time.time()
    calls = await asyncio.gather(*(rig.users.submit(*job, at_s) for job in jobs))
    await rig.until_started(calls)
    return {"burst_s": round(max(_wait_s(rig, call) for call in calls), 2)}


def _wait_s(rig: Rig, call: Call[api.Acknowledgement]) -> float:
    """A job's wait. One that has not started counts with its wait so far."""
    return rig.observer.started_s.get(call.result.job, time.time()) - call.intended_s


async def _free_exactly(rig: Rig, wanted: int) -> None:
    """Cancel the jobs on servers taken at random, so that the holes are all over the racks."""
    await rig.until_quiet()
    running, random = rig.observer.running, rig.traffic.random
    jobs_on: defaultdict[int, set[str]] = defaultdict(set)
    for job, task in running.items():
        for server in task.servers:
            jobs_on[server].add(job)
    owners, doomed = dict(rig.users.jobs), list[str]()
    for server in random.sample(range(rig.servers), rig.servers):
        if rig.servers - len(jobs_on) >= wanted:
            break
        for job in jobs_on.pop(server, ()):
            doomed.append(job)
            for other in running[job].servers:
                jobs_on.pop(other, None)
    await in_bulk(lambda job: rig.users.call(routes.CANCEL, owners[job], job=job), doomed)
    await rig.observer.until(lambda: running.keys().isdisjoint(doomed), math.inf)
    await rig.run_all([rig.traffic.job(8) for _ in range(rig.servers - len(jobs_on) - wanted)])
    await rig.until_quiet()
    say(f"{wanted} servers are free")
