"""A schedule in which the fault is what a neighbour says of itself."""

from msgspec.structs import replace

from hocket.model.job import Profile
from tests.faults.probe import GBPS
from tests.faults.rig import expect
from tests.faults.schedules.scene import RESIDENT_GANG, TIMEOUTS_S, Scene

HONEST_GANGS = 5  # then the servers that are left all share a rack with one, or nearly
LIED_TO_S = 40.0
PLAUSIBLE = Profile(228, 0.55, GBPS, jitter=0.005)  # beside a true loop of 200 ms
ABSURD = Profile(3_600_000, 0.999, 1_000_000, jitter=0)


def lying_neighbour(scene: Scene) -> None:
    """Gangs that send nothing declare loops that would have their neighbours padded, or frozen."""
    with scene.load.without_gangs():
        expect("the load's gangs to leave", lambda: not scene.load.steady_gangs())
        honest = [scene.run(RESIDENT_GANG)[0] for _ in range(HONEST_GANGS)]
        liars = [scene.run(replace(RESIDENT_GANG, claims=PLAUSIBLE))[0] for _ in range(2)]

        def is_padded() -> bool:
            plans = (seen.turns for job in honest if (seen := scene.load.look(job)))
            return any(turns and turns.period_ms > PLAUSIBLE.iteration_ms for turns in plans)

        expect("a plan that believes a liar", is_padded)
        with scene.faults.window("lied to"):
            scene.wait(LIED_TO_S)
            for liar in liars:
                scene.cancel(liar)
            scene.run(replace(RESIDENT_GANG, claims=ABSURD))
            scene.wait(TIMEOUTS_S)
