"""What operators do, rightly and wrongly."""

import asyncio
from functools import partial

from hocket.model import api
from hocket.scheduler.store.operator import operate
from tests.faults.rig import expect
from tests.faults.schedules.scene import BRIEF, RESIDENT, RESIDENT_GANG, Scene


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
    asyncio.run(order(restoring=False))
    forgotten = scene.submit(BRIEF)
    scene.until_finished(forgotten)
    scene.wait(8)
    scene.faults.note("old disk", replicas=rig.replicas, detail="a restore")
    asyncio.run(order(restoring=True))
    listing = partial(rig.clients.operator.jobs, api.JobQuery(state="held", limit=1000))
    expect("a job that is held", lambda: listing().jobs)
    scene.load.submit(BRIEF, forgotten.key)
    scene.wait(8)
    for held in expect("the jobs that are held", listing).jobs:
        expect("a cancellation", partial(rig.clients.operator.cancel, held.job))
