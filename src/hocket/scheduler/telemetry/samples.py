"""A job's samples, packed: the fields of a `LoopSample`, whose time needs more digits."""

import struct

from hocket.model.messages import Measurement

SAMPLE = struct.Struct("d5f")


def packed(one: Measurement) -> bytes:
    report = one.report
    times_ms = report.compute_ms, report.hold_ms, report.burst_ms, report.drift_ms
    return SAMPLE.pack(one.last_burst_s, *times_ms, report.skips)


def shortest_loop_ms(samples: bytearray) -> float:
    return min(float(sum(sample[1:4])) for sample in SAMPLE.iter_unpack(samples))
