"""CI cannot pass by skipping tests, or fail because the machine stalled."""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from hypothesis import given, settings, strategies

ROOT = Path(__file__).parent.parent


def test_ci_fails_if_a_tool_could_not_be_installed(tmp_path: Path) -> None:
    """Here `make` succeeds and installs nothing, as it does when `apt-get` fails."""
    for folder in ".ci", ".venv/bin", "path":
        (tmp_path / folder).mkdir(parents=True)
    shutil.copy(ROOT / ".ci/run", tmp_path / ".ci")
    python = tmp_path / ".venv/bin/python"
    python.write_text(f'#!/bin/sh\ncd "{ROOT}" && exec "{sys.executable}" "$@"\n')
    python.chmod(0o755)
    for name, program in ("make", "true"), ("dirname", "dirname"), ("bash", "bash"):
        (tmp_path / "path" / name).symlink_to(shutil.which(program) or program)
    environment = os.environ | {"PATH": str(tmp_path / "path")}
    command = ["bash", str(tmp_path / ".ci/run")]
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert result.returncode
    assert "chromium" in result.stderr


@settings(max_examples=1)
@given(strategies.just(0.5))
def test_a_stall_does_not_fail_a_generated_test(stall_s: float) -> None:
    time.sleep(stall_s)
