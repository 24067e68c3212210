"""The faults of a full site. Each wait has a cap, so that a slow scheduler's run ends in time."""

import asyncio
import signal
import time
from itertools import pairwise

from bench.peak.site import PeakRig, Stream, boot, leader_in
from bench.peak.stage import Stage
from bench.peak.timetable import Figure, Figures, figure
from bench.scale.records import Audited, Began, Ended, Left
from bench.scale.wide import VICTIM, fence_the_victim, kill_the_victim
from hocket.lab.processes import kill, send_signal

FAILOVER_CAP_S, POWER_CAP_S = 25.0, 30.0
PROBES_PER_S, JOBS_PER_S = 4, 20
NOTICE_S = 2.0  # the load begins this long before a fault
AFTERMATH_S = 10.0  # and goes on for at least this long
COUNT_EVERY_S = 4.0


async def cold(rig: PeakRig, stage: Stage) -> Figures:
    """Replicas, store and relays start at once, while all agents are calling."""
    boot(rig.fleets)
    await asyncio.sleep(NOTICE_S)
    return await _start_all(rig, stage, "cold", rig.epoch)


async def storm(rig: PeakRig, stage: Stage) -> Figures:
    """Every replica is killed, with its planner and proxies, and started again."""
    epoch = (await rig.view()).epoch
    rig.replicas.note_memory()
    kill(rig.replicas.processes(rig.replicas.nodes, store=False))
    return await _start_all(rig, stage, "storm", epoch)


async def _start_all(rig: PeakRig, stage: Stage, name: str, epoch: int) -> Figures:
    observer, began_s, cap_s = rig.observer, time.time(), rig.cap_s
    rig.leaders_killed_s.append(began_s)
    rig.replicas.start()
    stage.midway(lambda: len(observer.under_epoch_above(epoch)) >= rig.present / 2)
    counts: list[str] = []
    counting = stage.beside(_count_servers(rig, began_s, counts))
    async with rig.stream(PROBES_PER_S) as stream:
        await observer.until(
            lambda: len(observer.under_epoch_above(epoch)) >= rig.present and stream.starts(), cap_s
        )
        is_up = await rig.all_up_within(began_s + cap_s - time.time())
    counting.cancel()
    acks_s = [call.answered_s for call in stream.acknowledged]
    starts_s, now_s = [at_s for _, at_s in stream.starts()], time.time()
    first_s = min(starts_s, default=now_s)
    if not starts_s:
        rig.pause_agents()
    back_s = dict(observer.under_epoch_above(epoch))
    stage.table.took(first_s - began_s, bool(starts_s), stage.limits.start_s(name == "cold"))
    await stage.table.phase("servers have the new epoch", began_s, back_s, rig.present, first_s)
    stage.table.note(f" thousands up, by second: {', '.join(counts)}")
    return {
        f"{name}_ack_s": figure(min(acks_s, default=now_s) - began_s, bool(acks_s)),
        f"{name}_start_s": figure(first_s - began_s, bool(starts_s)),
        f"{name}_all_up_s": figure(now_s - began_s, is_up),
    }


async def _count_servers(rig: PeakRig, began_s: float, counts: list[str]) -> None:
    while True:
        up = (await rig.view()).servers.get("up", 0)
        counts.append(f"{time.time() - began_s:.0f}: {up // 1000}")
        await asyncio.sleep(COUNT_EVERY_S)


async def failover(rig: PeakRig, stage: Stage) -> Figures:
    """The leader is killed with its member of the store."""
    victims = rig.replicas.processes([leader_in(await rig.view())], store=True)
    rig.replicas.note_memory()
    async with rig.stream(JOBS_PER_S) as stream:
        await asyncio.sleep(NOTICE_S)
        send_signal(victims, signal.SIGKILL)
        rig.leaders_killed_s.append(killed_s := time.time())
        await _until_caught_up(rig, stream, killed_s + rig.load * AFTERMATH_S, FAILOVER_CAP_S)
    gap = _longest_gap(stream, killed_s)
    await stage.table.requests(stream)
    return {"failover_start_s": gap}


async def power(rig: PeakRig, stage: Stage) -> Figures:
    """A hall falls silent. Once the scheduler has noticed, it comes back with no jobs."""
    observer, hall, elections = rig.observer, rig.shape.hall, rig.spare_elections()
    rebooted = await rig.prepare("hall", rig.shape.fleets(hall))
    back_s: dict[int, float] = {}
    async with rig.stream(JOBS_PER_S) as stream:
        await asyncio.sleep(NOTICE_S)
        send_signal(rig.hall, signal.SIGSTOP)
        off_s = time.time()
        rig.lost_servers.update(hall)
        stage.midway_after(rig.load * AFTERMATH_S)
        await asyncio.sleep(rig.load * AFTERMATH_S)
        await rig.until_view(
            lambda view: view.servers.get("up", 0) <= rig.present - len(hall), POWER_CAP_S / 2
        )
        await _until_caught_up(rig, stream, time.time() + NOTICE_S, POWER_CAP_S / 2)
        send_signal(rig.hall, signal.SIGKILL)
        rig.fleets += rebooted
        boot(rebooted)
        on_s, seen = time.time(), len(observer.records)
        await asyncio.sleep(NOTICE_S)
        is_up = await rig.all_up_within(POWER_CAP_S)
        up_s = time.time()
        await _until_caught_up(rig, stream, up_s + NOTICE_S, AFTERMATH_S)
    gap = _longest_gap(stream, off_s)
    await stage.table.requests(stream)
    for one in observer.records[seen:]:
        if isinstance(one, Audited) and one.server in hall and one.audit.verdict == "accept":
            back_s.setdefault(one.server, one.at_s)
    observer.note_power_cut(hall, off_s)
    observer.records += (Left(off_s, server, on_s - off_s) for server in hall)
    stage.table.took(up_s - on_s, is_up, stage.limits.power_s)
    await stage.table.phase("servers are back", on_s, back_s, len(hall))
    return {
        "power_gap_s": gap,
        "power_elections": max(0, rig.spare_elections() - elections),
        "power_all_up_s": figure(up_s - on_s, is_up),
    }


async def wide(rig: PeakRig, stage: Stage) -> Figures:
    """From the fence of one of the wide job's servers until its last task runs again."""
    observer, job = rig.observer, rig.wide_job
    attempt = observer.attempts[job]
    await kill_the_victim(rig)
    rig.present -= 1
    rig.lost_servers.add(VICTIM)
    seen, fenced_s = len(observer.records), await fence_the_victim(rig)
    stage.midway(lambda: job not in observer.running)
    runs = await observer.until(lambda: observer.attempts[job] > attempt, rig.cap_s)
    took_s = (observer.started_s[job] if runs else time.time()) - fenced_s
    own = [it for it in observer.records[seen:] if isinstance(it, Began | Ended) and it.job == job]
    began_s = {one.server: one.at_s for one in own if isinstance(one, Began)}
    stage.table.took(took_s, runs, stage.limits.restart_s)
    await stage.table.phase("tasks run again", fenced_s, began_s, rig.shape.wide)
    if ends_s := [one.at_s - fenced_s for one in own if isinstance(one, Ended)]:
        first_s = min(began_s.values(), default=time.time()) - fenced_s
        stopped = f"{min(ends_s):.1f} to {max(ends_s):.1f} s"
        stage.table.note(f" old tasks ended from {stopped}, and new ones began from {first_s:.1f}")
    return {"wide_restart_s": figure(took_s, runs)}


async def _until_caught_up(rig: PeakRig, stream: Stream, since_s: float, cap_s: float) -> None:
    await rig.observer.until(lambda: stream.has_caught_up(since_s), cap_s)


def _longest_gap(stream: Stream, from_s: float) -> Figure:
    """With no start, from then until now."""
    now_s, starts_s = time.time(), sorted(at_s for _, at_s in stream.starts() if at_s > from_s)
    since_s, until_s = max(pairwise([from_s, *starts_s, now_s]), key=lambda it: it[1] - it[0])
    return figure(until_s - since_s, until_s < now_s)
