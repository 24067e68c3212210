"""The cluster on one machine, modelled: workloads, bursts on links, and the numbers they give.

docs/simulator.md says how it works. Only what the command line needs at start-up is defined here.
"""

from typing import Literal

from hocket.model.planning import Policy

SimulatedPolicy = Literal[
    Policy,
    "hocket-no-stops",
    "ideal",
    "switches-1h",
    "switches-8h",
    "switches-16h",
    "tidy",
    "tidy-8h",
    "nested",
    "nested-racks",
    "block",
    "block-racks",
    "switches-1h-racks",
    "switches-racks",
    "switches-8h-racks",
    "switches-16h-racks",
    "tidy-racks",
    "tidy-8h-racks",
    "best-fit-expedite",
    "switches-1h-expedite",
    "switches-expedite",
    "switches-8h-expedite",
    "switches-16h-expedite",
    "tidy-expedite",
    "tidy-8h-expedite",
    "reserve-any-any",
    "reserve-any-racks",
    "reserve-any-1h",
    "reserve-racks-any",
    "reserve-racks-racks",
    "reserve-racks-1h",
    "skip-any-any",
    "skip-any-racks",
    "skip-any-1h",
    "skip-racks-any",
    "skip-racks-racks",
    "skip-racks-1h",
]

DEFAULT_STRIDE = 8
