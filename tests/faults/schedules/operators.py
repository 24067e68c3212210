"""What operators do, rightly and wrongly."""

import asyncio
from functools import partial

from hocket.model import api
from hocket.model.errors import HocketError
from hocket.scheduler.store.operator import operate
from tests.faults.rig import Missed, expect
from tests.faults.schedules.scene import BRIEF, RESIDENT, RESIDENT_GANG, TIMEOUTS_S, Scene


def rolling_restart(scene: Scene) -> None:
    """Each replica in turn is asked to stop and is started again, and then all the agents."""
    rig, faults = scene.rig, scene.faults
    scene.run(RESIDENT_GANG)
    for nodes in *([replica] for replica in rig.lab.replicas), rig.lab.agents:
        faults.stop(nodes)
        faults.restart(*nodes)
        expect("a whole cluster", lambda: not rig.ailing())


def wrong_fence(scene: Scene) -> None:
    """A server is fenced while it is only cut off. Its job is said to be lost, and runs on."""
    job, (started,) = scene.run(RESIDENT)
    scene.faults.hold(lambda _: True, [started.server])
    scene.carry_on()
    scene.faults.fence(started.server)
    scene.until(job, "failed")
    scene.faults.release()
    scene.refill(started.server, started.slots[0])


def restore(scene: Scene) -> None:
    """A backup is taken with jobs waiting and running, and restored once they have run."""
    rig, backup = scene.rig, scene.rig.records / "backup"

    async def order(restoring: bool) -> None:
        async with operate(rig.lab.site) as operator:
            await (operator.restore(backup, frozenset()) if restoring else operator.back_up(backup))

    scene.run(RESIDENT_GANG)
    scene.flood(life_s=4.0)
    with scene.faults.window("forgettable"):
        asyncio.run(order(restoring=False))
        forgotten = scene.submit(BRIEF)
        scene.until_finished(forgotten)
        scene.wait(8)
        scene.faults.note("old disk", replicas=rig.replicas, detail="a restore")
        asyncio.run(order(restoring=True))
    _go_on_from_the_past(scene, forgotten.key)


def recover(scene: Scene, behind: bool) -> None:
    """After a blackout one replica stays off, and the operator goes on without it.

    If the others are `behind`, only its disk has the last jobs. The healing brings it back.
    """
    rig, faults = scene.rig, scene.faults
    gone, survivor, *rest = scene.draws.sample(rig.replicas, len(rig.replicas))

    async def order() -> None:
        async with operate(rig.lab.site, survivor) as operator:
            await operator.recover(await operator.absent())

    scene.run(RESIDENT_GANG)
    scene.flood(life_s=4.0)
    with faults.window("forgettable"):
        scene.wait(1)  # a member may lag a little even before it is cut off
        if behind:
            faults.isolate(survivor)
        scene.starts((last := scene.submit(BRIEF)).key)
        scene.flood()
        faults.cut_power(replicas=rig.replicas)
    rig.network.heal()
    if behind:
        faults.swap_disks([rig.lab.replicas[replica] for replica in rest], "empty disk")
    faults.restart(*(rig.lab.replicas[replica] for replica in rig.others(gone)))
    with faults.window("no quorum"):
        scene.wait(TIMEOUTS_S)
    try:
        asyncio.run(order())
    except HocketError as error:
        raise Missed(f"a recovery, since {error}") from None
    _go_on_from_the_past(scene, last.key)


def _go_on_from_the_past(scene: Scene, key: str) -> None:
    """The key of a job that has run is sent again, and the jobs that are held are cancelled."""
    operator = scene.rig.clients.operator
    listing = partial(operator.jobs, api.JobQuery(state="held", limit=1000))
    expect("a job that is held", lambda: listing().jobs)
    scene.load.submit(BRIEF, key)
    scene.wait(8)
    for held in expect("the jobs that are held", listing).jobs:
        expect("a cancellation", partial(operator.cancel, held.job))
