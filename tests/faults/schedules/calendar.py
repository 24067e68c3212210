"""Schedules in which a reservation and a longer time limit must outlast faults."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

from msgspec.structs import replace

from tests.faults.rig import expect
from tests.faults.schedules.scene import BRIEF, RESIDENT_GANG, TIMEOUTS_S, Scene
from tests.faults.schedules.settings import confirmed, restart_everything, set_as_the_leader_dies
from tests.faults.settings import RESERVATION
from tests.faults.shared_load import LONG_LIMIT_S

RESERVED = range(1, 5)
OURS = replace(BRIEF, tenant="vision", priority=0, reservation=RESERVATION)
FIRST_LIMIT_S = 30.0


def reservation(scene: Scene) -> None:
    """Servers are reserved as the leader dies, and given back as the next does. Work is waiting."""

    def reserve(tenant: str | None) -> None:
        confirmed(scene.rig.settings.reserve(RESERVED, tenant))

    def press() -> None:
        scene.flood()
        for order in OURS, replace(OURS, servers=2), replace(OURS, cores=1):
            scene.starts(scene.submit(order).key)

    try:
        set_as_the_leader_dies(scene, [partial(reserve, OURS.tenant)])
        scene.faults.kill_planner(scene.rig.leader())
        restart_everything(scene, press)
    finally:
        set_as_the_leader_dies(scene, [partial(reserve, None)])
    scene.refill(RESERVED[0], 0)


def extension(scene: Scene) -> None:
    """A gang gets more time while one agent is dead. Its old limit passes with no scheduler."""
    order = replace(RESIDENT_GANG, life_s=FIRST_LIMIT_S + TIMEOUTS_S, time_limit_s=FIRST_LIMIT_S)
    (job, starts), rig = scene.run(order), scene.rig

    def is_shown() -> bool:
        seen = rig.clients.status(job.key, job.job).seen
        return bool(seen and seen.time_limit_s == LONG_LIMIT_S)

    scene.faults.kill_agent(starts[0].server)
    with ThreadPoolExecutor(1) as pool:  # it is acknowledged only once the agent is back
        update = pool.submit(rig.clients.update, job.key, job.job, LONG_LIMIT_S)
        expect("a longer limit in the log", is_shown)
        scene.faults.restart(*rig.lab.nodes)
        expect("its acknowledgement", lambda: update.result().outcome == "done", within_s=0.0)
    scene.wait(TIMEOUTS_S)
    scene.faults.cut_power(replicas=rig.replicas)
    scene.faults.kill_agent(starts[1].server)
    scene.wait(FIRST_LIMIT_S - TIMEOUTS_S)
    scene.faults.restart(*rig.lab.nodes)
    scene.until_finished(job)
