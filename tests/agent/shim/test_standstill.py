import subprocess

import pytest

from hocket.agent.shim.standstill import pause_all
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
