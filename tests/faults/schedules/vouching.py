"""A majority goes on without the other replicas, on somebody's word that its disks are intact."""

from typing import Literal

from hocket.model.errors import HocketError
from tests.faults.network import both_ways
from tests.faults.rig import Missed, expect
from tests.faults.schedules.operators import back_up, cancel_held, restore_backup
from tests.faults.schedules.scene import BRIEF, RESIDENT_GANG, TIMEOUTS_S, Scene

Outage = Literal["blackout", "reboot"]


def vouched(scene: Scene, outage: Outage, by_site: bool = False) -> None:
    """Only one disk of the majority has the last jobs.

    After a `blackout` the others stay off. In a `reboot` of that one, they run on but are cut off.
    """
    rig, faults = scene.rig, scene.faults
    witness, *rest = scene.draws.sample(rig.replicas, len(rig.replicas))
    behind, missing = rest[::2], rest[1::2]
    scene.run(RESIDENT_GANG)
    for replica in behind:
        faults.isolate(replica)
    scene.flood()
    scene.starts((last := scene.submit(BRIEF)).key)
    struck = rig.replicas if outage == "blackout" else [witness]
    faults.cut_power(replicas=struck)
    faults.part(both_ways(missing, [witness, *behind]))
    rig.network.heal(both_ways(behind, [witness, *behind]))
    faults.restart(*(rig.lab.replicas[replica] for replica in (witness, *behind)))
    if not by_site:
        with faults.window("no quorum"):
            scene.wait(TIMEOUTS_S)
        vouch(scene, behind[0])
    scene.carry_on()
    scene.load.submit(BRIEF, last.key)


def false_word(scene: Scene) -> None:
    """The operator vouches for a disk that was rolled back, and later does as the runbook says."""
    rig, faults = scene.rig, scene.faults
    witness, *rest = scene.draws.sample(rig.replicas, len(rig.replicas))
    behind = rest[::2]
    scene.flood(life_s=4.0)
    with faults.window("forgettable"):
        for replica in behind:
            faults.isolate(replica)
        faults.remember_disk(rig.lab.replicas[witness])
        scene.wait(3)
        scene.starts((lost := scene.submit(BRIEF)).key)
        scene.flood(life_s=20.0)
        faults.cut_power(replicas=rig.replicas)
    faults.swap_disks([rig.lab.replicas[witness]], "old disk")
    rig.network.heal()
    faults.restart(*(rig.lab.replicas[replica] for replica in (witness, *behind)))
    scene.wait(TIMEOUTS_S)
    vouch(scene, witness)
    expect("a job that was lost", lambda: rig.clients.find(lost.key).code == "not_found")
    scene.flood()
    scene.wait(10)
    faults.restart(*rig.lab.replicas)
    expect("a whole store", lambda: all(one.reachable for one in rig.view().replicas))
    with faults.window("forgettable"):
        back_up(scene)
        restore_backup(scene)
    scene.wait(TIMEOUTS_S)
    cancel_held(scene)


def vouch(scene: Scene, replica: int) -> None:
    try:
        scene.operate(lambda operator: operator.vouch(), replica)
    except HocketError as error:
        raise Missed(f"a word that is taken, since {error}") from None
