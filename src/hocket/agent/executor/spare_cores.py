"""Which cores a server's CPU jobs run on. The scheduler only counts them.

A training's cores follow from its slots. CPU jobs get those that no training may use, and then
those that one may use but does not hold. They are moved as trainings arrive. What they have is read
from their cgroups, so a new agent carries on where the last left off.
"""

import itertools
from collections.abc import Collection, Sequence


def shared_out(
    cores: Sequence[int],
    used: Collection[int],
    lent: Collection[int],
    jobs: Sequence[Sequence[int]],
) -> list[list[int]]:
    """For each job as many cores as it has now, and the same ones if none are better.

    `cores` are in the hardware's order. Trainings run on those `used`, and hold all but those
    `lent`. Jobs share a core only if they have more than there are.
    """
    harm = {core: 1 if core in lent else 2 * (core in used) for core in cores}
    in_order = sorted(cores, key=harm.__getitem__)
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
