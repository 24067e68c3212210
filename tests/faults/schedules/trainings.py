"""Scripts and wrappers around trainers, through shutdowns, stops, time limits and leftovers."""

import secrets
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, Literal

from msgspec.structs import replace

from tests.faults.history import has_written, read_starts
from tests.faults.load import Job
from tests.faults.records import Order, Started, Training, Wrapper
from tests.faults.rig import Missed, expect
from tests.faults.schedules.scene import TIMEOUTS_S, URGENT, Scene

LIMIT_S = 8.0
SAVE_S = 2.5  # long enough to be struck in the middle

# Who runs the trainers, on how many servers, and whether through `srun`.
SHAPES: list[tuple[Wrapper, int, bool]] = [
    ("&&", 1, False),
    ("python", 1, False),
    ("&&", 1, True),
    ("&&", 2, False),
    ("&&", 2, True),
    (";", 2, True),
]


class Trainings:
    """Some that start together, and train until `finish`."""

    def __init__(self, scene: Scene) -> None:
        self._scene = scene
        self._until = f"finish-{secrets.token_hex(4)}"
        self.jobs: list[Job] = []

    def add(self, shape: tuple[Wrapper, int, bool], order: Order, **training: Any) -> Job:
        wrapper, servers, srun = shape
        order = replace(order, servers=servers, srun=srun, priority=URGENT)
        traps = self._scene.draws.random() < 0.5
        keeps = order.stoppable and (training.get("monitor") if "limit_s" in training else traps)
        training |= {"traps": traps, "keeps": bool(keeps)}
        order = replace(order, training=Training(self._until, wrapper, **training))
        self.jobs.append(job := self._scene.submit(order))
        return job

    def starts(self, job: Job, attempt: int = 1) -> list[Started]:
        """By rank, once all have started. An attempt in which none did is not counted."""

        def gang() -> list[Started]:
            starts = read_starts(self._scene.rig.records, job.key)
            wanted = sorted({start.attempt for start in starts})[attempt - 1 : attempt]
            found = sorted((one for one in starts if one.attempt in wanted), key=lambda s: s.rank)
            return found if len(found) == job.order.servers else []

        return expect(f"attempt {attempt} of a training", gang)

    def all_starts(self) -> list[list[Started]]:
        return [self.starts(job) for job in self.jobs]

    def await_signal(self, gang: Sequence[Started]) -> None:
        records = self._scene.rig.records
        expect("a signal", lambda: any(has_written(records, one, "Signalled") for one in gang))

    def finish(self) -> None:
        (self._scene.rig.records / self._until).touch()


@contextmanager
def trainings_of(scene: Scene) -> Iterator[Trainings]:
    """All may finish in the end, and P1 says so if one then does not end."""
    trainings = Trainings(scene)
    try:
        yield trainings
    finally:
        trainings.finish()
    with suppress(Missed):
        for job in trainings.jobs:
            scene.until_finished(job)


SHIMS_LATE_S = 0.0, 0.8  # in a shutdown; one is drawn
SAVING = Order(stoppable=True, names_checkpoint=True, save_s=SAVE_S)


def shutdowns(scene: Scene, rank: Literal[0, -1], at_the_end: bool = False) -> None:
    """One server of each training is shut down: its first, where a script runs, or its last."""
    with trainings_of(scene) as trainings:
        for shape in SHAPES:
            order = Order(restarts=scene.draws.choice([0, 1, 1]))
            trainings.add(shape, order, follows=shape[2], monitor=scene.draws.random() < 0.3)
        servers = {gang[rank].server for gang in trainings.all_starts()}

        def finish_meanwhile() -> None:
            trainings.finish()
            scene.wait(0.0, 0.6)

        _reboot(scene, servers, finish_meanwhile if at_the_end else lambda: None)


def on_a_peers_word(
    scene: Scene,
    strike: Literal["shutdown", "bare shutdown", "cancellation"],
    parks: bool = False,
    shims_late_s: Sequence[float] = SHIMS_LATE_S,
) -> None:
    """Each server runs `train && publish`. Only one is told, and the other trainer follows it.

    A bare shutdown skips `hocket-jobs.service`, which only trainers that park can do without.
    """
    is_bare = strike == "bare shutdown"
    with trainings_of(scene) as trainings:
        for wrapper in "&&", "python":
            for order in Order(restarts=1), replace(SAVING, save_s=0.0, restarts=1):
                trainings.add((wrapper, 2, False), order, follows=True, parks=parks)
        servers = {scene.draws.choice(gang).server for gang in trainings.all_starts()}
        if strike != "cancellation":
            _reboot(
                scene,
                servers,
                partial(scene.faults.stop_jobs_unit, () if is_bare else servers),
                shims_late_s,
            )
            return
        scene.faults.hold(lambda _: True, servers)
        for job in trainings.jobs:
            scene.cancel(job)
        scene.wait(TIMEOUTS_S)
        scene.faults.release()
        for job in trainings.jobs:
            scene.until(job, "cancelled")


def stops(scene: Scene, strike: Literal["failover", "late agent", "shutdown", "finish"]) -> None:
    """Every training is requeued. One writes no checkpoint, and others have a deaf monitor."""
    with trainings_of(scene) as trainings:
        for shape in SHAPES:
            follows = shape[2] or strike != "shutdown"  # `on_a_peers_word` has the other case
            trainings.add(shape, SAVING, follows=follows, monitor=scene.draws.random() < 0.5)
        trainings.add(scene.draws.choice(SHAPES), replace(SAVING, save_fault="nothing"))
        gangs = trainings.all_starts()
        if strike == "late agent":
            scene.faults.hold(lambda _: True, [scene.draws.choice(gang).server for gang in gangs])
        if strike == "finish":
            trainings.finish()
            scene.wait(SAVE_S - 0.5, SAVE_S + 0.3)
        _for_each(scene, trainings.jobs, lambda job: scene.rig.clients.requeue(job.key, job.job))
        if strike == "finish":
            return
        if strike == "late agent":
            scene.wait(TIMEOUTS_S)
            scene.faults.release()
        _for_each(scene, gangs, trainings.await_signal)
        if strike == "failover":
            scene.depose()
        if strike == "shutdown":
            _reboot(scene, {scene.draws.choice(gang).server for gang in gangs})
        scene.flood()
        for job in trainings.jobs:
            trainings.starts(job, attempt=2)


def limits(scene: Scene, strike: Literal["outage", "shutdown"]) -> None:
    """Trainings reach their limits. Those that asked to be requeued, and save, must go on."""
    with trainings_of(scene) as trainings:
        add = partial(trainings.add, limit_s=LIMIT_S)
        going_on = [
            add(shape, SAVING, requeues=True, monitor=scene.draws.random() < 0.5, follows=shape[2])
            for shape in scene.draws.sample(SHAPES, 4)
        ]
        add(scene.draws.choice(SHAPES), replace(SAVING, save_fault="nothing"), requeues=True)
        for order in Order(), Order(deaf=True, orphan=True), SAVING:
            add(scene.draws.choice(SHAPES), order)
        gangs = trainings.all_starts()[: len(going_on)]
        if strike == "outage":
            scene.faults.cut_power(replicas=scene.rig.replicas)
            scene.faults.kill_agent(scene.draws.choice(gangs)[0].server)
        _for_each(scene, gangs, trainings.await_signal)
        if strike == "shutdown":
            _reboot(scene, {scene.draws.choice(gang).server for gang in gangs})
        scene.faults.restart(*scene.rig.lab.nodes)
        for job in going_on:
            trainings.starts(job, attempt=2)
        for job in trainings.jobs[len(going_on) :]:
            scene.until_finished(job)


def leftovers(scene: Scene, strike: Literal["agents", "shims"]) -> None:
    """Trainings finish or are cancelled, and leave processes behind. The queue overflows."""
    rig, faults = scene.rig, scene.faults
    with trainings_of(scene) as trainings:
        kinds = scene.draws.sample(["daemon", "hopping", "paused"] * 2, len(SHAPES))
        for shape, kind in zip(SHAPES, kinds, strict=True):
            trainings.add(shape, Order(orphan=True, restarts=1), leftover=kind, monitor=True)
        struck = [scene.draws.choice(gang) for gang in trainings.all_starts()]
        scene.flood(life_s=3.0)
        for job in scene.draws.sample(trainings.jobs, 2):
            scene.cancel(job)
        trainings.finish()
        scene.wait(0.0, 1.5)
        agents = [rig.lab.agents[server] for server in {start.server for start in struck}]
        for start in struck:
            if strike == "shims":
                faults.kill_shims(start.server)
            if strike == "agents" or scene.draws.random() < 0.5:
                faults.kill_agent(start.server)
        if strike == "agents":
            faults.swap_disks(agents, "empty disk")
        faults.restart(*agents)
        scene.refill(struck[-1].server, struck[-1].slots[0])


def _reboot(
    scene: Scene,
    servers: set[int],
    meanwhile: Callable[[], None] = lambda: None,
    shims_late_s: Sequence[float] = SHIMS_LATE_S,
) -> None:
    scene.faults.shut_down(servers, scene.draws.choice(shims_late_s), meanwhile)
    scene.wait(1.0, 3.0)
    scene.faults.restart(*(scene.rig.lab.agents[server] for server in servers))


def _for_each(scene: Scene, items: Sequence[Any], act: Callable[[Any], object]) -> None:
    list(scene.helpers.map(act, items))
