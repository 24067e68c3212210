import pytest

from hocket.scheduler.core.state import costs


@pytest.fixture(autouse=True)
def estimates_as_in_0_4(monkeypatch):
    """It counted a silent server's tasks until now. So its usage can be compared exactly."""

    def until_now_s(uptime_s, job, times, server):
        return times.ran_s if times.has_ended else times.ran_by_s(uptime_s)

    monkeypatch.setattr(costs, "_run_s", until_now_s)
