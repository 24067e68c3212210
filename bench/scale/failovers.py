"""Losing the leader, and then every replica, while submissions keep coming.

Faults keep to a timetable, so that the machines which suffer them and the one which watches need
nothing in common but the time of the first.
"""

import asyncio
import signal
import time
from itertools import pairwise
from typing import NamedTuple

from bench.scale.floods import STEADY_PER_S
from bench.scale.replicas import Replicas
from bench.scale.rig import PATIENCE_S, Rig, say
from bench.scale.users import Users
from hocket.lab.processes import kill, send_signal
from hocket.model import routes

NOTICE_S = 3.0  # the load begins this long before a fault
LOAD_S = 15.0
DOWN_S = 20.0
APART_S = 45.0  # long enough for a new planner to form its own view of every job


class Recovery(NamedTuple):
    next_ack_s: float  # until the longest silence was over
    slowest_ack_s: float
    converged_s: float  # until every agent had accepted the new epoch
    all_up_s: float  # and the scheduler counted every server as up
    disturbed: set[str]


async def settle(rig: Rig) -> None:
    """Waits until the new jobs' loops are learned, since the plans that follow are no fault's
    doing.
    """
    await rig.until_quiet(quiet_s=30.0, limit_s=150.0)
    await rig.stale_leader.read_state()


async def inflict(replicas: Replicas, operator: Users, first_s: float) -> None:
    """A leader is killed, and the next paused, with its planner and its member of the store."""

    async def local_leader(at_s: float) -> list[int]:
        await _until(at_s - NOTICE_S)
        view = (await operator.call(routes.CLUSTER)).result
        return [number for number in replicas.nodes if view.replicas[number].leader]

    victims = replicas.processes(await local_leader(first_s), store=True)
    replicas.note_memory()
    await _until(first_s)
    send_signal(victims, signal.SIGKILL)
    await asyncio.sleep(DOWN_S)
    replicas.start()

    victims = replicas.processes(await local_leader(first_s + APART_S), store=True)
    await _until(first_s + APART_S)
    send_signal(victims, signal.SIGSTOP)
    await asyncio.sleep(DOWN_S)
    send_signal(victims, signal.SIGCONT)

    await _until(first_s + 2 * APART_S - NOTICE_S)
    victims = replicas.processes(replicas.nodes, store=False)
    replicas.note_memory()
    await _until(first_s + 2 * APART_S)
    kill(victims)
    replicas.start()


async def observe(rig: Rig, first_s: float) -> dict[str, float]:
    killed = await _recovery(rig, first_s)
    paused = await _recovery(rig, first_s + APART_S)
    storm_s = first_s + 2 * APART_S
    asyncio.get_running_loop().call_later(storm_s - time.time(), rig.stale_leader.unleash)
    stormed = await _recovery(rig, storm_s)
    if not rig.stale_leader.always_refused:
        raise RuntimeError("the stale leader ended; see its log")
    if not (rejections := rig.observer.rejections(storm_s)):
        raise RuntimeError("no agent heard the stale leader")
    return {
        "failover_s": max(killed.next_ack_s, paused.next_ack_s),
        "failover_killed_s": killed.next_ack_s,
        "failover_paused_s": paused.next_ack_s,
        "failover_slowest_ack_s": max(killed.slowest_ack_s, paused.slowest_ack_s),
        "converged_s": max(killed.converged_s, paused.converged_s),
        "converged_killed_s": killed.converged_s,
        "converged_paused_s": paused.converged_s,
        "storm_s": stormed.all_up_s,
        "storm_next_ack_s": stormed.next_ack_s,
        "storm_rejections": rejections,
        "disturbed_jobs": len(killed.disturbed | paused.disturbed | stormed.disturbed),
    }


async def _recovery(rig: Rig, struck_s: float) -> Recovery:
    await _until(struck_s - NOTICE_S)
    load = asyncio.create_task(rig.submissions(STEADY_PER_S, LOAD_S))
    observer, epoch = rig.observer, (await rig.view()).epoch
    await observer.until(lambda: len(observer.under_epoch_above(epoch)) == rig.servers, PATIENCE_S)
    await rig.until_up(rig.servers)
    all_up_s = time.time()
    accepted_s = observer.under_epoch_above(epoch).values()
    converged_s = max(accepted_s) if len(accepted_s) == rig.servers else all_up_s
    calls = await load
    acks_s = sorted(call.answered_s for call in calls if call.succeeded)
    silence_s = max(pairwise([*acks_s, max(call.answered_s for call in calls)]), key=_length)
    await _until(struck_s + APART_S - 2 * NOTICE_S)
    observer.catch_up()
    recovery = Recovery(
        next_ack_s=round(silence_s[1] - min(struck_s, silence_s[0]), 2),
        slowest_ack_s=round(max(call.latency_ms for call in calls) / 1000, 2),
        converged_s=round(converged_s - struck_s, 2),
        all_up_s=round(all_up_s - struck_s, 2),
        disturbed=observer.disturbed(struck_s, time.time()),
    )
    say(f"recovered in {recovery[:-1]} s, with {len(recovery.disturbed)} jobs disturbed")
    return recovery


def _length(span: tuple[float, float]) -> float:
    return span[1] - span[0]


async def _until(at_s: float) -> None:
    await asyncio.sleep(max(0.0, at_s - time.time()))
