"""Which cores a server's CPU jobs run on. The scheduler only counts them.

A training's cores follow from its slots. CPU jobs get those that no training may use, and then
those that one may use but does not hold. They are moved as trainings come and go. What they have
is read from their cgroups, so a new agent carries on where the last left off.
"""

import itertools
from collections.abc import Collection, Sequence


def shared_out(
    cores: Sequence[int],
    used: Collection[int],
    lent: Collection[int],
    jobs: Sequence[tuple[int, Sequence[int]]],
) -> list[list[int]]:
    """Each job wants so many cores, and has these. It keeps them if none are better.

    `cores` are in the hardware's order. Trainings run on those `used`, and hold all but those
    `lent`. If too few are left the jobs share them, and only if none is do they get held ones.
    """
    left = [core for core in cores if core not in used]
    if sum(wanted for wanted, _ in jobs) > len(left):
        left += [core for core in cores if core in lent]
    free = dict.fromkeys(left := left or list(cores[-len(cores) // 8 :]))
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
