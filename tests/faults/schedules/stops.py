"""Schedules in which jobs are told to save a checkpoint, and something fails meanwhile."""

from collections.abc import Callable, Iterable
from functools import partial

from msgspec.structs import replace

from hocket.model import api, routes
from tests.faults.history import read_starts
from tests.faults.load import Job
from tests.faults.records import Order, Started
from tests.faults.rig import expect
from tests.faults.schedules.mayhem import mayhem
from tests.faults.schedules.scene import RESIDENT_GANG, TIMEOUTS_S, Scene
from tests.faults.schedules.settings import drain

STOPPABLE = replace(RESIDENT_GANG, stoppable=True, save_s=3.0)
BRIEF_JOBS = 30


def while_saving(scene: Scene, strike: Callable[[Scene, int], object]) -> None:
    """The queue overflows too, so that a slot which is freed too soon is taken."""
    job, starts = scene.run(STOPPABLE)
    with scene.faults.window("stops"):
        server = _move(scene, starts)
        strike(scene, server)
        scene.flood()
        _await_second_attempt(scene, job)


def lose_leader(scene: Scene, _: int) -> None:
    scene.depose()


def lose_agent(scene: Scene, server: int) -> None:
    scene.faults.kill_agent(server)
    scene.faults.swap_disks([agent := scene.rig.lab.agents[server]], "empty disk")
    scene.wait(0.0, 2 * STOPPABLE.save_s)
    scene.faults.restart(agent)


def lose_power(scene: Scene, server: int) -> None:
    scene.faults.cut_power([server])
    scene.faults.restart(scene.rig.lab.agents[server])


def half_signalled(scene: Scene) -> None:
    """One server hears of the stop only long after the others have saved and left."""
    job, starts = scene.run(STOPPABLE)
    scene.faults.hold(lambda _: True, [min(start.server for start in starts)])
    with scene.faults.window("stops"):
        _move(scene, starts)
        scene.wait(TIMEOUTS_S)
        scene.flood()
        scene.until(job, "stopping")
        scene.faults.release()
        _await_second_attempt(scene, job)


def ignored_signal(scene: Scene) -> None:
    """Two gangs ignore their signal, and leave orphans. One is cancelled meanwhile."""
    deaf = replace(STOPPABLE, deaf=True, orphan=True)
    (job, starts), (other, others_starts) = scene.run(deaf), scene.run(deaf)
    with scene.faults.window("stops"):
        _move(scene, starts)
        _move(scene, others_starts)
        scene.cancel(other)
        scene.flood()
        _await_second_attempt(scene, job)
        scene.until(other, "cancelled")


def at_the_end(scene: Scene) -> None:
    """Jobs are moved just as they end by themselves, and beside others that may not be."""
    orders = [Order(1.0, stoppable=bool(n % 3)) for n in range(BRIEF_JOBS)]
    with scene.faults.window("stops"):
        jobs = []
        for order in orders:
            jobs.append(scene.submit(order))
            scene.wait(0.0, 0.08)
        starts = (start for job in jobs for start in read_starts(scene.rig.records, job.key))
        _move_off(scene, {start.server for start in starts} - {0})
        ends = [scene.until_finished(job) for job in jobs]
    expect("a job that was moved", lambda: any(end.attempt > 1 for end in ends), 0)


def in_mayhem(scene: Scene) -> None:
    gangs = [scene.run(STOPPABLE)[1] for _ in range(3)]
    with scene.faults.window("stops"):
        for starts in gangs:
            _move(scene, starts)
        mayhem(scene)


def _move(scene: Scene, starts: list[Started]) -> int:
    """By draining its last server, since the challenges keep undraining the first of all."""
    _move_off(scene, [server := max(start.server for start in starts)])
    return server


def _move_off(scene: Scene, servers: Iterable[int]) -> None:
    move = partial(scene.rig.clients.operator.call, routes.MOVE_JOBS, api.Input())
    for server in servers:
        try:
            drain(scene, server, True)
            expect("a move", partial(move, server=server))
        finally:
            drain(scene, server, False)


def _await_second_attempt(scene: Scene, job: Job) -> None:
    scene.starts(job.key, at_least=2 * job.order.servers)
