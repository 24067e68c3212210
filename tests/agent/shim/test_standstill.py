import subprocess

import pytest

from hocket.agent.shim.outcome import ExitRecord
from hocket.agent.shim.standstill import bare_patience_s, pause_all
from hocket.agent.timeouts import PEERS_WAIT_S
from tests.waiting import DEADLINE_S


def test_all_have_paused_before_any_can_be_warned(monkeypatch: pytest.MonkeyPatch) -> None:
    """A shell that had not would die at once, and the kernel would hang up on its children."""
    monkeypatch.setattr("hocket.agent.shim.standstill.PAUSING_S", DEADLINE_S)
    for _ in range(50):
        with subprocess.Popen(["sleep", "600"]) as process:
            try:
                (paused,) = pause_all([process.pid])
                assert (now := paused.now()) and now.is_paused
            finally:
                process.kill()


def test_a_silent_server_puts_off_a_time_limit_by_a_second_at_most() -> None:
    assert bare_patience_s(ExitRecord(cause="time_limit", code=None, detail="")) <= 1
    assert bare_patience_s(None) == PEERS_WAIT_S
