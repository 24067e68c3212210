"""A schedule in which the fault is what a neighbour says of itself."""

from msgspec.structs import replace

from tests.faults.rig import expect
from tests.faults.schedules.scene import RESIDENT_GANG, Scene

LIED_TO_S = 40.0
PLAUSIBLE_MS = 222.0  # against a true 200
PLAUSIBLE = replace(RESIDENT_GANG, claims_ms=PLAUSIBLE_MS)
ABSURD = replace(RESIDENT_GANG, claims_ms=3_600_000.0)


def lying_neighbour(scene: Scene) -> None:
    """Gangs that send nothing declare loops that would have their neighbours padded, or frozen."""
    with scene.load.without_gangs():
        honest = []
        for liar in PLAUSIBLE, PLAUSIBLE, ABSURD:
            honest.append(scene.run(RESIDENT_GANG)[0])
            scene.run(liar)

        def is_padded() -> bool:
            plans = (seen.turns for job in honest if (seen := scene.load.look(job)))
            return any(turns and turns.period_ms > PLAUSIBLE_MS for turns in plans)

        expect("a plan that believes a liar", is_padded)
        with scene.faults.window("lied to"):
            scene.wait(LIED_TO_S)
