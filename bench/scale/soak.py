"""Churn until the history of finished jobs is full, and then for 30 minutes more."""

import asyncio

from bench.scale.replicas import Replicas
from bench.scale.rig import Rig, percentile, say
from hocket.model import api, routes

ARRIVALS_PER_S = 100
REPLACEMENTS_PER_S = 2
FILLING_MINUTES = 15
MINUTES = FILLING_MINUTES + 30
MINUTE_S = 60


async def soak(rig: Rig, replicas: Replicas) -> dict[str, float]:
    """Short jobs come and go, and long ones are cancelled and submitted again."""
    traffic, observer, users = rig.traffic, rig.observer, rig.users
    observer.catch_up()
    lasting = [call for call in users.calls if call.route is routes.SUBMIT]

    async def replace(at_s: float) -> None:
        old = lasting.pop(traffic.random.randrange(len(lasting)))
        await users.call(routes.CANCEL, old.user, job=old.result.job, intended_s=at_s)
        assert isinstance(old.given, api.Submission)
        lasting.append(await users.submit(old.user, old.given.spec))

    samples = []
    for minute in range(1, MINUTES + 1):
        calls, _ = await asyncio.gather(
            rig.submissions(ARRIVALS_PER_S, MINUTE_S, rig.short_job),
            rig.paced(REPLACEMENTS_PER_S, MINUTE_S, replace),
        )
        observer.catch_up()
        jobs, memory_mib = (await rig.view()).jobs, replicas.memory_mib("VmRSS")
        sample: dict[str, float] = {
            "replica_mib": memory_mib["replica"],
            "store_mib": memory_mib["store"],
            "store_disk_mib": replicas.store_disk_mib(),
            "jobs_remembered": sum(jobs.values()),
            "queued": jobs["queued"],
            "ack_p99_ms": percentile((call.latency_ms for call in calls), 0.99),
        }
        samples.append(sample)
        say(f"minute {minute}: {sample}")
    spans = {"first": samples[FILLING_MINUTES:][:5], "last": samples[-5:]}
    return {
        f"soak_{when}_{name}": max(sample[name] for sample in span)
        for name in samples[0]
        for when, span in spans.items()
    }
