"""Trainings that must decline every stop are requeued again and again, while nodes fail."""

from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from tests.faults.checkers.deadlines import STALL_S
from tests.faults.checkers.declines import LONGEST_PARKED_S
from tests.faults.history import has_looped, has_written
from tests.faults.load import Job
from tests.faults.rig import Missed, expect
from tests.faults.schedules.scene import TIMEOUTS_S, Scene
from tests.faults.schedules.trainings import SAVING, Trainings, trainings_of

STOPS_A_FAULT = 4  # of each job
QUICK = replace(SAVING, save_s=0.2, loop_ms=100.0)


def under_faults(scene: Scene) -> None:
    with trainings_of(scene) as trainings:
        trainings.add(("&&", 1, False), QUICK, parks=True, declines="save")
        trainings.add(("python", 2, False), QUICK, parks=True, declines="save")
        trainings.add(("&&", 2, False), QUICK, parks=True, declines="objection", monitor=True)
        trainings.add((";", 2, True), QUICK, parks=True, declines="objection")
        trainings.add(("&&", 2, False), QUICK, parks=True, declines="reader")
        trainings.add(("&&", 2, False), QUICK, follows=True, declines="reader", monitor=True)
        trainings.add((";", 2, False), QUICK, follows=True, declines="reader")
        servers = _servers_once_they_train(scene, trainings)
        for strike in scene.draws.sample(_STRIKES, len(_STRIKES)):
            asking = [scene.helpers.submit(_ask_often, scene, job) for job in trainings.jobs]
            scene.wait(0.0, 0.8)
            strike(scene, scene.draws.sample(servers, len(servers) // 2))
            scene.wait(0.0, TIMEOUTS_S)
            scene.faults.release()
            for node in scene.rig.lab.nodes:
                scene.faults.resume(node)
            scene.faults.restart(*scene.rig.lab.nodes)
            for each in asking:
                each.result()
            expect("every node to be back", lambda: not scene.rig.ailing())


def without_a_scheduler(scene: Scene) -> None:
    """Trainers park, and then every replica and an agent go. They must train on all the same."""
    records = scene.rig.records
    with trainings_of(scene) as trainings:
        order = replace(QUICK, restarts=1, restart_if_hung=True)
        for srun in False, True:
            trainings.add(("&&", 2, srun), order, parks=True, declines="objection")
        _servers_once_they_train(scene, trainings)
        firsts, objectors = zip(*trainings.all_starts(), strict=True)

        def all_have(kind: str) -> bool:
            return all(has_written(records, first, kind) for first in firsts)

        scene.faults.hold(lambda _: True, [objector.server for objector in objectors])
        for job in trainings.jobs:
            scene.rig.clients.requeue(job.key, job.job)
        expect("trainers that have saved", partial(all_have, "Saved"))
        scene.faults.drop_every_agent()
        scene.faults.kill_agent(firsts[0].server)
        with suppress(Missed):  # the checker says so
            expect("them to train on", partial(all_have, "Unparked"), LONGEST_PARKED_S + STALL_S)
        scene.faults.release()
        scene.faults.restart(*scene.rig.lab.nodes)
        for job in trainings.jobs:
            expect("the stop's outcome", partial(_stops_over, scene, job))


def _servers_once_they_train(scene: Scene, trainings: Trainings) -> list[int]:
    starts = [start for gang in trainings.all_starts() for start in gang]
    expect("every trainer to loop", lambda: all(has_looped(scene.rig.records, s) for s in starts))
    for job in trainings.jobs:
        scene.until(job, "running")
    return [start.server for start in starts]


def _ask_often(scene: Scene, job: Job) -> None:
    seen = expect("a status", partial(scene.load.look, job))
    last = (seen.stops[-1].number if seen.stops else 0) + STOPS_A_FAULT

    def has_declined_enough() -> bool:
        if (over := _stops_over(scene, job)) is not None and over < last:
            scene.rig.clients.requeue(job.key, job.job)
        return over is not None and over >= last

    expect("declined stops", has_declined_enough)


def _stops_over(scene: Scene, job: Job) -> int | None:
    """How many stops the job has had. None while one is under way."""
    if not (seen := scene.load.look(job)) or (seen.stops and seen.stops[-1].took_s is None):
        return None
    return seen.stops[-1].number if seen.stops else 0


def _lose_the_leader(scene: Scene, _: list[int]) -> None:
    scene.depose()


def _pause_the_leader(scene: Scene, _: list[int]) -> None:
    scene.faults.pause_replica(scene.rig.leader(), "scheduler")


def _lose_every_replica(scene: Scene, _: list[int]) -> None:
    scene.faults.drop_every_agent()


def _lose_agents(scene: Scene, servers: list[int]) -> None:
    for server in servers:
        scene.faults.kill_agent(server)
    scene.faults.swap_disks([scene.rig.lab.agents[servers[0]]], "empty disk")


def _pause_agents(scene: Scene, servers: list[int]) -> None:
    for server in servers:
        scene.faults.pause_agent(server)


def _cut_off_agents(scene: Scene, servers: list[int]) -> None:
    scene.faults.hold(lambda _: True, servers)


_STRIKES = [
    *(_lose_the_leader, _pause_the_leader, _lose_every_replica),
    *(_lose_agents, _pause_agents, _cut_off_agents),
]
