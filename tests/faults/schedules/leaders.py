"""Schedules that strike the leader in the middle of something."""

import signal
from functools import partial

from msgspec.structs import replace

from hocket.model.spec import new_key
from tests.faults.checkers.deadlines import FAILOVER_S
from tests.faults.history import read_verdicts
from tests.faults.rig import Missed, expect
from tests.faults.schedules.scene import BRIEF, Scene, launch_in
from tests.faults.tripwires import Point


def lost_reply(scene: Scene) -> None:
    """1. The leader dies between a commit and its reply. Two replicas get the retry at once."""
    key, leader = _kill_while_submitting(scene, "after commit")
    retries = [scene.submit_once(BRIEF, key, other) for other in scene.rig.others(leader)[:2]]
    retries += [scene.submit_once(BRIEF, key, None) for _ in range(2)]
    answers = [retry.result() for retry in retries]
    if not any(answer.duplicate for answer in answers):
        raise Missed("a retry that finds the job")
    scene.until_finished(scene.submit(BRIEF, key))


def lost_commit(scene: Scene) -> None:
    """The leader dies with a submission in hand, just before it would have committed it."""
    key, leader = _kill_while_submitting(scene, "before commit")
    scene.successor(leader)
    scene.rig.clients.find(key)


def _kill_while_submitting(scene: Scene, point: Point) -> tuple[str, int]:
    key, leader = new_key(), scene.rig.leader()
    victim = scene.faults.trip(point, key, signal.SIGKILL)
    scene.load.submit(BRIEF, key, leader)
    with scene.faults.window("failover"):
        return key, scene.rig.lab.replicas.index(victim())


def late_commit(scene: Scene) -> None:
    """2. The store stands still with a commit on its way, until every timeout has passed."""
    key, faults, leader = new_key(), scene.faults, scene.rig.leader()
    victim = faults.trip("before commit", key, signal.SIGSTOP)
    answer = scene.submit_once(BRIEF, key, leader)
    node = victim()
    for replica in scene.rig.replicas:
        faults.pause_replica(replica, "member")
    for replica in scene.rig.others(leader):
        faults.pause_replica(replica, "scheduler")
    faults.resume(node)
    if answer.result().outcome != "unknown":
        raise Missed("an answer that the outcome is unknown")
    with faults.window("no quorum"):
        scene.wait(6)
    for replica in scene.rig.replicas:
        faults.resume_member(replica)
    scene.starts(key)


def stale_leader(scene: Scene) -> None:
    """3. A leader that is about to commit a placement sleeps through an election, and wakes."""
    rig, faults = scene.rig, scene.faults
    node = faults.trip("before placing", "", signal.SIGSTOP)()
    with faults.window("failover"):
        old = rig.lab.replicas.index(node)
        uninformed, informed = scene.draws.sample(rig.servers, 2)
        faults.hold(lambda passage: passage.replica != old, [uninformed])
        stale = rig.tap.sent[informed][-1]
    scene.successor(old)
    scene.submit(BRIEF)  # which cannot start, if it is placed on the uninformed server
    scene.until_finished(scene.submit(replace(BRIEF, exclude=(uninformed,))))
    expect("a newer epoch", lambda: read_verdicts(rig.records, informed)[-1].epoch > stale.epoch)
    faults.resume(node)
    faults.replay(stale)
    scene.wait(2)


def partial_plan(scene: Scene) -> None:
    """8. One task gets a plan, the leader dies, and the next leader makes another."""
    job, seen = scene.timed_gang()
    first, *rest = seen.servers
    scene.faults.hold(lambda passage: passage.to_agent, rest)
    scene.switch(job, on=False)

    def version_after(version: int, timed: bool) -> int | None:
        latest = launch_in(scene.rig.tap.sent[first][-1], job.key)
        wanted = latest and latest.version > version and timed in (False, bool(latest.plan.turns))
        return latest.version if latest and wanted else None

    version = expect("a plan for one task", partial(version_after, seen.version or 0, False))
    scene.depose()
    scene.switch(job, on=True)
    scene.faults.release()
    expect("the next leader's plan", partial(version_after, version, True))
    scene.wait(2)


def calm_failover(scene: Scene) -> None:
    """Nothing changes but the leader, the planner and the clocks, so no plan may change."""
    rig, load, faults = scene.rig, scene.load, scene.faults
    with load.without_gangs():
        residents = scene.timed_neighbours()
        scene.wait(3)
        if not scene.take_turns(residents):
            raise Missed("residents that still take turns")
        with faults.window("calm"):
            scene.wait(1)
            with faults.window("failover"):
                leader = scene.depose()
            for server in scene.draws.sample(rig.servers, 3):
                faults.step_clock(rig.lab.agents[server], scene.draws.uniform(-0.3, 0.3))
            scene.wait(2)
            faults.kill_planner(leader)
            scene.wait(FAILOVER_S / 2)


def wrong_leader_clock(scene: Scene, by_s: float) -> None:
    """Only the leader's clock is far off, and the log takes its dates from that."""
    scene.faults.step_clock(scene.rig.lab.replicas[scene.rig.leader()], by_s)
    scene.carry_on()
