"""Which cores a server's CPU jobs run on. The scheduler only counts them.

A training's cores follow from its slots, and are taken from the start of each. CPU jobs get those
that no training may use, and then those at the ends of the slots, which are the server's margin.
They are moved as trainings arrive. All that is needed is read from the cgroups, so a new agent
carries on where the last left off.
"""

import itertools
from collections.abc import Collection, Sequence


def shared_out(
    cores: Sequence[int], slots: int, of_trainings: Collection[int], jobs: Sequence[Sequence[int]]
) -> list[list[int]]:
    """For each job as many cores as it has now, and the same ones if none are better.

    `cores` are in the hardware's order. Jobs share some only if they have more than there are.
    """
    parts = max(1, slots)
    # Of its slot's eighths, counted from the end.
    depth = {
        core: (len(cores) - 1 - at) * parts % len(cores) * 8 // len(cores)
        for at, core in enumerate(cores)
    }
    harm = {core: (core in of_trainings) * (1 + depth[core]) for core in cores}
    in_order = sorted(cores, key=lambda core: (harm[core], depth[core]))
    worst = max((harm[core] for core in in_order[: sum(map(len, jobs))]), default=0)
    free = dict.fromkeys(core for core in in_order if harm[core] <= worst)
    kept = []
    for own in jobs:
        kept.append([core for core in own if core in free])
        for core in kept[-1]:
            del free[core]
    rest = itertools.chain(free, itertools.cycle(in_order))
    return [
        sorted({*still, *itertools.islice(rest, len(own) - len(still))})
        for own, still in zip(jobs, kept, strict=True)
    ]
