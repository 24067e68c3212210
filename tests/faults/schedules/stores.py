"""Schedules that strike the store."""

import secrets
import signal
import time
from contextlib import suppress
from functools import partial

from hocket.client import Refused
from hocket.model import api, routes
from hocket.model.spec import JobSpec
from tests.faults.checkers.deadlines import RECOVERY_S
from tests.faults.network import both_ways
from tests.faults.rig import Missed, expect
from tests.faults.saboteur import Amnesia
from tests.faults.schedules.scene import BRIEF, Scene

PLANNERS_LOAD_S = 10.0
ELECTIONS_S = 12.0  # many times what a restart and an election take
BULKY_JOBS = 100  # 9 MiB that hardly compress
CHUNKS_LEFT_BEHIND = 64  # about 6 MiB
SNAPSHOT_DEATHS = 12


def forgetful_voters(scene: Scene, how: Amnesia) -> None:
    """13. A and B commit, B forgets, A is cut off, and B and C are left to elect a leader.

    Of five members, B and C are two each.
    """
    rig, faults = scene.rig, scene.faults
    a, *rest = scene.draws.sample(rig.replicas, len(rig.replicas))
    b, c = rest[::2], rest[1::2]
    forgetful = [rig.lab.replicas[replica] for replica in b]
    for node in forgetful:
        faults.remember_disk(node)
    faults.part(both_ways(c, [a, *b]))
    scene.wait(0.5)
    jobs = [scene.submit(BRIEF) for _ in range(5)]
    faults.isolate(a)
    faults.cut_power(replicas=b)
    faults.swap_disks(forgetful, how)
    rig.network.heal(both_ways(b, c))
    faults.restart(*forgetful)
    end_s = time.monotonic() + ELECTIONS_S
    while time.monotonic() < end_s:
        with faults.window("no quorum"):
            for replica in b[0], c[0]:
                scene.load.look(scene.draws.choice(jobs), replica)
                scene.load.submit(BRIEF, replica=replica)
            scene.wait(0.5)


def blackout(scene: Scene, full_disks: bool) -> None:
    """14. All power goes right after acknowledgements, and the agents' disks lose some writes.

    A file system in memory keeps what was not synced. So the agents, and a minority of members,
    are rolled back to an earlier moment, which loses more than a power cut could.
    """
    rig, faults, lab = scene.rig, scene.faults, scene.rig.lab
    forgetful = [*lab.agents, *scene.draws.sample(lab.replicas, len(lab.replicas) // 2)]
    for node in forgetful:
        faults.remember_disk(node)
    list(scene.helpers.map(lambda _: scene.submit(BRIEF), range(16)))
    if full_disks:
        faults.fill_disks(lab.nodes)
        list(scene.helpers.map(lambda n: scene.load.submit(BRIEF, replica=n), [*rig.replicas] * 5))
    faults.cut_power(rig.servers, rig.replicas)
    if full_disks:
        faults.restart(*lab.nodes)
        scene.wait(8)
    else:
        faults.swap_disks(forgetful, "old disk")


def lost_writes(scene: Scene) -> None:
    """All power goes right after acknowledgements, and again as soon as the store is back."""
    rig, faults = scene.rig, scene.faults
    list(scene.helpers.map(lambda _: scene.submit(BRIEF), range(16)))
    faults.cut_power(rig.servers, rig.replicas)
    faults.restart(*rig.lab.nodes)
    expect("an acknowledgement", lambda: scene.load.submit(BRIEF).job, RECOVERY_S)
    faults.cut_power(rig.servers, rig.replicas)


def cold_start(scene: Scene) -> None:
    """After a blackout the replicas are up before the servers, which the log says are up too."""
    rig, faults = scene.rig, scene.faults
    *early, last = scene.draws.sample(rig.lab.replicas, len(rig.replicas))

    def submit_as_soon_as_possible(replica: int) -> None:
        expect("an acknowledgement", lambda: scene.load.submit(BRIEF, replica=replica).job)

    faults.cut_power(rig.servers, rig.replicas)
    faults.restart(*early)
    scene.wait(PLANNERS_LOAD_S)
    faults.restart(last)
    list(scene.helpers.map(submit_as_soon_as_possible, [*rig.replicas] * 10))
    scene.wait(3)


def far_behind(scene: Scene) -> None:
    """15. A replica hears nothing until the log it needs is gone. It is asked, then made leader."""
    rig, faults = scene.rig, scene.faults
    deaf = scene.draws.choice(rig.others(rig.leader()))
    before = {number: _snapshots(scene, number, "Wrote") for number in rig.replicas}
    loaded = _snapshots(scene, deaf, "Loaded")
    faults.part([(other, deaf) for other in rig.others(deaf)])

    def compacted_twice() -> bool:
        scene.load.look(scene.submit(BRIEF), deaf)
        rig.clients.cluster(deaf)
        return sum(_snapshots(scene, n, "Wrote") - before[n] for n in rig.replicas) >= 2

    scene.carry_on()
    expect("two snapshots", compacted_twice, within_s=60)
    rig.network.heal()
    hand_over = partial(rig.clients.operator.call, routes.HANDOVER, api.Handover(str(deaf)))
    expect("a handover", lambda: rig.clients.cluster(deaf) and hand_over())
    if _snapshots(scene, deaf, "Loaded") == loaded:
        raise Missed("a replica that is behind the log")
    scene.until_finished(scene.submit(BRIEF))


def _snapshots(scene: Scene, replica: int, verb: str) -> int:
    lines = scene.rig.lab.replicas[replica].log.read_text().splitlines()
    return sum(f'"{verb} ' in line and "snapshot" in line for line in lines)


def full_store(scene: Scene) -> None:
    """The store reaches its quota, and the leader dies while it is full."""
    leader = scene.rig.leader()
    scene.faults.fill_store()
    expect("a refusal", lambda: scene.load.submit(BRIEF, replica=leader).outcome == "refused")
    scene.faults.kill_replica(leader, "scheduler")
    scene.wait(3)


def snapshot_deaths(scene: Scene) -> None:
    """Leader after leader dies in mid-snapshot. Together their chunks are more than the quota."""
    rig, faults = scene.rig, scene.faults

    def submit_bulk(accelerators: int = 1) -> object:
        """It is held, since a finished job would leave the snapshots for the history."""
        noise = {name: secrets.token_urlsafe(24_000) for name in "ABC"}
        return rig.clients.operator.submit(JobSpec(("true",), accelerators, env=noise, hold=True))

    def swell_the_log() -> object:
        with suppress(Refused):
            submit_bulk(accelerators=10**6)
        return rig.wires.tripped_by("in mid-snapshot")

    for _ in range(BULKY_JOBS):
        expect("a bulky job", submit_bulk)
    for death in range(SNAPSHOT_DEATHS):
        victim = faults.trip("in mid-snapshot", f"chunk {CHUNKS_LEFT_BEHIND}.", signal.SIGKILL)
        if not death:
            expect("a large snapshot", swell_the_log, within_s=60)
        faults.restart(victim())
    rig.wires.disarm()
    scene.carry_on()


def half_a_join(scene: Scene) -> None:
    """One of five dies while it rejoins, and stays off. Two others are then rebooted in turn."""
    rig, faults = scene.rig, scene.faults
    gone, *rebooted = scene.draws.sample(rig.replicas, 3)
    victim = faults.trip("while joining", rig.lab.replicas[gone].name, signal.SIGKILL)
    faults.cut_power(replicas=[gone])
    faults.restart(rig.lab.replicas[gone])
    victim()
    for replica in rebooted:
        faults.cut_power(replicas=[replica])
        faults.restart(rig.lab.replicas[replica])
        scene.wait(ELECTIONS_S)
    scene.carry_on()
