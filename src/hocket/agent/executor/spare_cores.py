"""Which cores a server's CPU jobs run on. The scheduler only counts them.

A training's cores follow from its slots. CPU jobs get those that no training may use, and then
those that one may use but does not hold. They are moved as trainings come and go. What they have
is read from their cgroups, so a new agent carries on where the last left off.
"""

import itertools
import math
from collections.abc import Collection, Sequence


def shared_out(
    cores: Sequence[int],
    used: Collection[int],
    lent: Collection[int],
    jobs: Sequence[tuple[int, Sequence[int]]],
) -> list[list[int]]:
    """Each job wants so many cores, and has these. It keeps them if none are better.

    `cores` are in the hardware's order. Trainings run on those `used`, and hold all but those
    `lent`. The jobs always get an eighth of all, even if those are held, and share any shortage.
    """
    left = [core for core in cores if core not in used]
    if (in_all := sum(wanted for wanted, _ in jobs)) > len(left):
        left += [core for core in cores if core in lent]
    lacking = min(in_all, math.ceil(len(cores) / 8)) - len(left)
    left += [core for core in reversed(cores) if core not in left][: max(0, lacking)]
    free = dict.fromkeys(left)
    given = []
    for wanted, own in jobs:
        given.append({*itertools.islice((core for core in own if core in free), wanted)})
        for core in given[-1]:
            del free[core]
    rest = itertools.chain(free, itertools.cycle(left))
    for (wanted, _), own_now in zip(jobs, given, strict=True):
        while len(own_now) < min(wanted, len(left)):
            own_now.add(next(rest))
    return list(map(sorted, given))
