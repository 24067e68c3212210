"""A schedule in which a gang keeps its servers, though others want them and leaders die."""

import signal

from msgspec.structs import replace

from tests.faults.load import Job
from tests.faults.records import Started
from tests.faults.rig import Missed, expect
from tests.faults.schedules.hangs import HABIT_S
from tests.faults.schedules.scene import RESIDENT_GANG, Scene


def kept_servers(scene: Scene) -> None:
    """Its crash uses its only restart, so the attempt after that is owed to the hardware."""
    job, starts = scene.run(replace(RESIDENT_GANG, restarts=1))
    for is_crash in True, False:
        scene.wait(HABIT_S)
        scene.flood()
        victim, leader = scene.draws.choice(starts), scene.rig.leader()
        if is_crash:
            scene.faults.signal_job(victim, signal.SIGKILL)
        else:
            scene.faults.cut_power([victim.server])
            scene.faults.fence(victim.server)
        scene.wait(0.0, 1.5)
        scene.depose()
        starts = _next_attempt(scene, job, victim.attempt)
        if is_crash and starts[0].servers != victim.servers:
            raise Missed("a restart in place")
        scene.faults.restart(scene.rig.lab.replicas[leader])


def _next_attempt(scene: Scene, job: Job, attempt: int) -> list[Started]:
    def whole() -> list[Started]:
        later = [each for each in scene.starts(job.key) if each.attempt > attempt]
        return later if len(later) >= job.order.servers else []

    return expect("the gang to start again", whole)
