"""A minority of the replicas' disks is damaged, read-only or hung, on a site that trusts them."""

from typing import Literal

from hocket.store.managed.disk import MemberDisk
from hocket.store.managed.rules import Position
from tests.faults.rig import Missed
from tests.faults.schedules.scene import BRIEF, Scene

HANG_S = 15.0  # longer than a supervisor takes to notice


def damaged_disk(scene: Scene, where: Literal["database", "log"]) -> None:
    """After a blackout, the disk that is furthest on has a wrong bit in a job's key."""
    rig, faults = scene.rig, scene.faults
    faults.isolate(scene.draws.choice(rig.replicas))
    job = scene.submit(BRIEF)
    scene.flood()
    scene.starts(job.key)
    faults.cut_power(replicas=rig.replicas)
    rig.network.heal()
    disks = [MemberDisk(replica.data / "store") for replica in rig.lab.replicas]
    victim = max(rig.replicas, key=lambda replica: disks[replica].position() or Position(0, 0, 0))
    pattern = "snap/db" if where == "database" else "wal/*.wal"
    folder = disks[victim].current()
    if not (folder and faults.flip_a_bit(victim, folder.glob(f"etcd/member/{pattern}"), job.key)):
        raise Missed("a job's key on the disk")
    faults.restart(*rig.lab.replicas)
    scene.carry_on()
    scene.load.look(job)
    scene.load.submit(BRIEF, job.key)


def read_only_disk(scene: Scene) -> None:
    """After a blackout one replica comes back with a file system that takes no writes."""
    rig, faults = scene.rig, scene.faults
    scene.flood()
    faults.cut_power(replicas=rig.replicas)
    faults.make_read_only(scene.draws.choice(rig.replicas))
    faults.restart(*rig.lab.replicas)
    scene.carry_on()


def hung_disk(scene: Scene) -> None:
    """One replica's disk hangs, and later another replica is rebooted."""
    rig, faults = scene.rig, scene.faults
    hung, rebooted = scene.draws.sample(rig.replicas, 2)
    faults.hang_disk(hung)
    scene.flood()
    scene.wait(HANG_S)
    faults.cut_power(replicas=[rebooted])
    faults.restart(rig.lab.replicas[rebooted])
    scene.wait(HANG_S)
    scene.carry_on()
