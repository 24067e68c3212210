"""Faults of relays, on a cluster with a power command. No job may fail for one."""

from collections.abc import Callable
from functools import partial

from hocket.site.identity import Identity
from tests.faults.network import both_ways
from tests.faults.rig import expect
from tests.faults.schedules.fencing import await_restart, overdue_s, victim
from tests.faults.schedules.scene import RESIDENT_GANG, Scene


def _strikes(scene: Scene, relay: int) -> dict[str, Callable[[], None]]:
    faults, replicas = scene.faults, scene.rig.replicas
    place = len(replicas) + relay
    return {
        "kill": partial(faults.kill_relay, relay),
        "pause": partial(faults.pause_relay, relay),
        "cut off": partial(faults.part, both_ways([place], replicas)),
        "deaf": partial(faults.part, [(replica, place) for replica in replicas]),
        "mute": partial(faults.mute_relay, relay),
    }


def _relay_of(scene: Scene, server: int) -> int:
    def holder() -> Identity | None:
        name = scene.rig.clients.operator.servers()[server].replica or ""
        return Identity.parse(name) if name.startswith("relay") else None

    return expect("the server to be at a relay", holder).number


def _home_of(scene: Scene, relay: int) -> int:
    return Identity.parse(expect("a home", lambda: scene.rig.view().relays[relay].home)).number


def lost_relay(scene: Scene, how: str, of_all: bool = False) -> None:
    """It is gone for so long that its servers would be switched off, if it hid them."""
    relay = _relay_of(scene, scene.run(RESIDENT_GANG)[1][0].server)
    with scene.faults.window("no power-offs"):
        for each in range(len(scene.rig.lab.relays)) if of_all else [relay]:
            _strikes(scene, each)[how]()
        scene.carry_on()
        expect("its agents to leave", lambda: not scene.rig.view().relays[relay].agents)
        scene.wait(overdue_s(scene) - scene.rig.power.silent_s)


def lost_home(scene: Scene) -> None:
    """A relay's home is paused, its next is cut off from the other replicas, and its third dies."""
    rig, faults = scene.rig, scene.faults
    relay = _relay_of(scene, scene.run(RESIDENT_GANG)[1][0].server)
    with faults.window("no power-offs"):
        faults.pause_replica(home := _home_of(scene, relay), "scheduler")
        scene.carry_on()
        faults.resume(rig.lab.replicas[home])
        expect("it to be back", lambda: not rig.ailing())
        faults.isolate(_home_of(scene, relay))
        scene.carry_on()
        rig.network.heal()
        expect("it to be back", lambda: not rig.ailing())
        faults.kill_replica(_home_of(scene, relay))
        scene.carry_on()


def dead_server_and_relay(scene: Scene) -> None:
    """A server dies behind a paused relay, which wakes with its last words once it is fenced."""
    job, server = victim(scene)
    scene.faults.pause_relay(relay := _relay_of(scene, server))
    scene.wait(2)
    scene.faults.cut_power([server])
    await_restart(scene, job)
    scene.faults.resume(scene.rig.lab.relays[relay])
    scene.flood()
    scene.carry_on()


def relay_mayhem(scene: Scene) -> None:
    """Pauses around the length of the timeouts, then a fault for each relay, and a dead leader."""
    relays, draws = scene.rig.lab.relays, scene.draws
    scene.run(RESIDENT_GANG)
    with scene.faults.window("no power-offs"):
        for relay in draws.choices(range(len(relays)), k=4):
            scene.faults.pause_relay(relay)
            scene.wait(1, 7)
            scene.faults.resume(relays[relay])
        for relay in range(len(relays)):
            draws.choice(list(_strikes(scene, relay).values()))()
            scene.wait(0, 4)
        scene.depose()
        scene.carry_on()
