"""Automatic fencing, on a cluster that has a power command. Nobody fences by hand here."""

import signal
import time
from collections.abc import Callable
from functools import partial
from typing import get_args

from msgspec.structs import replace

from hocket.model.spec import JobSpec
from tests.faults.history import has_looped, read_starts
from tests.faults.load import Job
from tests.faults.power import Defect
from tests.faults.records import Started
from tests.faults.rig import Missed, expect
from tests.faults.schedules.scene import RESIDENT_GANG, TIMEOUTS_S, Scene
from tests.faults.schedules.settings import drain

SHORT_SILENCE_S = 12.0  # the least that a site may choose
NOTICING_S = 8.0  # by when a server that has stopped answering is silent in the log


def overdue_s(scene: Scene) -> float:
    """By when a silent server would have been switched off, if that were allowed."""
    return NOTICING_S + scene.rig.power.silent_s + 4


def victim(scene: Scene) -> tuple[Job, int]:
    job, starts = scene.run(replace(RESIDENT_GANG, restarts=1))
    return job, scene.draws.choice(starts).server


def await_restart(scene: Scene, job: Job) -> None:
    def loops_again() -> bool:
        time.sleep(0.2)
        again = [start for start in read_starts(scene.rig.records, job.key) if start.attempt > 1]
        return sum(has_looped(scene.rig.records, start) for start in again) >= job.order.servers

    expect("the job to loop again", loops_again, 4 * overdue_s(scene))


def dead_server(scene: Scene, depose: bool) -> None:
    """A server dies without closing its connections. Perhaps the leader dies during the wait."""
    job, server = victim(scene)
    with scene.faults.window("dead server"):
        scene.faults.hold(lambda _: True, [server])
        scene.faults.cut_power([server])
        if depose:
            scene.wait(scene.rig.power.silent_s)
            scene.depose()
        await_restart(scene, job)


def unreachable_server(scene: Scene, how: str) -> None:
    """One server's jobs run on, while its agent is paused, dead or cut off for good."""
    faults, (job, server) = scene.faults, victim(scene)
    strikes: dict[str, Callable[[int], None]] = {
        "pause": faults.pause_agent,
        "kill": faults.kill_agent,
        "partition": lambda server: faults.hold(lambda _: True, [server]),
    }
    strikes[how](server)
    await_restart(scene, job)


def brief_silences(scene: Scene) -> None:
    """An agent is paused again and again, and is heard in between."""
    _, server = victim(scene)
    with scene.faults.window("no power-offs"):
        for _ in range(3):
            scene.faults.pause_agent(server)
            scene.wait(scene.rig.power.silent_s - 1)
            scene.faults.resume(scene.rig.lab.agents[server])
            expect("it to be heard", lambda: _state_of(scene, server) == "up")


def cut_off_rack(scene: Scene) -> None:
    _, server = victim(scene)
    rack_of = scene.rig.lab.cluster.rack_of
    with scene.faults.window("no power-offs"):
        scene.faults.hold(
            lambda _: True, (n for n in scene.rig.servers if rack_of[n] == rack_of[server])
        )
        scene.wait(overdue_s(scene))


def dead_rack(scene: Scene, how: str) -> None:
    """A rack loses its power, with a drained server in it. A leader fails as it fences the rack."""
    rig, faults = scene.rig, scene.faults
    job, rack = _victim_rack(scene)
    drain(scene, rack[-1], True)
    if how == "late feed":
        faults.break_power("only feeds answer")
        tripped = faults.trip("before power-off", "rack", signal.SIGSTOP)
    else:
        tripped = faults.trip("after power-off", "", signal.SIGKILL)
    faults.hold(lambda _: True, rack)
    faults.cut_power(rack)
    scene.wait(rig.power.silent_s)
    old_leader = tripped()
    await_restart(scene, job)
    drain(scene, rack[-1], False)
    if how == "late feed":
        faults.release()
        faults.restart(*(rig.lab.agents[server] for server in rack))
        expect("them to register", lambda: {_state_of(scene, n) for n in rack} == {"unready"})
        scene.flood(life_s=8.0)
        scene.wait(2)
        since_s = time.monotonic()
        faults.resume(old_leader)
        expect("the late power-off", lambda: rig.power.switched_off(since_s) == rack)


def dead_leaf(scene: Scene) -> None:
    """A rack is cut off, and its job stalls. That is no ground until the site makes it one.

    The leader then dies once one server is switched off.
    """
    faults, configure = scene.faults, partial(scene.rig.power.configure, scene.rig.power.silent_s)
    job, rack = _victim_rack(scene)
    starts = scene.starts(job.key, job.order.servers)
    expect("it to loop", lambda: all(has_looped(scene.rig.records, start) for start in starts))
    with faults.window("no power-offs"):
        faults.hold(lambda _: True, rack)
        scene.wait(overdue_s(scene))
        for start in starts:
            if start.server not in rack:
                faults.signal_job(start, signal.SIGSTOP)
        scene.wait(JobSpec(("any",)).hung_after_s + overdue_s(scene))
    configure(when_stalled=True)
    try:
        tripped = faults.trip("after power-off", "", signal.SIGKILL)
        faults.drop_every_agent()
        faults.restart(*scene.rig.lab.replicas)
        scene.wait(overdue_s(scene))
        tripped()
        await_restart(scene, job)
    finally:
        configure()
        faults.drop_every_agent()
        faults.restart(*scene.rig.lab.replicas)


def _victim_rack(scene: Scene) -> tuple[Job, list[int]]:
    """A job that is wider than a rack, and the servers of its last rack."""
    rack_of = scene.rig.lab.cluster.rack_of
    width = 1 + max(map(rack_of.count, rack_of))
    job, starts = scene.run(replace(RESIDENT_GANG, servers=width, restarts=1))
    last = max(rack_of[start.server] for start in starts)
    return job, [server for server in scene.rig.servers if rack_of[server] == last]


def many_silent(scene: Scene, how: str) -> None:
    """Three servers of different racks fall silent. Two are back a little before the last."""
    rig, faults = scene.rig, scene.faults
    starts = [start for _ in range(2) for start in scene.run(RESIDENT_GANG)[1]]
    last, *others = _of_different_racks(scene, starts, 3)
    away = {last, *others}
    with faults.window("no power-offs"):
        if how == "partition":
            faults.hold(lambda passage: passage.server in away, away)
        else:
            for server in away:
                faults.pause_agent(server)
        scene.wait(overdue_s(scene))
        for servers in others, [last]:
            away.difference_update(servers)
            for server in servers:
                faults.resume(rig.lab.agents[server])
            scene.wait(3)


def outage(scene: Scene) -> None:
    """The store stands still for long, and one agent is slow to come back after it."""
    rig, faults = scene.rig, scene.faults
    _, server = victim(scene)
    with faults.window("no power-offs"):
        faults.kill_agent(server)
        expect("its silence", lambda: _state_of(scene, server) == "silent")
        for replica in rig.replicas:
            faults.pause_replica(replica, "member")
        scene.wait(overdue_s(scene))
        for replica in rig.replicas:
            faults.resume_member(replica)
        scene.wait(TIMEOUTS_S)
        faults.restart(rig.lab.agents[server])


def late_power_off(scene: Scene) -> None:
    """A leader stops just before the power command, and runs it when the server is long mended."""
    rig, faults = scene.rig, scene.faults
    job, server = victim(scene)
    stopped = faults.trip("before power-off", "", signal.SIGSTOP)
    faults.cut_power([server])
    scene.wait(rig.power.silent_s)
    old_leader = stopped()
    await_restart(scene, job)
    faults.restart(rig.lab.agents[server])
    expect("it to register", lambda: _state_of(scene, server) in ("up", "unready"))
    scene.wait(overdue_s(scene) / 2)
    scene.flood(life_s=8.0)
    scene.wait(2)
    since_s = time.monotonic()
    faults.resume(old_leader)
    expect("the late power-off", lambda: server in rig.power.switched_off(since_s))


def back_before_the_fence(scene: Scene) -> None:
    """A server is switched on again between the confirmation that it is off and its fence."""
    rig, faults = scene.rig, scene.faults
    job, server = victim(scene)
    stopped = faults.trip("after power-off", "", signal.SIGSTOP)
    faults.pause_agent(server)
    scene.wait(rig.power.silent_s)
    old_leader = stopped()
    faults.restart(rig.lab.agents[server])
    await_restart(scene, job)
    faults.resume(old_leader)
    expect("the fence to be refused", lambda: "Did not fence" in old_leader.log.read_text())


def broken_power_command(scene: Scene) -> None:
    """It fails in three ways while a live server is cut off. Then it is mended."""
    rig, (job, server) = scene.rig, victim(scene)
    said: list[str] = []

    def new_failure() -> str:
        reason = rig.clients.operator.servers()[server].reason
        return reason if "power command" in reason and reason not in said else ""

    for defect in get_args(Defect):
        scene.faults.break_power(defect)
        scene.faults.hold(lambda _: True, [server])
        said.append(expect("the failure to be shown", new_failure, 2 * overdue_s(scene)))
    rig.power.set_defect(None)
    await_restart(scene, job)


def rate_limit(scene: Scene) -> None:
    """One more server may be switched off this hour. After it, every replica loses its memory."""
    rig, faults = scene.rig, scene.faults
    if rig.power.switched_off():
        raise Missed("a cluster in which nothing has been switched off")
    configure = partial(rig.power.configure, rig.power.silent_s)
    configure(most_an_hour=1)
    _restart_replicas(scene)
    job, server = victim(scene)
    faults.kill_agent(server)
    await_restart(scene, job)
    faults.restart(rig.lab.agents[server])
    _restart_replicas(scene)
    with faults.window("no power-offs"):
        _, server = victim(scene)
        faults.kill_agent(server)
        scene.wait(overdue_s(scene))
        faults.restart(rig.lab.agents[server])
    configure()
    _restart_replicas(scene)


def _restart_replicas(scene: Scene) -> None:
    scene.faults.drop_every_agent()
    scene.faults.restart(*scene.rig.lab.replicas)
    expect("a whole cluster", lambda: not scene.rig.ailing(), 60)


def _state_of(scene: Scene, server: int) -> str:
    return scene.rig.clients.operator.servers()[server].state


def _of_different_racks(scene: Scene, starts: list[Started], count: int) -> list[int]:
    rack_of = scene.rig.lab.cluster.rack_of
    servers = list({rack_of[start.server]: start.server for start in starts}.values())
    if len(servers) < count:
        raise Missed(f"jobs in {count} racks")
    return servers[:count]
