"""Links between replicas break, so that no two of them need agree on who can be reached."""

from itertools import combinations

from tests.faults.network import both_ways
from tests.faults.schedules.scene import BRIEF, RESIDENT_GANG, TIMEOUTS_S, Scene
from tests.faults.schedules.vouching import vouch


def broken_links(scene: Scene) -> None:
    """Only a chain of links is left. Its inner replicas reboot, and later one of its ends."""
    rig, faults = scene.rig, scene.faults
    chain = scene.draws.sample(rig.replicas, len(rig.replicas))
    scene.run(RESIDENT_GANG)
    for (n, one), (m, other) in combinations(enumerate(chain), 2):
        if m > n + 1:
            faults.part(both_ways([one], [other]))
    for rebooted in chain[1:-1], chain[:1]:
        last = scene.submit(BRIEF)
        faults.cut_power(replicas=rebooted)
        faults.restart(*(rig.lab.replicas[replica] for replica in rebooted))
        scene.wait(TIMEOUTS_S)
        scene.carry_on()
        scene.load.submit(BRIEF, last.key)


def one_way_links(scene: Scene) -> None:
    """One replica answers the others but cannot call them. All reboot, and the operator vouches."""
    rig, faults = scene.rig, scene.faults
    mute, *rest = scene.draws.sample(rig.replicas, len(rig.replicas))
    last = scene.submit(BRIEF)
    for other in rest:
        it = rig.lab.site.replicas[other]
        faults.part([(mute, other)], [it.store_port, it.store_peer_port, it.supervisor_port])
    faults.cut_power(replicas=rig.replicas)
    faults.restart(*rig.lab.replicas)
    with faults.window("no quorum"):
        scene.wait(TIMEOUTS_S)
    vouch(scene, rest[0])
    scene.carry_on()
    scene.load.submit(BRIEF, last.key)
