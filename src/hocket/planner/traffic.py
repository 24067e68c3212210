"""Who sends on each lane, and when.

A burst moves at the speed of its fullest lane, so losses do not add up lane by lane, and jobs that
run free meet in every combination. Each job's arc is therefore marked on the same few moments,
spread evenly round its circle: in a shuffled order of its own if it runs free, and in its group's
order if it keeps step. A lane's load and a job's slowness are then short vectors. Two jobs that
fill a lane for shares f and g of their loops come out slower by f * g, which is the exact answer.
"""

from typing import NamedTuple

import numpy as np

from hocket.planner.compiled import Flags, Floats, Ints, Singles, compiled, vectorized

MOMENTS = 64


class Traffic(NamedTuple):
    """Arrays by lane, and by the row that each job is given while it sends between racks."""

    lane_gbps: Floats
    senders: Ints  # [lane]: how many rows
    rows: Ints  # [lane, sender]
    sent: Floats  # [lane, sender]: as a share of the lane
    load: Singles  # [lane, moment]: as a share of the lane
    exposed: Singles  # [lane, moment]: the servers of the jobs that are sending
    peak: Floats  # [lane]: the load if all sent at once
    bursting: Singles  # [row, moment]: 1 or 0
    slowness: Singles  # [row, moment]: the load of its fullest lane, at least 1
    servers: Floats
    group_servers: Floats
    period_ms: Floats  # its loop, if it runs free
    burst_ms: Floats
    may_time: Flags
    cover: Floats
    left_s: Floats  # how much longer it is expected to run


def empty_traffic(lane_gbps: Floats, most_senders: int, rows: int) -> Traffic:
    lanes = len(lane_gbps)
    return Traffic(
        lane_gbps=lane_gbps,
        senders=np.zeros(lanes, np.int64),
        rows=np.zeros((lanes, most_senders), np.int64),
        sent=np.zeros((lanes, most_senders)),
        load=np.zeros((lanes, MOMENTS), np.float32),
        exposed=np.zeros((lanes, MOMENTS), np.float32),
        peak=np.zeros(lanes),
        bursting=np.zeros((rows, MOMENTS), np.float32),
        slowness=np.ones((rows, MOMENTS), np.float32),
        servers=np.zeros(rows),
        group_servers=np.zeros(rows),
        period_ms=np.zeros(rows),
        burst_ms=np.zeros(rows),
        may_time=np.zeros(rows, np.bool_),
        cover=np.ones(rows),
        left_s=np.ones(rows),
    )


@compiled
def enter(traffic: Traffic, row: int, lanes: Ints, sent: Floats) -> None:
    for index, lane in enumerate(lanes):
        traffic.rows[lane, traffic.senders[lane]] = row
        traffic.sent[lane, traffic.senders[lane]] = sent[index]
        traffic.senders[lane] += 1


@compiled
def leave(traffic: Traffic, row: int, lanes: Ints) -> None:
    for lane in lanes:
        traffic.senders[lane] -= 1
        last = traffic.senders[lane]
        for sender in range(last):
            if traffic.rows[lane, sender] == row:
                traffic.rows[lane, sender] = traffic.rows[lane, last]
                traffic.sent[lane, sender] = traffic.sent[lane, last]


@vectorized
def sum_loads(traffic: Traffic, lanes: Ints) -> None:
    for lane in lanes:
        traffic.load[lane] = 0
        traffic.exposed[lane] = 0
        traffic.peak[lane] = 0
        for sender in range(traffic.senders[lane]):
            row, sent = traffic.rows[lane, sender], traffic.sent[lane, sender]
            traffic.peak[lane] += sent
            for moment in range(MOMENTS):
                traffic.load[lane, moment] += sent * traffic.bursting[row, moment]
                traffic.exposed[lane, moment] += (
                    traffic.servers[row] * traffic.bursting[row, moment]
                )


@vectorized
def find_slowness(traffic: Traffic, row: int, lanes: Ints) -> None:
    slowness = traffic.slowness[row]
    slowness[:] = 1
    for lane in lanes:
        for moment in range(MOMENTS):
            slowness[moment] = max(slowness[moment], traffic.load[lane, moment])


@compiled
def clashes(traffic: Traffic, lanes: Ints, sent: Floats) -> dict[int, float]:
    """By row, the most that it and a job that sends this would overload a lane; 0 if never."""
    clash: dict[int, float] = {}
    for index, lane in enumerate(lanes):
        for sender in range(traffic.senders[lane]):
            row = traffic.rows[lane, sender]
            excess = max(0.0, sent[index] + traffic.sent[lane, sender] - 1)
            clash[row] = max(excess, clash[row]) if row in clash else excess
    return clash
