"""A full site: what its telemetry costs a replica, and who reconnects when a node is killed.

As in `failovers`, all keep to a timetable: the site is left alone, then jobs come and go, then its
leader is killed with its member of the store, and then the first relay, if there is one.
"""

import asyncio
import time
from typing import NamedTuple

from bench.scale.records import Left
from bench.scale.replicas import Replicas
from bench.scale.rig import PATIENCE_S, Rig, say
from bench.scale.users import Users
from hocket.lab.node import Node
from hocket.lab.processes import kill
from hocket.model import routes
from hocket.model.use import USE_REPEATED_S

SETTLE_S = 70.0  # new jobs report five times as often in their first minute
STEP_S, LEAST_STEP_S = 30.0, 4.0
AIM_S = 1.0  # before the kill, or another machine could find the next leader, and kill that too
JOBS_PER_S = 10  # as many as the busiest known site of 100,000 servers would start


class Timetable(NamedTuple):
    steady_s: float
    jobs_s: float
    leader_s: float
    relay_s: float
    end_s: float


def timetable(full_s: float, load: float = 1.0) -> Timetable:
    """The site is left alone for so long that every task reports its use once."""
    steady_s, step_s = full_s + load * SETTLE_S, max(LEAST_STEP_S, load * STEP_S)
    jobs_s = steady_s + max(LEAST_STEP_S, load * USE_REPEATED_S)
    return Timetable(steady_s, *(jobs_s + steps * step_s for steps in range(4)))


async def relays(rig: Rig, replicas: Replicas) -> dict[str, float]:
    when = timetable(time.time(), rig.load)
    seen, costs = await asyncio.gather(observe(rig, when), inflict(replicas, rig.users, when))
    return seen | costs


async def inflict(replicas: Replicas, operator: Users, when: Timetable) -> dict[str, float]:
    """Returns the cores that the busiest of this machine's nodes used, before any fault."""
    await until(when.steady_s)
    figures = await _cores(replicas, "full", when.jobs_s)
    figures |= await _cores(replicas, "full_and_busy", when.leader_s - AIM_S)
    replicas.note_memory()
    view = (await operator.call(routes.CLUSTER)).result
    await until(when.leader_s)
    kill(replicas.processes([n for n in replicas.nodes if view.replicas[n].leader], store=True))
    await until(when.relay_s)
    if 0 in replicas.relays:
        replicas.relays[0].kill()
    return figures


async def _cores(replicas: Replicas, name: str, until_s: float) -> dict[str, float]:
    kinds = {"replica": replicas.nodes.values(), "relay": replicas.relays.values()}
    began_s, before_s = time.time(), {it: _cpu_s(it) for nodes in kinds.values() for it in nodes}
    await until(until_s)
    cores = {it: (_cpu_s(it) - cpu_s) / (time.time() - began_s) for it, cpu_s in before_s.items()}
    say(", ".join(f"{node.name} uses {used:.3f} cores" for node, used in cores.items()))
    return {
        f"{name}_{kind}_cores": round(max(cores[node] for node in nodes), 3)
        for kind, nodes in kinds.items()
        if nodes
    }


async def observe(rig: Rig, when: Timetable) -> dict[str, float]:
    observer = rig.observer
    await until(when.jobs_s)
    view = await rig.view()
    load = asyncio.create_task(
        rig.paced(
            JOBS_PER_S,
            when.end_s - time.time(),
            lambda at_s: rig.users.submit(*rig.traffic.job(1, lasts_s=1.0), at_s),
        )
    )
    lasting = set(observer.running)
    await until(when.leader_s)
    await observer.until(
        lambda: len(observer.under_epoch_above(view.epoch)) == rig.servers, PATIENCE_S
    )
    converged_s = max(observer.under_epoch_above(view.epoch).values()) - when.leader_s
    await until(when.relay_s)
    async with asyncio.timeout(PATIENCE_S):
        while any(relay.agents for relay in (await rig.view()).relays[:1]):  # noqa: ASYNC110
            await asyncio.sleep(0.2)
    await rig.until_up(rig.servers)
    moved_s = time.time() - when.relay_s
    await rig.until_started([call for call in await load if call.succeeded])
    left = [record for record in observer.records if isinstance(record, Left)]
    shares = view.goodput

    def reconnects(from_s: float, to_s: float) -> int:
        return sum(from_s <= record.at_s < to_s for record in left)

    return {
        "full_epoch": view.epoch,
        "full_measured_share": round(1 - shares.not_measured / (1 - shares.idle), 3),
        "full_reconnects_unprovoked": reconnects(when.steady_s, when.leader_s),
        "full_reconnects_leader_killed": reconnects(when.leader_s, when.relay_s),
        "full_reconnects_relay_killed": reconnects(when.relay_s, time.time()),
        "full_converged_s": round(converged_s, 2),
        "full_relay_replaced_s": round(moved_s, 2),
        "full_lost_jobs": len(lasting - observer.running.keys()),
    }


def _cpu_s(node: Node) -> float:
    assert node.process
    return sum(node.process.cpu_times()[:2])


async def until(at_s: float) -> None:
    await asyncio.sleep(max(0.0, at_s - time.time()))
