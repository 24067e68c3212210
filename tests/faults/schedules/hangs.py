"""Schedules in which a job hangs, or only might seem to."""

import signal

from msgspec.structs import replace

from tests.faults.rig import expect
from tests.faults.schedules.scene import RESIDENT, RESIDENT_GANG, Scene

HABIT_S = 5.0  # by when its agents have seen a job loop often enough
BEYOND_A_RESTART_S = 25.0  # 8 s to notice a hang, and 10 s to act on it


def false_hang(scene: Scene) -> None:
    """Jobs loop on while telemetry is lost, agents are paused or cut off, and the leader dies."""
    faults = scene.faults
    _, (alone,) = scene.run(replace(RESIDENT, restarts=1, restart_if_hung=True))
    _, (first, second, _) = scene.run(replace(RESIDENT_GANG, restarts=1, restart_if_hung=True))
    scene.wait(HABIT_S)
    faults.lose_telemetry()
    faults.pause_agent(alone.server)
    faults.pause_agent(first.server)
    faults.hold(lambda _: True, [second.server])
    scene.depose()
    scene.wait(BEYOND_A_RESTART_S)
    faults.release()
    for started in alone, first:
        faults.resume(scene.rig.lab.agents[started.server])
    scene.wait(BEYOND_A_RESTART_S / 2)


def real_hang(scene: Scene) -> None:
    """A gang stands still with no telemetry, and must be restarted across a change of leader."""
    job, starts = scene.run(replace(RESIDENT_GANG, restarts=1, restart_if_hung=True))
    scene.wait(HABIT_S)
    scene.faults.lose_telemetry()
    for started in starts:
        scene.faults.signal_job(started, signal.SIGSTOP)
    expect("the job to be shown as hung", lambda: (seen := scene.load.look(job)) and seen.hung)
    scene.depose()
    scene.starts(job.key, at_least=2 * len(starts))
