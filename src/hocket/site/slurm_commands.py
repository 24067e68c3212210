"""Each of Slurm's commands is a link to the `hocket` program."""

import os
import shutil
import subprocess
import sys
import sysconfig
from functools import cache
from pathlib import Path

from hocket.model.errors import HocketError
from hocket.site.slurm_names import SLURM_COMMANDS

PYTHON_VARIABLE = "HOCKET_PYTHON"  # which the next program's first line names
_IN_JOBS = Path(__file__).with_name("slurm-command")
LISTED_HOSTNAME = Path(__file__).with_name("listed-hostname")
LISTED_VARIABLE = "HOCKET_LISTED_HOSTNAME"  # tells srun that HOSTNAME is each node's listed name


def links_for_jobs() -> dict[str, str]:
    """As `command_links`, for a script that may set up another Python."""
    if os.access(_IN_JOBS, os.X_OK) and _starts_alone():  # an install may have dropped its mode
        return dict.fromkeys(SLURM_COMMANDS, str(_IN_JOBS)) | {".python": sys.executable}
    return command_links()


@cache
def _starts_alone() -> bool:
    """Not if `env` is too old for -S, or if this Python finds Hocket only by its variables."""
    line = ["/usr/bin/env", "-S", f"${{{PYTHON_VARIABLE}}} -EP", "-c", "import hocket, msgspec"]
    variables = os.environ | {PYTHON_VARIABLE: sys.executable}
    return subprocess.run(line, env=variables, capture_output=True, check=False).returncode == 0


def command_links() -> dict[str, str]:
    """The target of each link, by its name."""
    folders = os.pathsep.join([sysconfig.get_path("scripts"), *os.get_exec_path()])
    if (program := shutil.which("hocket", path=folders)) is None:
        raise HocketError("the `hocket` program is neither beside this Python nor on the PATH")
    return dict.fromkeys(SLURM_COMMANDS, str(Path(program).absolute()))
