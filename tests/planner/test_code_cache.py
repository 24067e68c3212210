"""Compiled code can be made again, so a damaged cache stops no planner."""

import runpy
from pathlib import Path

import numba
import pytest

SOURCE = """
from hocket.planner.compiled import compiled

@compiled
def double(number):
    return 2 * number
"""


@pytest.mark.parametrize("kind", ["nbi", "nbc"])
def test_code_is_compiled_again_if_its_file_is_empty(
    kind: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(numba.config, "CACHE_DIR", "")
    (source := tmp_path / "doubling.py").write_text(SOURCE)
    assert runpy.run_path(str(source))["double"](1) == 2
    [cached] = tmp_path.glob(f"__pycache__/*.{kind}")
    cached.write_bytes(b"")
    assert runpy.run_path(str(source))["double"](2) == 4
