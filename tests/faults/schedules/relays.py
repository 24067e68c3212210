"""Faults of relays, on a cluster with a power command. No job may fail for one."""

import time
from collections.abc import Callable, Collection
from functools import partial

from hocket.relay.agents import JUST_HEARD_S
from hocket.scheduler.telemetry.tracks import SAMPLES_KEPT
from hocket.site.identity import Identity
from tests.faults.network import both_ways
from tests.faults.rig import Broken, Missed, expect
from tests.faults.schedules.fencing import NOTICING_S, await_restart, overdue_s, victim
from tests.faults.schedules.scene import BRIEF, RESIDENT_GANG, TIMEOUTS_S, Scene

HANDED_OVER_S, SAMPLED_WITHIN_S = 3.0, 40.0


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


def _departures(scene: Scene) -> int:
    return sum(agent.log.read_text().count("Left the relay") for agent in scene.rig.lab.agents)


def _outlast(scene: Scene, lost: Collection[int], struck_s: float) -> None:
    """Every server must be heard elsewhere before it could be switched off.

    That none is switched off shows little, since the limits forbid it while so many are silent.
    """

    def all_are_heard() -> bool:
        view = scene.rig.view()
        are_up = view.servers.get("up", 0) == scene.rig.expected_servers
        return are_up and not any(view.relays[relay].agents for relay in lost)

    scene.carry_on()
    limit_s = NOTICING_S + scene.rig.power.silent_s
    try:
        expect("", all_are_heard, struck_s + limit_s - time.monotonic())
    except Missed:
        raise Broken(f"servers were hidden by a lost relay for {limit_s:g} s") from None
    scene.wait(overdue_s(scene) - NOTICING_S)


def lost_relay(scene: Scene, how: str, of_all: bool = False) -> None:
    """It is gone for so long that its servers would be switched off, if it hid them."""
    relay = _relay_of(scene, scene.run(RESIDENT_GANG)[1][0].server)
    lost = range(len(scene.rig.lab.relays)) if of_all else [relay]
    with scene.faults.window("no power-offs"):
        for each in lost:
            _strikes(scene, each)[how]()
        _outlast(scene, lost, time.monotonic())


def lost_relays_and_home(scene: Scene) -> None:
    """As when they share a rack. An agent may try four doors before one opens."""
    relay = _relay_of(scene, scene.run(RESIDENT_GANG)[1][0].server)
    home, lost = _home_of(scene, relay), range(len(scene.rig.lab.relays))
    with scene.faults.window("no power-offs"):
        for each in lost:
            scene.faults.pause_relay(each)
        scene.faults.pause_replica(home, "scheduler")
        _outlast(scene, lost, time.monotonic())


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
        before = _departures(scene)
        faults.kill_replica(_home_of(scene, relay))
        scene.carry_on()
    if left := _departures(scene) - before:
        raise Broken(f"{left} agents left their relays when a replica was killed")


def outage(scene: Scene) -> None:
    """All replicas are killed. Then a server dies, which the log and its relay have as heard."""
    (job, server), rig = victim(scene), scene.rig
    _relay_of(scene, server)
    before = _departures(scene)
    scene.faults.drop_every_agent()
    scene.wait(TIMEOUTS_S)
    scene.faults.cut_power([server])
    scene.wait(JUST_HEARD_S)
    scene.faults.restart(*rig.lab.replicas)
    scene.submit(BRIEF)
    if rig.clients.operator.servers()[server].state == "up":
        raise Broken("jobs were taken while a server that died in an outage counted as up")
    if left := _departures(scene) - before:
        raise Broken(f"{left} agents left their relays in an outage of the replicas")
    await_restart(scene, job)


def outage_and_relay(scene: Scene) -> None:
    """In an outage one relay is cut off from where the replicas will be, and another is paused."""
    relay = _relay_of(scene, scene.run(RESIDENT_GANG)[1][0].server)
    lost = relay, (relay + 1) % len(scene.rig.lab.relays)
    with scene.faults.window("no power-offs"):
        scene.faults.drop_every_agent()
        scene.wait(TIMEOUTS_S)
        _strikes(scene, lost[0])["cut off"]()
        scene.faults.pause_relay(lost[1])
        scene.faults.restart(*scene.rig.lab.replicas)
        scene.submit(BRIEF)
        _outlast(scene, lost, time.monotonic())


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
        _outlast(scene, range(len(relays)), time.monotonic())


def samples_and_restarts(scene: Scene) -> None:
    """Each relay restarts in turn, and then the leader. A gang's samples must outlast them all."""
    job, rig, seen_s = scene.run(RESIDENT_GANG)[0].job, scene.rig, set[float]()

    def are_whole(since_s: float) -> bool:
        answers = [[it.at_s for it in client.loops(job)] for client in rig.clients.of_replica]
        for times_s in answers:
            if times_s != sorted(set(times_s)):
                raise Broken("a job's samples are repeated, or out of order")
        kept = (seen_s - set(it) if len(it) < SAMPLES_KEPT else () for it in answers)
        if any(kept) or not all(it and it[-1] > since_s for it in answers):
            return False
        seen_s.update(*answers)
        return True

    expect("the gang's first samples", partial(are_whole, 0.0))
    with scene.faults.window("no power-offs"):
        for relay in *range(len(rig.lab.relays)), None:
            if relay is None:
                scene.faults.kill_replica(leader := rig.leader(), "scheduler")
                scene.faults.restart(rig.lab.replicas[leader])
            else:
                scene.faults.kill_relay(relay)
                scene.wait(0, 4)
                scene.faults.restart(rig.lab.relays[relay])
            expect("it to be back", lambda: not rig.ailing())
            scene.wait(HANDED_OVER_S)
            try:
                expect("", partial(are_whole, time.time()), SAMPLED_WITHIN_S)
            except Missed:
                raise Broken("a restart cost a job its samples, or ended them") from None
