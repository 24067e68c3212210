"""What crosses the network when relays merge the telemetry. One relay merges all of a job's."""

import zlib
from collections.abc import Container
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import astuple

from hocket.model.messages import Measurement
from hocket.model.relays import in_order_for

_PLAUSIBLE = 1e15


class Part(Struct, frozen=True, tag=True, array_like=True, gc=False):
    """One server's measurement, on its way to the relay that merges its job's."""

    measurement: Measurement
    servers: Annotated[int, Meta(ge=2)]


class Merged(Struct, frozen=True, tag=True, array_like=True, gc=False):
    measurement: Measurement
    loops: bytes = b""  # the array for `Stragglers.extend`


def merging_relay(job: str, relays: int, live: Container[int]) -> int:
    """At least one must be live."""
    key = zlib.crc32(job.encode())
    if key % relays in live:
        return key % relays
    return next(relay for relay in in_order_for(key, range(relays)) if relay in live)


def is_plausible(measurement: Measurement) -> bool:
    report = measurement.report
    values = astuple(report)
    bounded = sum(values) < _PLAUSIBLE and min(values) >= 0  # the sum is NaN if any is
    paired = len(measurement.compute_ms) == len(measurement.burst_ms)
    return bounded and paired and report.loops > 0 and report.compute_ms + report.burst_ms > 1e-6
