"""Kinds of workload, by name. docs/workloads.md describes the main ones."""

from collections.abc import Mapping

from msgspec import Struct
from msgspec.structs import replace

from hocket.model.cluster import Routing

# How often each number of accelerators is asked for.
USUAL_SIZES = {2: 8, 4: 6, 8: 12, 16: 12, 32: 18, 48: 8, 64: 17, 96: 5, 128: 8, 256: 4}
USUAL_SIZES_AND_GIANTS = USUAL_SIZES | {512: 0.7, 1024: 0.2}
NARROW_SIZES = {8: 10, 16: 7, 32: 26, 40: 6, 64: 30, 80: 9, 128: 12}


class Preset(Struct, frozen=True):
    """The defaults are the reference site, offered more work than it can do, and told little."""

    sizes: Mapping[int, float]

    racks: int = 120
    servers_per_rack: int = 25
    spines: int = 8
    oversubscription: float = 4.0
    routing: Routing = "hashed"
    hash_known: bool = False
    flows_per_pair: int = 1
    flows_seen: bool = True

    warm_up_h: float = 12.0
    measured_h: float = 24.0
    load: float = 1.1  # work offered over capacity, at the start and from then on
    backlog: int = 0  # more jobs that are queued at the start
    rhythm: float = 0.0  # how far arrivals swing above and below their mean in a day
    sweep_share: float = 0.0  # of modest submissions, each of which brings 8 to 32 copies

    median_h: float = 4.0
    long_share: float = 0.0  # run for up to days instead
    dying_share: float = 0.0  # end within minutes, whatever their time limit said
    limit_factor: tuple[float, float] = (2.0, 4.0)
    no_limit_share: float = 0.5
    urgent_share: float = 0.0

    recipe_share: float = 0.5  # jobs that copy one of a dozen popular recipes
    meshes: bool = False  # jobs have parallel layouts, in place of the three patterns
    unusual_share: float = 0.1  # of those: no framework's defaults give them
    grid_share: float = 0.15  # of the jobs on four servers or more
    all_to_all_share: float = 0.15
    gbps: tuple[float, float] = (240.0, 300.0)
    jitter: tuple[float, float] = (0.02, 0.02)
    wrong_profile_share: float = 0.0
    no_profile_share: float = 1.0
    pattern_declared: bool = False
    recipes: bool = True  # the scheduler sees which jobs are probably alike
    stoppable_share: float = 0.7
    overlap_share: float = 0.0  # of jobs: their traffic is spread over the backward pass
    restless: bool = False  # correlated jitter, checkpoints, and some loops that change


def told_everything(preset: Preset) -> Preset:
    """The easy case: a known hash, true profiles, patterns and time limits, and no stops."""
    return replace(
        preset,
        hash_known=True,
        no_limit_share=0,
        no_profile_share=0,
        pattern_declared=True,
        recipes=False,
        stoppable_share=0,
    )


_TALLOW = Preset(sizes=USUAL_SIZES_AND_GIANTS)
_BLIND = replace(_TALLOW, grid_share=0.1, all_to_all_share=0.3)
_MESH = replace(_TALLOW, meshes=True)
_NARROW = Preset(
    racks=40,
    servers_per_rack=6,
    spines=1,
    oversubscription=8,
    warm_up_h=4,
    measured_h=20,
    load=1.02,
    sizes=NARROW_SIZES,
    median_h=0.95,
    recipe_share=0.8,
    grid_share=0,
    all_to_all_share=0,
)
_MEDIUM = replace(_TALLOW, racks=40, warm_up_h=6, measured_h=18, load=1.15, median_h=2)

_TINY = replace(_NARROW, racks=12, warm_up_h=0.5, measured_h=1.5, load=1.2, median_h=0.2)

REFERENCE = {
    "tallow-blind": _BLIND,
    "tallow-probed": replace(_BLIND, routing="probed"),
    "tallow-mesh": _MESH,
    "tallow-mesh-probed": replace(_MESH, routing="probed"),
    "tallow-mesh-flows": replace(_MESH, spines=50, flows_per_pair=8),
    "tallow-mesh-roce": replace(_MESH, spines=50, flows_per_pair=8, flows_seen=False),
    "tallow-12000": replace(_BLIND, racks=480, warm_up_h=6, measured_h=6),
    "tallow-full": told_everything(_TALLOW),
    "tallow-pinned": told_everything(replace(_TALLOW, routing="pinned")),
    "tallow-day": told_everything(replace(_TALLOW, load=0.9)),
    "narrow": told_everything(_NARROW),
    "tiny": told_everything(_TINY),
}

# Each differs from a medium site in one way, so that a planner's weakness has a name.
VARIED = {
    "medium": _MEDIUM,
    "small-racks": replace(_MEDIUM, racks=80, servers_per_rack=8, spines=2),
    "wide-racks": replace(_MEDIUM, racks=16, servers_per_rack=64, spines=16, oversubscription=5),
    "huge": replace(_TALLOW, racks=480, warm_up_h=4, measured_h=8, backlog=22_000),
    "pinned": replace(_MEDIUM, routing="pinned"),
    "sprayed": replace(_MEDIUM, routing="sprayed"),
    "sprayed-7to1": replace(_MEDIUM, routing="sprayed", oversubscription=7),
    "probed": replace(_MEDIUM, routing="probed"),
    "non-blocking": replace(_MEDIUM, oversubscription=1),
    "pods": replace(_MEDIUM, racks=4, servers_per_rack=256, spines=32, oversubscription=7),
    "told-everything": told_everything(_MEDIUM),
    "all-to-all": replace(_MEDIUM, all_to_all_share=0.6),
    "part-server": replace(_MEDIUM, sizes=USUAL_SIZES | {1: 200, 2: 150, 3: 20, 4: 100, 6: 20}),
    "fast-senders": replace(_MEDIUM, gbps=(300, 400)),
    "sweeps": replace(_MEDIUM, sweep_share=0.08),
    "short-lived": replace(_MEDIUM, dying_share=0.5),
    "loose-limits": replace(_MEDIUM, limit_factor=(2, 30), no_limit_share=0.4),
    "no-limits": replace(_MEDIUM, no_limit_share=1),
    "wrong-profiles": replace(_MEDIUM, wrong_profile_share=0.4, no_profile_share=0.4),
    "jittery": replace(_MEDIUM, jitter=(0.02, 0.08)),
    "priorities": replace(_MEDIUM, urgent_share=0.2),
    "daily": replace(_MEDIUM, load=0.95, rhythm=0.6, measured_h=24),
    "narrow-blind": _NARROW,
    "narrow-wrong-profiles": replace(_NARROW, wrong_profile_share=0.4, no_profile_share=0.4),
    "narrow-jittery": replace(_NARROW, jitter=(0.02, 0.08)),
    "narrow-overlapped": replace(_NARROW, overlap_share=0.7),
    "narrow-restless": replace(_NARROW, restless=True),
}

PRESETS = REFERENCE | VARIED
