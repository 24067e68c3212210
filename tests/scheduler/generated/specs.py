"""Random jobs. Every field has values here, of which the first is the usual one."""

from contextlib import suppress

import msgspec

from hocket.model.batch import Batch
from hocket.model.containers import ContainerOptions
from hocket.model.job import Profile
from hocket.model.parts import Part
from hocket.model.spec import LONGEST_LIMIT_S, Interactive, JobSpec

SCRIPT = "#!/bin/sh\n"
COMMON = {
    "accelerators": [8, 0, 0, 2, 16, 16, 24],
    "time_limit_s": [None, 20.0, 600.0, 600.0, 86_400.0, LONGEST_LIMIT_S],
    "restarts": [0, 1, 9],
    "stoppable": [False, True],
}
RARE = {
    "command": [("train",), ("train", "\N{ROCKET}" * 300)],
    "name": ["", "x", "y" * 256],
    "process_per": ["auto", "server", "job"],
    "env": [{}, {"A": "é"}],
    "workdir": [None, "", "/home/alice"],
    "pattern": [None, "ring", "grid"],
    "stages": [1, 2],
    "declared": [None, *(Profile(500.0, 0.4, gbps) for gbps in (0.0, -0.0, 200.0, 1e6))],
    "timing": [True, False],
    "tap": [True, False],
    "priority": [0, -1000, 1000],
    "tenant": ["default", "vision"],
    "restart_if_hung": [False, True],
    "hung_after_s": [40.0, 1.0],
    "warning_signal": ["SIGTERM", "SIGUSR1"],
    "grace_s": [10.0, 0.0, 300.0],
    "recipe": [None, "llama"],
    "save_limit_s": [300.0, 0.0, 5.0, 600.0],
    "checkpoint": [None, "last", "/saved"],
    "after_save": [None, "cp new safe"],
    "trainer": [None, "train.py"],
    "requeue_at_limit": [False, True],
    "mesh": [None, "tp=8,dp=2"],
    "pool": [None, "small"],
    "exclude": [None, "server0", "server[0-1]"],
    "output": [None, "/logs/%j.out"],
    "error": [None, "/logs/%j.err"],
    "array": [None, "0-3", "0-3%1", "0-5%2", "0,3-5%1"],
    "dependency": [None, "singleton", "afterok:1", "afterany:2"],  # or on recent jobs
    "hold": [False, True],
    "interactive": [None, Interactive()],
    "cores": [None, 1, 64],
    "memory_gib": [None, 1 / 64, 40.0, 400.0],
    "image": [None, "/images/toy.sif"],
    "container": [None, ContainerOptions(home=False)],
    "batch": [
        None,
        Batch(SCRIPT),
        Batch(SCRIPT + ": long\n" * 10_000),
        Batch(SCRIPT, requeue=False),
        Batch(SCRIPT, only_if_lost=True),
        Batch(SCRIPT, no_kill=True),
    ],
    "login_env": [None, {"PATH": "/bin"}],
    "pass_env": [(), ("PATH",)],
    "login_digest": ["", "digest"],
    "flow_factor": [0, 2],
    "sorted_ranks": [False, True],
    "segment": [1, 2],
    "min_accelerators": [None, 8],
    "size_step": [None, 8],
    "servers": [1, 2],
    "reservation": [None, "first"],
    "resizable": [False, True],
    "borrow": [False, True],
    "part": [None, Part(0, 2), Part(0, 3, fail_apart=True)],  # `makers` adds the others
}
TOGETHER = [  # what would seldom meet by chance
    *[{}] * 8,
    {"accelerators": 24, "min_accelerators": 8, "resizable": True},
    {"accelerators": 32, "min_accelerators": 16, "exclude": "server[0-1]"},
    {"accelerators": 100_000, "min_accelerators": 8},
    {"accelerators": 1_000_000, "min_accelerators": 8, "time_limit_s": LONGEST_LIMIT_S},
    {"accelerators": 32, "segment": 2},
    {"accelerators": 0, "servers": 2},
    {"accelerators": 16, "borrow": True},
    {"stoppable": True, "checkpoint": "/saved", "requeue_at_limit": True},
    *[{"stoppable": True, "checkpoint": "/saved", "save_limit_s": 5.0}] * 2,
]


def login_of(key):
    """Logins share most of their pieces, and some jobs have none."""
    key = key.partition("#")[0]
    if sum(key.encode()) % 3 == 0:
        return None
    return {f"NAME{place}": str(ord(letter) % 2) for place, letter in enumerate(key[-7:])}


def random_spec(random, often=()):
    """The fields of `often` mostly have an unusual value."""
    while True:
        fields = {name: random.choice(values) for name, values in COMMON.items()}
        for name, (usual, *others) in RARE.items():
            is_unusual = random.random() < (0.4 if name in often else 0.07)
            fields[name] = random.choice(others) if is_unusual else usual
        liked = [each for each in TOGETHER if not each.keys().isdisjoint(often)]
        with suppress(ValueError, msgspec.ValidationError):
            spec = JobSpec(**fields | random.choice(TOGETHER + liked))
            spec.check_texts()
            return spec
