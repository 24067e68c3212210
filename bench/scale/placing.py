"""The longest time in which no job starts, when leaders are killed and when a rack is added.

The cluster is full and its queue is long. Users cancel small jobs all the while, so there is always
a waiting job that could start.
"""

import asyncio
import operator
import signal
import time
from collections.abc import Awaitable
from itertools import pairwise
from typing import Any

from bench.scale import floods
from bench.scale.records import Began
from bench.scale.replicas import Replicas
from bench.scale.rig import PATIENCE_S, SERVERS_PER_RACK, Rig, say
from bench.scale.users import Call
from hocket.lab.processes import send_signal
from hocket.model import api, routes
from hocket.site.authority import issue
from hocket.site.identity import Identity
from hocket.store.operator import operate

QUEUED = 140_000
CANCELS_PER_S = 50
BEFORE_S, AFTER_S = 2.0, 13.0  # a fault
RETURN_S = 30.0  # for a replica that is back to brief its planner, and get its share of agents
ADDED_EVERY_S = 0.4


async def placing(rig: Rig, replicas: Replicas) -> dict[str, float]:
    await floods.queue_up(rig, QUEUED)
    began_s, before_s = time.time(), replicas.planner_cpu_s()
    figures = {"placing_calm_gap_s": await _gap_s(rig, asyncio.sleep(0))}
    used_s = sorted(map(operator.sub, replicas.planner_cpu_s(), before_s))
    figures["leaders_planner_cores"] = round(used_s[-1] / (time.time() - began_s), 3)
    figures["followers_planner_cores"] = round(used_s[-2] / (time.time() - began_s), 3)
    figures["placing_rack_gap_s"] = await _gap_s(rig, _add_a_rack(rig))
    if not await rig.observer.until(lambda: _runs_on_an_added_server(rig), PATIENCE_S):
        raise TimeoutError("no job started in the new rack")

    gaps_s = []
    for _ in replicas.nodes:  # so that one of them probably leads the store too
        view = await rig.view()
        leader = [number for number in replicas.nodes if view.replicas[number].leader]
        gaps_s.append(await _gap_s(rig, _kill(replicas, leader)))
        await _bring_back(rig, replicas)
        await asyncio.sleep(max(RETURN_S * rig.load, RETURN_S / 3))
    return figures | {"placing_gap_s": max(gaps_s), "placing_least_gap_s": min(gaps_s)}


async def _bring_back(rig: Rig, replicas: Replicas) -> None:
    """Waits until all vote, or the next kill would take a second member of three."""
    position = max(each.position for each in (await rig.view()).replicas)
    replicas.start()
    async with asyncio.timeout(PATIENCE_S), operate(rig.site) as store:
        while True:
            view, members = await rig.view(), await store.members()
            are_current = view and all(each.position >= position for each in view.replicas)
            if are_current and all(each.state == "voter" for each in members):
                return
            await asyncio.sleep(0.5)


async def _gap_s(rig: Rig, event: Awaitable[None]) -> float:
    observer, owners = rig.observer, dict(rig.users.jobs)
    observer.catch_up()
    small = [job for job, task in observer.running.items() if len(task.slots) == 1]
    rig.traffic.random.shuffle(small)

    def cancel(at_s: float) -> Awaitable[Call[Any]]:
        job = small.pop()
        return rig.users.call(routes.CANCEL, owners[job], job=job, intended_s=at_s)

    from_s = time.time() + BEFORE_S
    churn = asyncio.create_task(rig.paced(CANCELS_PER_S * rig.load, BEFORE_S + AFTER_S, cancel))
    await asyncio.sleep(BEFORE_S)
    await event
    await churn
    observer.catch_up()
    starts_s = (each.at_s for each in observer.records if isinstance(each, Began))
    to_s = from_s + AFTER_S
    moments_s = sorted(at_s for at_s in starts_s if from_s < at_s < to_s)
    gap_s = round(max(b - a for a, b in pairwise([from_s, *moments_s, to_s])), 2)
    say(f"{len(moments_s)} tasks began, at most {gap_s} s apart")
    return gap_s


async def _kill(replicas: Replicas, numbers: list[int]) -> None:
    replicas.note_memory()
    send_signal(replicas.processes(numbers, store=True), signal.SIGKILL)


async def _add_a_rack(rig: Rig) -> None:
    added, rack = (
        range(rig.servers, rig.servers + SERVERS_PER_RACK),
        rig.servers // SERVERS_PER_RACK,
    )
    await asyncio.to_thread(issue, rig.site, list(map(Identity.server, added)))
    for server in added:
        new = api.NewServer(f"added{server}", rack)
        assert (await rig.users.call(routes.ADD_SERVER, given=new)).result
        await asyncio.sleep(ADDED_EVERY_S)
    rig.start_agents(list(added))


def _runs_on_an_added_server(rig: Rig) -> bool:
    return any(max(task.servers) >= rig.servers for task in rig.observer.running.values())
