"""How many submissions are acknowledged, how soon, and what happens when there are too many."""

import asyncio
import json
import sys
import time

from bench.scale import abusive_clients
from bench.scale.rig import Rig, in_bulk, percentile, say
from hocket.model import routes

QUEUED = 20_000
MOST_QUEUED = 100_000
HELD_S = 20
STEADY_PER_S = 500
OFFERED_PER_S = 3000
OVERLOAD_S = 30
BYSTANDERS_PER_S = 100


async def queue_up(rig: Rig, count: int) -> None:
    """Submits many jobs. The first take what is free, so the cluster ends up over 90% full."""
    count = round(count * rig.load)
    while (missing := count - (await rig.view()).jobs["queued"]) > 0:
        await in_bulk(lambda _: rig.users.submit(*rig.traffic.job()), range(missing))
        await rig.until_quiet()
    say(f"{count - missing} jobs are queued")


async def steady_acks(rig: Rig) -> dict[str, float]:
    first, began_s = len(rig.users.calls), time.time()
    waits_ms = [call.latency_ms for call in await rig.submissions(STEADY_PER_S, HELD_S)]
    reads = [call for call in rig.users.calls[first:] if call.route is routes.STATUS]
    rig.observer.catch_up()
    return {
        "ack_p50_ms": percentile(waits_ms, 0.5),
        "ack_p99_ms": percentile(waits_ms, 0.99),
        "ack_max_ms": percentile(waits_ms, 1),
        "status_p99_ms": percentile((call.latency_ms for call in reads), 0.99),
        "replanned_without_fault": len(rig.observer.disturbed(began_s, time.time())),
    }


async def most_acks(rig: Rig) -> dict[str, float]:
    """The highest rate of acknowledgements. Only those that come within the 20 s count."""
    calls = await rig.submissions(OFFERED_PER_S, HELD_S)
    end_s = calls[0].intended_s + HELD_S
    return {
        "acks_per_s": sum(call.succeeded and call.answered_s <= end_s for call in calls) // HELD_S,
        "flood_ack_p99_ms": percentile((call.latency_ms for call in calls), 0.99),
    }


async def overload(rig: Rig) -> dict[str, float]:
    """How the others fare beside a flooding user, stuck clients and a process of stuck agents."""
    epoch = (await rig.view()).epoch
    command = sys.executable, "-m", abusive_clients.__name__, str(rig.site.folder), str(OVERLOAD_S)
    pestering = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE)
    rig.fleets[0].suspend()
    calls = await rig.submissions(BYSTANDERS_PER_S, OVERLOAD_S)
    rig.fleets[0].resume()
    answers = json.loads((await pestering.communicate())[0])
    await rig.until_up(rig.servers)
    return {
        **{f"flooder_{answer}": count for answer, count in answers.items()},
        "bystander_ack_p50_ms": percentile((call.latency_ms for call in calls), 0.5),
        "bystander_ack_p99_ms": percentile((call.latency_ms for call in calls), 0.99),
        "bystanders_unserved": sum(not call.succeeded for call in calls),
        "overload_elections": (await rig.view()).epoch - epoch,
    }
