"""The faults of a full site. Each wait has a cap, so that a slow scheduler's run ends in time."""

import asyncio
import signal
import time
from itertools import pairwise

from bench.peak.site import PeakRig, Stream, boot, leader_in
from bench.peak.timetable import Figure, Figures, Timetable, figure
from bench.scale.records import Audited, Began, Ended, Left
from bench.scale.rig import PATIENCE_S, say
from bench.scale.wide import fence_the_victim, kill_the_victim
from hocket.lab.processes import kill, send_signal

FAILOVER_CAP_S, POWER_CAP_S, WIDE_CAP_S = 25.0, 30.0, 30.0
WELL_S, WELL_SHARE, FLEET_S = 15.0, 0.99, 3.0
PROBES_PER_S, JOBS_PER_S = 4, 20
NOTICE_S = 2.0  # the load begins this long before a fault
AFTERMATH_S = 10.0  # and goes on for at least this long
STORE_BACK_S = 4.0
COUNT_EVERY_S = 4.0


async def cold(rig: PeakRig, table: Timetable) -> Figures:
    """Replicas, store and relays start at once, while all agents are calling."""
    boot(rig.fleets)
    await asyncio.sleep(NOTICE_S)
    return await _start_all(rig, table, "cold", rig.epoch)


async def storm(rig: PeakRig, table: Timetable) -> Figures:
    """Every replica is killed, with its planner and proxies, and started again."""
    epoch = (await rig.view()).epoch
    rig.replicas.note_memory()
    kill(rig.replicas.processes(rig.replicas.nodes, store=False))
    return await _start_all(rig, table, "storm", epoch)


async def _start_all(rig: PeakRig, table: Timetable, name: str, epoch: int) -> Figures:
    observer, began_s, cap_s = rig.observer, time.time(), rig.cap_s
    rig.replicas.start()
    counts: list[str] = []
    counting = asyncio.create_task(_count_servers(rig, began_s, counts))
    async with rig.stream(PROBES_PER_S) as stream:
        await observer.until(
            lambda: len(observer.under_epoch_above(epoch)) >= rig.present and stream.starts(), cap_s
        )
        is_up = await rig.all_up_within(began_s + cap_s - time.time())
    counting.cancel()
    acks_s = [call.answered_s for call in stream.calls if call.succeeded]
    starts_s, now_s = [at_s for _, at_s in stream.starts()], time.time()
    first_s = min(starts_s, default=now_s)
    if not starts_s:
        rig.pause_agents()
    back_s = dict(observer.under_epoch_above(epoch))
    await table.phase(name, began_s, back_s, rig.present, first_s)
    table.note(f" thousands up, by second: {', '.join(counts)}")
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


async def failover(rig: PeakRig, table: Timetable) -> Figures:
    """The leader is killed with its member of the store."""
    victims = rig.replicas.processes([leader_in(await rig.view())], store=True)
    rig.replicas.note_memory()
    async with rig.stream(JOBS_PER_S) as stream:
        await asyncio.sleep(NOTICE_S)
        send_signal(victims, signal.SIGKILL)
        killed_s = time.time()
        await _until_caught_up(rig, stream, killed_s + rig.load * AFTERMATH_S, FAILOVER_CAP_S)
    gap = _longest_gap(stream, killed_s)
    table.requests("failover", stream)
    rig.replicas.start()
    await asyncio.sleep(STORE_BACK_S)
    return {"failover_start_s": gap}


async def power(rig: PeakRig, table: Timetable) -> Figures:
    """A hall falls silent. Once the scheduler has noticed, it comes back with no jobs."""
    observer, hall, epoch = rig.observer, rig.shape.hall, (await rig.view()).epoch
    rebooted = await rig.prepare("hall", rig.shape.fleets(hall))
    back_s: dict[int, float] = {}
    async with rig.stream(JOBS_PER_S) as stream:
        await asyncio.sleep(NOTICE_S)
        send_signal(rig.hall, signal.SIGSTOP)
        off_s = time.time()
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
    table.requests("power", stream)
    for one in observer.records[seen:]:
        if isinstance(one, Audited) and one.server in hall and one.audit.verdict == "accept":
            back_s.setdefault(one.server, one.at_s)
    observer.note_power_cut(hall, off_s)
    observer.records += (Left(off_s, server, on_s - off_s) for server in hall)
    await table.phase("power", on_s, back_s, len(hall))
    return {
        "power_gap_s": gap,
        "power_elections": (await rig.view()).epoch - epoch,
        "power_all_up_s": figure(up_s - on_s, is_up),
    }


async def wide(rig: PeakRig, table: Timetable) -> Figures:
    """From the fence of one of the wide job's servers until its last task runs again."""
    observer, job = rig.observer, rig.wide_job
    attempt = observer.attempts[job]
    await kill_the_victim(rig)
    rig.present -= 1
    seen, fenced_s = len(observer.records), await fence_the_victim(rig)
    runs = await observer.until(lambda: observer.attempts[job] > attempt, WIDE_CAP_S)
    took_s = (observer.started_s[job] if runs else time.time()) - fenced_s
    own = [it for it in observer.records[seen:] if isinstance(it, Began | Ended) and it.job == job]
    began_s = {one.server: one.at_s for one in own if isinstance(one, Began)}
    await table.phase("wide", fenced_s, began_s, rig.shape.wide)
    if ends_s := [one.at_s - fenced_s for one in own if isinstance(one, Ended)]:
        first_s = min(began_s.values(), default=time.time()) - fenced_s
        stopped = f"{min(ends_s):.1f} to {max(ends_s):.1f} s"
        table.note(f" old tasks ended from {stopped}, and new ones began from {first_s:.1f}")
    return {"wide_restart_s": figure(took_s, runs)}


async def nurse(rig: PeakRig) -> None:
    """A site that does not recover by itself gets its agents back a fleet at a time."""
    if not rig.is_paused and await _is_well(rig, WELL_S):
        return
    began_s = time.time()
    rig.pause_agents()
    await rig.until_view(lambda view: not view.servers.get("up"), WELL_S)
    for number, fleet in enumerate(rig.fleets):
        send_signal([fleet], signal.SIGCONT)
        due = (number - 1) * rig.present // len(rig.fleets)
        await rig.until_view(lambda view, due=due: view.servers.get("up", 0) >= due, FLEET_S)  # type: ignore[misc]
    rig.is_paused = False
    if not await _is_well(rig, PATIENCE_S):
        raise TimeoutError("the site does not recover, even with help")
    say(f"the site took {time.time() - began_s:.0f} s to recover, with help")


async def _is_well(rig: PeakRig, within_s: float) -> bool:
    async with rig.stream(PROBES_PER_S) as stream:
        starts = await rig.observer.until(stream.starts, within_s)
    least = WELL_SHARE * rig.present
    return starts and await rig.until_view(lambda it: it.servers.get("up", 0) >= least, within_s)


async def _until_caught_up(rig: PeakRig, stream: Stream, since_s: float, cap_s: float) -> None:
    await rig.observer.until(lambda: stream.has_caught_up(since_s), cap_s)


def _longest_gap(stream: Stream, from_s: float) -> Figure:
    """With no start, from then until now."""
    now_s, starts_s = time.time(), sorted(at_s for _, at_s in stream.starts() if at_s > from_s)
    since_s, until_s = max(pairwise([from_s, *starts_s, now_s]), key=lambda it: it[1] - it[0])
    return figure(until_s - since_s, until_s < now_s)
