"""The arrays that the compiled parts share. A job is its row in each of them."""

from dataclasses import fields
from typing import NamedTuple

import numpy as np

from hocket.gate.rule import Pacing
from hocket.planner.compiled import Floats, Ints, Records

ABSENT, COMPUTING, HOLDING, BURSTING, BETWEEN_BUCKETS, ENDING = range(6)
NO_LINK = -1


def _record(floats: str, integers: str = "") -> np.dtype[np.void]:
    named = [(name, "f8") for name in floats.split()] + [(name, "i8") for name in integers.split()]
    return np.dtype(named)


# A job's loop, and how far it has got.
LOOP = _record(
    "compute_ms burst_ms jitter correlation stall_ms later_compute_ms later_burst_ms last_share"
    " wire_share noise began_ms at_gate_ms burst_began_ms saving_share slowness slow_ms stretch",
    "buckets buckets_sent stall_every change_at loops done lost random skipped",
)

# A job's turns, and its gate's budget.
PACING = np.dtype([(field.name, field.type) for field in fields(Pacing)])

# A job's burst. Its edges are by_job[first:stop], and top_speed is the most it can reach alone.
BURST = _record(
    "top_speed speed left_ms as_of_ms",
    "phase first stop bottleneck",
)

# Its users are by_link[first:stop]. Demand is theirs at top speed, as a share of capacity.
LINK = _record("demand level", "first stop dominated stale next_stale")

# The ends of the queue of links whose levels must be worked out again.
STALE = _record("", "first last")

# The share of a link's capacity that a job's unhindered burst takes.
EDGE = _record("load", "job link")

# Where the time of a job's finished loops went. Worth is what they would have taken unhindered.
# Lost is the part of that worth which faults undid.
TOTAL = _record(
    "elapsed_ms worth_ms flows_ms own_ms collision_ms padding_ms skip_ms saving_ms slow_ms lost_ms"
)

# What a job's hosts have measured since they last reported.
TALLY = _record(
    "compute_ms compute_squares burst_ms fastest_burst_ms work_ms hold_ms drift_ms",
    "loops skips free_loops",
)


class State(NamedTuple):
    loops: Records
    pacings: Records
    bursts: Records
    links: Records
    by_job: Records
    by_link: Records
    totals: Records
    tallies: Records
    due_ms: Floats  # the agenda
    due_job: Ints
    stale: Records
    normals: Floats
