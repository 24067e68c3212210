"""Schedules in which a tapped job's shim, agent or scheduler is struck while the job is held."""

import signal
from typing import Literal

import psutil
from msgspec.structs import replace

from hocket.model.tap_api import TapTrial
from tests.faults.history import read_history
from tests.faults.records import Looped, Started
from tests.faults.rig import Broken, expect
from tests.faults.schedules.neighbours import PAIR, run_on
from tests.faults.schedules.scene import Scene

STRUCK_S = 10.0
LAPSED_S = 5.0  # by when a shim's last order must have run out
TIMED_WITHIN_S = 90.0

TAPPED = replace(PAIR, tapped=True, restarts=1)


def during_a_hold(
    scene: Scene, victim: Literal["shim", "agent", "scheduler"], how: Literal["kill", "pause"]
) -> None:
    """Two tapped gangs share links. The victim is stopped within a hold, and killed a moment later.

    The checkers judge that the job never stands still. A dead shim costs any job its attempt.
    """
    operator, faults = scene.rig.clients.operator, scene.faults
    expect("a trial to be recorded", lambda: operator.record_tap_trial(TapTrial("gloo")))
    expect("holding", lambda: operator.switch_tap(holding=True))
    run_on(scene, (3, 5), replace(TAPPED, loop_ms=206.0))
    job = run_on(scene, (2, 4), TAPPED)
    first = next(each for each in scene.starts(job.key, TAPPED.servers) if each.rank == 0)
    leader = scene.rig.leader()
    process = {
        "shim": psutil.Process(first.pid).parent(),
        "agent": scene.rig.lab.agents[first.server].process,
        "scheduler": scene.rig.lab.replicas[leader].process,
    }[victim]
    _stop_in_a_hold(scene, job.key, process.pid)
    if victim == "shim":
        faults.signal_job(first, signal.SIGKILL if how == "kill" else signal.SIGSTOP, shim=True)
    elif victim == "agent":
        (faults.kill_agent if how == "kill" else faults.pause_agent)(first.server)
    else:
        (faults.kill_replica if how == "kill" else faults.pause_replica)(leader, "scheduler")
    struck_s = _loops(scene, first)[-1].at_s
    if (victim, how) == ("shim", "kill"):
        scene.starts(job.key, 2 * TAPPED.servers)
        return
    scene.wait(STRUCK_S)
    late = [loop for loop in _loops(scene, first) if loop.at_s > struck_s + LAPSED_S]
    if not late:
        raise Broken(f"a tapped job stood still once its {victim} was struck in a hold")
    if victim == "shim" and any(loop.hold_ms for loop in late):
        raise Broken("a tapped job was still held long after its shim was paused")


def _stop_in_a_hold(scene: Scene, key: str, pid: int) -> None:
    wish = scene.rig.records / f"strike-{key}"
    wish.with_suffix(".new").write_text(str(pid))
    wish.with_suffix(".new").rename(wish)
    try:
        expect("a tapped job to be held", wish.with_name(f"struck-{key}").exists, TIMED_WITHIN_S)
    finally:
        wish.unlink(missing_ok=True)


def _loops(scene: Scene, started: Started) -> list[Looped]:
    processes = read_history(scene.rig.records).processes
    return next(each.loops for each in processes if each.started == started)
