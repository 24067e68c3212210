"""What the command does where an extra is missing. test_installs.py tries real installs."""

import subprocess
import sys

import pytest

from hocket import __version__
from hocket.cli.main import COMMANDS
from hocket.entry_points import COMMANDS_BY_EXTRA

BEYOND_CLI = "aiohttp cryptography matplotlib numba numpy prometheus_client psutil uvloop"


def without(packages: str, line: str) -> subprocess.CompletedProcess[str]:
    code = (
        f"import sys; sys.modules.update(dict.fromkeys({packages.split()}));"
        "from hocket.entry_points import hocket; hocket()"
    )
    command = [sys.executable, "-c", code, *line.split()]
    return subprocess.run(command, capture_output=True, text=True)


def test_the_version_and_the_help_need_only_the_cli_extra() -> None:
    assert without(BEYOND_CLI, "--version").stdout == f"hocket {__version__}\n"
    assert "simulate" in without(BEYOND_CLI, "--help").stdout


@pytest.mark.parametrize(
    ("missing", "line", "extra"),
    [
        ("click msgspec", "jobs", "cli"),
        ("click msgspec", "agent", "agent"),
        (BEYOND_CLI, "agent", "agent"),
        (BEYOND_CLI, "scheduler", "scheduler"),
        (BEYOND_CLI, "demo", "all"),
        (BEYOND_CLI, "compare somewhere", "all"),
    ],
)
def test_a_command_names_the_extra_that_it_needs(missing: str, line: str, extra: str) -> None:
    done = without(missing, line)
    [complaint] = done.stderr.splitlines()
    assert complaint.endswith(f"pip install 'hocket[{extra}]'")
    assert done.returncode == 1


def test_extras_name_only_commands_that_exist() -> None:
    known = {name for panel in COMMANDS.values() for names in panel.values() for name in names}
    assert set().union(*COMMANDS_BY_EXTRA.values()) <= known
