"""Who sends on each rack's lanes, and how the load on them varies.

Jobs that run free meet in every combination, and a burst moves at the speed of its fullest lane,
so losses do not add up lane by lane. A rack's traffic is therefore kept as a few *states*: which
of its senders are bursting, the chance of that, and the load on every lane then. With up to four
senders the states are exact. Further senders, the lightest, are sampled.
"""

from typing import NamedTuple

import numpy as np

from hocket.planner.compiled import Floats, Ints, compiled
from hocket.planner.network.fabric import Fabric

EXACT_SENDERS = 4
STATES = 2**EXACT_SENDERS
_GOLDEN = 0.6180339887  # spreads a sampled sender's bursts evenly over the states

# The columns of `Loads.jobs`.
SERVERS, GROUP_SERVERS, PERIOD_MS, BURST_MS, MAY_TIME, LEFT_S = range(6)


class Loads(NamedTuple):
    """Loads are shares of a lane. A job has a row for as long as it sends between racks."""

    jobs: Floats  # [row, column]
    senders: Ints  # [rack]: how many
    row: Ints  # [rack, sender]
    sent: Floats  # [rack, sender, lane]
    peak: Floats  # [rack, lane]: the load if all sent at once
    chance: Floats  # [rack, state]; the first that is 0 ends the states
    bursting: Floats  # [rack, state]: the servers of the jobs that are sending
    load: Floats  # [rack, state, lane]
    exposed: Floats  # [rack, state, lane]: the servers of the jobs that are sending on it
    scratch: Floats  # three rows for `collisions` to work in, so that it allocates nothing


class Tier(NamedTuple):
    """The racks' links or the pods', and what is on them."""

    fabric: Fabric
    loads: Loads


def no_loads(racks: int, lanes: int, most_senders: int, rows: int) -> Loads:
    return Loads(
        jobs=np.ones((rows, LEFT_S + 1)),
        senders=np.zeros(racks, np.int64),
        row=np.zeros((racks, most_senders), np.int64),
        sent=np.zeros((racks, most_senders, lanes)),
        peak=np.zeros((racks, lanes)),
        chance=np.zeros((racks, STATES + 1)),
        bursting=np.zeros((racks, STATES)),
        load=np.zeros((racks, STATES, lanes)),
        exposed=np.zeros((racks, STATES, lanes)),
        scratch=np.zeros((3, lanes + 1)),
    )


def of_racks(loads: Loads, racks: Ints) -> Loads:
    """A copy, as if there were only these racks and their jobs stayed."""
    jobs = loads.jobs.copy()
    jobs[:, LEFT_S] = 1.0
    return Loads._make((jobs, *(by_rack[racks] for by_rack in loads[1:-1]), loads.scratch))


@compiled
def enter(loads: Loads, row: int, racks: Ints, sent: Floats) -> None:
    for piece, rack in enumerate(racks):
        sender = loads.senders[rack]
        loads.row[rack, sender] = row
        for lane in range(sent.shape[1]):
            loads.sent[rack, sender, lane] = sent[piece, lane]
        loads.senders[rack] += 1
        _find_states(loads, rack)


@compiled
def leave(loads: Loads, row: int, racks: Ints) -> None:
    for rack in racks:
        loads.senders[rack] -= 1
        last = loads.senders[rack]
        for sender in range(last):
            if loads.row[rack, sender] == row:
                loads.row[rack, sender] = loads.row[rack, last]
                for lane in range(loads.sent.shape[2]):
                    loads.sent[rack, sender, lane] = loads.sent[rack, last, lane]
        _find_states(loads, rack)


@compiled
def clashes(loads: Loads, racks: Ints, sent: Floats) -> list[tuple[int, float]]:
    """By row, the most by which it and a job that sends this would overload a lane.

    Numba would compile the methods of a dictionary in every process, which takes over a second.
    """
    clash: dict[int, float] = {}
    for piece, rack in enumerate(racks):
        for sender in range(loads.senders[rack]):
            row = loads.row[rack, sender]
            excess = clash[row] if row in clash else 0.0  # noqa: SIM401
            for lane in range(sent.shape[1]):
                excess = max(excess, sent[piece, lane] + loads.sent[rack, sender, lane] - 1)
            clash[row] = excess
    return list(clash.items())


@compiled
def _find_states(loads: Loads, rack: int) -> None:
    senders, lanes = loads.senders[rack], loads.sent.shape[2]
    states = 1 << min(senders, EXACT_SENDERS)
    loads.chance[rack] = 0
    loads.chance[rack, :states] = 1
    loads.peak[rack], loads.bursting[rack] = 0, 0
    loads.load[rack], loads.exposed[rack] = 0, 0
    totals = loads.sent[rack, :senders].sum(axis=1)
    for sender in range(senders):
        sent, job = loads.sent[rack, sender], loads.jobs[loads.row[rack, sender]]
        duty = min(0.999, job[BURST_MS] / job[PERIOD_MS])
        place = _heavier_than(totals, sender)
        for state in range(states):
            if place < EXACT_SENDERS:
                bursts = state >> place & 1 == 1
                loads.chance[rack, state] *= duty if bursts else 1 - duty
            else:
                bursts = state > 0 and (state * place * _GOLDEN) % 1 < duty
            if bursts:
                loads.bursting[rack, state] += job[SERVERS]
                for lane in range(lanes):
                    loads.load[rack, state, lane] += sent[lane]
                    loads.exposed[rack, state, lane] += job[SERVERS] * (sent[lane] > 0)
        for lane in range(lanes):
            loads.peak[rack, lane] += sent[lane]


@compiled
def _heavier_than(totals: Floats, sender: int) -> int:
    """How many of a rack's senders send more than this one."""
    own, heavier = totals[sender], 0
    for other, theirs in enumerate(totals):
        heavier += theirs > own or (theirs == own and other < sender)
    return heavier
