"""Schedules in which jobs are told to save a checkpoint, and something fails meanwhile."""

import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial

from msgspec.structs import replace

from hocket.model import api, routes
from tests.faults.history import read_starts
from tests.faults.load import Job
from tests.faults.records import Order, Started, Window
from tests.faults.rig import Missed, expect
from tests.faults.schedules.mayhem import mayhem
from tests.faults.schedules.scene import BRIEF, RESIDENT_GANG, TIMEOUTS_S, URGENT, Scene
from tests.faults.schedules.settings import drain

STOPPABLE = replace(RESIDENT_GANG, stoppable=True, save_s=3.0, names_checkpoint=True)
BRIEF_JOBS = 30
MIN_RUN_S = 1800.0


def while_saving(scene: Scene, strike: Callable[[Scene, int], object]) -> None:
    """The queue overflows too, so that a slot which is freed too soon is taken."""
    job, starts = scene.run(STOPPABLE)
    with _stops_allowed(scene):
        server = _move(scene, starts)
        strike(scene, server)
        scene.flood()
        _await_second_attempt(scene, job)


def off_a_sick_server(scene: Scene) -> None:
    """Nobody asks for this stop. One leader dies before it is due, and the next during it."""
    job, starts = scene.run(STOPPABLE)
    server = max(start.server for start in starts)
    agent, sign = scene.rig.lab.agents[server], scene.rig.records / f"sick-{job.job}"
    command = agent.command
    with _stops_allowed(scene):
        try:
            scene.faults.kill_agent(server)
            sign.touch()
            agent.command = [*command, f"--health-check=test ! -e {sign}", "--health-every=1"]
            scene.faults.restart(agent)
            leader = scene.rig.leader()
            scene.depose()
            scene.faults.restart(scene.rig.lab.replicas[leader])
            expect("a stop", lambda: (seen := scene.load.look(job)) and seen.stops)
            scene.depose()
            scene.flood()
            _await_second_attempt(scene, job)
        finally:
            agent.command = command
            sign.unlink(missing_ok=True)
    later = (each for each in scene.starts(job.key) if each.attempt > starts[0].attempt)
    if any(each.server == server for each in later):
        raise Missed("a move off the sick server")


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
    """One server hears of the stop only long after the others, which must wait for it.

    If that takes so long that the stop is declined, the job is moved again.
    """
    job, starts = scene.run(STOPPABLE)
    scene.faults.hold(lambda _: True, [min(start.server for start in starts)])
    with _stops_allowed(scene):
        _move(scene, starts)
        scene.wait(TIMEOUTS_S)
        scene.flood()
        seen = scene.until(job, "running")
        expect(
            "a stop that is only proposed",
            lambda: seen.stops and seen.attempt == starts[0].attempt,
            0,
        )
        scene.faults.release()
        if expect("the stop's outcome", partial(_outcome, scene, job)) == "declined":
            expect("the server to be back", lambda: not scene.rig.ailing())
            _move(scene, starts)
        _await_second_attempt(scene, job)


def ignored_signal(scene: Scene) -> None:
    """Two gangs ignore their signal, and leave orphans. One is cancelled meanwhile."""
    deaf = replace(STOPPABLE, deaf=True, orphan=True)
    (job, starts), (other, others_starts) = scene.run(deaf), scene.run(deaf)
    with _stops_allowed(scene):
        _move(scene, starts)
        _move(scene, others_starts)
        scene.cancel(other)
        scene.flood()
        _await_second_attempt(scene, job)
        scene.until(other, "cancelled")


def at_the_end(scene: Scene) -> None:
    """Jobs are moved just as they end by themselves, and beside others that may not be."""
    orders = [Order(1.0, stoppable=bool(n % 3)) for n in range(BRIEF_JOBS)]
    with _stops_allowed(scene):
        jobs = []
        for order in orders:
            jobs.append(scene.submit(order))
            scene.wait(0.0, 0.08)
        keys = {job.key for job in jobs}
        starts = [start for start in read_starts(scene.rig.records) if start.key in keys]
        _move_off(scene, {start.server for start in starts} - {0})
        late = keys - {start.key for start in starts}  # on a busy machine, all of them
        for job in jobs:
            if job.key in late and job.order.stoppable:
                _move_off(scene, {scene.starts(job.key)[0].server} - {0})
        ends = [scene.until_finished(job) for job in jobs]
    expect("a job that was moved", lambda: any(end.attempt > 1 for end in ends), 0)


def in_mayhem(scene: Scene) -> None:
    gangs = [scene.run(STOPPABLE)[1] for _ in range(3)]
    with _stops_allowed(scene):
        for starts in gangs:
            _move(scene, starts)
        mayhem(scene)


def for_priority(scene: Scene) -> None:
    """The planner stops gangs for a more urgent one, and the leader dies while they save."""
    gangs = len(scene.rig.servers) // STOPPABLE.servers
    own_recipe = replace(STOPPABLE, save_s=3.1)  # other schedules' faults may spoil STOPPABLE's
    with scene.load.without_gangs(), _stops_allowed(scene):
        residents = [scene.run(own_recipe if n % 2 else RESIDENT_GANG)[0] for n in range(gangs)]
        with _young_jobs_stopped(scene):
            urgent = scene.submit(replace(BRIEF, servers=6, priority=2 * URGENT))
            victim = expect("a stop", partial(_one_that_stops, scene, residents))
            scene.depose()
            scene.until(urgent, "succeeded")
            _await_second_attempt(scene, victim)


def failed_saves(scene: Scene) -> None:
    """One gang's save crashes, and another's writes nothing. The leader dies during the first.

    Gangs of those two recipes then fill the cluster. The next leader's planner must leave them
    alone, though a more urgent job waits.
    """
    sound = STOPPABLE
    faulty = replace(sound, save_fault="crash"), replace(sound, save_fault="nothing")
    with scene.load.without_gangs(), _stops_allowed(scene):
        for order in (*faulty, sound):
            job, starts = scene.run(order)
            _move(scene, starts)
            if order.save_fault == "crash":
                scene.depose()
                scene.faults.restart(*scene.rig.lab.replicas)
            _await_second_attempt(scene, job)
            outcome = "failed" if order.save_fault else "saved"
            stops = scene.until(job, "running").stops
            scene.cancel(job)
            expect(f"a stop that has {outcome}", partial(_ended_as, stops[0], outcome), 0)
        gangs = len(scene.rig.servers) // sound.servers
        residents = [scene.run(faulty[n % 2])[0] for n in range(gangs)]
        with _young_jobs_stopped(scene):
            scene.depose()
            urgent = scene.submit(replace(BRIEF, servers=6, priority=2 * URGENT))
            scene.wait(2 * TIMEOUTS_S)
            for job in residents:
                scene.until(job, "running", "queued")
                scene.cancel(job)
            scene.until(urgent, "succeeded")


def _outcome(scene: Scene, job: Job) -> api.StopOutcome | None:
    stops = seen.stops if (seen := scene.load.look(job)) else ()
    return stops[-1].outcome if stops and stops[-1].took_s is not None else None


def _ended_as(stop: api.JobStop, outcome: str) -> bool:
    return stop.outcome == outcome


@contextmanager
def _young_jobs_stopped(scene: Scene) -> Iterator[None]:
    allow = partial(scene.rig.clients.operator.call, routes.STOPS)
    expect("leave to stop young jobs", partial(allow, api.StopSettings(min_run_s=0.0)))
    try:
        yield
    finally:
        expect("the usual setting", partial(allow, api.StopSettings(min_run_s=MIN_RUN_S)))


@contextmanager
def _stops_allowed(scene: Scene) -> Iterator[None]:
    """Recorded even if the schedule misses, since its stops have happened all the same."""
    began_s = time.monotonic()
    try:
        yield
    finally:
        scene.rig.journal.append(Window("stops", began_s, time.monotonic()))


def _one_that_stops(scene: Scene, jobs: list[Job]) -> Job | None:
    views = ((job, scene.load.look(job)) for job in jobs)
    return next((job for job, seen in views if seen and seen.state == "stopping"), None)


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
