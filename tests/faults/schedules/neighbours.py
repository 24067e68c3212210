"""A schedule in which the fault is what a neighbour says of itself."""

from msgspec.structs import replace

from hocket.model.job import Profile
from tests.faults.load import Job
from tests.faults.probe import GBPS
from tests.faults.rig import expect
from tests.faults.schedules.scene import RESIDENT_GANG, TIMEOUTS_S, Scene
from tests.faults.schedules.settings import drain

LIED_TO_S = 40.0
PLAUSIBLE = Profile(228, 0.55, GBPS, jitter=0.005)  # beside a true loop of 200 ms
ABSURD = Profile(3_600_000, 0.999, 1_000_000, jitter=0)


def lying_neighbour(scene: Scene) -> None:
    """Gangs that send nothing declare loops that would have their neighbour padded, or frozen."""
    with scene.load.without_gangs():
        expect("the load's gangs to leave", lambda: not scene.load.steady_gangs())
        honest = _run_on(scene, (0, 2), claims=None)
        liar = _run_on(scene, (1, 3), PLAUSIBLE)

        def is_padded() -> bool:
            seen = scene.load.look(honest)
            return bool(seen and seen.turns and seen.turns.period_ms > PLAUSIBLE.iteration_ms)

        expect("a plan that believes a liar", is_padded)
        with scene.faults.window("lied to"):
            scene.wait(LIED_TO_S)
            scene.cancel(liar)
            _run_on(scene, (1, 3), ABSURD)
            scene.wait(TIMEOUTS_S)


def _run_on(scene: Scene, servers: tuple[int, ...], claims: Profile | None) -> Job:
    others = [one for one in range(scene.rig.lab.cluster.servers) if one not in servers]
    try:
        for server in others:
            drain(scene, server, True)
        return scene.run(replace(RESIDENT_GANG, servers=len(servers), claims=claims))[0]
    finally:
        for server in others:
            drain(scene, server, False)
