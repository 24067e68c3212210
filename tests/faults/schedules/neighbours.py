"""A schedule in which the fault is what a neighbour says of itself."""

from msgspec.structs import replace

from hocket.model.job import Profile
from tests.faults.load import Job
from tests.faults.probe import BURST_SHARE, GBPS
from tests.faults.records import Order
from tests.faults.rig import expect
from tests.faults.schedules.scene import RESIDENT_GANG, Scene
from tests.faults.schedules.settings import drain

LIED_TO_S = 40.0
PLAUSIBLE = Profile(228, 0.55, GBPS, jitter=0.005)  # beside a true loop of 200 ms
ABSURD = Profile(3_600_000, 0.999, GBPS, jitter=0)
QUIET = Profile(200, BURST_SHARE, GBPS / 1000)  # a gang that says so starts beside anybody

PAIR = replace(RESIDENT_GANG, servers=2)


def lying_neighbour(scene: Scene) -> None:
    """Gangs that send nothing declare loops that would have their neighbour padded, or frozen."""
    with scene.load.without_gangs():
        expect("the load's gangs to leave", lambda: not scene.load.steady_gangs())
        for claims, (one, other) in (ABSURD, (4, 6)), (PLAUSIBLE, (8, 10)):
            run_on(scene, (one + 1, other + 1), replace(PAIR, claims=claims, mute=True))
            honest = run_on(scene, (one, other), replace(PAIR, claims=QUIET))

        def is_padded() -> bool:
            seen = scene.load.look(honest)
            return bool(seen and seen.turns and seen.turns.period_ms > PLAUSIBLE.iteration_ms)

        expect("a plan that believes a liar", is_padded)
        with scene.faults.window("lied to"):
            scene.wait(LIED_TO_S)


def run_on(scene: Scene, servers: tuple[int, ...], order: Order) -> Job:
    """The challenger undrains the first server all the time, so that one is left alone."""
    others = [one for one in range(scene.rig.lab.cluster.servers) if one not in servers][1:]
    try:
        for server in others:
            drain(scene, server, True)
        return scene.run(order)[0]
    finally:
        for server in others:
            drain(scene, server, False)
