"""Nearly all of a command's time goes into imports, so they are counted."""

import subprocess
import sys

import pytest

HEAVY = {"numpy", "aiohttp", "cryptography", "pydantic", "rich"}
ONLY_FOR_SOME = {"asyncio", "ctypes", "subprocess", "yaml"}
LISTING = """
import atexit, sys
atexit.register(lambda: print(*sys.modules))
sys.argv = sys.argv[1:]
from hocket.entry_points import hocket
hocket()
"""


def imported_by(line: str, tmp_path) -> set[str]:
    command = [sys.executable, "-c", LISTING, *line.split()]
    done = subprocess.run(
        command, env={"HOCKET_SITE": str(tmp_path)}, capture_output=True, text=True
    )
    assert not done.returncode if "--help" in line else "no site is here" in done.stderr
    return set(done.stdout.splitlines()[-1].split())


def test_help_imports_nothing_heavy(tmp_path):
    assert not imported_by("hocket --help", tmp_path) & HEAVY


@pytest.mark.parametrize(
    "line", ["squeue", "sinfo", "sbatch --wrap true", "hocket status 1", "hocket submit true"]
)
def test_an_everyday_command_imports_little(line, tmp_path):
    modules = imported_by(line, tmp_path)
    assert not modules & (HEAVY | ONLY_FOR_SOME)
    assert len([name for name in modules if name.startswith("hocket")]) <= 110
