"""The evidence of a save does not rest on the server's clock agreeing with the file server's."""

import subprocess
import time
from pathlib import Path
from typing import cast
from unittest.mock import patch

import pytest

from hocket.agent.shim import checkpoint_path
from hocket.agent.shim.orders import Orders


def too_slow_to_list(_: Orders, command: list[str], __: float) -> str | None:
    if "sort" in command[2]:
        return None
    return subprocess.run(command, capture_output=True, text=True, check=False).stdout


@pytest.mark.parametrize("error_s", [-600, 600])
@pytest.mark.parametrize("is_a_folder", [False, True])
def test_even_if_the_first_look_is_too_slow(
    tmp_path: Path, error_s: int, is_a_folder: bool
) -> None:
    (weights := tmp_path / "weights").touch()
    path = tmp_path if is_a_folder else weights
    job = cast(Orders, {"checkpoint": str(path), "output_files": {}, "launcher": []})
    time.sleep(2)  # more than a look takes
    with (
        patch.object(checkpoint_path, "ask", too_slow_to_list),
        patch.object(time, "time", lambda: time.time_ns() / 1e9 + error_s),
    ):
        checkpoint = checkpoint_path.CheckpointPath(job, 1.0)
        assert not checkpoint.has_changed(60.0)
        time.sleep(0.1)
        weights.write_text("saved")
        assert checkpoint.has_changed(60.0)
    assert list(tmp_path.iterdir()) == [weights]
