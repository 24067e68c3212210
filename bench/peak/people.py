"""What people do to a full site that has no fault, and to a small one."""

import asyncio
import statistics
import sys
import tempfile
import time
from pathlib import Path
from subprocess import PIPE

from msgspec import json
from msgspec.structs import replace

from bench.peak import readers as reading
from bench.peak.commands import timed
from bench.peak.load import VISITORS
from bench.peak.shape import PEOPLE
from bench.peak.site import PeakRig
from bench.peak.stage import Stage
from bench.peak.timetable import Figures, figure, spread
from bench.scale.rig import percentile
from bench.scale.users import OPERATOR
from hocket.lab.lab import Lab, lab_cluster
from hocket.model.arrays import MOST_ELEMENTS

SETTLE_S, REST_S, BUSY_S, READ_S = 20.0, 15.0, 10.0, 20.0
LATER_S = 45.0  # by then a replica should have caught up with what a cold start put off
JOBS_PER_S = 10
DASHBOARDS = 100
READING_PROCESSES = 4
ELEMENTS = 5_000_000
ARRAYS_AT_ONCE, ARRAY_WITHIN_S, ARRAYS_CAP_S = 10, 5.0, 30.0


async def rest(rig: PeakRig, stage: Stage) -> Figures:
    """The site is left alone, and then gets as many jobs as the busiest known one would."""
    await asyncio.sleep(rig.load * SETTLE_S)
    began_s = time.time()
    await asyncio.sleep(max(1, rig.load * REST_S))
    span, meter = (began_s, time.time()), stage.table.meter
    fleets = sum(meter.cores("fleet", *span))
    stage.table.note(f" at rest, cores: {meter.others(*span)}; all fleets {fleets:.1f}")
    async with rig.stream(JOBS_PER_S) as stream:
        stage.midway_after(rig.load * BUSY_S / 2)
        await asyncio.sleep(max(1, rig.load * BUSY_S))
    await rig.observer.until(lambda: len(stream.starts()) == len(stream.sent), BUSY_S)
    await stage.table.requests(stream)
    figures: Figures = {"rest_cores": meter.cores("replica", *span)[0]}
    await asyncio.sleep(rig.load * LATER_S)
    later: Figures = {"rest_cores": meter.cores("replica", time.time() - REST_S, time.time())[0]}
    later |= await _listings(rig)
    return figures | {f"later_{name}": value for name, value in later.items()}


async def readers(rig: PeakRig, stage: Stage) -> Figures:
    asked = {"dashboard": reading.asked_by_the_overview()}
    for command in reading.COMMANDS:
        asked[command] = await asyncio.to_thread(reading.asked_by, command, rig.site, PEOPLE[-1])
    users, viewers = PEOPLE[: round(rig.load * len(PEOPLE))], PEOPLE[: round(rig.load * DASHBOARDS)]
    count, for_s, processes = round(rig.load * READING_PROCESSES) or 1, rig.load * READ_S + 1, []
    for n in range(count):
        own = reading.Orders(str(rig.site.folder), users[n::count], viewers[n::count], asked, for_s)
        words = sys.executable, "-m", reading.__name__, json.encode(own)
        processes.append(await asyncio.create_subprocess_exec(*words, stdin=PIPE, stdout=PIPE))
    for process in processes:
        assert process.stdout
        await process.stdout.readline()
    answers = asyncio.gather(*(process.communicate(b"\n") for process in processes))
    async with rig.stream(JOBS_PER_S) as stream:
        began_s = time.time()
        stage.midway_after(for_s / 2)
        await asyncio.sleep(for_s)
    tallies = [json.decode(out, type=dict[str, reading.Tally]) for out, _ in await answers]
    rig.observer.catch_up()
    await stage.table.requests(stream)
    refused = {kind: sum(some[kind].refused for some in tallies if kind in some) for kind in asked}
    served_ms = {k: [ms for it in tallies if k in it for ms in it[k].served_ms] for k in asked}
    kinds = (f"{k} {spread(served_ms[k])} {refused[k]} refused" for k in asked)
    stage.table.note(
        f" {', '.join(kinds)}; cores: {stage.table.meter.others(began_s, began_s + for_s)}"
    )
    return {
        "readers_refused": sum(refused.values()),
        "readers_ack_p99_ms": percentile(stream.acks_ms() or [0.0], 0.99),
    }


async def listings(rig: PeakRig, stage: Stage) -> Figures:
    """The real commands, once each, with their start and their printing."""
    began_s = time.time()
    stage.midway_after(0.0)
    figures = await _listings(rig)
    stage.table.took(time.time() - began_s, True, stage.limits.listings_s)
    await stage.table.spent("meanwhile", began_s, time.time())
    return figures


async def _listings(rig: PeakRig) -> Figures:
    return {
        "sinfo_s": await timed(rig.site.folder, PEOPLE[0], ["sinfo"]),
        "operator_squeue_s": await timed(rig.site.folder, OPERATOR, ["squeue"]),
    }


async def arrays(rig: PeakRig, stage: Stage) -> Figures:
    """Each of many users submits the largest array, until one is refused."""
    queued, until_s, size = 0, time.time() + ARRAYS_CAP_S, round(rig.load * MOST_ELEMENTS)
    waits_ms, wanted, rig.users.within_s = [], rig.load**2 * ELEMENTS, ARRAY_WITHIN_S
    began_s = time.time()
    stage.midway(lambda: queued >= wanted / 2)
    while queued < wanted and queued == size * len(waits_ms) and time.time() < until_s:
        spec = replace(rig.traffic.job(1)[1], tenant=VISITORS, array=f"0-{size - 1}")
        users = PEOPLE[-1 - len(waits_ms) :: -1][:ARRAYS_AT_ONCE]
        calls = await asyncio.gather(*(rig.users.submit(user, spec) for user in users))
        queued += size * sum(call.succeeded for call in calls)
        waits_ms += [call.latency_ms for call in calls]
    why = next((f"; {it.answer.message[:60]}" for it in calls if not it.succeeded), "")
    stage.table.took(time.time() - began_s, True, len(waits_ms) * stage.limits.ack_s)
    stage.table.note(f" p50/p99: ack {spread(waits_ms)}{why}")
    await stage.table.spent("meanwhile", began_s, time.time())
    return {"queued_elements": figure(queued, queued >= wanted or bool(why))}


async def commands(times: int) -> Figures:
    """The slowest median of four commands, on a site of four real agents."""
    with tempfile.TemporaryDirectory() as scratch:
        (script := Path(scratch, "job.sh")).write_text("#!/bin/sh\n#SBATCH --gres=gpu:1\ntrue\n")
        typed = ["sbatch", "--hold", str(script)], ["squeue"], ["sinfo"], ["hocket", "status", "1"]
        with Lab(lab_cluster(2, 2), Path(scratch, "site"), loopback=True, users=PEOPLE[:1]) as lab:
            medians_ms = {}
            for words in typed:
                took_s = [await timed(lab.folder, PEOPLE[0], words) for _ in range(times)]
                medians_ms[words[0]] = round(1000 * statistics.median(map(float, took_s)))
    return {"command_ms": max(medians_ms.values())}
