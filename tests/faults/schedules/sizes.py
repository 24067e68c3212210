"""A schedule in which jobs with a range of sizes lose a server, are stopped, and leaders die."""

from msgspec.structs import replace

from tests.faults.load import Job
from tests.faults.records import SLOTS, Started
from tests.faults.rig import Missed, expect
from tests.faults.schedules.hangs import HABIT_S
from tests.faults.schedules.scene import Scene
from tests.faults.schedules.settings import _new_tenant, _set_quota
from tests.faults.schedules.stops import STOPPABLE, _stops_allowed

LEAST, MOST = 2, 4


def ranges(scene: Scene) -> None:
    """A quota makes both start small. Once it is raised, only the resizable one may grow."""
    for resizable in False, True:
        _set_quota(scene, tenant := _new_tenant(), LEAST * SLOTS)
        order = replace(STOPPABLE, servers=MOST, least_servers=LEAST, resizable=resizable)
        job = scene.submit(replace(order, tenant=tenant))
        victim = scene.draws.choice(_attempt_after(scene, job, 0))
        scene.wait(HABIT_S)
        scene.faults.cut_power([victim.server])
        scene.faults.fence(victim.server)
        _change_leader(scene)
        starts = _attempt_after(scene, job, victim.attempt)
        with scene.load.without_gangs(), _stops_allowed(scene):
            _set_quota(scene, tenant, MOST * SLOTS)
            scene.until(job, "running")
            scene.wait(HABIT_S)
            scene.rig.clients.requeue(job.key, job.job)
            _change_leader(scene)
            starts = _attempt_after(scene, job, starts[0].attempt)
        scene.cancel(job)
        if resizable and len(starts) == LEAST:
            raise Missed("a larger size")


def _change_leader(scene: Scene) -> None:
    leader = scene.rig.leader()
    scene.wait(0.0, 1.5)
    scene.depose()
    scene.faults.restart(scene.rig.lab.replicas[leader])


def _attempt_after(scene: Scene, job: Job, attempt: int) -> list[Started]:
    def whole() -> list[Started]:
        later = [each for each in scene.starts(job.key) if each.attempt > attempt]
        return later if later and len(later) >= len(later[0].servers) else []

    return expect("the gang to start", whole)
