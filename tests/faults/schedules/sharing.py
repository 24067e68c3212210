"""Schedules for arrays, dependencies, holds, pools and steps. They need a `SharedLoad`."""

import secrets
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from functools import partial

from msgspec.structs import replace

from hocket.model.messages import StepReply
from hocket.model.spec import new_key
from tests.faults.execs import PIECES, run_step
from tests.faults.history import read_starts, read_step_signs
from tests.faults.load import Job
from tests.faults.records import Exec, Order
from tests.faults.rig import Missed, expect
from tests.faults.schedules.operators import back_up, cancel_held, restore_backup
from tests.faults.schedules.scene import BRIEF, RESIDENT, TIMEOUTS_S, URGENT, Scene
from tests.faults.shared_load import LONG_LIMIT_S, NARROW, SHORT_OF_TIME, narrow_servers

SWEEP = Order(life_s=0.3, priority=URGENT, elements=130)  # more than are queued at once
LIMITED_SWEEP = Order(life_s=2.0, priority=URGENT, elements=30, at_once=3)
RACERS = 16
UNHEARD_S = 8.0  # well beyond what a lost task's charge may be off by


def array_and_failovers(scene: Scene) -> None:
    """Leaders die as an array is acknowledged, and in its middle. Then all lose their power."""
    rig, faults, key = scene.rig, scene.faults, new_key()
    victim = faults.trip("after commit", key, signal.SIGKILL)
    scene.load.submit(SWEEP, key, rig.leader())
    faults.restart(victim())
    sweep, limited = scene.submit(SWEEP, key), scene.submit(LIMITED_SWEEP)
    scene.submit(replace(BRIEF, after=(("afterany", sweep.job), ("afterany", limited.job))))
    scene.starts(limited.key, LIMITED_SWEEP.at_once)
    faults.restart(faults.trip("before placing", "", signal.SIGKILL)())
    scene.starts(limited.key, 2 * LIMITED_SWEEP.at_once)
    _blackout(scene)
    if len(read_starts(rig.records, limited.key)) == LIMITED_SWEEP.elements:
        raise Missed("an array that is still under way")


def dependencies_in_outage(scene: Scene) -> None:
    """Jobs succeed and fail while there is no scheduler. A chain of each kind waits for each."""
    order = replace(BRIEF, life_s=6.0, hold=True)  # or it might end before its chains are there
    parents = [scene.submit(replace(order, failures=failures)) for failures in (0, 1)]
    for parent in parents:
        for kind in "afterok", "afternotok", "afterany":
            child = scene.submit(replace(BRIEF, after=((kind, parent.job),)))
            scene.submit(replace(BRIEF, elements=3, after=((kind, child.job),)))
    for parent in parents:
        scene.release(parent)
    for parent in parents:
        scene.until(parent, "running")
    _blackout(scene, for_s=TIMEOUTS_S)
    scene.until_finished(parents[0])
    scene.faults.restart(scene.faults.trip("before placing", "", signal.SIGKILL)())


def racing_holds(scene: Scene) -> None:
    """Holds and updates race a planner that is slow to hand in its decisions. Then a blackout."""
    clients = scene.rig.clients

    def race(number: int) -> tuple[Job, bool]:
        scene.wait(0.0, 1.5)
        job = scene.submit(replace(SHORT_OF_TIME, priority=URGENT) if number % 2 else BRIEF)
        scene.wait(0.0, 0.6)
        if number % 2:
            return job, clients.update(job.key, job.job, LONG_LIMIT_S).outcome == "done"
        return job, clients.hold(job.key, job.job).outcome == "done"

    scene.faults.stutter([scene.rig.leader()], "planner", stopped_s=0.4)
    raced = list(scene.helpers.map(race, range(RACERS)))
    try:
        scene.wait(2)
        _blackout(scene)
        scene.until_finished(scene.submit(BRIEF))
    finally:
        for job, _ in raced:
            scene.load.look(job)
            job.steady = True  # so the load releases it
    if len({has_won for _, has_won in raced}) < 2:
        raise Missed("a change that wins its race, and one that loses")


def only_server_lost(scene: Scene) -> None:
    """A job's only server loses its power, and so do the replicas. It must wait for that one."""
    rig, faults = scene.rig, scene.faults
    only, *others = scene.draws.sample(narrow := narrow_servers(rig.lab.cluster), len(narrow))
    order = replace(RESIDENT, pool=NARROW, exclude=tuple(others), restarts=1)
    job, _ = scene.run(order)
    faults.cut_power([only])
    waiting = scene.submit(replace(order, life_s=0.5))
    faults.cut_power(replicas=rig.replicas)
    faults.restart(*rig.lab.replicas)
    scene.until_finished(scene.submit(replace(BRIEF, pool=NARROW, exclude=(only,))))
    scene.until(waiting, "queued", "starting")
    faults.restart(rig.lab.agents[only])
    scene.starts(job.key, 2)


def fenced_and_back(scene: Scene) -> None:
    """A task runs on with no agent, and fails at a fence. Its server then brings its record."""
    rig, faults = scene.rig, scene.faults
    only, *others = scene.draws.sample(narrow := narrow_servers(rig.lab.cluster), len(narrow))
    order = replace(RESIDENT, pool=NARROW, exclude=tuple(others), restarts=0, tenant="vision")
    job, _ = scene.run(order)
    faults.kill_agent(only)
    scene.wait(UNHEARD_S)
    faults.cut_power([only])
    faults.fence(only)
    scene.until_finished(job)
    faults.restart(rig.lab.agents[only])
    scene.until_finished(scene.submit(replace(order, life_s=0.5)))


def step_and_restarts(scene: Scene) -> None:
    """A step's start loses its reply. Its agent is then wiped, and the replicas lose power."""
    rig, faults = scene.rig, scene.faults
    job, (started,) = scene.run(RESIDENT)
    agent = rig.lab.agents[started.server]
    faults.hold(lambda passage: isinstance(passage.message, StepReply), [started.server])
    with _paced_step(scene, job) as (step, pieces):
        scene.held("the reply", lambda passage: passage.server == started.server)
        faults.kill_agent(started.server)
        rig.tap.lose_held()
        faults.release()
        pieces.release()
        faults.restart(agent)
        scene.wait(2)
        pieces.release(2)
        faults.kill_agent(started.server)
        faults.swap_disks([agent], "empty disk")
        faults.restart(agent)
        scene.wait(2)
        pieces.release()
        _blackout(scene)
    expect("the step to end", step.done)


def step_and_lost_server(scene: Scene) -> None:
    """A step's shim is killed, and later its server loses power. Each time the job restarts."""
    faults = scene.faults
    job, _ = scene.run(replace(RESIDENT, restarts=2))
    for attempt in 1, 2:
        started = max(scene.starts(job.key, attempt), key=lambda start: start.attempt)
        scene.until(job, "running")
        with _paced_step(scene, job) as (step, pieces):
            pieces.release(2)
            scene.wait(0.5)
            if attempt == 1:
                faults.signal_job(started, signal.SIGKILL, shim=True)
            else:
                faults.cut_power([started.server])
                faults.restart(scene.rig.lab.agents[started.server])
            expect("the step to be lost", step.done)


def array_and_restore(scene: Scene) -> None:
    """A backup is taken early in two arrays, and restored once more of their elements have run."""
    with scene.faults.window("forgettable"):
        limited = scene.submit(LIMITED_SWEEP)
        scene.submit(replace(BRIEF, after=(("afterany", limited.job),)))
        sweep = scene.submit(replace(SWEEP, hold=True))
        back_up(scene)
        scene.release(sweep)
        scene.until_finished(sweep)
        restore_backup(scene)
    scene.until(limited, "queued", "held", "running")
    scene.wait(8)
    cancel_held(scene)


def _blackout(scene: Scene, for_s: float = 0.0) -> None:
    scene.faults.cut_power(replicas=scene.rig.replicas)
    scene.wait(for_s)
    scene.faults.restart(*scene.rig.lab.replicas)


@contextmanager
def _paced_step(scene: Scene, job: Job) -> Iterator[tuple[Future[Exec], threading.Semaphore]]:
    """A step that has started. It gets a piece of input for each release, and all at the end."""
    name, pieces = secrets.token_hex(8), threading.Semaphore(0)
    run = partial(run_step, scene.rig.clients, job.key, job.job, pieces.acquire, name)
    step = scene.helpers.submit(run)
    try:
        signs = partial(read_step_signs, scene.rig.records)
        expect("a step to start", lambda: any(sign.name == name for sign in signs()))
        yield step, pieces
    finally:
        pieces.release(PIECES)
