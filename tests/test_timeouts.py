"""Timeouts are where CONTRIBUTING.md says that they are."""

import re
from pathlib import Path

import pytest

SOURCE = Path(__file__).parents[1] / "src" / "hocket"
DURATION = re.compile(r"^(?:[A-Z_]+, )*([A-Z][A-Z_]*_S) = ", re.M)

# The durations in these are parameters of a rule or of a measurement, and not waits.
RULES = (
    "agent/core/",
    "agent/network/link_checks.py",
    "agent/network/meter.py",
    "agent/network/other_traffic.py",
    "agent/network/outflows.py",
    "agent/network/probes.py",
    "agent/network/rhythm.py",
    "agent/telemetry/activity.py",
    "scheduler/api/shares.py",
    "scheduler/core/",
    "scheduler/telemetry/links.py",
    "scheduler/telemetry/representative.py",
    "scheduler/telemetry/slow_bursts.py",
    "scheduler/telemetry/trends.py",
    "scheduler/upgrade/",
    "scheduler/transport/rate_limiter.py",
)


@pytest.mark.parametrize("package", ["agent", "client", "scheduler", "store"])
def test_a_packages_timeouts_are_all_in_one_file(package: str) -> None:
    found = {
        str(file.relative_to(SOURCE)): names
        for file in (SOURCE / package).rglob("*.py")
        if (names := DURATION.findall(file.read_text()))
    }
    assert found.pop(f"{package}/timeouts.py")
    assert {file: names for file, names in found.items() if not file.startswith(RULES)} == {}
